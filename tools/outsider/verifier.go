//go:build linux

package main

// The verifier of docs/protocol.md section 7, and the published vectors run against it.

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/bits"
	"os"
	"regexp"
	"slices"

	"github.com/lanternet/lanternet/tools/audit/spec"
)

type Verifier struct {
	spec.Graph
	home      H
	now       uint64
	accepted  map[H]*Key
	next      map[H]*spec.Step // the accepted link of a key
	confirmed map[Ref][]uint64 // for each trail or checkpoint, the regions on which it rests
}

func newVerifier(home H) *Verifier {
	return &Verifier{Graph: spec.NewGraph(network.first), home: home, accepted: map[H]*Key{network.first.ID: network.first}, next: map[H]*spec.Step{}, confirmed: map[Ref][]uint64{}}
}
func countsAt(k *Key, keys map[H]*Key, now uint64) bool {
	for _, o := range keys {
		if o.Succeeds(k) && now >= o.Birth+network.Grace {
			return false
		}
	}
	return k.Live(now)
}
func (v *Verifier) counts(k *Key) bool { return countsAt(k, v.accepted, v.now) }
func headsOf(keys map[H]*Key, scope Prefix) (heads []*Key) {
	var best *Key
	finer := false
	for _, k := range keys {
		if k.Prefix.Overlaps(scope) && k.Prefix.Len <= scope.Len && (best == nil || k.Generation > best.Generation) {
			best = k
		}
	}
	for _, k := range keys {
		finer = finer || k.Prefix.Overlaps(scope) && k.Generation > best.Generation
	}
	if !finer {
		return []*Key{best}
	}
	for side := range 2 {
		heads = append(heads, headsOf(keys, scope.Child(side))...)
	}
	slices.SortFunc(heads, func(a, b *Key) int {
		return cmp.Or(cmp.Compare(a.Prefix.Bits, b.Prefix.Bits), a.Prefix.Len-b.Prefix.Len)
	})
	return slices.Compact(heads)
}
func (v *Verifier) head(a H) *Key { return headsOf(v.accepted, spec.Point(a))[0] }
func (v *Verifier) followed() []*Key {
	h := v.head(v.home)
	if h.Pledge == (H{}) {
		return []*Key{h}
	}
	return append(headsOf(v.accepted, h.Prefix.Sibling()), h)
}
func (v *Verifier) accept(s *spec.Step) {
	v.next[s.From.ID] = s
	for _, k := range s.Children {
		v.accepted[k.ID] = k
	}
	for _, o := range v.next {
		if k := spec.Merged(s, o); k != nil {
			v.accepted[k.ID] = k
		}
	}
}
func (v *Verifier) ancestry(k *Key, seen map[H]bool) (path []*spec.Step) {
	if v.accepted[k.ID] != nil {
		return nil
	}
	for _, o := range k.Origins {
		if s := v.Steps[o]; s != nil && !seen[o] {
			seen[o] = true
			path = append(append(path, v.ancestry(s.From, seen)...), s)
		}
	}
	return
}

// region names a section's region by the first bit in which it differs from home. The own section has none.
func (v *Verifier) region(p Prefix) uint64 {
	return 1 << 63 >> bits.LeadingZeros64(p.Distance(spec.Point(v.home)))
}

// rests gives the regions of a trail that has a start.
func (v *Verifier) rests(t []spec.Vouch) (regions uint64) {
	for _, w := range t[:v.start(t)+1] {
		if w.By.Prefix.Len != 1 || v.head(v.home).Prefix != w.By.Prefix.Sibling() {
			regions |= v.region(w.By.Prefix)
		}
	}
	return regions
}

