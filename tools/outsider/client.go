//go:build linux

package main

// A client written from docs/api.md alone. It records everything that it sends and gets.

import (
	"bytes"
	"context"
	"crypto/ed25519"
	crand "crypto/rand"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternet/lanternet/tools/audit/judge"
	"github.com/lanternet/lanternet/tools/audit/spec"
)

type obj = map[string]any
type refusal struct {
	Code, Message string
	Details       []struct{ Debug struct{ Reason string } }
}

func (r *refusal) Error() string { return reason(r) + ": " + r.Message }
func reason(err error) string {
	var r *refusal
	switch {
	case err == nil:
		return "OK"
	case !errors.As(err, &r):
		return "no answer"
	case len(r.Details) > 0:
		return strings.TrimPrefix(r.Details[0].Debug.Reason, "REASON_")
	}
	return r.Code
}

var web = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 4, IdleConnTimeout: 20 * time.Second}}

// hosts are the machines of the honest clients. A node keeps its accounts by address, so there are several.
var hosts = func() (l []*http.Client) {
	for i := range 12 {
		h2 := &http.Transport{DialContext: from(10 + i).DialContext, Protocols: new(http.Protocols)}
		h2.Protocols.SetUnencryptedHTTP2(true)
		l = append(l, &http.Client{Transport: h2})
	}
	return
}()

func from(host int) *net.Dialer {
	return &net.Dialer{Timeout: time.Second, LocalAddr: &net.TCPAddr{IP: net.IPv4(10, 9, 0, byte(host))}}
}
func post(ctx context.Context, c *http.Client, api, method, kind string, body []byte) (*http.Response, error) {
	req := must(http.NewRequestWithContext(ctx, http.MethodPost, api+"/lanternet.v1.NodeService/"+method, bytes.NewReader(body)))
	req.Header.Set("Content-Type", kind)
	r, err := c.Do(req)
	if err == nil && r.StatusCode != http.StatusOK {
		defer r.Body.Close()
		ref := &refusal{Code: r.Status}
		_ = json.NewDecoder(r.Body).Decode(ref)
		return nil, ref
	}
	return r, err
}
func call(api, method string, in, out any) error {
	return callFrom(web, 1500*time.Millisecond, api, method, in, out)
}
func callFrom(host *http.Client, wait time.Duration, api, method string, in, out any) error {
	ctx, cancel := context.WithTimeout(context.Background(), wait)
	defer cancel()
	r, err := post(ctx, host, api, method, "application/json", must(json.Marshal(in)))
	if err != nil {
		return err
	}
	defer r.Body.Close()
	return json.NewDecoder(r.Body).Decode(&out)
}
func envelope(in any) []byte {
	b := must(json.Marshal(in))
	return cat([]byte{0}, binary.BigEndian.AppendUint32(nil, uint32(len(b))), b)
}

type attested struct{ Attestation, Proof []byte }
type response struct {
	Certified, Accepted, Delivered *attested
	Runs                           []*judge.Run
	CaughtUp                       bool
	Serving                        []byte
	Waiting                        *struct{ Full bool }
	Error                          *refusal
}

// streaming makes a Send or Read call. each returns how long to wait for the next response; 0 ends the call.
func streaming(api, method string, in any, wait time.Duration, each func(response) time.Duration) error {
	return streamFrom(context.Background(), web, api, method, in, wait, each)
}
func streamFrom(ctx context.Context, host *http.Client, api, method string, in any, wait time.Duration, each func(response) time.Duration) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(wait, cancel)
	defer timer.Stop()
	r, err := post(ctx, host, api, method, "application/connect+json", envelope(in))
	if err != nil {
		return err
	}
	defer r.Body.Close()
	for {
		var head [5]byte
		if _, err := io.ReadFull(r.Body, head[:]); err != nil {
			return err
		}
		var m response
		b := make([]byte, min(binary.BigEndian.Uint32(head[1:]), 64<<20))
		if _, err := io.ReadFull(r.Body, b); err != nil {
			return err
		}
		if err := json.Unmarshal(b, &m); err != nil {
			return err
		}
		if head[0] == 2 {
			_, _ = io.Copy(io.Discard, r.Body)
			if m.Error != nil {
				return m.Error
			}
			return nil
		}
		timer.Stop()
		if wait = each(m); wait <= 0 {
			return nil
		}
		timer.Reset(wait)
	}
}

