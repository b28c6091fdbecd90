package livetest

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/quorum"
)

// gatewayProcess is `lanternet gateway`, which may be killed and started again.
type gatewayProcess struct {
	*live
	args []string
	env  []string
	cmd  *exec.Cmd
	url  atomic.Value
}

func (l *live) gateway(args ...string) *gatewayProcess {
	g := &gatewayProcess{live: l, args: append([]string{"gateway", "--json", "--listen", "127.0.0.1:0"}, args...)}
	g.start()
	l.Cleanup(g.kill)
	return g
}

func (g *gatewayProcess) start() {
	g.cmd = g.command("lanternet", g.args...)
	g.cmd.Env = append(g.cmd.Env, g.env...)
	stdout, _ := g.cmd.StdoutPipe()
	g.check(g.cmd.Start())
	var started struct{ URL string }
	g.check(json.NewDecoder(stdout).Decode(&started))
	g.url.Store(started.URL)
}

func (g *gatewayProcess) kill() { _, _ = g.cmd.Process.Kill(), g.cmd.Wait() }

// sent is the gateway's answer about a message.
type sent struct {
	State, Reason string
	Receipt       struct {
		ID     string
		Number int
	}
}

// post repeats a call until it has an answer.
func (g *gatewayProcess) post(key string, to client.Identity, text string, wait int) (answer sent) {
	for ; g.ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
		url := fmt.Sprintf("%s/v1/messages?to=%v&wait=%d", g.url.Load(), to, wait)
		request, _ := http.NewRequestWithContext(g.ctx, http.MethodPost, url, strings.NewReader(text))
		request.Header.Set("Idempotency-Key", key)
		if response, err := http.DefaultClient.Do(request); err == nil {
			err = json.NewDecoder(response.Body).Decode(&answer)
			if response.Body.Close(); err == nil {
				break
			}
		}
	}
	return answer
}

// outcome repeats a call until the message is no longer pending.
func (g *gatewayProcess) outcome(key string, to client.Identity, text string) sent {
	for {
		if answer := g.post(key, to, text, 30); answer.State != "pending" {
			return answer
		}
	}
}

// webhook keeps each letter's first coming, and fails one call in a hundred.
type webhook struct {
	mu      sync.Mutex
	ids     []string
	texts   []string
	places  []streamPlace
	repeats int
}

// streamPlace is where a letter is in its stream.
type streamPlace struct {
	Stream string
	Number int
}

func (h *webhook) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var letter struct {
		ID, Text string
		streamPlace
	}
	if json.NewDecoder(r.Body).Decode(&letter) != nil || rand.IntN(100) == 0 {
		w.WriteHeader(http.StatusInternalServerError)
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if slices.Contains(h.ids, letter.ID) {
		h.repeats++
	} else {
		h.ids, h.texts, h.places = append(h.ids, letter.ID), append(h.texts, letter.Text), append(h.places, letter.streamPlace)
	}
}

func (h *webhook) has(text string) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Contains(h.texts, text)
}

// killedGateways kills a sending and a reading gateway again and again, under load. Half of the callers wait for each
// receipt. The others go on as soon as a message is saved, and never post it again, so only the gateway can keep it.
func killedGateways(l *live) {
	l.name("me", "00")
	killGateways(l, l.name("bob", "11"), anyKeys, func(int) {}, func() {})
}

// killedGatewaysAndNodes also kills two members of each section at each turn, and restarts those of the turn before.
// Two of seven that have yet to catch up rightly wait for two that are dead. So either they get the time at every other
// turn, and all mail must arrive while the last two are still dead, or they never do, and it must once those are back.
func killedGatewaysAndNodes(l *live, rests bool, keys int) {
	alice, bob, restart := l.name("me", "00"), l.name("bob", "11"), func() {}
	senders, recipients := l.members(alice), l.members(bob)
	settle := func() {
		_, err := l.net.Settle(l.ctx, func(int, int) {})
		l.check(err)
	}
	killGateways(l, bob, keys, func(turnsLeft int) {
		if restart(); rests && turnsLeft%2 == 0 {
			settle()
		}
		i := rand.IntN(len(senders) - 1)
		restart = l.stop(slices.Concat(senders[i:i+2], recipients[i:i+2]))
	}, func() {
		if !rests {
			restart()
			restart = func() {}
		}
	})
	restart()
	settle()
}

// anyKeys sets no limit on how many keys are posted. A small mailbox must take fewKeys.
const anyKeys, fewKeys = math.MaxInt, 2000

