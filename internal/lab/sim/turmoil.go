package sim

import (
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/lanternet/lanternet/internal/lab/attack"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/peer"
)

// Turmoil is a draw of small networks that never stop splitting and merging, with far more faults than the campaign's.
// Many of those lie in wait for some kind of message, so that a step that is rare is struck as often as one that is common.

// saboteur sees every frame that a node sends.
type saboteur struct {
	w       *World
	seen    map[string]bool // the kinds of message so far
	ambush  map[string][]func(from, to *Node)
	filters []*filter
}

// filter loses or delays the frames that have some kind of message.
type filter struct {
	kind   string
	spared *Node // as a sender and a receiver, unless nil
	delay  time.Duration
	again  bool // the frame also arrives on time
}

func kindOf(m peer.Message) string { return reflect.TypeOf(m).Elem().Name() }

// intercept reports whether a frame goes on as usual. It may call arrive later too.
func (s *saboteur) intercept(from, to *Node, data []byte, arrive func()) bool {
	messages, _ := peer.Decode(data)
	passes := true
	for _, m := range messages {
		kind := kindOf(m)
		s.seen[kind] = true
		for _, spring := range s.ambush[kind] {
			s.w.after(0, func() { spring(from, to) })
		}
		delete(s.ambush, kind)
		for _, f := range s.filters {
			if passes && f.kind == kind && f.spared != from && f.spared != to {
				if passes = f.again; f.delay > 0 {
					s.w.after(s.w.dice.between(f.delay/2, f.delay), arrive)
				}
			}
		}
	}
	return passes
}

// anyKind draws a kind of message, mostly one of those on which a handover or a promise turns.
func (s *saboteur) anyKind() string {
	if len(s.seen) > 0 && s.w.dice.chance(0.4) {
		return pick(s.w.dice, slices.Sorted(maps.Keys(s.seen)))
	}
	return pick(s.w.dice, strings.Fields(`Prepare Ready Close Report Preview Ballot LinkVote Linked Half Bequest Fetched Contents
		Vote Certified Receipt Release Accepted TellMarks`))
}

func (mx *mixer) ambush(time.Duration) {
	w := mx.w
	s, kind := w.saboteur, w.saboteur.anyKind()
	s.ambush[kind] = append(s.ambush[kind], func(from, to *Node) {
		w.log.Info("sim: ambush", "at", kind)
		if w.dice.chance(0.3) && from.Up() {
			mx.snapshotSoon(pick(w.dice, []*Node{from, to}))
			return
		}
		section := w.Nodes()
		if status, ok := from.Status(); ok {
			section = w.ledger.members(&status.Key)
		}
		others := slices.DeleteFunc(slices.Clone(section), func(n *Node) bool { return n == from })
		victims := pick(w.dice, [][]*Node{{from}, {from}, {to}, {from, to}, section, others, shuffled(w.dice, section)[:len(section)/2]})
		mute := func(nodes ...*Node) *Outage { return w.OneWay(true, nodes...) }
		deafen := func(nodes ...*Node) *Outage { return w.OneWay(false, nodes...) }
		strike := pick(w.dice, []func(...*Node) *Outage{w.Kill, w.Kill, w.PowerOff, w.Pause, w.Partition, mute, deafen})
		w.after(pick(w.dice, []time.Duration{0, w.dice.between(0, 2*w.setup.Latency)}), func() {
			if w.saboteur == s {
				strike(victims...).For(mx.spell() / time.Duration(1+w.dice.IntN(4)))
			}
		})
	})
}

// snapshotSoon puts a node back by a moment.
func (mx *mixer) snapshotSoon(n *Node) {
	w := mx.w
	if n.Up() {
		n.Backup()
		w.after(w.dice.between(0, pick(w.dice, []time.Duration{200 * time.Millisecond, 3 * time.Second})), func() {
			if w.saboteur != nil {
				mx.loseDisk(n, (*Node).RollBack)
			}
		})
	}
}

// restoreMany backs up some members when one of them sends some kind of message, and a little later puts them all back, or wipes them.
// They count as no part of the hostile third, so there must be none, but they stay a minority of every key that they may have signed under.
func (mx *mixer) restoreMany(left time.Duration) {
	w := mx.w
	s, kind := w.saboteur, w.saboteur.anyKind()
	s.ambush[kind] = append(s.ambush[kind], func(from, _ *Node) {
		status, ok := from.Status()
		if !ok {
			return
		}
		nodes, since := shuffled(w.dice, w.ledger.members(&status.Key)), w.now
		wipe := w.dice.chance(0.25)
		for _, n := range nodes {
			n.Backup()
		}
		w.after(w.dice.between(0, min(left, pick(w.dice, []time.Duration{300 * time.Millisecond, 3 * time.Second, 40 * time.Second}))), func() {
			for _, n := range nodes {
				if w.saboteur == s && n.Up() && !n.anchor && w.assumptions.restorable(n, since) {
					w.Kill(n).For(w.dice.between(0, 3*time.Second))
					pick(w.dice, map[bool][]func(){true: {n.Wipe}, false: {n.RollBack}}[wipe])()
					n.forgot = -1
				}
			}
		})
	})
}

