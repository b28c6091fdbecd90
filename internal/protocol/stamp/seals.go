package stamp

import (
	"slices"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// longest keeps the sound timestamp that lasts longest.
type longest struct {
	chain.Timestamp
	dating chain.Dating
}

func (l *longest) offer(n *chain.Network, digest quorum.Hash, t chain.Timestamp) {
	if dating, err := t.Check(n, digest); err == nil && dating.Until.After(l.dating.Until) {
		l.Timestamp, l.dating = t, dating
	}
}

// sealFinder asks all the anchors for the seals that clients want, since any one of them may withhold a seal.
type sealFinder struct {
	env     *env.Env
	queries map[quorum.Hash]*query // by the ID of the stamp
}

type query struct {
	root    quorum.Hash
	best    longest
	silent  []chain.Contact
	heard   bool
	waiting []func(*chain.Timestamp)
	timer   env.Timer
}

func newSealFinder(e *env.Env) *sealFinder { return &sealFinder{e, map[quorum.Hash]*query{}} }

// find gives then the best timestamp that any anchor has for a digest's stamp, or nil if none answers.
func (f *sealFinder) find(digest quorum.Hash, stamp chain.Stamp, then func(*chain.Timestamp)) {
	n := f.env.Net
	id := stamp.ID(n, digest)
	q, running := f.queries[id]
	if !running {
		q = &query{root: stamp.Path.Root(n, digest), silent: n.Latest().Contacts()}
		q.best.Stamp.Cosignatures = stamp.Cosignatures
		f.queries[id] = q
		f.env.Set(&q.timer, anchorTimeout, func() { f.finish(id) })
		sendToAnchors(f.env, &peer.AskSeal{LogStamp: peer.LogStamp{Root: q.root, Stamp: q.best.Stamp}, Revision: n.LatestID()})
	}
	q.waiting = append(q.waiting, func(best *chain.Timestamp) {
		if best != nil {
			best = &chain.Timestamp{Stamp: stamp, Restamp: best.Restamp, Seal: best.Seal}
		}
		then(best)
	})
}

func (f *sealFinder) answered(from quorum.PublicKey, m *peer.Seal) {
	q, running := f.queries[m.ID]
	sender := func(c chain.Contact) bool { return c.Key == from }
	if !running || !slices.ContainsFunc(q.silent, sender) {
		return
	}
	q.silent, q.heard = slices.DeleteFunc(q.silent, sender), true
	offered := m.Timestamp
	offered.Stamp = q.best.Stamp // or an anchor could put a later stamp of the same root in its place
	q.best.offer(f.env.Net, q.root, offered)
	terms := f.env.Net.Latest()
	// A stamp that needs no seal yet is not worth waiting for an anchor that is down.
	enough := len(terms.Anchors)-len(q.silent) >= terms.Threshold && !q.best.dating.Until.Before(terms.Expires)
	if len(q.silent) == 0 || q.best.dating.Sealed() || enough {
		f.finish(m.ID)
	}
}

func (f *sealFinder) finish(id quorum.Hash) {
	q := f.queries[id]
	f.env.Stop(&q.timer)
	delete(f.queries, id)
	var best *chain.Timestamp
	if q.heard {
		best = &q.best.Timestamp
	}
	for _, then := range q.waiting {
		then(best)
	}
}
