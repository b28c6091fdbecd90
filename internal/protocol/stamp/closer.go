package stamp

import (
	"errors"
	"slices"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// closedPerAnswer keeps the checks of one answer within a frame's share of work.
const closedPerAnswer = 4

// maxClosings bounds the closed logs of one anchor and change. An anchor closes again after the loss of its disk.
const maxClosings = 8

// closer saves the stamps that are made between the drafting of a revision that changes the anchors and its arrival.
// No revision can seal those in time. So each of the former anchors has the new ones stamp the head of its log,
// while its own word still counts. The new anchors pass such closed logs among themselves, and to their successors.
type closer struct {
	env      *env.Env
	own      ownLog
	uplink   *uplink
	waiting  bool  // for a stamp of the head
	reopened int64 // the reopenRecord at the last try
}

func closedName(n *chain.Network, m *peer.ClosedLog) quorum.Hash {
	return n.Digest("closed-log-name", wire.Func(func(c *wire.Coder) { c.Uint(&m.Revision) }), &m.Owner.Key, &m.Head)
}

func closedDigest(n *chain.Network, m *peer.ClosedLog) quorum.Hash {
	return n.Digest("closed-log", wire.Func(func(c *wire.Coder) { c.Uint(&m.Revision) }), &m.Head, &m.Stamp)
}

func closedLogs(e *env.Env) (all []*peer.ClosedLog) {
	e.Store.Scan(recordKey(closedRecord), kv.Beyond(recordKey(closedRecord)), func(_, value []byte) bool {
		if closed := new(peer.ClosedLog); wire.Decode(slices.Clone(value), closed) == nil {
			all = append(all, closed)
		}
		return true
	})
	return all
}

func allTerms(n *chain.Network) []*chain.Terms {
	all, later := []*chain.Terms{&n.First}, n.Revisions()
	for i := range later {
		all = append(all, &later[i].Terms)
	}
	return all
}

// beforeChanges returns each revision whose successor has other anchors.
func beforeChanges(n *chain.Network) (all []*chain.Terms) {
	last, later := &n.First, n.Revisions()
	for i := range later {
		if !last.SameAnchors(&later[i].Terms) {
			all = append(all, last)
		}
		last = &later[i].Terms
	}
	return all
}

// closings returns the heads at which an anchor has closed its log after a revision.
func closings(all []*peer.ClosedLog, revision uint64, owner quorum.PublicKey) (heads []chain.LogHead) {
	for _, closed := range all {
		if closed.Revision == revision && closed.Owner.Key == owner {
			heads = append(heads, closed.Head)
		}
	}
	return heads
}

// signerUnder returns the key with which the node was an anchor under some terms. It may have another by now.
func signerUnder(e *env.Env, t *chain.Terms) (signer quorum.PublicKey, named bool) {
	if e.Anchor != nil && t.Signers().Has(e.Anchor.Public()) {
		return e.Anchor.Public(), true
	}
	anchor, named := t.AnchorAt(e.Self.Key)
	return anchor.Signer, named
}

// isOwn reports whether the node has closed a log.
func isOwn(e *env.Env, m *peer.ClosedLog) bool {
	return slices.ContainsFunc(allTerms(e.Net), func(t *chain.Terms) bool {
		self, named := signerUnder(e, t)
		return named && t.Number == m.Revision && self == m.Owner.Key
	})
}

// sign uses the node's key if the anchor's key of those terms has been replaced.
func (c *closer) sign(under *chain.Terms, m *peer.ClosedLog) {
	digest := closedDigest(c.env.Net, m)
	m.Owner = endorse(c.env, digest)
	if self, _ := signerUnder(c.env, under); self != m.Owner.Key {
		m.Owner = chain.Endorsement{Key: self, Signature: c.env.Sign(digest)}
	}
}

func (c *closer) keep(m *peer.ClosedLog) {
	name := closedName(c.env.Net, m)
	c.env.Store.Put(recordKey(closedRecord, name[:]), wire.Encode(m))
}

// done reports whether this anchor has closed its present log after a revision, or may close no more.
func (c *closer) done(revision uint64, self quorum.PublicKey) bool {
	heads := closings(closedLogs(c.env), revision, self)
	whole := func(h chain.LogHead) bool { return h.Size >= c.own.number(reopenRecord) && c.own.startsWith(h) }
	return len(heads) >= maxClosings || slices.ContainsFunc(heads, whole)
}

// due returns the revisions for which this anchor has yet to close its log, and still can.
func (c *closer) due() []*chain.Terms {
	n := c.env.Net
	return slices.DeleteFunc(beforeChanges(n), func(t *chain.Terms) bool {
		if next := n.Revisions()[t.Number-1]; c.own.size() == 0 && len(next.Logs) > 0 {
			return true // The network has had stamps, so this log is lost, and must not stand in for another.
		}
		self, named := signerUnder(c.env, t)
		return !named || !c.env.Now.Before(n.StampsEnd(t)) || c.done(t.Number, self)
	})
}

func (c *closer) close() {
	due := c.due()
	reopened := c.own.number(reopenRecord)
	refilling := reopened != c.reopened // so one long recovery does not use up the closings
	c.reopened = reopened
	if len(due) == 0 || c.waiting || refilling {
		return
	}
	c.waiting = true
	head := c.own.head()
	c.uplink.batcher.add(head.Root, func(stamp *chain.LoggedStamp) {
		c.waiting = false
		for i := 0; i < len(due) && stamp != nil; i++ {
			closed := &peer.ClosedLog{Revision: due[i].Number, Head: head, Stamp: stamp.Stamp}
			c.sign(due[i], closed)
			c.keep(closed)
			for _, anchor := range c.env.Net.Latest().Anchors {
				c.env.Promise(anchor.Contact, closed)
			}
		}
	})
}

// ask asks a node for the closed logs that this one lacks.
func (c *closer) ask(source chain.Contact) {
	n := c.env.Net
	if n.FormerAnchors() == nil {
		return
	}
	ask := new(peer.AskClosedLogs)
	for _, closed := range closedLogs(c.env) {
		ask.Known = append(ask.Known, closedName(n, closed))
	}
	ask.Known = ask.Known[:min(len(ask.Known), peer.MaxClosedLogs)]
	c.env.Send(source, ask)
}

func (c *closer) serve(to chain.Contact, m *peer.AskClosedLogs) {
	news := slices.DeleteFunc(closedLogs(c.env), func(closed *peer.ClosedLog) bool {
		return slices.Contains(m.Known, closedName(c.env.Net, closed))
	})
	for _, i := range c.env.Rand.Perm(len(news))[:min(len(news), closedPerAnswer)] {
		c.env.Promise(to, news[i])
	}
}

// take keeps a closed log, and reports whether it was new and sound.
func (c *closer) take(m *peer.ClosedLog) bool {
	changes := beforeChanges(c.env.Net)
	i := slices.IndexFunc(changes, func(t *chain.Terms) bool { return t.Number == m.Revision })
	heads := closings(closedLogs(c.env), m.Revision, m.Owner.Key)
	// An anchor that has lost its disk may close once too often before it gets the others back.
	full := len(heads) >= maxClosings && !isOwn(c.env, m)
	if i < 0 || full || slices.Contains(heads, m.Head) {
		return false
	}
	if err := c.check(changes[i], m); err != nil {
		c.env.Reject("closed log", err)
		return false
	}
	c.keep(m)
	return true
}

func (c *closer) check(under *chain.Terms, m *peer.ClosedLog) error {
	n := c.env.Net
	signed := func(key quorum.PublicKey) bool { return n.Signed(key, closedDigest(n, m), m.Owner.Signature) }
	seat := under.Signers().Seat(m.Owner.Key)
	if seat < 0 || !signed(m.Owner.Key) && !signed(under.Anchors[seat].Key) {
		return errors.New("no anchor of its revision has signed it")
	}
	if !Plausible(n, under, m.Head, c.env.Now) || !m.Stamp.Time().Before(n.StampsEnd(under)) {
		return errors.New("it is too long, or was stamped too late")
	}
	_, err := (&chain.Timestamp{Stamp: m.Stamp}).Check(n, m.Head.Root)
	return err
}
