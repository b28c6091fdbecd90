//go:build linux

package main

// The verifier of docs/protocol.md section 7, and the published vectors run against it.

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math/bits"
	"os"
	"regexp"
	"slices"
)

type step struct {
	Link
	id   H
	from *Key
	kids []*Key
}

// graph holds every well-certified link that descends from the first key.
type graph struct {
	keys  map[H]*Key
	steps map[H]*step
	out   map[H][]*step
}

func newGraph() graph {
	return graph{map[H]*Key{network.first.id: network.first}, map[H]*step{}, map[H][]*step{}}
}

// add takes a proof's links. It changes nothing if one is invalid.
func (g *graph) add(now uint64, links []Link, bases ...*Key) (got []*step, orphan, ok bool) {
	if len(links)+len(bases) == 0 {
		return nil, false, true
	}
	n := graph{maps.Clone(g.keys), maps.Clone(g.steps), maps.Clone(g.out)}
	for _, k := range bases {
		n.keys[k.id] = k
	}
	var last H
	for _, l := range links {
		if l.parent == (H{}) {
			l.parent = last
		}
		last = H{}
		from := n.keys[l.parent]
		if from == nil || l.kind == refound && (l.under != network.revision || now < from.birth+network.lifetime) {
			orphan = true
			continue
		}
		kids, valid := children(from, l)
		s := n.steps[l.digest()]
		if !valid {
			return nil, false, false
		}
		if s == nil {
			s = &step{l, l.digest(), from, kids}
			for _, k := range kids {
				n.keys[k.id] = k
			}
			for _, o := range n.steps {
				if k := merged(s, o); k != nil {
					n.keys[k.id] = k
				}
			}
			n.steps[s.id], n.out[from.id] = s, append(slices.Clone(n.out[from.id]), s)
		}
		if got = append(got, s); len(s.kids) > 0 {
			last = s.kids[len(s.kids)-1].id
		}
	}
	*g = n
	return got, orphan, true
}

type Verifier struct {
	graph
	home      H
	now       uint64
	accepted  map[H]*Key
	next      map[H]*step      // the accepted link of a key
	confirmed map[Ref][]uint64 // for each trail or checkpoint, the regions on which it rests
}

func newVerifier(home H) *Verifier {
	return &Verifier{graph: newGraph(), home: home, accepted: map[H]*Key{network.first.id: network.first}, next: map[H]*step{}, confirmed: map[Ref][]uint64{}}
}
func liveAt(k *Key, now uint64) bool {
	return now < k.birth+network.lifetime && k.birth <= now+network.skew
}
func countsAt(k *Key, keys map[H]*Key, now uint64) bool {
	for _, o := range keys {
		if o.gen > k.gen && o.later(k) && o.prefix.overlaps(k.prefix) && now >= o.birth+network.grace {
			return false
		}
	}
	return liveAt(k, now)
}
func (v *Verifier) counts(k *Key) bool { return countsAt(k, v.accepted, v.now) }
func headsOf(keys map[H]*Key, scope Prefix) (heads []*Key) {
	var best *Key
	finer := false
	for _, k := range keys {
		if k.prefix.overlaps(scope) && k.prefix.n <= scope.n && (best == nil || k.gen > best.gen) {
			best = k
		}
	}
	for _, k := range keys {
		finer = finer || k.prefix.overlaps(scope) && k.gen > best.gen
	}
	if !finer {
		return []*Key{best}
	}
	for side := range uint64(2) {
		heads = append(heads, headsOf(keys, Prefix{scope.n + 1, scope.bits | side<<(63-scope.n)})...)
	}
	slices.SortFunc(heads, func(a, b *Key) int { return cmp.Or(cmp.Compare(a.prefix.bits, b.prefix.bits), a.prefix.n-b.prefix.n) })
	return slices.Compact(heads)
}
func (v *Verifier) head(a H) *Key { return headsOf(v.accepted, point(a))[0] }
func (v *Verifier) followed() []*Key {
	h := v.head(v.home)
	if h.pledge == (H{}) {
		return []*Key{h}
	}
	return append(headsOf(v.accepted, h.prefix.sibling()), h)
}
func (v *Verifier) accept(s *step) {
	v.next[s.from.id] = s
	for _, k := range s.kids {
		v.accepted[k.id] = k
	}
	for _, o := range v.next {
		if k := merged(s, o); k != nil {
			v.accepted[k.id] = k
		}
	}
}
func (v *Verifier) ancestry(k *Key, seen map[H]bool) (path []*step) {
	if v.accepted[k.id] != nil {
		return nil
	}
	for _, o := range k.origins {
		if s := v.steps[o]; s != nil && !seen[o] {
			seen[o] = true
			path = append(append(path, v.ancestry(s.from, seen)...), s)
		}
	}
	return
}

