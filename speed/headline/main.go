// Command headline draws the README's plot of the wait and the CPU for a message, from figures.json beside this file.
//
//	go run ./speed/headline > docs/performance.svg
package main

import (
	"bytes"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"html"
	"log"
	"math"
	"slices"
	"strconv"
	"strings"
)

//go:embed figures.json
var figures []byte

// A group holds the systems that were measured under the same conditions.
type group struct {
	Title string `json:"title"`
	Rows  []row  `json:"rows"`
}

// A row is one system, with a figure for each of its runs.
type row struct {
	Name string    `json:"name"`
	Ours bool      `json:"ours"`
	Wait []float64 `json:"p99_ms"`
	CPU  []float64 `json:"cpu_ms"`
}

// The layout, in pixels.
const (
	width     = 860
	margin    = 14
	rowHeight = 26
	labelRoom = 50 // before each bar, for its median
	waitLeft  = 320
	cpuLeft   = 610
	barWidth  = 220
)

func main() {
	svg, err := draw(figures)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Print(svg)
}

func parse(data []byte) ([]group, error) {
	var groups []group
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&groups); err != nil {
		return nil, err
	}
	if len(groups) == 0 || len(groups[0].Rows) == 0 {
		return nil, errors.New("the first group has no rows")
	}
	for _, g := range groups {
		for _, r := range g.Rows {
			if len(r.Wait) == 0 || len(r.CPU) == 0 {
				return nil, fmt.Errorf("%q lacks a figure", r.Name)
			}
		}
	}
	return groups, nil
}

// draw returns the plot of a data file. The first group sets both scales, so that no outlier among the peers
// flattens the other bars.
func draw(data []byte) (string, error) {
	groups, err := parse(data)
	if err != nil {
		return "", err
	}
	wait, cpu := column{left: waitLeft}, column{left: cpuLeft}
	for _, r := range groups[0].Rows {
		wait.most = max(wait.most, slices.Max(r.Wait))
		cpu.most = max(cpu.most, slices.Max(r.CPU))
	}

	var c canvas
	y := rowHeight
	c.text(wait.left-labelRoom, y, `font-weight="bold"`, "Wait for a receipt, p99 (ms)")
	c.text(cpu.left-labelRoom, y, `font-weight="bold"`, "CPU for a message, all nodes (ms)")
	for _, g := range groups {
		y += rowHeight + 6
		c.text(margin, y, `font-style="italic"`, g.Title)
		for _, r := range g.Rows {
			y += rowHeight
			colour := "#b8c0c8"
			if r.Ours {
				colour = "#f2b84b"
			}
			c.text(waitLeft-labelRoom-10, y, `text-anchor="end"`, r.Name)
			c.bar(wait, y, colour, r.Wait)
			c.bar(cpu, y, colour, r.CPU)
		}
	}
	y += rowHeight + 6
	c.text(margin, y, `fill="#555"`, "Shorter is better. A number and its bar are the median, and a dot is one run.")
	return c.svg(y + margin), nil
}

// A column is a linear scale from 0 to most.
type column struct {
	left int
	most float64
}

func (c column) x(value float64) int {
	return c.left + int(math.Round(barWidth*value/c.most))
}

type canvas struct{ elements strings.Builder }

func (c *canvas) add(format string, args ...any) {
	fmt.Fprintf(&c.elements, format+"\n", args...)
}

func (c *canvas) text(x, y int, attributes, text string) {
	c.add(`<text x="%d" y="%d" %s>%s</text>`, x, y, attributes, html.EscapeString(text))
}

// bar draws the median of some runs, and each run as a dot. A median beyond the scale becomes an arrow.
func (c *canvas) bar(in column, y int, colour string, runs []float64) {
	middle := median(runs)
	label := strconv.FormatFloat(math.Round(middle*10)/10, 'f', -1, 64)
	c.text(in.left-8, y, `text-anchor="end" font-weight="bold"`, label)
	if middle > in.most {
		c.add(`<path d="M%d %dh%dl14 9l-14 9h-%[3]dz" fill="%s"/>`, in.left, y-14, barWidth, colour)
		c.text(in.left+8, y, `font-style="italic"`, "off the scale")
		return
	}
	c.add(`<rect x="%d" y="%d" width="%d" height="18" fill="%s"/>`, in.left, y-14, in.x(middle)-in.left, colour)
	if len(runs) > 1 {
		for _, run := range runs {
			c.add(`<circle cx="%d" cy="%d" r="2.5" fill="#333"/>`, in.x(min(run, in.most)), y-5)
		}
	}
}

func (c *canvas) svg(height int) string {
	const frame = `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="13">
<rect width="100%%" height="100%%" fill="white"/>
%s</svg>
`
	return fmt.Sprintf(frame, width, height, c.elements.String())
}

func median(runs []float64) float64 {
	sorted := slices.Sorted(slices.Values(runs))
	return (sorted[(len(sorted)-1)/2] + sorted[len(sorted)/2]) / 2
}