// killGateways posts at most so many keys, and spreads those over all of its turns.
func killGateways(l *live, recipient *quorum.Secret, keys int, eachTurn func(turnsLeft int), afterTurns func()) {
	const callers, kills = 8, 20
	bob, hook := client.IdentityOf(recipient), new(webhook)
	server := httptest.NewServer(hook)
	defer server.Close()
	sender, reader := l.gateway("me"), l.gateway("bob", "--webhook", server.URL)

	var group sync.WaitGroup
	var stop atomic.Bool
	var allowed atomic.Int64 // to each caller
	posted := make([][]string, callers)
	for caller := range callers {
		group.Go(func() {
			for !stop.Load() && l.ctx.Err() == nil {
				if int64(len(posted[caller])) >= allowed.Load() {
					time.Sleep(5 * time.Millisecond)
					continue
				}
				key := fmt.Sprint(caller, "-", len(posted[caller]))
				posted[caller] = append(posted[caller], key)
				if caller%2 == 0 {
					sender.outcome(key, bob, key)
				} else {
					sender.post(key, bob, key, 0)
					time.Sleep(20 * time.Millisecond)
				}
			}
		})
	}
	for turn := range kills {
		allowed.Store(int64(keys / callers / kills * (turn + 1)))
		eachTurn(kills - 1 - turn)
		for _, g := range []*gatewayProcess{sender, reader} {
			time.Sleep(rand.N(200 * time.Millisecond))
			g.kill()
			g.start()
		}
	}
	afterTurns()
	stop.Store(true)
	group.Wait()
	for sender.outcome("last", bob, "last"); !hook.has("last"); time.Sleep(20 * time.Millisecond) {
		l.check(l.ctx.Err())
	}

	reader.kill()
	all := slices.Concat(posted...)
	l.Logf("%d messages through %d kills of each gateway; the webhook saw %d repeats", len(all), kills, hook.repeats)
	if len(hook.texts) != len(all)+1 {
		l.Fatalf("%d messages were posted, and %d arrived", len(all)+1, len(hook.texts))
	}
	for i, at := range hook.places { // each stream comes whole and in order, before the next begins
		if at.Number != 1 && (i == 0 || hook.places[i-1] != streamPlace{at.Stream, at.Number - 1}) {
			l.Fatalf("%s is out of its place: %v", hook.texts[i], hook.places[max(i-1, 0):i+1])
		}
	}
	for _, keys := range posted {
		before := -1
		for _, key := range keys {
			place, answer := slices.Index(hook.texts, key), sender.outcome(key, bob, key)
			if place <= before || answer.Receipt.ID != hook.ids[place] || answer.Receipt.Number != hook.places[place].Number {
				l.Fatalf("%s arrived at place %d, and the one before it at %d: %+v", key, place, before, answer)
			}
			before = place
		}
	}
}

// restoredGateway gives a gateway an old copy of its directory, whose next number has been used since.
func restoredGateway(l *live) {
	l.name("me", "01")
	secret := secretIn("10")
	bob, state, copied := client.IdentityOf(secret), filepath.Join(l.dir, "lanternet", "identities", "me", fmt.Sprintf("gateway-%.8s", l.net.Network.ID)), l.TempDir()
	g := l.gateway()
	g.outcome("1", bob, "1")
	l.check(errors.Join(g.cmd.Process.Signal(os.Interrupt), g.cmd.Wait())) // so that the copy has nothing on its way
	l.check(os.CopyFS(copied, os.DirFS(state)))
	g.start()
	g.outcome("2", bob, "2")
	g.kill()
	l.check(os.RemoveAll(state))
	l.check(os.Rename(copied, state))
	g.start()
	for _, key := range []string{"3", "4"} {
		if answer := g.outcome(key, bob, key); answer.State != "delivered" {
			l.Fatalf("got %+v", answer)
		}
	}
	l.check(l.misordered(secret, "1", "2", "3", "4"))
	g.outcome("2", bob, "2")
	l.check(l.misordered(secret, "1", "2", "3", "4"))
}

// pythonExample sends a file through a gateway, convinces a third party, and reads the event stream.
func pythonExample(l *live) {
	if _, err := exec.LookPath("python3"); err != nil {
		l.Skip("the example needs python3")
	}
	const token, invoice = "0123456789abcdef", "invoice 17"
	alice, bob := l.name("me", "10"), l.name("bob", "00")
	for name, text := range map[string]string{"token": token, "invoice": invoice, "other": invoice + "0"} {
		l.check(os.WriteFile(filepath.Join(l.dir, name), []byte(text), 0o600))
	}
	l.lanternet(exitUsage, "", "gateway", "--listen", ":0")
	script, _ := filepath.Abs("../../examples/python/gateway.py")
	python := func(g *gatewayProcess, args ...string) *exec.Cmd {
		cmd := exec.CommandContext(l.ctx, "python3", append([]string{script}, args...)...)
		cmd.Dir, cmd.Stderr, cmd.Stdin = l.dir, l.Output(), strings.NewReader(invoice)
		cmd.Env = append(os.Environ(), fmt.Sprint("GATEWAY=", g.url.Load()), "GATEWAY_TOKEN="+token)
		return cmd
	}
	sender, reader := l.gateway("--token-file", "token"), l.gateway("bob")
	for _, key := range []string{"a", "a", "b/../c+d"} {
		l.check(python(sender, "send", key, client.IdentityOf(bob).String()).Run())
	}

	out, _ := l.lanternet(0, "", "verify", "a.receipt.json", "--payload", "invoice", "--to", client.IdentityOf(bob).String())
	l.contains(out, "valid receipt", "exactly that of invoice")
	l.lanternet(exitInvalid, "", "verify", "a.receipt.json", "--payload", "other", "--to", "bob")
	l.lanternet(exitInvalid, "", "verify", "a.receipt.json", "--to", "me")
	l.lanternet(exitUsage, "", "verify", "a.receipt.json", "--payload", "invoice")

	read := python(reader, "read")
	stdout, _ := read.StdoutPipe()
	l.check(read.Start())
	lines := bufio.NewScanner(stdout)
	for range 2 {
		l.hear(lines, fmt.Sprintf("%v says: b'%s'", client.IdentityOf(alice), invoice))
	}
	for len(l.drain(bob)) > 0 { // until the acknowledgements have gone round
		time.Sleep(100 * time.Millisecond)
	}
	l.check(read.Process.Kill())
	if rest, _ := io.ReadAll(stdout); lines.Scan() || len(rest) > 0 {
		l.Errorf("two keys made a third letter")
	}
	_ = read.Wait()
}