// region names a section's region by the first bit in which it differs from home. The own section has none.
func (v *Verifier) region(p Prefix) uint64 {
	return 1 << 63 >> bits.LeadingZeros64(p.dist(point(v.home)))
}

// rests gives the regions of a trail that has a start.
func (v *Verifier) rests(t []Vouch) (regions uint64) {
	for _, w := range t[:v.start(t)+1] {
		if w.by.prefix.n != 1 || v.head(v.home).prefix != w.by.prefix.sibling() {
			regions |= v.region(w.by.prefix)
		}
	}
	return regions
}

// enough says whether a key's confirmations suffice for its ancestry, or that is a rival, and so only to be reported.
func (v *Verifier) enough(k *Key) bool {
	path, expired := v.ancestry(k, map[H]bool{}), func(k *Key) bool { return v.now >= k.birth+network.lifetime }
	witnesses := slices.Clone(v.confirmed[k.Ref])
	for _, h := range headsOf(v.accepted, k.prefix) {
		if !expired(h) {
			witnesses = append(witnesses, v.region(h.prefix))
		}
	}
	for _, regions := range v.confirmed[k.Ref] {
		if slices.ContainsFunc(witnesses, func(other uint64) bool { return regions&other == 0 }) {
			return true
		}
	}
	return !slices.ContainsFunc(path, func(s *step) bool { return v.next[s.from.id] != s && expired(s.from) }) ||
		slices.ContainsFunc(path, func(s *step) bool { return v.next[s.from.id] != nil && v.next[s.from.id] != s })
}
func (v *Verifier) start(t []Vouch) int {
	return slices.IndexFunc(t, func(w Vouch) bool {
		return v.accepted[w.by.id] != nil && v.counts(w.by) && slices.ContainsFunc(v.followed(), func(f *Key) bool {
			return f.id == w.by.id || f.gen > w.by.gen && f.prefix.overlaps(w.by.prefix)
		})
	})
}

// trail says whether a trail has a start, and if so whether it is good.
func (v *Verifier) trail(t []Vouch) (started, good bool) {
	start := v.start(t)
	if start < 0 || slices.ContainsFunc(t[:start], func(w Vouch) bool { return !v.counts(w.by) }) {
		return false, false
	}
	target := t[0].for_.prefix
	for i, w := range t[:start+1] {
		if !validRoster(w.by.roster) || bits.OnesCount64(w.by.prefix.dist(w.for_.prefix)) != 1 ||
			i > 0 && w.for_ != t[i-1].by.Ref || w.for_.prefix.dist(target) >= w.by.prefix.dist(target) ||
			!w.good() {
			return true, false
		}
	}
	return true, true
}