// Client is one identity with its own verifier.
type Client struct {
	secret    ed25519.PrivateKey
	key, addr H
	mu        sync.Mutex
	v         *Verifier
	census    Census
	censusOf  H
	shunned   map[string]time.Time
	proving   sync.Mutex
	refreshed time.Time
	host      *http.Client
	walks     bool // takes no bases
	passed    time.Time
}

func random(n int) []byte { b := make([]byte, n); crand.Read(b); return b }
func newClient(under Prefix) *Client {
	for {
		c := &Client{secret: ed25519.NewKeyFromSeed(random(32)), shunned: map[string]time.Time{}, host: hosts[rand.N(len(hosts))], walks: rand.N(2) == 0}
		c.key = H(c.secret[32:])
		if c.addr = spec.AddressOf(c.key); under.Contains(c.addr) {
			c.v = newVerifier(c.addr)
			return c
		}
	}
}
func (c *Client) lock() func() {
	c.mu.Lock()
	c.v.now = max(c.v.now, uint64(time.Now().UnixMilli()))
	return c.mu.Unlock
}

// newPass never gives the same pass twice.
func (c *Client) newPass(node H) []byte {
	unlock := c.lock()
	if c.passed = c.passed.Add(time.Millisecond); c.passed.Before(time.Now()) {
		c.passed = time.Now()
	}
	at := c.passed
	unlock()
	return c.pass(node, at)
}
func (c *Client) members() []Node { defer c.lock()(); return c.census.members }
func (c *Client) known(a H) []byte {
	defer c.lock()()
	return c.v.known(c.v.head(a).Prefix.Cut(2)).Encode()
}

// pick gives a member that has not failed lately and is not among those called, if there is one. A client keeps to one until that fails.
func (c *Client) pick(called ...string) Node {
	for len(c.members()) == 0 {
		c.refresh()
		time.Sleep(10 * time.Millisecond)
	}
	defer c.lock()()
	l := slices.Clone(c.census.members)
	if first := l[int(c.key[0])%len(l)]; len(called) == 0 && time.Since(c.shunned[first.api]) > 10*time.Second {
		return first
	}
	rand.Shuffle(len(l), func(i, j int) { l[i], l[j] = l[j], l[i] })
	for _, fussy := range []bool{true, false} {
		for _, n := range l {
			if !slices.Contains(called, n.api) && (!fussy || time.Since(c.shunned[n.api]) > 10*time.Second) {
				return n
			}
		}
	}
	return l[0]
}
func (c *Client) failed(api string) { defer c.lock()(); c.shunned[api] = time.Now() }
func (c *Client) take(api string, known, proof []byte) (p spec.Proof) {
	if len(proof) == 0 {
		return
	}
	p, err := decode(proof, (*dec).Proof)
	verdict := "invalid"
	if err == nil {
		unlock := c.lock()
		verdict = c.v.take(p)
		unlock()
	}
	note(Event{What: judge.Proof, Actor: api, Bytes: proof, Known: known, Detail: verdict})
	return
}

