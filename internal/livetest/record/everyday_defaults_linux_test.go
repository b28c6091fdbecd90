package record

// These schedules use the commands one at a time, with no load.

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

func (w *world) bootDesk(name string) *machine {
	m := w.newDesk(name)
	m.boot()
	return m
}

// startGateway returns once the gateway listens.
func (w *world) startGateway(m *machine, name string) {
	cmd, listening := m.gateway(name), make(chan struct{})
	once := sync.OnceFunc(func() { close(listening) })
	cmd.Stdout, cmd.Stderr = &lines{take: func([]byte) { once() }}, w.logFile("gateway")
	select {
	case <-listening:
	case <-m.start(cmd).exited:
		w.Fatal("the gateway has exited")
	}
}

// outcome is how a run of `recv` has ended.
type outcome struct {
	code   int
	texts  []string
	stderr string
}

func (m *machine) recv(name string, flags ...string) (o outcome) {
	var stdout string
	o.code, stdout, o.stderr = m.run(m.user(append([]string{"recv", name}, flags...)...))
	for line := range strings.Lines(stdout) {
		_, text, _ := strings.Cut(strings.TrimSpace(line), ": ")
		o.texts = append(o.texts, text)
	}
	return o
}

func (m *machine) drain(name string, flags ...string) outcome {
	return m.recv(name, append(flags, "--drain")...)
}

// sendAll has texts delivered.
func (w *world) sendAll(m *machine, as, to string, texts ...string) {
	cmd := m.user("send", to, "--lines", "--as", as)
	cmd.Stdin = strings.NewReader(strings.Join(texts, "\n") + "\n")
	if code, _, stderr := m.run(cmd); code != 0 {
		w.Fatalf("send ended with %d: %s", code, stderr)
	}
}

// allOrFails demands that a drain which succeeds has had some mail.
func (w *world) allOrFails(what string, got outcome, want ...string) {
	w.say("%s: %v", what, got)
	if got.code == 0 && !slices.Equal(got.texts, want) {
		w.Errorf("%s: exit code 0 with %v, and not %v", what, got.texts, want)
	}
}

// all also demands that it succeeds.
func (w *world) all(what string, got outcome, want ...string) {
	if w.allOrFails(what, got, want...); got.code != 0 {
		w.Errorf("%s: exit code %d", what, got.code)
	}
}

// followHint runs the command with some flags that an error names.
func (w *world) followHint(m *machine, refused outcome, flags string) {
	step := regexp.MustCompile("`lanternet (devices \\w+ " + flags + ")`").FindStringSubmatch(refused.stderr)
	if step == nil {
		w.Errorf("no step is named in %v", refused)
	} else if code, _, stderr := m.run(m.user(strings.Fields(step[1])...)); code != 0 {
		w.Errorf("%s ended with %d: %s", step[0], code, stderr)
	}
}

// defaultDevices makes the mistakes that people make with an identity on several machines.
func defaultDevices(w *world) {
	w.foundOn(4, 4)
	a, b, c := w.bootDesk("a"), w.bootDesk("b"), w.bootDesk("c")
	w.keygen("sender", c)
	send := func(to string, texts ...string) { w.sendAll(c, "sender", to, texts...) }

	copied := w.keygen("copied", a, b)
	send(copied, "1", "2", "3")
	w.all("the first device at the default", a.drain("copied"), "1", "2", "3")
	second := b.drain("copied")
	w.allOrFails("a second device at the default", second, "1", "2", "3")
	w.followHint(b, second, `--add \w+`)
	send(copied, "4", "5")
	w.all("the first, once the second is added", a.drain("copied"), "4", "5")
	w.all("the second", b.drain("copied"), "4", "5")

	lost := w.keygen("lost", a)
	send(lost, "1", "2", "3")
	w.all("a reader", a.recv("lost", "--count", "1"), "1")
	shell("rm -r %s/lost/recv-*", a.data())
	w.followHint(a, a.drain("lost"), `--add \w+ --remove \w+`)
	w.all("that reader, once it has lost its state and taken the step", a.drain("lost"), "2", "3")

	cloned := w.keygen("cloned", a)
	a.drain("cloned")
	shell("cp -a %s/cloned %s", a.data(), b.data())
	send(cloned, "1", "2", "3")
	w.all("a device", a.drain("cloned"), "1", "2", "3")
	w.allOrFails("a copy of its whole directory", b.drain("cloned"), "1", "2", "3")

	forgot := w.keygen("forgot", a, b)
	send(forgot, "1")
	w.all("device 1/2", a.drain("forgot", "--device", "1/2"), "1")
	w.all("device 2/2", b.drain("forgot", "--device", "2/2"), "1")
	send(forgot, "2", "3")
	w.say("device 1/2 is run once without its flag: %v", a.drain("forgot"))
	w.all("then device 2/2", b.drain("forgot", "--device", "2/2"), "2", "3")

	send(w.keygen("twins", a, b), "1", "2", "3")
	a.drain("twins", "--device", "1/2")
	w.allOrFails("a second device that is also 1/2", b.drain("twins", "--device", "1/2"), "1", "2", "3")

	send(w.keygen("third", a, b, c), "1", "2", "3")
	a.drain("third", "--device", "1/2")
	b.drain("third", "--device", "2/2")
	w.allOrFails("a third device, of which the others were not told", c.drain("third", "--device", "3/3"), "1", "2", "3")

	send(w.keygen("renumbered", a, b, c), "1", "2", "3")
	a.drain("renumbered", "--device", "1/3")
	first := c.recv("renumbered", "--device", "1/2", "--count", "1", "--timeout", "20s")
	w.say("the third of three becomes 1/2: %v", first)
	w.allOrFails("and then 1/3", c.drain("renumbered", "--device", "1/3"), numbers(3)[len(first.texts):]...)
}