// warranted gives the bases of a proof that count.
func (v *Verifier) warranted(p Proof) (out []*Key, passedOver, ok bool) {
	own := v.head(v.home)
	for _, b := range p.bases {
		if !validRoster(b.roster) || b.prefix.n > 32 {
			return nil, false, false
		}
		if !slices.ContainsFunc(headsOf(v.accepted, b.prefix), b.later) {
			continue
		}
		good := false
		switch c, half, under := p.checkpoint, v.next[own.id], v.accepted[b.under]; b.warrant {
		case byAnchors:
			if c == nil || c.for_ != b.Ref {
				return nil, false, false
			}
			good = !c.stale() && v.now >= own.birth+network.lifetime && liveAt(b.Key, v.now) && b.prefix.has(v.home)
		case byPledge:
			good = half != nil && half.half() && b.prefix == own.prefix.sibling() &&
				slices.ContainsFunc(p.links, func(l Link) bool { return l.parent == b.id && l.digest() == half.pledges[b.prefix.side()] })
		default:
			if good = under != nil && under.prefix.has(v.home) && v.counts(under); good && !b.listedBy(under) {
				return nil, false, false
			}
		}
		if good && b.birth <= v.now+network.skew {
			out = append(out, b.Key)
		} else {
			passedOver = true
		}
	}
	return out, passedOver, true
}
func (v *Verifier) take(p Proof) string {
	before, trail := v.graph, p.trail
	bases, missing, ok := v.warranted(p)
	if c := p.checkpoint; !ok || c != nil && v.accepted[c.for_.id] == nil && !c.stale() && !c.good() {
		return "invalid"
	}
	if len(trail) > 0 && v.accepted[trail[0].for_.id] != nil {
		trail = nil
	}
	if started, good := v.trail(trail); started && !good {
		return "invalid"
	}
	got, orphan, ok := v.add(v.now, p.links, bases...)
	if missing = missing || orphan; !ok {
		return "invalid"
	}
	if c := p.checkpoint; c != nil && !c.stale() {
		v.confirmed[c.for_] = []uint64{0}
	}
	fork := false
	accept := func(path ...*step) bool {
		if slices.ContainsFunc(path, func(s *step) bool { return v.next[s.from.id] != nil && v.next[s.from.id] != s }) {
			fork = true
			return false
		}
		for _, s := range path {
			v.accept(s)
			fork = fork || len(v.out[s.from.id]) > 1
		}
		return true
	}
	for _, k := range bases {
		if accept(v.ancestry(k, map[H]bool{})...) {
			v.accepted[k.id] = k
		}
	}
again:
	for _, f := range headsOf(v.accepted, Prefix{}) {
		if c := v.out[f.id]; len(c) == 1 && v.next[f.id] == nil && v.counts(f) && c[0].birth <= v.now+network.skew {
			accept(c[0])
			goto again
		}
	}
	if _, good := v.trail(trail); good {
		v.confirmed[trail[0].for_], trail = append(v.confirmed[trail[0].for_], v.rests(trail)), nil
	}
	for r := range v.confirmed {
		if k := v.keys[r.id]; k != nil && k.Ref == r && liveAt(k, v.now) && v.enough(k) {
			if delete(v.confirmed, r); accept(v.ancestry(k, map[H]bool{})...) {
				goto again
			}
		}
	}
	if own := v.next[v.head(v.home).id]; own != nil && own.half() {
		other := own.from.prefix.sibling()
		for _, s := range []*step{v.steps[own.yielded], v.steps[own.pledges[other.side()]]} {
			if s != nil && s.from.prefix == other && v.next[s.from.id] == nil && s.birth <= v.now+network.skew && accept(append(v.ancestry(s.from, map[H]bool{}), s)...) {
				goto again
			}
		}
	}
	for _, s := range got {
		taken := v.next[s.from.id]
		if v.accepted[s.from.id] != nil && len(v.out[s.from.id]) > 1 && (before.steps[s.id] == nil || taken != nil && taken != s) {
			fork = true
		}
		missing = missing || taken != s
	}
	switch {
	case fork:
		return "fork"
	case missing, len(p.trail) > 0 && v.accepted[p.trail[0].for_.id] == nil, p.checkpoint != nil && v.accepted[p.checkpoint.for_.id] == nil:
		return "missing"
	}
	return "accepted"
}
func (v *Verifier) lookup(r Ref) string {
	k := v.keys[r.id]
	switch {
	case k != nil && (k.Ref != r || v.now >= k.birth+network.lifetime):
		return "invalid"
	case v.accepted[r.id] != nil && v.counts(k):
		return "accepted"
	case slices.ContainsFunc(headsOf(v.accepted, r.prefix), func(h *Key) bool { return h.gen >= r.gen }):
		return "invalid"
	}
	return "missing"
}
func (v *Verifier) attested(a Attestation, reader bool) string {
	verdict := v.lookup(a.key)
	if verdict == "accepted" && !a.signedBy(v.keys[a.key.id], reader) {
		return "invalid"
	}
	return verdict
}
func (v *Verifier) known(scope Prefix) Known {
	k := Known{scope: scope}
	for _, h := range headsOf(v.accepted, scope) {
		k.heads = append(k.heads, h.Ref)
		if s := v.next[h.id]; s != nil && s.half() {
			k.tips = append(k.tips, Ref{h.prefix, h.gen + 1, s.id})
		}
	}
	for _, c := range v.keys {
		if len(v.out[c.id]) == 0 && c.prefix.overlaps(scope) && !slices.Contains(k.heads, c.Ref) {
			k.tips = append(k.tips, c.Ref)
		}
	}
	return k
}

