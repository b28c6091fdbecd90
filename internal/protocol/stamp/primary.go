package stamp

import (
	"maps"
	"slices"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// soleAnchors returns each anchor that is the only one of a revision that still counts, at its latest contact.
// A node is listed only with its last anchor's key, since a mirror's messages do not say which log they mean.
func soleAnchors(e *env.Env) (sole []chain.Anchor) {
	for _, t := range allTerms(e.Net) {
		for _, anchor := range t.Anchors {
			if i := slices.IndexFunc(sole, func(a chain.Anchor) bool { return a.Signer == anchor.Signer }); i >= 0 {
				sole[i] = anchor
			} else if len(t.Anchors) == 1 && (t.Number == e.Net.Latest().Number || e.Now.Before(e.Net.StampsEnd(t))) {
				sole = slices.DeleteFunc(sole, func(a chain.Anchor) bool { return a.Key == anchor.Key })
				sole = append(sole, anchor)
			}
		}
	}
	return sole
}

// primary replicates the log of a network's only anchor to its mirrors, which are the other members of its section.
//
// Of m mirrors, f = m/3 may be faulty. A stamp is handed out once f+1 have synced it, so an honest one has it.
// After a start the log counts as restored once m-f have nothing to add to it. Until then the anchor neither stamps
// nor closes its log, so the log gets its old order back, and with it any head that a draft lists.
// What any node returns later is still added.
type primary struct {
	env     *env.Env
	section Section
	own     ownLog
	// synced has the last word of each mirror whose head is in the log.
	synced   map[quorum.PublicKey]*peer.Mirrored
	restored bool
	polled   int64 // the size of the log at the last poll, which leaves out the stamps that are on their way
}

func (p *primary) active() bool {
	self := func(a chain.Anchor) bool { return a.Key == p.env.Self.Key && a.Signer == p.env.Anchor.Public() }
	return p.env.Anchor != nil && slices.ContainsFunc(soleAnchors(p.env), self)
}

func (p *primary) restoring() bool { return !p.restored && p.active() }

func (p *primary) mirrors() []chain.Node {
	return slices.DeleteFunc(slices.Clone(p.section.Members()), func(n chain.Node) bool { return n.Key == p.env.Self.Key })
}

func (p *primary) isMirror(node quorum.PublicKey) bool {
	return slices.ContainsFunc(p.section.Members(), func(n chain.Node) bool { return n.Key == node })
}

// holders counts the mirrors that have so many stamps of the log and so many logs of the archive, and all mirrors.
func (p *primary) holders(size int64, archived int) (have, all int) {
	mirrors := p.mirrors()
	for _, mirror := range mirrors {
		if m := p.synced[mirror.Key]; m != nil && m.Head.Size >= size && m.Archived >= uint64(archived) {
			have++
		}
	}
	return have, len(mirrors)
}

// mirrored reports whether that much would outlast the anchor's disk, or has no need of mirrors.
func (p *primary) mirrored(size int64, archived int) bool {
	if !p.active() {
		return true
	}
	have, all := p.holders(size, archived)
	return have > all/3 || all == 0
}

// behind reports whether an honest mirror holds more than so many logs of the archive.
func (p *primary) behind(archived int) bool {
	have, all := p.holders(0, archived+1)
	return have > all/3 && p.active()
}

// finishRestoring reports whether the log has only now been restored.
func (p *primary) finishRestoring() bool {
	if !p.restoring() {
		return false
	}
	have, all := p.holders(0, 0)
	// A sole founder with an empty disk seems to be alone, until it has learned its section.
	p.restored = have >= all-all/3 && (all > 0 || p.section.Seated())
	return p.restored
}

// poll asks the mirrors how far they are, except some that are known to be up to date.
func (p *primary) poll(except ...chain.Contact) {
	p.polled = p.own.size()
	maps.DeleteFunc(p.synced, func(node quorum.PublicKey, _ *peer.Mirrored) bool { return !p.isMirror(node) })
	skip := func(n chain.Node) bool { return slices.Contains(except, chain.Contact{Key: n.Key}) }
	p.env.SendAll(slices.DeleteFunc(p.mirrors(), skip), p.question())
}

// question asks a mirror how far it is, and tells it how far the log is.
func (p *primary) question() *peer.LogSegment {
	return &peer.LogSegment{Head: chain.LogHead{Size: p.own.size()}}
}

// upToDate returns those of some nodes whose last word was that they have the whole log, and so many of the archive.
func (p *primary) upToDate(nodes []chain.Contact, archived int) []chain.Contact {
	return slices.DeleteFunc(slices.Clone(nodes), func(c chain.Contact) bool {
		m := p.synced[c.Key]
		return m == nil || m.Head.Size < p.own.size() || m.Archived != uint64(archived)
	})
}

// push sends every mirror the log's last stamp.
func (p *primary) push() { p.env.PromiseAll(p.mirrors(), p.segment(p.own.headAt(p.own.size()-1))) }

func segmentDigest(n *chain.Network, s peer.LogSegment) quorum.Hash {
	s.Signature = quorum.Signature{}
	return n.Digest("log-segment", &s)
}

func (p *primary) segment(after chain.LogHead) *peer.LogSegment {
	s := &peer.LogSegment{After: after, Head: p.own.headAt(min(after.Size+peer.LogFanout, p.own.size()))}
	for i := after.Size; i < s.Head.Size; i++ {
		entry := p.own.entry(i, 1)
		s.Stamps = append(s.Stamps, peer.LoggedID{Time: entry.Latest, ID: entry.Hash})
	}
	s.Signature = p.env.Net.Sign(p.env.Anchor, segmentDigest(p.env.Net, *s))
	return s
}

// take hears any node, since a former mirror may hold what the present ones lack.
func (p *primary) take(from quorum.PublicKey, m *peer.Mirrored) {
	stamps := 0
	for _, segment := range m.Returned {
		if stamps >= peer.LogFanout || !p.restore(segment) {
			return
		}
		stamps += len(segment.Stamps)
	}
	to, known := chain.Contact{Key: from}, p.own.startsWith(m.Head)
	switch {
	case !known || len(m.Returned) > 0:
		delete(p.synced, from)
		p.env.Promise(to, &peer.MirrorChecked{Head: m.Head, Known: known})
	case p.isMirror(from):
		p.synced[from] = m
		if m.Head.Size < p.own.size() {
			p.env.Promise(to, p.segment(m.Head))
		}
	case len(p.synced) > 0 && p.mirrored(m.Head.Size, int(m.Archived)):
		p.env.Send(to, &peer.MirrorChecked{Head: m.Head, Known: true, Relieved: true})
	}
}

// restore adds what the log lacks of a segment, and reports whether this anchor has signed the segment.
// A stamp that is too old for the index is taken only in its old place, so a replay cannot grow the log.
func (p *primary) restore(s peer.LogSegment) bool {
	e := p.env
	if !e.Net.Signed(e.Anchor.Public(), segmentDigest(e.Net, s), s.Signature) {
		return false
	}
	for i, stamp := range s.Stamps {
		place, size := s.After.Size+int64(i), p.own.size()
		if place == size {
			p.own.put(stamp)
		} else if e.Now.Sub(stamp.Time) <= unsealedFor {
			p.own.add(stamp)
		}
		if p.own.size() > size {
			p.own.noteRecovered(stamp)
		}
	}
	return true
}
