package main

// This file follows sections 5 and 6 of docs/protocol.md.

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// The kinds of link.
const (
	renew = iota
	change
	split
	ask
	accept
	yield
	absorb
)

var kindNames = []string{"renew", "change", "split", "ask", "accept", "yield", "absorb"}

// maxDepth bounds the bits in the prefix of a section.
const maxDepth = 32

// followChains derives every key from the seeded ones, through the links on honest nodes' disks.
func (a *audit) followChains() {
	for i := range a.Roots {
		a.keys[a.network.id(&a.Roots[i])] = &a.Roots[i]
	}
	waiting := a.Steps
	for before := -1; len(waiting) != before; {
		before = len(waiting)
		var orphans []step
		for _, s := range waiting {
			if parent := a.keys[s.Link.Parent]; parent != nil {
				a.take(parent, &s.Link)
			} else {
				orphans = append(orphans, s)
			}
		}
		waiting = orphans
	}
	for _, s := range waiting {
		a.hold(chained, false, "a node accepted a link from key %v, to which no chain leads", s.Link.Parent)
	}
	for _, head := range a.Heads {
		a.hold(chained, a.lookUp(head) != nil, "a node trusts key %v, to which no chain leads", head)
	}
	for id, k := range a.keys {
		rival := false
		for other, o := range a.keys {
			rival = rival || other != id && o.Generation == k.Generation && o.Prefix.overlaps(k.Prefix)
		}
		a.hold(oneSuccessor, !rival, "another key of generation %d overlaps key %v of section %s", k.Generation, id, k.Prefix)
	}
}

func (a *audit) lookUp(r ref) *key {
	if k := a.keys[r.ID]; k != nil && k.Prefix == r.Prefix && k.Generation == r.Generation {
		return k
	}
	return nil
}

// take enters a link, and the keys that it makes. Every copy's certificate is checked.
func (a *audit) take(parent *key, l *link) {
	digest := a.network.statement(l)
	made, err := a.children(parent, l, digest)
	err = errors.Join(err, a.certified(&l.Certificate, parent, digest, weighted))
	if !a.hold(chained, err == nil, "a node accepted a link from key %v: %v", l.Parent, err) {
		return
	}
	earlier := a.successors[l.Parent]
	if earlier != nil && a.network.statement(earlier) == digest {
		return
	}
	a.hold(oneSuccessor, earlier == nil, "honest nodes accepted two successors of key %v", l.Parent)
	a.successors[l.Parent] = l
	a.counts["links: "+kindNames[l.Kind]]++
	if l.Half != nil {
		made = a.pair(l)
	}
	for _, k := range made {
		least := a.Params.MinSeats
		if k.Prefix.bits() == "" {
			least = min(least, 4, len(parent.Roster))
		}
		a.hold(floor, len(k.Roster) >= least, "key %d of section %s has %d members", k.Generation, k.Prefix, len(k.Roster))
		a.keys[a.network.id(k)] = k
	}
}

// allows reports whether a key may make a link of some kind.
func allows(k *key, kind uint64) bool {
	bits, asking := k.Prefix.bits(), k.pledged() && !k.Absorbs
	switch {
	case kind == renew || kind == change:
		return true
	case kind == split:
		return !k.pledged() && len(bits) < maxDepth
	case bits == "":
		return false
	case kind == accept && asking:
		return side(k) == 0
	case kind == yield:
		return asking
	case kind == absorb:
		return k.Absorbs
	}
	return !k.pledged()
}

