//go:build linux

package main

// The checker. It trusts none of the client's verdicts: it reads the record, and verifies it all again.

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
)

func readRecord(path string) (events []Event) {
	for d := json.NewDecoder(bufio.NewReader(must(os.Open(path)))); d.More(); {
		var e Event
		check(d.Decode(&e))
		events = append(events, e)
	}
	return
}

type result struct {
	broken map[string][]string
	lines  []string
	figure string
}

func (r *result) fail(rule, f string, a ...any) {
	r.broken[rule] = append(r.broken[rule], fmt.Sprintf(f, a...))
}

type fate struct {
	pos                       Pos
	sent, accepted, delivered int64
	phase                     string
	abandoned, once           bool
	receipt                   *Attestation // the first that a quorum signed
	receipted                 int64
	readable, salvaged        bool
}

// drain is one reading of a mailbox at every node.
type drain struct {
	Event
	seen    Seen
	served  map[int64]map[*fate]bool // by session
	answers []Event                  // caughtUp
}

var signatureMemo = map[string]bool{}

func judge(events []Event) *result {
	r := &result{broken: map[string][]string{}}
	loadNetwork(events[0].Bytes)
	t0 := events[0].T
	at := func(t int64) string { return fmt.Sprintf("%.1fs", float64(t-t0)/1e6) }
	count := map[string]int{}

	// The chain: every link that any client was shown, verified from the first key.
	g := newGraph()
	for _, e := range events {
		if e.Kind == "step" {
			g.addSteps([][]byte{e.Bytes})
		}
	}
	for _, e := range events {
		if e.Kind != "proof" {
			continue
		}
		p, err := decode(e.Bytes, (*dec).proof)
		got, _, ok := g.add(anyU, p.links)
		count["bases"] += len(p.bases)
		if err != nil || !ok || e.Note == "invalid" {
			r.fail("P1 proofs are valid", "from %s at %s", e.Node, at(e.T))
		}
		count["proofs"]++
		count["links"] += len(p.links)
		known, _ := decode(e.Known, (*dec).known)
		for _, s := range got {
			// A client that has taken a base may be ahead on one part of the prefix, and still lack the link for another.
			heads := slices.DeleteFunc(slices.Clone(known.heads), func(h Ref) bool { return !h.prefix.overlaps(s.from.prefix) })
			if len(g.out[s.from.id]) == 1 && len(heads) > 0 && !slices.ContainsFunc(heads, func(h Ref) bool { return h.gen <= s.from.gen }) {
				r.fail("P5 only new links", "%s at %s sent the link from %v to a client with %v", e.Node, at(e.T), s.from.Ref, known.heads)
			}
		}
	}
	kinds := [7]int{}
	for id, out := range g.out {
		if kinds[out[0].kind]++; len(out) > 1 {
			r.fail("P2 one successor", "key %v has %d", g.keys[id].Ref, len(out))
		}
	}
	attestation := func(e Event, b []byte, reader, timely bool) (Attestation, bool) {
		a, err := decode(b, (*dec).attestation)
		k := g.keys[a.key.id]
		if err != nil || k == nil || !a.signedBy(k, reader) || timely && !liveAt(k, uint64(e.T/1000)) {
			r.fail("P1 attestations are valid", "%s from %s at %s under %v", e.Kind, e.Node, at(e.T), a.key)
			return a, false
		}
		return a, true
	}

	type place struct {
		session int64
		stream  Stream
	}
	var (
		streams  = map[Stream][]*fate{}
		acked    = map[Stream]uint64{}
		lettered = map[Stream]uint64{}
		served   = map[place]uint64{}
		seenKeys = map[Ref]bool{}
		drains   = map[int64]*drain{}
		winners  = map[Stream]Attestation{}
		strikes  = map[string]int{}
		busy     = map[string][]float64{}
		outages  [][2]int64
		order    []string
		reasons  = map[string]int{}
		phase    string
		end      int64

		mayNeedSalvage bool // the key is sealed or has expired
	)
	find := func(s Stream, p Pos) *fate {
		if l := streams[s]; p.n-1 < uint64(len(l)) && l[p.n-1].pos == p {
			return l[p.n-1]
		}
		return nil
	}
	mark := func(a Attestation, t int64) {
		for _, f := range streams[a.stream][:a.pos.n] {
			if f.accepted == 0 {
				f.accepted = t
			}
			if a.inbox && f.delivered == 0 {
				f.delivered = t
			}
		}
	}
	for _, e := range events {
		count[e.Kind]++
		switch e.Kind {
		case "phase":
			if phase = e.Name; !slices.Contains(order, phase) {
				order = append(order, phase)
			}
		case "outage":
			outages = append(outages, [2]int64{e.T, 1 << 62})
		case "heal":
			outages[slices.IndexFunc(outages, func(o [2]int64) bool { return o[1] == 1<<62 })][1] = e.T
		case "end":
			end, mayNeedSalvage = e.T, e.Name == "salvage"
		case "cpu":
			busy[phase] = append(busy[phase], 100*e.Value)
		case "strike":
			kind := "unfinished"
			if out := g.out[H(e.Bytes)]; len(out) > 0 {
				kind = kindNames[out[0].kind]
			}
			strikes[e.Name+" in "+kind]++
		case "finally":
			reasons["final "+e.Note]++
		case "contended":
			if a, ok := attestation(e, e.Bytes, false, true); ok && a.inbox {
				if first, had := winners[a.stream]; had && first.pos.n == a.pos.n && first.pos != a.pos {
					r.fail("P3 one message for a number", "stream %x has two receipts for number %d, under %v and at %s under %v", a.stream.nonce, a.pos.n, first.key, at(e.T), a.key)
				}
				winners[a.stream] = a
			}
		case "drain":
			drains[e.Drain] = &drain{Event: e, seen: seenOf(e.Known, H(e.Bytes)), served: map[int64]map[*fate]bool{}}
		case "retry", "asked":
			reasons[e.Kind+" "+e.Note]++
			if e.Kind == "retry" && slices.Contains([]string{"CONFLICT", "SIGNATURE", "MALFORMED", "TOO_LARGE"}, e.Note) {
				r.fail("API takes honest mail", "%s from %s at %s", e.Note, e.Node, at(e.T))
			}
		case "probe":
			if e.Bad {
				r.fail("API: "+e.Name, "%s", e.Note)
			}
		case "status":
			ref := must(decode(e.Bytes, (*dec).ref))
			if len(e.Forks) > 0 {
				r.fail("P2 one successor", "%s reports a fork", e.Node)
			}
			if !seenKeys[ref] {
				for _, k := range g.keys {
					seenKeys[k.Ref] = true
				}
				for o := range seenKeys {
					if o != ref && o.gen == ref.gen && o.prefix.overlaps(ref.prefix) {
						r.fail("P2 one successor", "%s holds %v, others %v", e.Node, ref, o)
					}
				}
				seenKeys[ref] = true
			}
		case "send":
			m := must(decode(e.Bytes, (*dec).message))
			streams[m.stream] = append(streams[m.stream], &fate{pos: m.pos(), sent: e.T, phase: phase, abandoned: e.Name != "", once: e.Name == "once"})
		case "unverified":
			if e.Bad {
				r.fail("P1 only what was sent", "%s at %s attested something else", e.Node, at(e.T))
			}
		case "accepted", "receipt":
			if a, ok := attestation(e, e.Bytes, false, true); ok && find(a.stream, a.pos) != nil && a.inbox == (e.Kind == "receipt") {
				mark(a, e.T)
				for _, f := range streams[a.stream][:a.pos.n] {
					if a.inbox && f.receipt == nil {
						f.receipt, f.receipted = &a, e.T
					}
				}
			} else if ok {
				r.fail("P1 only what was sent", "%s from %s at %s", e.Kind, e.Node, at(e.T))
			}
		case "ack":
			a := must(decode(e.Bytes, (*dec).ack))
			acked[a.stream] = max(acked[a.stream], a.pos.n)
		case "letter":
			d := &dec{e.Bytes}
			s, p := d.stream(), d.pos()
			if f := find(s, p); f == nil || p.n != lettered[s]+1 {
				r.fail("P3 once and in order", "the application got number %d after %d", p.n, lettered[s])
			}
			lettered[s] = p.n
		case "caughtUp":
			if d := drains[e.Drain]; d != nil {
				d.answers = append(d.answers, e)
			}
		case "run":
			a, err := decode(e.Run.Attestation, (*dec).attestation)
			d, salvage := drains[e.Drain], e.Name == "salvage"
			if salvage && len(e.Run.Messages) > 0 { // It has no attestation, and ends at its last message.
				var m Message
				m, err = decode(e.Run.Messages[len(e.Run.Messages)-1], (*dec).message)
				a = Attestation{stream: m.stream, pos: m.pos()}
			} else if e.Name == "audit" && err == nil && g.keys[a.key.id] == nil {
				count["audited runs under a key that no node showed"]++
			} else if e.Bad { // The reader could not prove it then: it counts for nothing, but its order is still checked.
				count["runs that the reader could not verify"]++
			} else if _, ok := attestation(e, e.Run.Attestation, true, true); !ok {
				continue
			}
			if err != nil || a.stream.recipient != H(e.Bytes) || find(a.stream, a.pos) == nil {
				r.fail("P1 only what was sent", "run from %s at %s", e.Node, at(e.T))
				continue
			}
			var p Pos
			here := place{e.Session, a.stream}
			ack, err := decode(e.Run.Ack, (*dec).ack)
			if err != nil || ack.stream != a.stream || !ack.good() {
				ack = Ack{}
			}
			for _, b := range e.Run.Messages {
				m, err := decode(b, (*dec).message)
				p = m.pos()
				id := string(p.h[:]) + string(m.sig)
				if _, ok := signatureMemo[id]; !ok {
					signatureMemo[id] = err == nil && zip215(m.stream.sender[:], p.h, m.sig)
				}
				f := find(a.stream, p)
				if f == nil || !signatureMemo[id] {
					r.fail("P1 only what was sent", "message from %s at %s", e.Node, at(e.T))
					continue
				}
				last := served[here]
				if p.n <= last {
					r.fail("P3 once and in order", "%s at %s served %d after %d in one call", e.Node, at(e.T), p.n, last)
				} else if m.after.n > max(last, ack.pos.n) && (d != nil && m.after.n > d.seen[a.stream] || m.after.n > lettered[a.stream] && d == nil) {
					r.fail("P3 once and in order", "%s at %s skipped from %d to %d", e.Node, at(e.T), last, p.n)
				}
				served[here] = p.n
				f.readable, f.salvaged = f.readable || e.Name == "final" && !e.Bad, f.salvaged || salvage
				if d != nil {
					if d.served[e.Session] == nil {
						d.served[e.Session] = map[*fate]bool{}
					}
					d.served[e.Session][f] = true
				}
			}
			for _, h := range e.Run.Later {
				p = p.next(a.stream, H(h))
			}
			if len(e.Run.Messages) > 0 && p != a.pos {
				r.fail("P1 attestations are valid", "a run from %s at %s does not reach its attestation", e.Node, at(e.T))
			}
			if !e.Bad && !salvage && streams[a.stream][0].abandoned { // A member serves only what is in its inbox.
				a.inbox = true
				mark(a, e.T)
			}
		}
	}
	if end == 0 || count["send"] == 0 {
		r.fail("record", "it is incomplete")
	}

	// A member that says caughtUp has what it signed for, and all that an earlier key did. A quorum of them have everything.
	mailboxes := map[H][]Stream{}
	for s := range streams {
		mailboxes[s.recipient] = append(mailboxes[s.recipient], s)
	}
	for _, id := range slices.Sorted(maps.Keys(drains)) {
		d, under := drains[id], map[Ref][]Event{}
		var owed []*fate
		for _, s := range mailboxes[H(d.Bytes)] {
			for _, f := range streams[s] {
				if f.receipt != nil && f.receipted < d.T && f.pos.n > max(acked[s], d.seen[s]) {
					owed = append(owed, f)
				}
			}
		}
		name := func(f *fate) string {
			return fmt.Sprintf("message %d of stream %x, whose receipt came at %s under %v", f.pos.n, f.receipt.stream.nonce, at(f.receipted), f.receipt.key)
		}
		for _, e := range d.answers {
			serving, err := decode(e.Known, (*dec).ref)
			k := g.keys[serving.id]
			if err == nil && k != nil && k.Ref == serving && slices.Contains(k.roster, H(e.Bytes)) && liveAt(k, uint64(e.T/1000)) {
				under[serving] = append(under[serving], e)
			}
			for _, f := range owed {
				seat := slices.Index(g.keys[f.receipt.key.id].roster, H(e.Bytes))
				signed := seat >= 0 && f.receipt.cert.seats>>seat&1 == 1
				if !d.served[e.Session][f] && (signed || err == nil && serving.gen > f.receipt.key.gen) {
					r.fail("P3 a member catches up before it answers", "%s said caughtUp under %v at %s without %s (it signed that: %v)", e.Node, serving, at(e.T), name(f), signed)
					break
				}
			}
		}
		for key, answers := range under {
			if len(answers) < quorum(len(g.keys[key.id].roster)) {
				continue
			}
			count["complete drains"]++
			lacks := slices.DeleteFunc(slices.Clone(owed), func(f *fate) bool {
				return slices.ContainsFunc(answers, func(e Event) bool { return d.served[e.Session][f] })
			})
			if len(lacks) > 0 {
				r.fail("P3 a complete drain lacks nothing", "at %s %d members said caughtUp under %v without %d messages, such as %s", at(d.T), len(answers), key, len(lacks), name(lacks[0]))
			}
		}
	}

	waits, worst := map[string][]float64{}, map[string]float64{}
	total, delivered, left, latest := 0, 0, 0, 0.0
	for s, l := range streams {
		for _, f := range l {
			name := fmt.Sprintf("message %d of stream %x, sent at %s in %s (abandoned: %v, accepted: %v)", f.pos.n, s.nonce, at(f.sent), f.phase, f.abandoned, f.accepted != 0)
			if f.once && f.accepted == 0 {
				continue
			}
			if total++; f.abandoned {
				left++
			}
			if f.delivered == 0 {
				r.fail(map[bool]string{true: "P4 never dropped", false: "P4 mail is taken"}[f.accepted != 0], "%s has no receipt", name)
				continue
			}
			delivered++
			from := f.sent
			for _, o := range outages {
				if o[0] < min(f.delivered, from+30e6) {
					from = max(from, o[1])
				}
			}
			late := float64(f.delivered-from) / 1e6
			if latest, worst[f.phase] = max(latest, late), max(worst[f.phase], late); late > 30 {
				r.fail("P4 within 30 s", "%s took %.1f s; it was accepted at %s and delivered at %s", name, late, at(f.accepted), at(f.delivered))
			}
			if !f.abandoned {
				waits[f.phase] = append(waits[f.phase], float64(f.delivered-f.sent)/1e3)
			}
			if f.pos.n <= acked[s] {
				continue
			}
			count["kept"]++
			switch {
			case f.readable:
			case f.salvaged:
				count["only by salvage"]++
			default:
				r.fail("P3 nothing lost", "%s has a receipt, but no survivor serves it", name)
			}
		}
	}
	if n := count["only by salvage"]; n > 0 && !mayNeedSalvage {
		r.fail("P3 mail stays proved", "%d messages with a receipt can only be salvaged", n)
	}
	quantile := func(l []float64, q float64) float64 {
		if slices.Sort(l); len(l) == 0 {
			return 0
		}
		return l[int(q*float64(len(l)-1))]
	}
	for _, p := range order {
		if strings.HasPrefix(p, "halves") && len(waits[p]) > 0 && quantile(waits[p], 1) < 4000 {
			r.fail("harness", "the cut in %s held nothing up", p)
		}
	}
	add := func(f string, a ...any) { r.lines = append(r.lines, fmt.Sprintf(f, a...)) }
	add("%-32s %6s %7s %7s %7s %9s  %s", "phase", "sent", "p50 ms", "p99 ms", "max ms", "for P4, s", "cores busy: mean, p90")
	var all []float64
	for _, p := range order {
		all = append(all, busy[p]...)
		add("%-32s %6d %7.0f %7.0f %7.0f %9.1f  %3.0f%% %3.0f%%", p, len(waits[p]), quantile(waits[p], .5), quantile(waits[p], .99), quantile(waits[p], 1), worst[p], mean(busy[p]), quantile(busy[p], .9))
	}
	add("%d streams, %d messages abandoned once accepted, %d unacknowledged ones looked for at the end", len(streams), left, count["kept"])
	add("links by kind %v: %v; strikes: %v", kindNames, kinds, strikes)
	add("events: %v", count)
	add("answers: %v", reasons)
	r.figure = fmt.Sprintf("%d of %d delivered, %d complete drains, %d links with %d splits and %d merges, longest wait outside outages %.1f s, cores %.0f%% busy",
		delivered, total, count["complete drains"], len(g.steps), kinds[split], kinds[absorb], latest, mean(all))
	return r
}
func mean(l []float64) (m float64) {
	for _, v := range l {
		m += v / float64(len(l))
	}
	return
}
func report(r *result) bool {
	fmt.Println(strings.Join(r.lines, "\n"))
	rules := slices.Sorted(maps.Keys(r.broken))
	for _, rule := range rules {
		l := r.broken[rule]
		fmt.Printf("BROKEN %s, %d times:\n    %s\n", rule, len(l), strings.Join(l[:min(3, len(l))], "\n    "))
	}
	if len(rules) > 0 {
		fmt.Printf("FAIL (%s): %s\n", strings.Join(rules, "; "), r.figure)
	} else {
		fmt.Printf("PASS: %s\n", r.figure)
	}
	return len(rules) == 0
}

