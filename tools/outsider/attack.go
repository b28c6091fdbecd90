//go:build linux

package main

// What a stranger can try through the API. All of it is bounded, and stays inside our namespace.

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternet/lanternet/tools/audit/spec"
)

func probe(name string, ok bool, detail string) {
	note(outcome(name, ok, detail))
	if !ok {
		say("API FAILED: %s: %s", name, detail)
	}
}
func expect(name string, err error, want ...string) {
	probe(name, slices.Contains(want, reason(err)), fmt.Sprintf("want %v, got %v", want, err))
}

// offer sends raw messages to one node, and returns the positions that it attested.
func offer(api string, wait time.Duration, messages ...[]byte) (accepted, delivered *Pos, err error) {
	err = streaming(api, "Send", obj{"messages": messages}, wait, func(r response) time.Duration {
		if outbox := cmp.Or(r.Certified, r.Accepted); outbox != nil {
			a, _ := decode(outbox.Attestation, (*dec).Attestation)
			accepted = &a.Position
		}
		if r.Delivered != nil {
			a, _ := decode(r.Delivered.Attestation, (*dec).Attestation)
			delivered = &a.Position
		}
		return wait
	})
	return
}
func peek(n Node, pass []byte) (got []Message, err error) {
	err = streaming(n.api, "Read", obj{"pass": pass}, 3*time.Second, func(r response) time.Duration {
		for _, run := range r.Runs {
			for _, b := range run.Messages {
				got = append(got, must(decode(b, (*dec).Message)))
			}
		}
		if r.CaughtUp {
			return 0
		}
		return 3 * time.Second
	})
	return
}

