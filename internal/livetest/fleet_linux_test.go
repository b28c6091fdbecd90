package livetest

import (
	"context"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/localnet"
)

var fleetSize = flag.Int("devices", 0, "run examples/devices with so many, and measure its gateway")

// python returns a run of Python that finds the program, and this test's identities.
func (l *live) python(args ...string) *exec.Cmd {
	cmd := exec.CommandContext(l.ctx, "python3", append([]string{"-B"}, args...)...)
	cmd.Dir, cmd.Env = l.dir, append(l.command("lanternet").Env, "PATH="+l.bin+":"+os.Getenv("PATH"))
	return cmd
}

// linesOf runs a command that must succeed, and returns its lines, sorted.
func (l *live) linesOf(cmd *exec.Cmd) []string {
	l.Helper()
	var errs strings.Builder
	cmd.Stderr = &errs
	out, err := cmd.Output()
	if err != nil {
		l.Errorf("%v: %v\n%s", cmd.Args, err, &errs)
	}
	return slices.Sorted(strings.Lines(string(out)))
}

// metric returns one of the gateway's that has no labels.
func (g *gatewayProcess) metric(name string) (value float64) {
	token, err := os.ReadFile(filepath.Join(g.dir, "token"))
	g.check(err)
	request, _ := http.NewRequestWithContext(g.ctx, http.MethodGet, fmt.Sprint(g.url.Load(), "/metrics"), nil)
	request.Header.Set("Authorization", "Bearer "+string(token))
	response, err := http.DefaultClient.Do(request)
	g.check(err)
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	_, after, _ := strings.Cut(string(text), "\n"+name+" ")
	_, err = fmt.Sscan(after, &value)
	g.check(err)
	return value
}

// cost logs what a step takes of the gateway.
func (g *gatewayProcess) cost(what string, step func()) {
	const cpu = "process_cpu_seconds_total"
	began, before := time.Now(), g.metric(cpu)
	step()
	g.Logf("%s: %.1f s, %.1f s of CPU; then %.0f MB and %.0f descriptors", what, time.Since(began).Seconds(),
		g.metric(cpu)-before, g.metric("process_resident_memory_bytes")/1e6, g.metric("process_open_fds"))
}

// Each device reports once. The gateway is killed while the second command's answers come.
func TestDevicesReportToWorkersAndAnswerCommands(t *testing.T) {
	count, script := max(*fleetSize, 40), "../../examples/devices/fleet.py"
	l := fourNodesUnderLimit(t, 4096)
	ctx, cancel := context.WithTimeout(t.Context(), patience+time.Duration(*fleetSize)*time.Second/2)
	defer cancel()
	l.ctx = ctx
	script, _ = filepath.Abs(script)
	l.linesOf(l.python(script, "provision", fmt.Sprint(count)))
	g := l.gateway("service", "--leases", "--token-file=token", "--others=others", "--listen", localnet.Loopback()+":0")
	url := g.url.Load().(string)
	g.args = append(g.args, "--listen", strings.TrimPrefix(url, "http://")) // nothing else has that IP address
	fleet := func(args ...string) *exec.Cmd {
		return l.python(append([]string{script, "--gateway", url}, args...)...)
	}
	expect := func(lines []string, text string) {
		t.Helper()
		for n := range count {
			start := fmt.Sprint("device-", n+1, " ", text)
			if i, _ := slices.BinarySearch(lines, start); len(lines) != count || i == count ||
				!strings.HasPrefix(lines[i], start) {
				t.Fatalf("%d lines, and %q must start one: %q", len(lines), start, lines[:min(len(lines), 50)])
			}
		}
	}
	g.cost("first reports", func() {
		for _, cmd := range []*exec.Cmd{fleet("workers", "8"), fleet("devices", "--every", "3600")} {
			l.check(cmd.Start())
			t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
		}
		for g.metric("lanternet_gateway_taken_letters_total") < float64(count) {
			time.Sleep(200 * time.Millisecond)
		}
	})
	g.cost("a command", func() { expect(l.linesOf(fleet("command", "ping")), "pong") })
	if *fleetSize > 0 {
		time.Sleep(20 * time.Second)
		g.cost("idle", func() { time.Sleep(time.Minute) })
	}
	answers, taken := make(chan []string, 1), g.metric("lanternet_gateway_taken_letters_total")
	go func() { answers <- l.linesOf(fleet("command", "dance")) }()
	for len(answers) == 0 && g.metric("lanternet_gateway_taken_letters_total") < taken+float64(count/10) {
		time.Sleep(time.Duration(count) * time.Millisecond / 10)
	}
	g.kill()
	g.start()
	g.cost("a restart within a command", func() { expect(<-answers, "no such command") })
	expect(l.linesOf(fleet("reports")), `{"time": `)
	const saved = `import sqlite3; print(*sqlite3.connect("fleet.db").execute("SELECT id FROM letters"), sep="\n")`
	if letters := len(l.linesOf(l.python("-c", saved))); letters != 3*count {
		t.Errorf("%d devices have sent %d letters", count, letters)
	}
}