// plant puts one fault at a time into a copy of the record, and checks that the right rule catches it.
func plant(events []Event, verbose bool) bool {
	index := func(f func(Event) bool) int { return max(0, slices.IndexFunc(events, f)) }
	flip := func(b []byte, i int) []byte { b = slices.Clone(b); b[len(b)-i] ^= 1; return b }
	streamOf := func(e Event) (s Stream) {
		b := e.Bytes
		if e.Kind == "run" && e.Name == "salvage" {
			return must(decode(e.Run.Messages[0], (*dec).message)).stream
		} else if e.Kind == "run" {
			b = e.Run.Attestation
		} else if e.Kind != "receipt" {
			return
		}
		a, _ := decode(b, (*dec).attestation)
		return a.stream
	}
	receipt := index(func(e Event) bool { return e.Kind == "receipt" })
	acked := map[Stream]bool{}
	for _, e := range events {
		if e.Kind == "ack" {
			acked[must(decode(e.Bytes, (*dec).ack)).stream] = true
		}
	}
	kept := func(e Event) bool {
		return e.Kind == "run" && (e.Name == "final" || e.Name == "salvage") && !e.Bad && len(e.Run.Messages) > 2 && e.Run.Ack == nil && !acked[streamOf(e)]
	}
	final := index(func(e Event) bool { return kept(e) && streamOf(e).recipient == keeper(events) })
	if final == 0 { // The load draws its streams by lot, and a short run may give the keeper too little.
		final = index(kept)
	}
	proof := index(func(e Event) bool {
		p, _ := decode(e.Bytes, (*dec).proof)
		return e.Kind == "proof" && len(p.links) > 0
	})
	if receipt == 0 || final == 0 {
		fmt.Println("no fault can be planted: the record lacks a receipt, or three unacknowledged messages of one stream")
		return false
	}
	editRun := func(f func(m [][]byte) [][]byte) func([]Event) []Event {
		return func(l []Event) []Event {
			run := *l[final].Run
			run.Messages = f(slices.Clone(run.Messages))
			l[final].Run = &run
			return l
		}
	}
	unaudited := func(l []Event) []Event {
		return slices.DeleteFunc(l, func(e Event) bool { return e.Kind == "run" && e.Name == "audit" })
	}
	dropped, undelivered := streamOf(events[final]), "P4 mail is taken"
	if i := index(func(e Event) bool { return e.Kind == "accepted" }); i > 0 { // In a calm run every receipt comes before an acceptance would.
		dropped, undelivered = must(decode(events[i].Bytes, (*dec).attestation)).stream, "P4 never dropped"
	}
	base, caught := judge(events), 0
	faults := []struct {
		name, rule string
		do         func([]Event) []Event
	}{
		{"a bit of a receipt's signature", "P1 attestations are valid", func(l []Event) []Event { l[receipt].Bytes = flip(l[receipt].Bytes, 40); return l }},
		{"a bit of a payload", "P1 only what was sent", editRun(func(m [][]byte) [][]byte { m[1] = flip(m[1], 65); return m })},
		{"a node on another branch", "P2 one successor", func(l []Event) []Event {
			return append(l, Event{Kind: "status", Bytes: flip(network.first.enc(), 1)})
		}},
		{"a message served twice", "P3 once and in order", editRun(func(m [][]byte) [][]byte { return slices.Insert(m, 1, m[0]) })},
		{"two messages swapped", "P3 once and in order", editRun(func(m [][]byte) [][]byte { m[0], m[1] = m[1], m[0]; return m })},
		{"a message skipped", "P3 once and in order", editRun(func(m [][]byte) [][]byte { return m[1:] })},
		{"delivered mail gone", "P3 nothing lost", func(l []Event) []Event {
			return slices.DeleteFunc(l, func(e Event) bool {
				return (e.Name == "final" || e.Name == "salvage") && streamOf(e) == streamOf(events[final])
			})
		}},
		{"a member that answers too soon", "P3 a member catches up before it answers", unaudited},
		{"a complete drain that lacks mail", "P3 a complete drain lacks nothing", unaudited},
		{"mail never delivered", undelivered, func(l []Event) []Event {
			return slices.DeleteFunc(l, func(e Event) bool { return streamOf(e) == dropped })
		}},
		{"a receipt 31 s late", "P4 within 30 s", func(l []Event) []Event {
			for i := range l {
				if l[i].Kind == "send" {
					l[i].T -= 31e6
					break
				}
			}
			return slices.DeleteFunc(l, func(e Event) bool { return e.Kind == "outage" || e.Kind == "heal" })
		}},
		{"a link that the client had", "P5 only new links", func(l []Event) []Event {
			l[proof].Known = Known{heads: []Ref{{gen: 1000}}}.enc()
			return l
		}},
	}
	if proof == 0 { // The key never changed.
		faults = faults[:len(faults)-1]
	}
	for _, f := range faults {
		r := judge(f.do(slices.Clone(events)))
		ok := len(r.broken[f.rule]) > len(base.broken[f.rule])
		if ok {
			caught++
		}
		if verbose || !ok {
			fmt.Printf("planted %-32s caught by %q: %v\n", f.name+":", f.rule, ok)
		}
	}
	fmt.Printf("the checker caught %d of %d faults planted in this record\n", caught, len(faults))
	return caught == len(faults)
}