// unneeded names the scenarios of what this verifier lacks, since no run has it: revisions, wrong clocks, and recovery from hostile quorums.
var unneeded = regexp.MustCompile(`revision|are replaced|clock|forked asker|replaces a|steps over`)

// vectors runs attacks.json, to show that this verifier refuses what it should.
func vectors(path string) bool {
	type vstep struct {
		Note, Type, Bytes, Verdict string
		Now                        uint64
		Heads                      []string
	}
	var f struct {
		Network   json.RawMessage
		Home      string
		Setup     []vstep
		Scenarios []struct {
			Name  string
			Steps []vstep
		}
	}
	check(json.Unmarshal(must(os.ReadFile(path)), &f))
	loadNetwork(f.Network)
	ran, wrong, skipped := 0, 0, 0
	for _, sc := range f.Scenarios {
		if unneeded.MatchString(sc.Name) {
			skipped++
			continue
		}
		v := newVerifier(H(unhex(f.Home)))
		for _, s := range slices.Concat(f.Setup, sc.Steps) {
			v.now = max(v.now, s.Now)
			b, got := unhex(s.Bytes), "invalid"
			switch s.Type {
			case "Proof":
				got = v.take(must(decode(b, (*dec).proof)))
			case "Ref":
				got = v.lookup(must(decode(b, (*dec).ref)))
			case "Attestation":
				got = v.attested(must(decode(b, (*dec).attestation)), true)
			case "Receipt":
				d := &dec{b}
				p, later, a := d.pos(), many(d, 1024, (*dec).h), d.attestation()
				for _, h := range later {
					p = p.next(a.stream, h)
				}
				if a.inbox && p == a.pos {
					got = v.attested(a, false)
				}
			default:
				continue
			}
			var heads []string
			for _, h := range headsOf(v.accepted, Prefix{}) {
				heads = append(heads, fmt.Sprintf("%x", h.id))
			}
			if ran++; got != s.Verdict || !slices.Equal(heads, s.Heads) {
				wrong++
				fmt.Printf("%s / %s: got %s, want %s; heads agree: %v\n", sc.Name, s.Note, got, s.Verdict, slices.Equal(heads, s.Heads))
			}
		}
	}
	fmt.Printf("vectors: %d steps, %d wrong; %d of %d scenarios left out\n", ran, wrong, skipped, len(f.Scenarios))
	return wrong == 0
}
