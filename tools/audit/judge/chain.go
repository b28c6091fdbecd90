package judge

// This file judges keys and links.

import (
	"slices"

	"github.com/lanternet/lanternet/tools/audit/spec"
)

func (v *Verdict) judgeChains() {
	v.Graph = spec.NewGraph()
	each(v, Whole, Root, (*spec.Decoder).Key, func(_ *Event, k *spec.Key) { v.Graph.Keys[k.ID] = k })
	roots := v.Graph.With()
	v.followLinks()
	each(v, Chained, Proof, (*spec.Decoder).Proof, v.judgeProof)
	each(v, Chained, Trusts, (*spec.Decoder).Ref, func(e *Event, r spec.Ref) {
		v.hold(Chained, v.key(r) != nil, e, "a node trusts key %v, to which no chain leads", r)
	})
	for _, s := range v.Graph.Steps {
		v.counts["link "+s.Kind.String()]++
		v.hold(Chained, s.Kind != spec.Refound || v.mayRefound(s), birth(s.Birth), "key %v was refounded with no rescue, or with no outage", s.From.Ref)
		v.hold(OneSuccessor, len(v.Graph.Out[s.From.ID]) == 1, birth(s.Birth), "key %v has rival links", s.From.Ref)
	}
	for id, k := range v.Graph.Keys {
		if roots.Keys[id] == nil {
			v.hold(Floor, len(k.Roster) >= v.floor(k), birth(k.Birth), "key %v has %d members", k.Ref, len(k.Roster))
		}
	}
	v.judgeGenerations()
	v.judgeForks()
	v.judgeOwners()
}

// mayRefound reports whether the register had cause to refound a key: nodes had an outage while that was the latest.
func (v *Verdict) mayRefound(s *spec.Step) bool {
	return s.From.Register != 0 && slices.ContainsFunc(v.of[Outage], func(o *Event) bool {
		return o.Machine == "" && o.At.After(birth(s.From.Birth).At) && o.Since.Before(birth(s.Birth).At)
	})
}

func (v *Verdict) key(r spec.Ref) *spec.Key {
	if k := v.Graph.Keys[r.ID]; k != nil && k.Ref == r {
		return k
	}
	return nil
}

// followLinks derives keys from the roots, through links in any order. Every copy's certificate is checked.
func (v *Verdict) followLinks() {
	waiting := map[*Event]spec.Link{}
	each(v, Chained, Link, (*spec.Decoder).Step, func(e *Event, l spec.Link) { waiting[e] = l })
	for before := -1; len(waiting) != before; {
		before = len(waiting)
		for e, l := range waiting {
			if v.Graph.Keys[l.Parent] != nil {
				taken, _ := v.Graph.Add(spec.Unlimited, l)
				v.hold(Chained, len(taken) == 1, e, "a node accepted an invalid link from key %.4x", l.Parent)
				delete(waiting, e)
			}
		}
	}
	for e, l := range waiting {
		v.hold(Chained, false, e, "a node accepted a link from key %.4x, to which no chain leads", l.Parent)
	}
}

func (v *Verdict) judgeProof(e *Event, p spec.Proof) {
	taken, valid := v.Graph.Add(spec.Unlimited, p.Links...)
	v.hold(Chained, valid && e.Detail != "invalid", e, "its proof is invalid")
	known, _ := spec.Decode(v.network, e.Known, (*spec.Decoder).Known) // a request may name nothing
	for _, s := range taken {
		// A client that has taken a base may be ahead on one part of the prefix, and lack the link for another.
		ahead, behind := false, false
		for _, head := range known.Heads {
			if head.Prefix.Overlaps(s.From.Prefix) {
				ahead, behind = true, behind || head.Generation <= s.From.Generation
			}
		}
		news := !ahead || behind || len(v.Graph.Out[s.From.ID]) > 1
		v.hold(OnlyNew, news, e, "it sent the link from %v to a client with %v", s.From.Ref, known.Heads)
	}
}

// floor is the least roster of a key that a link has made. A network's only section may be as small as it was founded.
func (v *Verdict) floor(k *spec.Key) int {
	if k.Prefix.Len > 0 {
		return v.network.MinSeats
	}
	return min(v.network.MinSeats, 4, len(v.Graph.Steps[k.Origins[0]].From.Roster))
}

// judgeGenerations demands that no two keys of one generation share an address.
func (v *Verdict) judgeGenerations() {
	generations := map[uint64][]spec.Ref{}
	enter := func(e *Event, r spec.Ref) {
		if others := generations[r.Generation]; !slices.Contains(others, r) {
			alone := !slices.ContainsFunc(others, func(o spec.Ref) bool { return o.Prefix.Overlaps(r.Prefix) })
			v.hold(OneSuccessor, alone, e, "another key of its generation overlaps %v", r)
			generations[r.Generation] = append(others, r)
		}
	}
	for _, k := range v.Graph.Keys {
		enter(birth(k.Birth), k.Ref)
	}
	each(v, OneSuccessor, Holds, (*spec.Decoder).Ref, enter)
}

// judgeForks demands sound evidence for each key that attackers were given, and none for any other.
func (v *Verdict) judgeForks() {
	leaked, shown := map[spec.Ref]*Event{}, map[spec.Ref]bool{}
	each(v, Whole, Leaked, (*spec.Decoder).Ref, func(e *Event, r spec.Ref) { leaked[r] = e })
	each(v, ForksShown, Fork, (*spec.Decoder).Fork, func(e *Event, f spec.Fork) {
		if v.hold(ForksShown, f.Sound(), e, "a node shows unsound evidence against key %v", f.Key.Ref) {
			shown[f.Key.Ref] = true
			v.hold(OneSuccessor, leaked[f.Key.Ref] != nil, e, "key %v forked, though it was not leaked", f.Key.Ref)
		}
	})
	for r, e := range leaked {
		v.hold(ForksShown, shown[r], e, "no honest node shows the fork of key %v", r)
	}
}

// judgeOwners demands that the keys under which nodes serve at the end give every address to exactly one section.
// A key that has been wholly succeeded does not matter, since some node is always a little behind.
func (v *Verdict) judgeOwners() {
	var serving []spec.Ref
	list := func(d *spec.Decoder) []spec.Ref { return spec.Many(d, spec.Unlimited, (*spec.Decoder).Ref) }
	each(v, Whole, Serving, list, func(_ *Event, keys []spec.Ref) { serving = append(serving, keys...) })
	if ends := v.of[Serving]; len(ends) > 0 {
		v.judgeOwner(ends[0], spec.Prefix{}, serving)
	}
}

func (v *Verdict) judgeOwner(e *Event, p spec.Prefix, serving []spec.Ref) {
	serving = slices.DeleteFunc(slices.Clone(serving), func(r spec.Ref) bool { return !r.Prefix.Overlaps(p) })
	var generation uint64
	for _, r := range serving {
		generation = max(generation, r.Generation)
	}
	newest, finest := map[spec.Ref]bool{}, 0
	for _, r := range serving {
		if r.Generation == generation {
			newest[r], finest = true, max(finest, r.Prefix.Len)
		}
	}
	if finest > p.Len {
		v.judgeOwner(e, p.Child(0), serving)
		v.judgeOwner(e, p.Child(1), serving)
		return
	}
	v.hold(Owned, len(newest) == 1 && finest == p.Len, e, "no one section has just %v, among %v", p, serving)
}