// prove brings the verifier up to date with an address, by asking one node.
func (c *Client) prove(api string, a H) bool {
	known, checkpoint := c.known(a), false
	for range 6 {
		var r struct{ Key, Proof, Census []byte }
		unlock := c.lock()
		home := c.v.head(c.addr)
		foreign, counts, expired := !home.Prefix.Contains(a), c.v.counts(home), !home.Live(c.v.now)
		unlock()
		req := obj{"address": a[:], "known": known, "revision": network.Revision[:], "checkpoint": checkpoint || !counts,
			"table": !c.walks && foreign && counts && !checkpoint, "start": !c.walks && !foreign && expired}
		if callFrom(c.host, 3*time.Second, api, "Prove", req, &r) != nil {
			c.failed(api)
			return false
		}
		p := c.take(api, known, r.Proof)
		ref, _ := decode(r.Key, (*dec).Ref)
		unlock = c.lock()
		verdict := c.v.lookup(ref)
		if home := c.v.head(c.addr); digest("census", r.Census) == home.Census {
			c.census, c.censusOf = must(decode(r.Census, readCensus)), home.ID
		}
		scope := c.v.head(a).Prefix.Cut(2)
		if p.Widen != nil {
			scope = *p.Widen
		}
		next := c.v.known(scope).Encode()
		unlock()
		if verdict != "missing" {
			return verdict == "accepted"
		}
		if bytes.Equal(next, known) {
			if checkpoint {
				break
			}
			checkpoint = true
		}
		known = next
	}
	return false
}
func (c *Client) refresh() {
	if !c.proving.TryLock() {
		return
	}
	defer c.proving.Unlock()
	if time.Since(c.refreshed) < 300*time.Millisecond {
		return
	}
	c.refreshed = time.Now()
	if len(c.members()) == 0 || !c.prove(c.pick("").api, c.addr) {
		c.prove(procs[rand.N(*founders)].api, c.addr)
	} else if rand.N(4) == 0 { // Its own section may have yielded, and not know that it is absorbed.
		c.prove(procs[rand.N(len(procs))].api, c.addr)
	}
}

// verify checks an attestation, and fetches what is missing.
func (c *Client) verify(api string, a spec.Attestation, reader bool) bool {
	owner := a.Stream.Recipient
	if !a.Inbox {
		owner = spec.AddressOf(a.Stream.Sender)
	}
	for try := 0; ; try++ {
		unlock := c.lock()
		verdict, moved := c.v.attested(a, reader), c.v.head(c.addr).ID != c.censusOf
		unlock()
		if verdict != "missing" || try == 2 {
			if moved {
				go c.refresh()
			}
			return verdict == "accepted"
		}
		if try == 1 {
			c.prove(api, c.addr)
		}
		c.prove(api, owner)
	}
}

// Sender sends one stream. One that abandons never sends a message again once it is accepted.
type Sender struct {
	c         *Client
	stream    Stream
	abandons  bool
	mu        sync.Mutex
	sent      []Message
	at        []time.Time
	last      Pos
	accepted  int
	delivered int
	running   bool
}

var (
	senders  sync.Map
	stopping atomic.Bool
)

func newSender(c *Client, to H, abandons bool) *Sender {
	s := &Sender{c: c, stream: c.streamTo(to), abandons: abandons}
	senders.Store(s, nil)
	return s
}
func (s *Sender) submit(payload []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	m := s.c.message(s.stream, s.last, payload)
	s.sent, s.at, s.last = append(s.sent, m), append(s.at, time.Now()), position(m)
	notePosted(m, map[bool]string{false: judge.UntilReceipt, true: judge.UntilAcceptance}[s.abandons])
	if !s.running {
		s.running = true
		go s.work()
	}
}

// pending counts the messages submitted before t that have no verified receipt.
func pending(t time.Time) (n int) {
	senders.Range(func(k, _ any) bool {
		s := k.(*Sender)
		s.mu.Lock()
		defer s.mu.Unlock()
		for _, at := range s.at[s.delivered:] {
			if at.Before(t) {
				n++
			}
		}
		return true
	})
	return
}
func (s *Sender) got(api string, known []byte, r *attested, inbox bool) bool {
	s.c.take(api, known, r.Proof)
	a, err := decode(r.Attestation, (*dec).Attestation)
	s.mu.Lock()
	mine := err == nil && a.Inbox == inbox && (inbox || a.Kept) && a.Stream == s.stream && a.Position.Number-1 < uint64(len(s.sent)) && position(s.sent[a.Position.Number-1]) == a.Position
	s.mu.Unlock()
	if !mine || !s.c.verify(api, a, false) {
		note(outcome("a node attests only what was sent", mine, fmt.Sprintf("%s gave %x", api, r.Attestation)))
		return false
	}
	note(Event{What: judge.Attested, Actor: api, Bytes: r.Attestation})
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.accepted = max(s.accepted, int(a.Position.Number)); inbox {
		s.delivered = max(s.delivered, int(a.Position.Number))
	}
	return true
}