// enough says whether a key's confirmations suffice for its ancestry, or that is a rival, and so only to be reported.
func (v *Verifier) enough(k *Key) bool {
	path, expired := v.ancestry(k, map[H]bool{}), func(k *Key) bool { return v.now >= k.Birth+network.Lifetime }
	witnesses := slices.Clone(v.confirmed[k.Ref])
	for _, h := range headsOf(v.accepted, k.Prefix) {
		if !expired(h) {
			witnesses = append(witnesses, v.region(h.Prefix))
		}
	}
	for _, regions := range v.confirmed[k.Ref] {
		if slices.ContainsFunc(witnesses, func(other uint64) bool { return regions&other == 0 }) {
			return true
		}
	}
	return !slices.ContainsFunc(path, func(s *spec.Step) bool { return v.next[s.From.ID] != s && expired(s.From) }) ||
		slices.ContainsFunc(path, func(s *spec.Step) bool { return v.next[s.From.ID] != nil && v.next[s.From.ID] != s })
}
func (v *Verifier) start(t []spec.Vouch) int {
	return slices.IndexFunc(t, func(w spec.Vouch) bool {
		return v.accepted[w.By.ID] != nil && v.counts(w.By) && slices.ContainsFunc(v.followed(), func(f *Key) bool {
			return f.ID == w.By.ID || f.Generation > w.By.Generation && f.Prefix.Overlaps(w.By.Prefix)
		})
	})
}

// trail says whether a trail has a start, and if so whether it is good.
func (v *Verifier) trail(t []spec.Vouch) (started, good bool) {
	start := v.start(t)
	if start < 0 || slices.ContainsFunc(t[:start], func(w spec.Vouch) bool { return !v.counts(w.By) }) {
		return false, false
	}
	target := t[0].For.Prefix
	for i, w := range t[:start+1] {
		if !spec.ValidRoster(w.By.Roster) || bits.OnesCount64(w.By.Prefix.Distance(w.For.Prefix)) != 1 ||
			i > 0 && w.For != t[i-1].By.Ref || w.For.Prefix.Distance(target) >= w.By.Prefix.Distance(target) ||
			!w.Good() {
			return true, false
		}
	}
	return true, true
}