// defaultOrder has a gateway and `send` take turns as one identity, each after the other's receipt.
func defaultOrder(w *world) {
	w.foundOn(4, 4)
	reader, writer := w.bootDesk("reader"), w.bootDesk("writer")
	to := w.keygen("bob", reader)
	w.keygen("both", writer)
	w.startGateway(writer, "both")
	for i, text := range numbers(6) {
		if i%2 == 1 {
			w.sendAll(writer, "both", to, text)
		} else if status, answer := writer.post(to, i, text, 30); status != http.StatusOK {
			w.Fatalf("the gateway answered %d: %s", status, answer)
		}
	}
	w.all("the turns", reader.drain("bob"), numbers(6)...)
}

// defaultSaving kills an application 20 s after Send has returned nil five times, with the network out of reach.
func defaultSaving(w *world) {
	w.foundOn(4, 4)
	m := w.bootDesk("lib")
	to, log := w.keygen("bob", m), w.logFile("lib")
	var (
		p     *process
		input io.Writer
		heard chan said
	)
	next := func(what string) (s said) {
		for limit := time.After(patience); s.What != what; {
			select {
			case s = <-heard:
			case <-limit:
				w.Fatalf("the application has not said %q", what)
			}
		}
		return s
	}
	open := func() (pending int) {
		lines := make(chan said, 100)
		cmd, stdin := m.application(func(s said) { lines <- s })
		cmd.Stderr = log
		p, input, heard = m.start(cmd), stdin, lines
		return next("open").Pending
	}
	sendAndKill := func(what string) (pending int) {
		for n := range 5 {
			fmt.Fprintln(input, to, n)
			next(promised)
			sleep(1)
		}
		sleep(20)
		p.Process.Kill()
		p.wait()
		m.reconnect()
		if pending = open(); pending != 5 {
			w.Errorf("%s has %d of its 5 messages pending", what, pending)
		}
		return pending
	}

	m.disconnect()
	open()
	pending := sendAndKill("a client that has never been online")
	fmt.Fprintln(input, to, "first")
	for range pending + 1 {
		next(receipted)
	}
	sleep(1)
	m.disconnect()
	sendAndKill("a client that has been online")
}

// silentMembers times a POST to the gateway, a `send` and a drain, from 5 s after some members have fallen silent.
// A POST that takes a second has waited for one of those, so most must take less.
func silentMembers(w *world) {
	w.foundOn(25, 25)
	m := w.bootDesk("shop")
	to, key := w.keygen("bob", m), 0
	w.keygen("shop", m)
	w.keygen("empty", m)
	w.startGateway(m, "shop")
	post := func() bool {
		key++
		status, _ := m.post(to, key, strconv.Itoa(key), 60)
		return status == http.StatusOK
	}
	command := func(args ...string) func() bool {
		return func() bool { return m.start(m.user(args...)).wait() == 0 }
	}
	timed := func(what string, count int, do func() bool) (times []time.Duration) {
		for range count {
			began := time.Now()
			if !do() {
				w.Errorf("a %s has failed", what)
			}
			times = append(times, time.Since(began).Round(10*time.Millisecond))
		}
		return times
	}
	timed("POST", 1, post)
	silent := sample(w, w.hosts[4:], 7)
	for _, count := range []int{0, 1, 3, 7} {
		each(silent[:count], (*host).sleep)
		sleep(5)
		posts, sends := timed("POST", 6, post), timed("send", 3, command("send", "bob", "x"))
		w.show("%d silent: POST %v, send %v, drain %v", count, posts, sends,
			timed("drain", 2, command("recv", "empty", "--drain")))
		if median := slices.Sorted(slices.Values(posts))[len(posts)/2]; median >= time.Second {
			w.Errorf("with %d members silent, the median POST took %v", count, median)
		}
		each(silent[:count], (*host).wake)
		w.settle(20)
	}
}
