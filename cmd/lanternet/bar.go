package main

import (
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
)

const (
	// A terminal's bar is drawn again after barEvery. A log gets a line after each logEvery.
	barEvery, logEvery = 100 * time.Millisecond, 5 * time.Second
	barWidth           = 30
	clearLine          = "\r\x1b[K"
)

// bar shows on standard error how far a file has come.
type bar struct {
	out      io.Writer
	terminal bool
	drawn    bool
	shown    time.Time
}

func (a *app) newBar() *bar {
	out := a.stderr
	if h, ok := out.(hasty); ok {
		out = h.Writer
	}
	b := &bar{out: queuedNotes{a}, shown: time.Now()}
	if file, ok := out.(*os.File); ok {
		info, err := file.Stat()
		b.terminal = err == nil && info.Mode()&os.ModeCharDevice != 0 && takesEscapes(file)
	}
	return b
}

func (b *bar) show(doing string, done, size int64) {
	every, format := logEvery, "%s\n"
	if b.terminal {
		every, format = barEvery, clearLine+"%s"
	}
	if time.Since(b.shown) < every {
		return
	}
	b.shown, b.drawn = time.Now(), b.terminal
	filled := strings.Repeat("#", int(done*barWidth/size))
	amount := humanize.IBytes(uint64(done)) + " of " + humanize.IBytes(uint64(size))
	fmt.Fprintf(b.out, format, fmt.Sprintf("%s [%-*s] %s", doing, barWidth, filled, amount))
}

func (b *bar) clear() {
	if b.drawn {
		fmt.Fprint(b.out, clearLine)
		b.drawn = false
	}
}