// observed lets a reader's sight of a message end the wait of an abandoned stream.
func observed(a spec.Attestation) {
	if v, ok := abandoned.Load(a.Stream); ok {
		s := v.(*Sender)
		s.mu.Lock()
		defer s.mu.Unlock()
		s.delivered = max(s.delivered, int(a.Position.Number))
	}
}

var abandoned sync.Map

func (s *Sender) work() {
	for !stopping.Load() {
		s.mu.Lock()
		var batch [][]byte
		size := 0
		for _, m := range s.sent[s.delivered:] {
			if size += len(m.Payload) + 200; size > 1<<20 || len(batch) == 512 {
				break
			}
			batch = append(batch, m.Encode())
		}
		upTo, leave := s.delivered+len(batch), s.abandons && s.accepted == len(s.sent)
		s.running = len(batch) > 0
		s.mu.Unlock()
		if len(batch) == 0 {
			return
		}
		if leave { // Receipt "sets off no work".
			time.Sleep(500 * time.Millisecond)
			var r response
			n, known := s.c.pick(""), s.c.known(s.stream.Recipient)
			err := callFrom(s.c.host, 1500*time.Millisecond, n.api, "Receipt", obj{"stream": s.stream.Encode(), "number": fmt.Sprint(upTo), "known": known, "pass": s.c.newPass(n.key)}, &r)
			if note(Event{What: judge.Note, Actor: n.api, Detail: "Receipt: " + reason(err)}); r.Delivered != nil {
				s.got(n.api, known, r.Delivered, true)
			} else if reason(err) != "PENDING" {
				s.c.refresh()
			}
			continue
		}
		s.offer(batch)
	}
}

// once offers one message on a new stream to one member, for two seconds, and never comes back. Only readers tell of its fate.
func once(c *Client, to H) (accepted bool) {
	s := &Sender{c: c, stream: c.streamTo(to), abandons: true}
	m, n := c.message(s.stream, Pos{}, random(50)), c.pick("")
	s.sent, s.at = []Message{m}, []time.Time{time.Now()}
	notePosted(m, judge.OnlyOnce)
	abandoned.Store(s.stream, s)
	_ = streamFrom(context.Background(), hosts[rand.N(len(hosts))], n.api, "Send", obj{"messages": [][]byte{m.Encode()}}, 2*time.Second, func(r response) time.Duration {
		if accepted = r.Accepted != nil && s.got(n.api, nil, r.Accepted, false) || r.Delivered != nil && s.got(n.api, nil, r.Delivered, true); accepted {
			senders.Store(s, nil)
			return 0
		}
		return 2 * time.Second
	})
	return accepted
}

