package vectors

import (
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/quorum"
)

// A stale verifier follows a refounding, reports it through a merge, and refuses the branch of the lost members.
func refounding(s *stage) {
	old, start := s.At("000"), len(s.Links)
	s.Advance(7 * time.Hour)
	lost, at := s.Branch(), chain.Millis(s.Now)
	interim := s.Refound(old, 2)
	s.refuse("the refounding by itself", missing, s.checkpointFor(interim, s.Last()))
	s.show("the interim key is never live", invalid, &interim.Ref)
	next := s.Renew(interim)
	s.refuse("the survivors' link, unconfirmed", missing, links(since(s.Builder, start)...))
	s.show("with a checkpoint", accepted, s.checkpointFor(next, since(s.Builder, start)...))
	s.trusts(next)

	rival := lost.Renew(old)
	s.refuse("the old quorum's branch turns up", fork, s.checkpointFor(rival, lost.Last()))
	s.show("a stranger checks the evidence", accepted, s.v.Forks()[0])
	s.trusts(next)

	start = len(s.Links)
	merged := s.Merge(next, s.Renew(s.At("001")))
	s.show("the section merges", accepted, s.checkpointFor(merged, since(s.Builder, start)...))
	if all := s.v.Refoundings(); len(all) != 1 || all[0].Section != merged.Prefix || !all[0].At.Equal(at) {
		s.t.Fatalf("the verifier reports the refoundings %v", all)
	}
}

func falseRefoundings(s *stage) {
	old := s.At("000")
	s.Advance(7 * time.Hour)
	changed := func(change func(*chain.Statement)) *chain.Proof { return links(s.Refounding(old, 2, change)) }
	genuine := s.Refounding(old, 2)
	s.refuse("signed by the members", invalid, links(s.Sign(old, genuine.Statement)))
	other := s.Refounding(old, 1)
	other.Certificate = genuine.Certificate
	s.refuse("with the certificate of another", invalid, links(other))
	genuine.Certificate = quorum.Certificate{Signers: 1, Signatures: genuine.Certificate.Signatures[:1]}
	s.refuse("signed by too few anchors", invalid, links(genuine))
	s.refuse("dated before the key's expiry", invalid, changed(func(link *chain.Statement) {
		link.Birth = old.Expiry(s.Network).Add(-time.Millisecond)
	}))
	s.refuse("with a stranger", invalid, changed(func(link *chain.Statement) {
		link.Children[0].Added = quorum.Roster{s.NewNode(old.Prefix).Key}
	}))
	s.refuse("under an unknown revision", missing, changed(func(link *chain.Statement) { link.Under = quorum.Hash{1} }))
}

// Whoever has the anchors' keys cannot stop a live key from being followed.
func earlyRefounding(s *stage) {
	old := s.At("000")
	postdated := s.Refounding(old, 2, func(link *chain.Statement) { link.Birth = old.Expiry(s.Network) })
	s.refuse("it is passed over", missing, links(postdated))
	s.Advance(time.Hour)
	next := s.Renew(old)
	if news, _ := s.v.AddFork(&chain.Fork{Key: *old.Key, Links: [2]chain.Link{postdated, s.Last()}}); news {
		s.t.Fatal("it was stored as evidence against a key that has no successor yet")
	}
	s.show("the real link is followed", accepted, links(s.Last()))
	s.trusts(next)
}
