package model

import (
	"cmp"
	"math/bits"
	"slices"
)

// This file is how the sealed members of a key come to its closing state.

// nodes is a set of honest members, by their places in a tenure.
type nodes uint8

func (n nodes) has(i int) bool { return n>>i&1 == 1 }
func (n nodes) len() int       { return bits.OnesCount8(uint8(n)) }

// subsets returns those of a least size.
func (n nodes) subsets(least int) (all []nodes) {
	for subset := n; ; subset = (subset - 1) & n {
		if subset.len() >= least {
			all = append(all, subset)
		}
		if subset == 0 {
			return all
		}
	}
}

// current returns the members that have activated the newest key, and of which something is true.
func (s *tenure) current(is func(*member) bool) (set nodes) {
	for i := range s.members {
		if m := &s.members[i]; m.seats != 0 && m.key == s.key && is(m) {
			set |= 1 << i
		}
	}
	return set
}

func sealed(m *member) bool { return m.sealed }

// proposal is a root with a quorum of signed reports.
type proposal struct {
	root      record
	reporters nodes
	liars     record // the liar's report, which is empty if the honest ones are a quorum
}

func (s *tenure) reports(p proposal) []record {
	all := append(make([]record, 0, honest+liars), p.liars)
	for i := range s.members {
		if p.reporters.has(i) {
			all = append(all, s.members[i].frozen)
		}
	}
	return all
}

// union joins a leader's reports to the key's root, all at once. Covering is not transitive: an inbox
// forgets an acknowledgement when another branch wins, and that branch may go on to lose.
func (h *handover) union(s *tenure, leader *member, p proposal) record {
	root, reports := s.roots[s.key], s.reports(p)
	switch h.flaw {
	case joinsInTurn:
		slices.SortStableFunc(reports, func(a, b record) int { return cmp.Compare(a.head, b.head) })
		for _, report := range reports {
			root = h.join(root, report)
		}
		return root
	case skipsCovered:
		reports = append(slices.DeleteFunc(reports, func(r record) bool { return h.covers(leader.frozen, r) }), leader.frozen)
	}
	return h.join(append([]record{root}, reports...)...)
}

// unions returns all that an honest leader may propose: one for each quorum of reports that it can use, its own included.
func (h *handover) unions(s *tenure, leader int) (all []proposal) {
	m := &s.members[leader]
	usable := s.current(func(o *member) bool { return o.sealed && h.passes(s, m, o.frozen) })
	if usable.len() < sound.need() {
		return nil
	}
	offered := slices.DeleteFunc(h.roots(s), func(r record) bool { return h.flaw != usesUnproved && !h.passes(s, m, r) })
	if h.absorbs(s.key) { // whose members report nothing under the sibling's prefix
		offered = []record{{}}
	}
	for _, reporters := range usable.subsets(sound.need()) {
		if !reporters.has(leader) {
			continue
		}
		fromLiar := offered
		if reporters.len() == honest {
			fromLiar = []record{{}}
		}
		for _, report := range fromLiar {
			p := proposal{reporters: reporters, liars: report}
			p.root = h.union(s, m, p)
			all = append(all, p)
		}
	}
	return all
}

// unaided reports whether a leader can make a proposal, and others copy it, with nothing from the liar.
func (h *handover) unaided(s *tenure, p proposal) bool {
	if h.absorbs(s.key) && !h.available(s, s.key) {
		return false
	}
	return p.reporters.len() == honest && s.supplies(p.root)
}

// roots returns every tree that the liar can report or propose.
func (h *handover) roots(s *tenure) (all []record) {
	tables := h.tables(s)
	for _, root := range h.boxes(s) {
		for _, root.table = range tables {
			all = append(all, root)
		}
	}
	return all
}

// lies returns every proposal of the liar's. It gains nothing by a report of its own that is not empty.
func (h *handover) lies(s *tenure) (all []proposal) {
	quorums := append(s.current(sealed).subsets(h.reportsNeeded()), 0)
	for _, root := range h.roots(s) {
		for _, reporters := range quorums {
			all = append(all, proposal{root: root, reporters: reporters})
		}
	}
	return all
}

// reportsNeeded returns how many of a proposal's reports must be from honest members.
func (h *handover) reportsNeeded() int {
	switch h.flaw {
	case unsignedReports:
		return 0
	case fewReports:
		return sound.need() - 1
	}
	return sound.need()
}

// valid reports whether a member prevotes for a new proposal, once it has copied the root.
func (h *handover) valid(s *tenure, m *member, p proposal) bool {
	own := m.frozen
	if !m.sealed {
		own = m.live
	}
	switch {
	case !m.sealed && h.flaw != prevotesUnsealed, m.key != s.key, !h.passes(s, m, p.root):
		return false
	case h.absorbs(m.key) && h.flaw != coversNoYield && !h.covers(p.root, s.roots[m.key]):
		return false
	case h.covers(p.root, own), h.flaw == coversNothing:
		return true
	case p.reporters.len() < h.reportsNeeded(), h.flaw == ownReportOnly:
		return false
	}
	return !slices.ContainsFunc(s.reports(p), func(report record) bool { return !h.covers(p.root, report) })
}

// refuses reports whether the liar, by its report or its timing, can make an honest leader's round fail once all are sealed.
func (h *handover) refuses(s *tenure) bool {
	all := s.current(sealed)
	for leader := range s.members {
		if all.len() < honest || !all.has(leader) {
			continue
		}
		for _, p := range h.unions(s, leader) {
			willing := s.current(func(m *member) bool { return h.valid(s, m, p) })
			if willing != all || h.flaw == proposesBlind && !s.supplies(p.root) {
				return true
			}
		}
	}
	return false
}

// prevote has a member put a root on its disk, apart from its own state.
func (h *handover) prevote(m *member, root record) {
	if h.flaw != prevotesBlind {
		m.bodies |= root.bodies()
	}
	m.prevoted = true
}

// link makes the next key. Whoever is sealed under the old one has no more use for its frozen tree.
func (h *handover) link(s *tenure, root record) {
	s.key++
	s.roots[s.key], s.late = root.bare(), false
	s.released |= root.released
	for i := range s.members {
		s.members[i].frozen = record{}
	}
}

// agree stands for the agreement. Any proposal for which a quorum would prevote as a new
// value may be decided, and no other. A prevote that comes to nothing only adds to a disk.
func (h *handover) agree(s *tenure, move mover[tenure]) {
	all := s.current(func(m *member) bool { return m.sealed || h.flaw == prevotesUnsealed })
	if s.key == h.last() || all.len() < h.need() {
		return
	}
	for _, p := range h.lies(s) {
		h.decide(s, p, false, move)
	}
	if leader := bits.TrailingZeros8(uint8(all)); all.len() == honest {
		for _, p := range h.unions(s, leader) {
			if h.unaided(s, p) {
				h.decide(s, p, true, move)
			}
		}
	}
}

func (h *handover) decide(s *tenure, p proposal, unaided bool, move mover[tenure]) {
	willing := s.current(func(m *member) bool { return h.valid(s, m, p) })
	for _, voters := range willing.subsets(h.need()) {
		next := *s
		for i := range next.members {
			if voters.has(i) {
				h.prevote(&next.members[i], p.root)
			}
		}
		h.link(&next, p.root)
		move("decide", unaided && voters.len() == honest, next)
	}
}