func (mx *mixer) filter(time.Duration) {
	w := mx.w
	s, f := w.saboteur, &filter{kind: w.saboteur.anyKind(), delay: pick(w.dice, []time.Duration{0, 0, 2 * time.Second, 20 * time.Second, 2 * time.Minute})}
	if f.again = f.delay > 0 && w.dice.chance(0.5); w.dice.chance(0.5) {
		f.spared = w.anyNode()
	}
	w.note("filter", "kind", f.kind, "delay", f.delay, "again", f.again, "spared", f.spared)
	s.filters, w.delaying = append(s.filters, f), true
	w.outage(w.nodes, func() {
		w.log.Info("sim: no filter", "kind", f.kind)
		s.filters = slices.DeleteFunc(s.filters, func(other *filter) bool { return other == f })
	}).For(w.dice.between(0, 20*time.Second))
}

// fillDisks has something else use up the room on some nodes' disks for a while.
func (mx *mixer) fillDisks(time.Duration) {
	nodes, state := mx.victims(), core.Disk{Full: true, Spent: mx.w.dice.chance(0.5)}
	mx.w.note("no room", "nodes", nodes, "spent", state.Spent)
	setRoom(nodes, state)
	mx.w.outage(nodes, func() { setRoom(nodes, core.Disk{}) }).For(mx.spell())
}

// setRoom tells some nodes the state of their disks, now and at each start.
func setRoom(nodes []*Node, state core.Disk) {
	for _, n := range nodes {
		if n.room = state; n.Up() {
			n.input(state)
		}
	}
}

// reshape makes a section split, or ask to merge.
func (mx *mixer) reshape(left time.Duration) {
	w := mx.w
	if len(w.Nodes()) > 4*w.Network.Params.MaxSeats || len(w.ledger.heads) > 1 && w.dice.chance(0.6) {
		mx.shrink(left)
		return
	}
	head := pick(w.dice, w.ledger.heads)
	for side := range 2 {
		half, there := head.Prefix.Child(side), 0
		for _, n := range w.ledger.members(head.Key) {
			if status, ok := n.Status(); ok && half.Contains(status.Node.Address) {
				there++
			}
		}
		for ; there < w.Network.Params.SplitSeats; there++ {
			w.JoinUnder(half)
		}
	}
}

// Upheavals returns the names of the faults that only a turmoil draws.
func Upheavals() (names []string) {
	for _, f := range upheavals() {
		names = append(names, f.name)
	}
	return names
}

func upheavals() []fault {
	return []fault{
		{"reshape", 9, 8, (*mixer).reshape},
		{"ambush", 3, 30, (*mixer).ambush},
		{"filter", 2, 10, (*mixer).filter},
		{"snapshot", 2, 10, func(mx *mixer, _ time.Duration) { mx.snapshotSoon(mx.w.anyNode()) }},
		{"old-disk", 2, 8, (*mixer).rollBack},
		{"empty-disk", 1.5, 5, func(mx *mixer, _ time.Duration) { mx.loseDisk(mx.w.anyNode(), (*Node).Wipe) }},
		{"move", 1, 6, func(mx *mixer, _ time.Duration) {
			if n := mx.w.anyNode(); !n.anchor && !n.hostile && mx.w.assumptions.spare(n) {
				n.Move(fmt.Sprintf("m%d.%d:1", n.index, len(n.former)))
			}
		}},
		{"no-room", 1, 4, (*mixer).fillDisks},
	}
}

