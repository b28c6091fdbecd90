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

// closer saves the stamps that are made between the drafting of a revision that changes the anchors and its arrival.
// No revision can seal those in time. So each of the former anchors has the new ones stamp the head of its log,
// while its own word still counts. The new anchors pass such closed logs among themselves, and to their successors.
type closer struct {
	env     *env.Env
	own     ownLog
	uplink  *uplink
	waiting bool // for a stamp of the head
}

// closedName allows one closed log for each anchor and change.
func closedName(n *chain.Network, revision uint64, owner quorum.PublicKey) quorum.Hash {
	return n.Digest("closed-log-name", wire.Func(func(c *wire.Coder) { c.Uint(&revision) }), &owner)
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

func (c *closer) key(revision uint64, owner quorum.PublicKey) []byte {
	name := closedName(c.env.Net, revision, owner)
	return recordKey(closedRecord, name[:])
}

func (c *closer) has(revision uint64, owner quorum.PublicKey) bool {
	_, found := c.env.Store.Get(c.key(revision, owner))
	return found
}

// due returns the revisions for which this anchor has yet to close its log, and still can.
func (c *closer) due() []*chain.Terms {
	n, self := c.env.Net, c.env.Anchor.Public()
	if c.own.size() == 0 {
		return nil
	}
	return slices.DeleteFunc(beforeChanges(n), func(t *chain.Terms) bool {
		return !t.Signers().Has(self) || !c.env.Now.Before(n.Ends(t.ID(n))) || c.has(t.Number, self)
	})
}

func (c *closer) close() {
	due := c.due()
	if len(due) == 0 || c.waiting {
		return
	}
	c.waiting = true
	head := c.own.head()
	c.uplink.batcher.add(head.Root, func(stamp *chain.LoggedStamp) {
		c.waiting = false
		for i := 0; i < len(due) && stamp != nil; i++ {
			closed := &peer.ClosedLog{Revision: due[i].Number, Head: head, Stamp: stamp.Stamp}
			closed.Owner = endorse(c.env, closedDigest(c.env.Net, closed))
			c.env.Store.Put(c.key(closed.Revision, closed.Owner.Key), wire.Encode(closed))
			for _, anchor := range c.env.Net.Latest().Anchors {
				c.env.Promise(anchor.Contact, closed)
			}
		}
	})
}

// poll asks one other anchor for the closed logs that this one lacks.
func (c *closer) poll() {
	n := c.env.Net
	former := n.FormerAnchors()
	if former == nil || !inOffice(c.env) {
		return
	}
	sources := n.Latest().Anchors
	if _, counts := n.InForce(c.env.Now, former.ID(n)); counts {
		sources = slices.Concat(sources, n.DepartedAnchors())
	}
	ask := new(peer.AskClosedLogs)
	for _, closed := range closedLogs(c.env) {
		ask.Known = append(ask.Known, closedName(n, closed.Revision, closed.Owner.Key))
	}
	ask.Known = ask.Known[:min(len(ask.Known), peer.MaxClosedLogs)]
	c.env.Send(sources[c.env.Rand.IntN(len(sources))].Contact, ask)
}

func (c *closer) serve(to chain.Contact, m *peer.AskClosedLogs) {
	news := slices.DeleteFunc(closedLogs(c.env), func(closed *peer.ClosedLog) bool {
		return slices.Contains(m.Known, closedName(c.env.Net, closed.Revision, closed.Owner.Key))
	})
	for _, i := range c.env.Rand.Perm(len(news))[:min(len(news), closedPerAnswer)] {
		c.env.Promise(to, news[i])
	}
}

// take keeps a closed log, and reports whether it was new and sound.
func (c *closer) take(m *peer.ClosedLog) bool {
	changes := beforeChanges(c.env.Net)
	i := slices.IndexFunc(changes, func(t *chain.Terms) bool { return t.Number == m.Revision })
	if i < 0 || c.has(m.Revision, m.Owner.Key) {
		return false
	}
	if err := c.check(changes[i], m); err != nil {
		c.env.Reject("closed log", err)
		return false
	}
	c.env.Store.Put(c.key(m.Revision, m.Owner.Key), wire.Encode(m))
	return true
}

func (c *closer) check(under *chain.Terms, m *peer.ClosedLog) error {
	n := c.env.Net
	if !under.Signers().Has(m.Owner.Key) || !n.Signed(m.Owner.Key, closedDigest(n, m), m.Owner.Signature) {
		return errors.New("no anchor of its revision has signed it")
	}
	if !Plausible(n, under, m.Head, c.env.Now) || !m.Stamp.Time().Before(n.Ends(under.ID(n))) {
		return errors.New("it is too long, or was stamped too late")
	}
	_, err := (&chain.Timestamp{Stamp: m.Stamp}).Check(n, m.Head.Root)
	return err
}