// offer sends one batch as api.md asks: it keeps its calls open, and adds others two at a time.
func (s *Sender) offer(batch [][]byte) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	news, next := make(chan string), time.NewTimer(time.Second)
	defer next.Stop()
	tell := func(what string) {
		select {
		case news <- what:
		case <-ctx.Done():
		}
	}
	var called []string
	var hangUps []context.CancelFunc
	open, patience, pause := 0, time.Second, 100*time.Millisecond
	launch := func() {
		n, known := s.c.pick(called...), s.c.known(s.stream.Recipient)
		ctx, hangUp := context.WithCancel(ctx)
		if open, called, hangUps = open+1, append(called, n.api), append(hangUps, hangUp); len(called) > 11 {
			hangUps[0]()
			called, hangUps = called[1:], hangUps[1:]
		}
		go func() {
			err := streamFrom(ctx, s.c.host, n.api, "Send", obj{"messages": batch, "known": known}, time.Hour, func(r response) time.Duration {
				switch {
				case r.Waiting != nil:
					tell("waiting")
				case r.Certified != nil:
					tell("certified")
				case r.Accepted != nil && s.got(n.api, nil, r.Accepted, false):
					tell("accepted")
				case r.Delivered != nil && s.got(n.api, known, r.Delivered, true):
					tell("delivered")
				}
				return time.Hour
			})
			if ctx.Err() == nil && err != nil {
				note(Event{What: judge.Refused, Actor: n.api, Detail: reason(err), Bytes: s.stream.Encode()})
				s.c.failed(n.api)
				go s.c.refresh()
			}
			tell("ended")
		}()
	}
	launch()
	for heard := ""; !stopping.Load(); {
		select {
		case what := <-news:
			switch {
			case what == "delivered", what == "accepted" && s.abandons:
				return
			case (what == "certified" || what == "accepted") && heard != "certified":
				heard, patience = "certified", 5*time.Second
				next.Reset(patience)
			case what == "waiting" && heard == "":
				heard, patience = what, 7*time.Second
				next.Reset(4 * time.Second)
			case what == "ended":
				if open--; open == 0 {
					heard, patience, pause = "", time.Second, min(2*pause, 2*time.Second)
					next.Reset(pause/2 + rand.N(pause/2))
				}
			}
		case <-next.C:
			if open > 0 {
				if heard == "" {
					s.c.failed(called[len(called)-1])
				}
				go s.c.refresh()
				launch()
			}
			launch()
			if next.Reset(patience); heard == "" {
				patience = min(2*patience, 5*time.Second)
			}
		}
	}
}

var sessions atomic.Int64

// reading says how to make one Read call.
type reading struct {
	kind    string         // live, audit, final or salvage
	drain   int            // the drain that it is part of
	seen    spec.Seen      // for an audit
	cursors map[Stream]Pos // of the application, for a live one
	until   time.Time      // for how long to stay for more mail
	acks    bool
}

// readOnce records one Read call.
func (c *Client) readOnce(n Node, how reading) (caughtUp bool, err error) {
	if how.cursors != nil {
		how.seen = spec.Seen{}
		for s, p := range how.cursors {
			how.seen[s] = p.Number
		}
	}
	id, wait, node := int(sessions.Add(1)), 2*time.Second, n.key
	if how.kind == judge.Final || how.kind == judge.Salvage {
		wait = 15 * time.Second
	}
	if how.kind == judge.Salvage {
		node = salvageKey(n.api)
	}
	unprovable := map[Ref]bool{}
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	err = streamFrom(ctx, c.host, n.api, "Read", obj{"pass": c.newPass(node), "seen": how.seen.Encode(), "salvage": how.kind == judge.Salvage}, wait, func(r response) time.Duration {
		for _, run := range r.Runs {
			a, err := decode(run.Attestation, (*dec).Attestation)
			ok := how.kind == judge.Audit || how.kind == judge.Salvage || err == nil && !unprovable[a.Key] && c.verify(n.api, a, true) // The checker verifies an audit.
			unprovable[a.Key] = !ok && how.kind == judge.Final
			note(Event{What: judge.Served, Detail: how.kind, Actor: n.api,
				Call: id, Drain: how.drain, Bytes: c.addr[:], Run: run, Unproved: !ok})
			if !ok || how.cursors == nil {
				continue
			}
			cursors := how.cursors
			before := cursors[a.Stream]
			for _, b := range run.Messages {
				if m, err := decode(b, (*dec).Message); err == nil && m.After == cursors[m.Stream] && network.Authentic(m.Digested()) {
					cursors[m.Stream] = position(m)
					note(Event{What: judge.Read, Actor: mailbox(c.addr), Bytes: m.Digested().Encode()})
				}
			}
			if observed(a); how.acks && cursors[a.Stream] != before {
				ack := c.ack(a.Stream, cursors[a.Stream]).Encode()
				note(Event{What: judge.Acked, Bytes: ack})
				go func() { _ = callFrom(c.host, 3*time.Second, n.api, "Acknowledge", obj{"acks": [][]byte{ack}}, nil) }()
			}
		}
		if r.CaughtUp {
			caughtUp = true
			note(Event{What: judge.CaughtUp, Actor: n.api, Call: id, Drain: how.drain,
				Bytes: n.key[:], Known: r.Serving})
		}
		if caughtUp {
			return time.Until(how.until)
		}
		return wait
	})
	return
}