// turmoil is like randomWithin.
func turmoil(seed uint64, draw Draw, allowance int) (Result, int) {
	d := newDice(seed, 6)
	p := &plan{Setup: drawSetup(d), span: d.between(30*time.Second, 100*time.Second)}
	p.Seed, p.Options, p.Anchors, p.Resend = seed, draw.Options, pick(d, []int{1, 3}), true
	if p.resize(Small()); d.chance(0.15) {
		p.Params.MinSeats, p.Params.SplitSeats, p.Params.MaxSeats = 7, 8, 10
	}
	p.Sections = drawTree(d, p.Params, d.IntN(3))
	p.Params.Silence = pick(d, []time.Duration{6 * time.Second, 12 * time.Second, 30 * time.Second})
	pace := 1.0
	switch params := &p.Params; d.IntN(6) {
	case 0: // long enough for members to shed and sweep
		p.span, pace = 5*p.span, 0.3
	case 1:
		params.Renewal, params.Lifetime, params.Grace, params.Skew = 30*time.Second, 4*time.Minute, 15*time.Second, 4*time.Second
		p.span, pace = 4*p.span, 0.3
	}
	largest, tight := pick(d, []int{100, 5000, 60_000}), d.chance(0.25)
	if tight {
		largest = 60_000
		p.DiskBytes, p.MailboxBytes = pick(d, []int64{0, 3 << 20, 8 << 20}), pick(d, []int64{100 << 10, 1 << 20, 0})
	}
	share := pick(d, []float64{0.1, 0.2, 0.3, 0.5})
	for i, f := range slices.Concat(attacks(), upheavals(), faults(), strains()[1:3], mishaps()[1:]) {
		if i < len(attacks()) {
			f.weight /= 5
		} else {
			f.most = int(float64(f.most) / math.Sqrt(pace))
		}
		drawn := d.chance(share * f.weight)
		if draw.Only != nil {
			drawn = slices.Contains(draw.Only, f.name)
		}
		if drawn && (!tight || f.name != "equivocating-sender") {
			p.mix = append(p.mix, f)
		}
	}
	if d.chance(0.15) {
		p.Hosts = Hosts{Count: 1 + d.IntN(3), Cores: pick(d, []float64{0.3, 1})}
	}
	if d.chance(0.15) {
		p.Uplink = pick(d, []int{1 << 20, 4 << 20})
	}
	if d.chance(0.1) {
		p.Params.Batch = 20 * time.Second
	}
	if d.chance(0.25) && (draw.Only == nil || slices.Contains(draw.Only, siegeName)) {
		p.siege = drawTricks(d, draw.Only)
		p.mix = slices.DeleteFunc(p.mix, func(f fault) bool { return slices.Contains(attack.Kinds(), attack.Kind(f.name)) })
	}
	restoring := seed%3 == 0
	if restoring {
		p.siege, allowance = nil, 0
		p.mix = append(slices.DeleteFunc(p.mix, func(f fault) bool {
			return f.name == "crash"
		}), fault{"restores", 0, 12, (*mixer).restoreMany})
	}
	w := New(p.Setup)
	if w.people.patient = restoring || tight || p.Uplink > 0 || p.Hosts.Cores > 0; restoring {
		for at := time.Duration(0); at < p.span+restLimit; at += lull {
			// The audit does not know how long such members may rightly wait.
			w.at(at, func() { w.deadlines.stormy = w.now })
		}
	}
	w.assumptions.allowance, w.placed = allowance, d.chance(0.7)
	w.saboteur = &saboteur{w: w, seen: map[string]bool{}, ambush: map[string][]func(from, to *Node){}}
	description := fmt.Sprintf("%v, silence %v, disk %d, mailbox %d, cores %v, uplink %d, siege %v",
		p, p.Params.Silence, p.DiskBytes, p.MailboxBytes, p.Hosts.Cores, p.Uplink, p.siege)
	w.log.Info("sim: " + description)
	if !w.failed() {
		if !tight { // these applications may never acknowledge
			w.Load(2, pace/2, p.span)
		}
		for range 2 + d.IntN(3) {
			w.people.add(pick(d, []int{1, 1, 1, 2, 3}))
		}
		w.people.live(pace*pick(d, []float64{2, 5, 10}), pick(d, []float64{0.03, 0.1, 0.3}), largest, p.span)
		if p.siege != nil {
			w.enemy.planSiege(d, p.siege, p.span)
		}
		for at := time.Duration(0); at < p.span; at += time.Second {
			w.at(at, func() { w.holdings.checkBoxes(w.anyNode()) })
		}
		for _, f := range p.mix {
			for range 1 + d.IntN(f.most) {
				w.at(d.between(0, p.span-time.Second), func() { f.do(&w.mixer, p.span-w.now) })
			}
		}
	}
	w.Run(p.span)
	w.saboteur = nil
	if w.Heal(); !w.failed() {
		w.people.settle()
	}
	result := w.finish(w.enemy.dismiss, w.Rest, w.handOverEverywhere, w.people.settle, w.holdings.checkTidy)
	result.Mix = description
	return result, allowance - w.assumptions.allowance
}
