package vectors

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/quorum"
)

func TestRegisterVectors(t *testing.T) {
	config := chaintest.Config{Name: "vectors", Register: true}
	start := newStageOf(t, config, chain.Home)
	file := scenarios{Network: start.Network.File(), Home: home, Setup: start.steps}
	all := []story{
		{"bound keys change, split and merge", ownSection},
		{"the anchors revive a section", revival},
		{"the anchors revive a split and a merge", revivedMerge},
		{"the anchors found a section again", refounding},
		{"entries that nobody may sign", falseRegisterEntries},
		{"an entry from a live key", earlyEntry},
		{"revisions turn the register off, and on with other anchors", rebinding},
	}
	for _, story := range all {
		t.Run(story.name, func(t *testing.T) {
			s := newStageOf(t, config, chain.Home)
			story.tell(s)
			file.Scenarios = append(file.Scenarios, scenario{story.name, s.steps[len(file.Setup):]})
		})
	}
	if len(file.Scenarios) == len(all) {
		golden(t, "register.json", file)
	}
}

// entered returns a link from a key with the entry of that key's register in place of its certificate.
func (s *stage) entered(key chain.Trusted, link chain.Link) chain.Link {
	terms := &s.Network.First
	if key.Register > 1 {
		terms = &s.Network.Revisions()[key.Register-2].Terms
	}
	digest := chain.EntryDigest(s.Network, link.Digest(s.Network))
	return chain.Link{Statement: link.Statement, Certificate: s.Certify(terms.Signers(), terms.Threshold, digest), Entered: true}
}

func revival(s *stage) {
	old := s.At("000")
	s.Advance(7 * time.Hour)
	leaked := s.Branch()
	next := s.Change(old)
	entered := s.entered(old, s.Last())
	s.refuse("the entry by itself", missing, links(entered))
	s.show("with a checkpoint", accepted, s.checkpointFor(next, entered))
	s.show("the members' certificate of the same statement", accepted, links(s.Last()))
	s.trusts(next)

	rival := leaked.Renew(old)
	s.refuse("the old quorum's branch turns up", fork, s.checkpointFor(rival, leaked.Last()))
	s.show("a stranger checks the evidence", accepted, s.v.Forks()[0])
	s.Advance(time.Hour)
	s.Renew(next)
	s.show("the section goes on", accepted, links(s.Last()))
}

func revivedMerge(s *stage) {
	old, start := s.At("000"), len(s.Links)
	s.Advance(time.Hour)
	zero, one := s.Split(old)
	merged := s.Merge(zero, one)
	keys := map[quorum.Hash]chain.Trusted{old.Ref.ID: old}
	var entered []chain.Link
	for _, link := range since(s.Builder, start) {
		parent := keys[link.Parent]
		children, _ := link.Apply(s.Network, parent.Key)
		for _, child := range children {
			keys[child.ID(s.Network)] = chain.Trusted{Key: child, Ref: child.Ref(s.Network)}
		}
		entered = append(entered, s.entered(parent, link))
	}
	s.Advance(7 * time.Hour)
	next := s.Renew(merged)
	s.show("each link is an entry", accepted, s.checkpointFor(next, append(entered, s.entered(merged, s.Last()))...))
	s.trusts(next)
}

func falseRegisterEntries(s *stage) {
	old := s.At("000")
	s.Advance(7 * time.Hour)
	other := s.Branch()
	other.Change(old)
	s.Renew(old)
	genuine := s.entered(old, s.Last())
	changed := func(change func(*chain.Link)) *chain.Proof {
		link := genuine
		change(&link)
		return links(link)
	}
	s.refuse("signed by the members", invalid, changed(func(l *chain.Link) { l.Certificate = s.Last().Certificate }))
	s.refuse("not marked as an entry", invalid, changed(func(l *chain.Link) { l.Entered = false }))
	s.refuse("the entry of another statement", invalid, changed(func(l *chain.Link) { l.Statement = other.Last().Statement }))
	s.refuse("with another register for the child", invalid, changed(func(l *chain.Link) { l.Rebind = new(uint64) }))
	s.refuse("signed by too few anchors", invalid, changed(func(l *chain.Link) {
		l.Certificate = quorum.Certificate{Signers: 0b11, Signatures: l.Certificate.Signatures[:2]}
	}))
}

// Whoever has the anchors' keys can neither replace a live key, nor stop it from being followed.
func earlyEntry(s *stage) {
	old := s.At("000")
	s.Advance(time.Hour)
	anchors := s.Branch()
	rival := anchors.Change(old)
	s.refuse("it is passed over", missing, s.checkpointFor(rival, s.entered(old, anchors.Last())))
	next := s.Renew(old)
	s.show("the real link is followed", accepted, links(s.Last()))
	s.trusts(next)
}

func rebinding(s *stage) {
	s.Advance(time.Hour)
	s.show("a revision without the register", accepted, s.Revise(func(t *chain.Terms) { t.Register = false }))
	unbound := s.Renew(s.At("000"))
	s.show("a link to a key that is not bound", accepted, links(s.Last()))
	s.show("the register of a mere majority", invalid, s.Endorse(s.Draft(s.NewAnchors, func(t *chain.Terms) {
		t.Register = true
	}), s.Network.Latest().Offline...))

	s.Advance(7 * time.Hour)
	on := s.Revise(s.NewAnchors, func(t *chain.Terms) { t.Register, t.Threshold = true, 3 })
	bound := s.Renew(unbound)
	binding := s.Last()
	s.refuse("an entry from a key that is not bound", invalid, links(s.entered(unbound, binding)))
	s.Advance(7 * time.Hour)
	next := s.Renew(bound)
	proof := s.checkpointFor(next, binding, s.entered(bound, s.Last()))
	s.refuse("an entry in a register that is not known yet", missing, proof)
	s.show("its revision", accepted, on)
	s.show("the entry again", accepted, proof)
	s.trusts(next)
}