// read follows a mailbox, moving to another member every few seconds.
func (c *Client) read(acks bool, quit *atomic.Bool) {
	cursors := map[Stream]Pos{}
	for c.pick(); !quit.Load(); {
		if resting.Load() {
			time.Sleep(100 * time.Millisecond)
			continue
		}
		if ok, err := c.readOnce(c.pick(""), reading{kind: judge.Live, cursors: cursors, until: time.Now().Add(4 * time.Second), acks: acks}); !ok || reason(err) != "no answer" && err != nil {
			c.refresh()
			time.Sleep(200 * time.Millisecond)
		}
	}
}

// drain reads the mailbox at every node at once. Those of other sections refuse. The checker works out whether it was complete.
func (c *Client) drain(kind string, seen spec.Seen) {
	id := int(sessions.Add(1))
	note(Event{What: judge.Draining, Detail: kind, Drain: id, Bytes: c.addr[:], Known: seen.Encode()})
	each(running(), func(p *proc) {
		_, err := c.readOnce(Node{key: p.key, api: p.api}, reading{kind: kind, drain: id, seen: seen})
		if kind == judge.Final {
			note(Event{What: judge.Note, Actor: p.api, Detail: "the last Read: " + reason(err)})
		}
	})
}

// audit drains a mailbox of the last few messages with a receipt in each of its streams, and of all after them.
func (c *Client) audit() {
	seen := spec.Seen{}
	senders.Range(func(k, _ any) bool {
		if s := k.(*Sender); s.stream.Recipient == c.addr {
			s.mu.Lock()
			defer s.mu.Unlock()
			seen[s.stream] = uint64(max(0, s.delivered-2))
		}
		return true
	})
	c.drain(judge.Audit, seen)
}

// explain asks every node where it has the oldest messages that lack a receipt.
func explain(most int) {
	var stuck []*Sender
	oldest := map[*Sender]time.Time{}
	senders.Range(func(k, _ any) bool {
		s := k.(*Sender)
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.delivered < len(s.sent) {
			stuck, oldest[s] = append(stuck, s), s.at[s.delivered]
		}
		return true
	})
	slices.SortFunc(stuck, func(a, b *Sender) int { return oldest[a].Compare(oldest[b]) })
	for _, s := range stuck[:min(most, len(stuck))] {
		var mu sync.Mutex
		steps := map[string]int{}
		s.mu.Lock()
		number, accepted := s.delivered+1, s.accepted
		s.mu.Unlock()
		each(living(), func(p *proc) {
			var r struct{ Step string }
			if err := call(p.api, "Explain", obj{"stream": s.stream.Encode(), "number": fmt.Sprint(number), "pass": s.c.newPass(p.key)}, &r); err != nil {
				r.Step = reason(err)
			}
			mu.Lock()
			defer mu.Unlock()
			steps[r.Step]++
		})
		say("message %d of stream %x from %08b to %08b, sent at %.1fs (accepted up to %d, abandoned: %v) is %v",
			number, s.stream.Nonce, s.c.addr[0], s.stream.Recipient[0], oldest[s].Sub(began).Seconds(), accepted, s.abandons, steps)
	}
}