// children returns the keys that a link makes, or why it is invalid. That of an absorption is for pair to finish.
func (a *audit) children(parent *key, l *link, digest hash) ([]*key, error) {
	diffs := map[uint64]int{change: 1, split: 2, ask: 1, accept: 1, absorb: 1}[l.Kind]
	merges := l.Kind == yield || l.Kind == absorb
	switch {
	case l.Kind > absorb || len(l.Children) != diffs || (l.Half != nil) != merges:
		return nil, errors.New("it is malformed")
	case l.Birth.Before(parent.Birth):
		return nil, errors.New("it is older than its parent")
	case !allows(parent, l.Kind):
		return nil, errors.New("this key may not make such a link")
	case merges && l.Half.Pledges[side(parent)] != parent.Pledge:
		return nil, errors.New("it names another pledge")
	case merges && (l.Half.Yield == hash{}) != (l.Kind == yield):
		return nil, errors.New("only an absorption names a yield, and it must")
	}
	child := *parent
	child.Generation, child.Birth, child.Origins = parent.Generation+1, l.Birth, []hash{digest}
	if l.Kind == renew {
		child.Root = l.Roots[0]
		return []*key{&child}, nil
	}
	if l.Kind == ask || l.Kind == accept {
		child.Pledge, child.Absorbs = digest, l.Kind == accept
	}
	var made []*key
	for i, d := range l.Children {
		k := child
		kept, ok := seated(parent.Roster, d.Kept)
		k.Roster, k.Census, k.Root = append(kept, d.Added...), d.Census, l.Roots[i]
		if !ok || !valid(k.Roster) || len(k.Roster) > a.Params.MaxSeats {
			return nil, errors.New("it makes a bad roster")
		}
		if l.Kind == split {
			k.Prefix = prefix(fmt.Sprint(parent.Prefix.bits(), i))
		}
		made = append(made, &k)
	}
	return made, nil
}

func valid(roster []hash) bool {
	distinct := map[hash]bool{}
	for _, member := range roster {
		distinct[member] = true
	}
	return len(roster) > 0 && len(distinct) == len(roster)
}

func side(k *key) int { return int(k.Prefix[len(k.Prefix)-1] & 1) }

// pair returns the merged key, if the other half of a merge has been taken.
func (a *audit) pair(l *link) []*key {
	halves := a.halves[l.Half.Pledges]
	halves[side(a.keys[l.Parent])] = l
	a.halves[l.Half.Pledges] = halves
	if halves[0] == nil || halves[1] == nil {
		return nil
	}
	zero, one := a.keys[halves[0].Parent], a.keys[halves[1].Parent]
	above := zero.Prefix[:len(zero.Prefix)-1]
	if one.Prefix != above+"1" {
		return nil
	}
	absorbing, yielding := halves[0], halves[1]
	if absorbing.Kind != absorb {
		absorbing, yielding = yielding, absorbing
	}
	if yielding.Kind != yield || absorbing.Half.Yield != a.network.statement(yielding) {
		return nil
	}
	made, _ := a.children(a.keys[absorbing.Parent], absorbing, hash{}) // take has found it valid
	k := made[0]
	k.Prefix, k.Pledge, k.Absorbs = cmp.Or(above, "*"), hash{}, false
	k.Generation, k.Birth = max(zero.Generation, one.Generation)+1, later(halves[0].Birth, halves[1].Birth)
	k.Origins = []hash{a.network.statement(halves[0]), a.network.statement(halves[1])}
	return made
}

// checkForks demands sound evidence for each key that attackers were given, and none for any other.
func (a *audit) checkForks() {
	proved := map[hash]bool{}
	for _, f := range a.Forks {
		id := a.network.id(&f.Key)
		sound := valid(f.Key.Roster) && a.network.statement(&f.Links[0]) != a.network.statement(&f.Links[1])
		for _, l := range f.Links {
			sound = sound && l.Parent == id && a.certified(&l.Certificate, &f.Key, a.network.statement(&l), weighted) == nil
		}
		if a.hold(reported, sound, "a node shows unsound evidence against key %v", id) {
			proved[id] = true
			leaked := slices.ContainsFunc(a.Leaked, func(r ref) bool { return r.ID == id })
			a.hold(oneSuccessor, leaked, "key %v forked, though no attacker was given it", id)
		}
	}
	for _, r := range a.Leaked {
		a.hold(reported, proved[r.ID], "no honest node shows the fork of key %v", r.ID)
	}
}