// attack runs while the network is still one section, so that any member serves anyone.
func attack() {
	alice, bob, eve := newClient(Prefix{}), newClient(Prefix{}), newClient(Prefix{})
	alice.pick()
	l, now := alice.members(), time.Now()
	a, b := l[5], l[6]
	send := func(m ...[]byte) error { _, _, err := offer(a.api, 5*time.Second, m...); return err }
	read := func(n Node, pass []byte) error { _, err := peek(n, pass); return err }
	s := alice.streamTo(bob.addr)
	m1 := alice.message(s, Pos{}, []byte("one"))
	m2 := alice.message(s, position(m1), random(65536))
	expect("takes an empty payload", send(alice.message(alice.streamTo(eve.addr), Pos{}, nil).Encode()), "OK")
	expect("refuses a gap", send(m2.Encode()), "GAP")
	expect("takes 65,536 bytes", send(m1.Encode(), m2.Encode()), "OK")
	each(l[:8], func(n Node) {
		_, _, err := offer(n.api, 5*time.Second, m1.Encode(), m2.Encode())
		expect("takes a replay", err, "OK")
	})
	m3 := alice.message(s, position(m2), []byte("three"))
	expect("refuses 65,537 bytes", send(alice.message(s, position(m2), random(65537)).Encode()), "TOO_LARGE")
	expect("refuses another's signature", send(eve.message(s, position(m2), []byte("x")).Encode()), "SIGNATURE")
	expect("refuses an altered payload", send(Message{Stream: s, After: m3.After, Payload: []byte("threE"), Signature: m3.Signature}.Encode()), "SIGNATURE")
	expect("refuses a forged message before a good one", send(Message{Stream: s, After: m3.After, Payload: m3.Payload, Signature: random(64)}.Encode(), alice.message(s, position(m3), nil).Encode()), "SIGNATURE")
	expect("refuses trailing bytes", send(append(m3.Encode(), 0)), "MALFORMED")
	expect("refuses no messages", send(), "MALFORMED")
	expect("refuses two streams in a call", send(m3.Encode(), alice.message(alice.streamTo(bob.addr), Pos{}, nil).Encode()), "MALFORMED", "GAP")
	expect("refuses number 2^64", send(alice.message(s, Pos{Number: spec.Unlimited, Hash: H{}}, nil).Encode()), "MALFORMED", "GAP", "SIGNATURE")
	expect("refuses a start with a hash", send(alice.message(alice.streamTo(bob.addr), Pos{Number: 0, Hash: H{8: 1}}, nil).Encode()), "MALFORMED", "GAP", "CONFLICT")
	ranked := alice.message(alice.streamTo(bob.addr), Pos{}, nil)
	ranked.After.Hash[7] = 1 // The first 8 bytes are the rank. All of our streams have the rank 0.
	expect("refuses a rank that was not signed", send(ranked.Encode()), "SIGNATURE")
	probe("refuses a request over 4 MiB", send(random(5<<20)) != nil, "")

	expect("refuses a pass signed by another", read(a, cat(bob.key[:], eve.pass(a.key, now)[32:])), "SIGNATURE")
	expect("refuses a pass for another node", read(b, bob.pass(a.key, now)), "SIGNATURE")
	expect("refuses an old pass", read(a, bob.pass(a.key, now.Add(-6*time.Minute))), "SIGNATURE")
	expect("refuses a pass from the future", read(a, bob.pass(a.key, now.Add(6*time.Minute))), "SIGNATURE")
	expect("refuses no pass", read(a, nil), "MALFORMED", "SIGNATURE")
	got, _ := peek(a, eve.pass(a.key, now))
	probe("serves only the holder's mail", !slices.ContainsFunc(got, func(m Message) bool { return m.Stream.Recipient != eve.addr }), "")
	expect("gives a receipt only to the sender", call(a.api, "Receipt", obj{"stream": s.Encode(), "number": "1", "pass": eve.newPass(a.key)}, nil), "SIGNATURE")
	forged := eve.ack(s, position(m2))
	acknowledge := func(k spec.Ack) error { return call(a.api, "Acknowledge", obj{"acks": [][]byte{k.Encode()}}, nil) }
	expect("refuses a stranger's ack", acknowledge(forged), "SIGNATURE")
	expect("refuses the sender's ack", acknowledge(alice.ack(s, position(m2))), "SIGNATURE")
	forged.Key = bob.key
	expect("refuses a forged ack", acknowledge(forged), "SIGNATURE")
	expect("refuses a checkpoint that nobody signed", call(a.api, "Revive", obj{"checkpoint": cat(Ref{Generation: 99, ID: H{1}}.Encode(), network.Revision[:], spec.Uint(3), random(128))}, nil), "SIGNATURE", "MALFORMED", "invalid_argument")

	// A number is used again, after its delivery, and then at two members at once.
	_, d, err := offer(b.api, 5*time.Second, alice.message(s, position(m1), []byte("other")).Encode())
	expect("refuses a used number", err, "CONFLICT")
	probe("refuses a used number", d == nil, "it got a receipt")
	each(l[:12], func(n Node) {
		got, err := peek(n, bob.newPass(n.key))
		probe("keeps mail through all of that", err != nil || len(got) == 2 && position(got[1]) == position(m2), fmt.Sprint(n.api, " has ", len(got)))
	})
	var certified atomic.Int64
	each(make([]int, 60), func(int) {
		s, seen := eve.streamTo(bob.addr), sync.Map{}
		each([]int{0, 1, 2}, func(int) {
			x, y, _ := offer(l[rand.N(len(l))].api, 3*time.Second, eve.message(s, Pos{}, random(8)).Encode())
			for _, p := range []*Pos{x, y} {
				if p != nil {
					first, loaded := seen.LoadOrStore(p.Number, p.Hash)
					if probe("certifies one message for a number", first == p.Hash, "two were"); !loaded {
						certified.Add(1)
					}
				}
			}
		})
	})

	// Garbage: good requests with bytes changed or cut off.
	good := map[string]obj{
		"Send": {"messages": m1.Encode(), "known": alice.known(bob.addr)}, "Read": {"pass": bob.pass(a.key, now), "seen": spec.Seen{s: 1}.Encode()},
		"Receipt": {"stream": s.Encode(), "pass": alice.pass(a.key, now), "known": alice.known(bob.addr)}, "Acknowledge": {"acks": forged.Encode()},
		"Explain": {"stream": s.Encode(), "pass": alice.pass(a.key, now)}, "Revise": {"revisions": random(300)},
		"Prove": {"address": bob.addr[:], "known": alice.known(bob.addr)}, "History": {"key": network.first.Encode()}, "Revive": {"checkpoint": cat(network.first.Encode(), network.Revision[:], spec.Uint(3), random(128))},
	}
	for method, fields := range good {
		for range 200 {
			req := obj{}
			for name, v := range fields {
				b := slices.Clone(v.([]byte))
				switch rand.N(5) {
				case 0:
					b = b[:rand.N(len(b))]
				case 1:
					b[rand.N(len(b))] = byte(rand.N(256))
				case 2:
					b = slices.Insert(b, rand.N(len(b)), spec.Uint(spec.Unlimited>>rand.N(64))...)
				}
				if req[name] = b; name == "messages" || name == "acks" || name == "revisions" {
					req[name] = [][]byte{b}
				}
			}
			if method == "Send" || method == "Read" {
				_ = streaming(a.api, method, req, time.Second, func(response) time.Duration { return 0 })
			} else {
				_ = call(a.api, method, req, nil)
			}
		}
	}
	expect("outlives garbage", call(a.api, "Ping", obj{}, nil), "OK")

	// One host holds 3,000 connections: idle, with half a request, and subscribed but never reading.
	var conns []net.Conn
	p, body := byAPI(a.api), envelope(obj{"pass": bob.pass(a.key, now)})
	before := p.rss()
	for i := range 3000 {
		if c, err := from(1).Dial("tcp", p.ip+":7421"); err == nil {
			conns = append(conns, c)
			req := fmt.Sprintf("POST /lanternet.v1.NodeService/Read HTTP/1.1\r\nHost: x\r\nContent-Type: application/connect+json\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
			_, _ = c.Write([]byte(req[:[]int{0, 40, len(req) - 5, len(req)}[i%4]]))
		}
	}
	sleep(1)
	err = call(a.api, "Status", obj{}, nil)
	expect("serves others while one host holds 3,000 connections", err, "OK")
	say("API tried; %d of 60 forked streams got one certificate; %d connections took a node from %.0f to %.0f MiB", certified.Load(), len(conns), before, p.rss())
	for _, c := range conns {
		c.Close()
	}
}

// hog has five hosts use up the allowance for calls of every member of one section, with idle subscriptions.
func hog() {
	sections, _ := survey()
	s := sections[0]
	eve := newClient(s.Prefix)
	eve.pick()
	eve.prove(eve.pick().api, eve.addr)
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	var held atomic.Int64
	before, t := s.members[3].rss(), time.Now()
	var filled sync.WaitGroup
	for _, n := range eve.members() {
		for host := 1; host <= 5; host++ {
			h2 := &http.Transport{DialContext: from(host).DialContext, Protocols: new(http.Protocols)}
			h2.Protocols.SetUnencryptedHTTP2(true)
			filled.Add(1)
			go func() { // Once refused, it tries twice a second for any place that has come free.
				full := sync.OnceFunc(filled.Done)
				defer full()
				for ctx.Err() == nil && held.Load() < 130000 {
					body := envelope(obj{"pass": newClient(s.Prefix).newPass(n.key)})
					r, err := post(ctx, &http.Client{Transport: h2}, n.api, "Read", "application/connect+json", body)
					var first [1]byte
					if err == nil {
						_, _ = r.Body.Read(first[:])
					}
					if err == nil && first[0] == 0 {
						held.Add(1)
						continue
					}
					if full(); err == nil {
						r.Body.Close()
					}
					sleep(0.5)
				}
			}()
		}
	}
	filled.Wait()
	say("hog: holds %d subscriptions at section %v after %.0f s; a member went from %.0f to %.0f MiB", held.Load(), s.Prefix, time.Since(t).Seconds(), before, s.members[3].rss())
	for range 4 {
		sleep(10)
		answers := map[string]int{}
		for _, p := range s.members {
			answers[reason(call(p.api, "Status", obj{}, nil))]++
		}
		say("hog: members answer %v; %d honest messages have waited over 5 s", answers, pending(time.Now().Add(-5*time.Second)))
	}
}

// manyStreams opens new streams from one host as fast as 64 callers can, for 30 s.
func manyStreams() {
	sections, _ := survey()
	s := sections[0]
	eve := newClient(s.Prefix)
	eve.pick()
	eve.prove(eve.pick().api, eve.addr)
	var mu sync.Mutex
	answers, end, c0 := map[string]int{}, time.Now().Add(30*time.Second), cpu()
	du := func() (n int) {
		check(sh("du -sk data/%d >du", s.members[3].i))
		_, _ = fmt.Sscan(string(must(readFile("du"))), &n)
		return
	}
	before := du()
	each(make([]int, 64), func(int) {
		for time.Now().Before(end) {
			l := eve.members()
			var batch [][]byte
			batch = append(batch, eve.message(eve.streamTo(H(random(32))), Pos{}, nil).Encode())
			_, _, err := offer(l[rand.N(len(l))].api, 5*time.Second, batch...)
			mu.Lock()
			answers[reason(err)]++
			if mu.Unlock(); err != nil {
				sleep(0.02)
			}
		}
	})
	say("streams: %v in 30 s, for %.0f s of CPU; a member's directory went from %d to %d KiB", answers, (cpu()-c0)/1e3, before, du())
}

// fillMailbox has one stranger fill a mailbox, and then asks whether anyone else can write to it.
func fillMailbox() {
	eve, victim := newClient(Prefix{}), newClient(Prefix{})
	s, p, sent, t := eve.streamTo(victim.addr), Pos{}, 0, time.Now()
	var err error
	for err == nil && sent < 24<<20 {
		var batch [][]byte
		for range 16 {
			m := eve.message(s, p, random(65536))
			batch, p, sent = append(batch, m.Encode()), position(m), sent+65536
		}
		_, _, err = offer(eve.pick().api, 10*time.Second, batch...)
	}
	var answers []string
	sections, _ := survey()
	for _, sec := range sections {
		alice := newClient(sec.Prefix)
		for range 3 {
			_, _, err := offer(alice.pick().api, 5*time.Second, alice.message(alice.streamTo(victim.addr), Pos{}, nil).Encode())
			answers = append(answers, sec.Prefix.String()+":"+reason(err))
		}
	}
	say("mailbox: %v after %d MiB in %.0f s; others then get %s", err, sent>>20, time.Since(t).Seconds(), strings.Join(answers, " "))

	// Whoever owns a big mailbox asks for it 200 times, and never reads the answers.
	n := victim.pick()
	node := byAPI(n.api)
	before := node.rss()
	for range 200 {
		if c, err := from(1).Dial("tcp", node.ip+":7421"); err == nil {
			defer c.Close()
			body := envelope(obj{"pass": victim.newPass(n.key)})
			fmt.Fprintf(c, "POST /lanternet.v1.NodeService/Read HTTP/1.1\r\nHost: x\r\nContent-Type: application/connect+json\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
		}
	}
	for range 3 {
		sleep(4)
		say("slow reads: 200 from one host took a node from %.0f to %.0f MiB; it answers others %s", before, node.rss(), reason(call(n.api, "Status", obj{}, nil)))
	}
}

// inventedAcks acknowledges streams that never existed, from one host, at one member.
func inventedAcks() {
	eve := newClient(Prefix{})
	n := eve.pick()
	other := byAPI(eve.members()[7].api)
	du := func() (k int) {
		check(sh("du -sk data/%d >du || true", other.i))
		_, _ = fmt.Sscan(string(must(readFile("du"))), &k)
		return
	}
	var calls []obj
	for range 60 {
		var acks [][]byte
		for range 1024 {
			acks = append(acks, eve.ack(newStream(H(random(32)), eve.addr), Pos{Number: 1, Hash: H(random(32))}).Encode())
		}
		calls = append(calls, obj{"acks": acks})
	}
	answers, before, c0, t := map[string]int{}, du(), cpu(), time.Now()
	for _, c := range calls {
		answers[reason(call(n.api, "Acknowledge", c, nil))]++
	}
	took := time.Since(t).Seconds()
	sleep(5)
	defer func() {
		sleep(20)
		say("acks: 20 s later it has %d KiB", du())
	}()
	say("acks: calls of 1,024 got %v in %.1f s, for %.1f s of CPU; another member's directory went from %d to %d KiB", answers, took, (cpu()-c0)/1e3, before, du())
}

// passes replays a pass at its own node, and keeps the subscription until after the pass has expired.
func passes() {
	alice, bob := newClient(Prefix{}), newClient(Prefix{})
	n := bob.pick()
	pass := bob.pass(n.key, time.Now().Add(-297*time.Second))
	_, first := peek(n, pass)
	_, again := peek(n, pass)
	letters := 0
	go func() {
		sleep(20)
		_, _, _ = offer(alice.pick().api, 5*time.Second, alice.message(alice.streamTo(bob.addr), Pos{}, []byte("late")).Encode())
	}()
	_ = streaming(n.api, "Read", obj{"pass": pass}, 25*time.Second, func(r response) time.Duration {
		if letters += len(r.Runs); letters > 0 {
			return 0
		}
		return 25 * time.Second
	})
	_, expired := peek(n, pass)
	say("passes: first use %s, replay %s, after expiry %s; the replayed subscription got %d letters sent 17 s after expiry", reason(first), reason(again), reason(expired), letters)
}