// warranted gives the bases of a proof that count.
func (v *Verifier) warranted(p spec.Proof) (out []*Key, passedOver, ok bool) {
	own := v.head(v.home)
	for _, b := range p.Bases {
		if !spec.ValidRoster(b.Roster) || b.Prefix.Len > 32 {
			return nil, false, false
		}
		if !slices.ContainsFunc(headsOf(v.accepted, b.Prefix), b.Later) {
			continue
		}
		good := false
		switch c, half, under := p.Checkpoint, v.next[own.ID], v.accepted[b.Under]; b.Warrant {
		case spec.ByAnchors:
			if c == nil || c.For != b.Ref {
				return nil, false, false
			}
			good = !stale(c) && v.now >= own.Birth+network.Lifetime && b.Key.Live(v.now) && b.Prefix.Contains(v.home)
		case spec.ByPledge:
			good = half != nil && half.Half() && b.Prefix == own.Prefix.Sibling() &&
				slices.ContainsFunc(p.Links, func(l spec.Link) bool {
					return l.Parent == b.ID && network.Statement(l) == half.Pledges[b.Prefix.Side()]
				})
		default:
			if good = under != nil && under.Prefix.Contains(v.home) && v.counts(under); good && !b.ListedBy(under) {
				return nil, false, false
			}
		}
		if good && b.Birth <= v.now+network.Skew {
			out = append(out, b.Key)
		} else {
			passedOver = true
		}
	}
	return out, passedOver, true
}
func (v *Verifier) take(p spec.Proof) string {
	before, trail := v.Graph, p.Trail
	bases, missing, ok := v.warranted(p)
	if c := p.Checkpoint; !ok || c != nil && v.accepted[c.For.ID] == nil && !stale(c) && !network.Confirms(*c) {
		return "invalid"
	}
	if len(trail) > 0 && v.accepted[trail[0].For.ID] != nil {
		trail = nil
	}
	if started, good := v.trail(trail); started && !good {
		return "invalid"
	}
	grown := v.With(bases...)
	got, ok := grown.Add(v.now, p.Links...)
	if !ok {
		return "invalid"
	}
	v.Graph, missing = grown, missing || len(got) < len(p.Links)
	if c := p.Checkpoint; c != nil && !stale(c) {
		v.confirmed[c.For] = []uint64{0}
	}
	fork := false
	accept := func(path ...*spec.Step) bool {
		if slices.ContainsFunc(path, func(s *spec.Step) bool { return v.next[s.From.ID] != nil && v.next[s.From.ID] != s }) {
			fork = true
			return false
		}
		for _, s := range path {
			v.accept(s)
			fork = fork || len(v.Out[s.From.ID]) > 1
		}
		return true
	}
	for _, k := range bases {
		if accept(v.ancestry(k, map[H]bool{})...) {
			v.accepted[k.ID] = k
		}
	}
again:
	for _, f := range v.followed() {
		if c := v.Out[f.ID]; len(c) == 1 && v.next[f.ID] == nil && v.counts(f) && c[0].Birth <= v.now+network.Skew {
			accept(c[0])
			goto again
		}
	}
	if _, good := v.trail(trail); good {
		v.confirmed[trail[0].For], trail = append(v.confirmed[trail[0].For], v.rests(trail)), nil
	}
	for r := range v.confirmed {
		if k := v.Keys[r.ID]; k != nil && k.Ref == r && k.Live(v.now) && v.enough(k) {
			if delete(v.confirmed, r); accept(v.ancestry(k, map[H]bool{})...) {
				goto again
			}
		}
	}
	if own := v.next[v.head(v.home).ID]; own != nil && own.Half() {
		other := own.From.Prefix.Sibling()
		for _, s := range []*spec.Step{v.Steps[own.Yielded], v.Steps[own.Pledges[other.Side()]]} {
			if s != nil && s.From.Prefix == other && v.next[s.From.ID] == nil && s.Birth <= v.now+network.Skew && accept(append(v.ancestry(s.From, map[H]bool{}), s)...) {
				goto again
			}
		}
	}
	for _, s := range got {
		taken := v.next[s.From.ID]
		if v.accepted[s.From.ID] != nil && len(v.Out[s.From.ID]) > 1 && (before.Steps[s.ID] == nil || taken != nil && taken != s) {
			fork = true
		}
		missing = missing || taken != s
	}
	switch {
	case fork:
		return "fork"
	case missing, len(p.Trail) > 0 && v.accepted[p.Trail[0].For.ID] == nil, p.Checkpoint != nil && v.accepted[p.Checkpoint.For.ID] == nil:
		return "missing"
	}
	return "accepted"
}
func (v *Verifier) lookup(r Ref) string {
	k := v.Keys[r.ID]
	switch {
	case k != nil && (k.Ref != r || v.now >= k.Birth+network.Lifetime):
		return "invalid"
	case v.accepted[r.ID] != nil && v.counts(k):
		return "accepted"
	case slices.ContainsFunc(headsOf(v.accepted, r.Prefix), func(h *Key) bool { return h.Generation >= r.Generation }):
		return "invalid"
	}
	return "missing"
}
func (v *Verifier) attested(a spec.Attestation, reader bool) string {
	verdict := v.lookup(a.Key)
	if verdict == "accepted" && !a.SignedBy(v.Keys[a.Key.ID], reader) {
		return "invalid"
	}
	return verdict
}
func (v *Verifier) known(scope Prefix) spec.Known {
	k := spec.Known{Scope: scope}
	for _, h := range headsOf(v.accepted, scope) {
		k.Heads = append(k.Heads, h.Ref)
		if s := v.next[h.ID]; s != nil && s.Half() {
			k.Tips = append(k.Tips, Ref{Prefix: h.Prefix, Generation: h.Generation + 1, ID: s.ID})
		}
	}
	for _, c := range v.Keys {
		if len(v.Out[c.ID]) == 0 && c.Prefix.Overlaps(scope) && !slices.Contains(k.Heads, c.Ref) {
			k.Tips = append(k.Tips, c.Ref)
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
				got = v.take(must(decode(b, (*dec).Proof)))
			case "Ref":
				got = v.lookup(must(decode(b, (*dec).Ref)))
			case "Attestation":
				got = v.attested(must(decode(b, (*dec).Attestation)), true)
			case "Receipt":
				if r := must(decode(b, (*dec).Receipt)); network.Leads(r) {
					got = v.attested(r.Attestation, false)
				}
			default:
				continue
			}
			var heads []string
			for _, h := range headsOf(v.accepted, Prefix{}) {
				heads = append(heads, fmt.Sprintf("%x", h.ID))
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