// keeper is a recipient that never acknowledges.
func keeper(events []Event) H {
	return H(events[slices.IndexFunc(events, func(e Event) bool { return e.Kind == "keeper" })].Bytes)
}

// story prints the faults and the keys of a record in order, with the nodes by their numbers.
func story(events []Event) bool {
	loadNetwork(events[0].Bytes)
	g, number, shown, last := newGraph(), map[H]string{}, map[H]bool{}, ""
	for _, e := range events {
		if e.Kind == "node" || e.Kind == "caughtUp" {
			number[H(e.Bytes)] = strings.Split(e.Node, ".")[2]
		}
	}
	line := func(t int64, what string) {
		if what != last {
			fmt.Printf("\n%7.2fs  %s", float64(t-events[0].T)/1e6, what)
		}
		last = what
	}
	for _, e := range events {
		switch e.Kind {
		case "phase", "outage", "heal", "strike":
			line(e.T, e.Kind+" "+e.Name)
		case "node":
			line(e.T, e.Name+":")
			fmt.Print(" ", number[H(e.Bytes)])
		case "step":
			g.addSteps([][]byte{e.Bytes})
			for id, k := range g.keys {
				if s := g.steps[append(k.origins, H{})[0]]; s != nil && !shown[id] {
					shown[id] = true
					line(int64(k.birth)*1000, fmt.Sprintf("%s makes %v:", kindNames[s.kind], k.Ref))
					for _, member := range k.roster {
						fmt.Print(" ", cmp.Or(number[member], "?"))
					}
				}
			}
		}
	}
	fmt.Println()
	return true
}
