package vectors

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
)

// clientStories are about bases, which only an application's verifier takes unasked.
func clientStories() []story {
	return []story{
		{"a start at a checkpoint", startAtCheckpoint},
		{"a start at a key whose links came before", startAfterLinks},
		{"starts that are not warranted", unwarrantedStarts},
		{"a start replaces a rival only once that has expired", startReplacesRival},
		{"distant keys from the own section's table", ownTable},
		{"tables that do not count", foreignTables},
		{"entries that the table does not have", falseEntries},
		{"an entry only moves a head forward, and expires by its own birth", oldEntries},
		{"a branch that steps over a base", stepOverBase},
		{"an entry replaces a fake that has outrun the real chain", entryReplacesRival},
		{"the other side of a merge, from its pledge on", mergeFromPledge},
		{"the own section's absorption confirms the other side", mergeWithLapsedSibling(true)},
		{"and so does its yield", mergeWithLapsedSibling(false)},
	}
}

func bases(b ...chain.Base) *chain.Proof { return &chain.Proof{Bases: b} }

func (s *stage) showKey(note, want string, key chain.Trusted) {
	s.t.Helper()
	s.show(note, want, &key.Ref)
}

// pass changes a section's key so many times, an hour apart, and tells the verifier nothing.
func (s *stage) pass(prefix string, hours int) chain.Trusted {
	for range hours {
		s.Advance(time.Hour)
		s.Change(s.At(prefix))
	}
	return s.At(prefix)
}

// publish gives the verifier's own section a new key, with these keys in its table.
func (s *stage) publish(keys ...chain.Trusted) chain.Trusted {
	s.t.Helper()
	s.Table = keys
	own := s.Renew(s.At("000"))
	s.show("the own section's next key", accepted, &chain.Proof{Links: []chain.Link{s.Last()}, Checkpoint: s.Checkpoint(own.Ref)})
	return own
}

// vouched is a base that a quorum of the own section has certified.
func (s *stage) vouched(key chain.Trusted) chain.Base {
	own := s.At("000")
	return s.Certified(own, own.Roster.Quorum(), key)
}

func startAtCheckpoint(s *stage) {
	base := s.pass("000", 8)
	zero, _ := s.Split(base)
	s.show("the checkpoint's key, and a link after it", accepted, s.Start(base, s.Last()))
	s.showKey("the newest key", accepted, zero)
}

func startAfterLinks(s *stage) {
	known := len(s.Links)
	base := s.pass("000", 8)
	s.refuse("links that nothing confirms", missing, links(since(s.Builder, known)...))
	s.show("the same again, with a start at their end", accepted, s.Start(base, since(s.Builder, known)...))
	s.reported()
}

func unwarrantedStarts(s *stage) {
	attacker := s.Branch()
	fake := attacker.Change(attacker.Change(s.At("000")))
	s.refuse("while the own key is live", missing, s.Start(fake))
	key := s.pass("000", 8)
	s.refuse("for another section", missing, s.Start(s.Renew(s.Renew(s.At("111")))))
	proof := s.Start(key)
	proof.Checkpoint = nil
	s.refuse("without a checkpoint", invalid, proof)
	proof.Checkpoint = s.Checkpoint(fake.Ref)
	s.refuse("with another key's", invalid, proof)
	proof.Checkpoint = s.Checkpoint(key.Ref)
	proof.Checkpoint.Certificate = s.Certify(s.Network.Latest().Signers(), 1, chain.CheckpointDigest(s.Network, key.Ref))
	s.refuse("with one anchor of three", invalid, proof)
	s.refuse("with a link that is invalid", invalid, s.Start(key, s.Sign(fake, chain.Statement{Parent: key.Ref.ID, Birth: key.Birth})))
	s.Advance(6 * time.Hour)
	s.refuse("at a key that has expired", missing, s.Start(key))
}

// startReplacesRival breaks the assumptions: the own section signs two successors.
func startReplacesRival(s *stage) {
	attacker, fake := s.Branch(), s.At("000")
	for range 20 {
		fake = attacker.Renew(fake)
	}
	s.show("a branch that outruns the real one", accepted, links(since(attacker, len(s.Links))...))
	early := s.pass("000", 5)
	s.Advance(time.Hour)
	s.refuse("a real key that was born while it was live", fork, s.Start(early))
	key := s.pass("000", 1)
	s.show("and one born later", fork, s.Start(key))
	s.showKey("the real key", accepted, key)
	attacker.Now = s.Now
	again := attacker.Renew(fake)
	s.refuse("the replaced branch goes on", fork, &chain.Proof{Links: []chain.Link{attacker.Last()}, Checkpoint: s.Checkpoint(again.Ref)})
	next := s.Renew(key)
	s.show("and so does the real one", accepted, links(s.Last()))
	s.Advance(time.Hour)
	s.showKey("its newest key", accepted, next)
}

func ownTable(s *stage) {
	s.pass("111", 8)
	for range 2 {
		for _, key := range s.Heads()[4:] {
			s.Split(key) // which makes the table too large for one leaf
		}
	}
	far, other := s.At("11111"), s.At("10000")
	own := s.publish(s.Heads()[1:]...)
	s.show("a key in the root", accepted, bases(s.InRoot(own, far)))
	s.showKey("that key", accepted, far)
	s.showKey("its sibling", missing, s.At("11110"))
	next := s.Change(other)
	s.show("another, and a link that nothing confirms", missing, &chain.Proof{Bases: []chain.Base{s.InRoot(own, other)}, Links: []chain.Link{s.Last()}})
	s.show("a trail does", accepted, s.proof(next))
	later := s.pass("11000", 2)
	s.show("a key that the section has certified since", accepted, bases(s.vouched(later)))
	s.showKey("that key", accepted, later)
}

func foreignTables(s *stage) {
	fake := s.Branch().Change(s.At("111"))
	s.Table = []chain.Trusted{fake}
	neighbour := s.Renew(s.At("100"))
	s.show("a neighbour's next key", accepted, s.proof(neighbour, s.Last()))
	s.refuse("a key in its root", missing, bases(s.InRoot(neighbour, fake)))
	s.refuse("a key that it has certified", missing, bases(s.Certified(neighbour, neighbour.Roster.Quorum(), fake)))
	old := s.publish(fake)
	certified := s.vouched(fake)
	s.publish()
	s.Advance(s.Network.Params.Grace)
	s.refuse("a key in the root of an own key that has retired", missing, bases(s.InRoot(old, fake)))
	s.refuse("a key certified under that", missing, bases(certified))
	certified = s.vouched(fake)
	s.Advance(s.Network.Params.Lifetime)
	s.refuse("a key certified under one that has expired", missing, bases(certified))
}

func falseEntries(s *stage) {
	fake := s.Branch().Change(s.At("111"))
	key := s.Renew(s.At("111"))
	own := s.publish(key)
	s.refuse("the path to another key with that prefix", invalid, bases(s.InRoot(own, fake)))
	attacker := s.Branch()
	attacker.Table = []chain.Trusted{fake}
	base := s.InRoot(attacker.Renew(own), fake)
	base.Under = own.Ref.ID
	s.refuse("a path in another tree", invalid, bases(base))
	base.Path = nil
	s.refuse("no path", invalid, bases(base))
	s.refuse("a certificate by too few", invalid, bases(s.Certified(own, own.Roster.Quorum()-1, fake)))
	base = s.vouched(key)
	base.Key = *fake.Key
	s.refuse("a certificate for another key", invalid, bases(base))
	future := s.Branch()
	future.Advance(time.Hour)
	s.refuse("a key from the future", missing, bases(s.vouched(future.Renew(key))))
}

func oldEntries(s *stage) {
	old := s.pass("111", 1)
	key := s.pass("111", 1)
	s.show("an entry", accepted, bases(s.vouched(key)))
	s.refuse("the one before", accepted, bases(s.vouched(old)))
	s.Advance(5 * time.Hour)
	s.publish(key)
	s.Advance(time.Hour)
	s.showMail("the entry's key, once it has expired", invalid, key)
}

func stepOverBase(s *stage) {
	attacker, fake := s.Branch(), s.At("111")
	known := len(s.Links)
	key := s.pass("111", 3)
	s.show("an entry", accepted, bases(s.vouched(key)))
	attacker.Now = s.Now
	for range 5 {
		fake = attacker.Renew(fake)
	}
	s.refuse("a confirmed branch from an older key", fork, s.proof(fake, since(attacker, known)...))
	s.showMail("the entry's key", accepted, key)
	s.showMail("its rival", missing, fake)
}

// entryReplacesRival breaks the assumptions: live keys vouch for a fake.
func entryReplacesRival(s *stage) {
	attacker, fake := s.Branch(), s.At("111")
	for range 20 {
		fake = attacker.Renew(fake)
	}
	s.show("a branch that outruns the real one", accepted, s.proof(fake, since(attacker, len(s.Links))...))
	s.refuse("a real key while that is live", fork, bases(s.vouched(s.pass("111", 1))))
	key := s.pass("111", 5)
	s.publish()
	s.show("and once it has expired", fork, bases(s.vouched(key)))
	s.showMail("the real key", accepted, key)
	s.refuse("the fake again, from an old table", accepted, bases(s.vouched(fake)))
	s.Advance(time.Hour)
	s.Renew(s.At("100"))
	s.Renew(s.At("110"))
	next := s.Renew(key)
	s.show("the real chain goes on", accepted, s.proof(next, s.Last()))
}

// mergeWithLapsedSibling has no trail for the other side, whose key here has expired.
func mergeWithLapsedSibling(absorbs bool) func(s *stage) {
	return func(s *stage) {
		s.age()
		known, attacker := len(s.Links), s.Branch()
		own, other := s.At("000"), s.Renew(s.At("001"))
		if absorbs {
			other = s.Ask(other)
		} else {
			own = s.Ask(own)
		}
		merged := s.Merge(own, other)
		attacker.Merge(attacker.At("000"), attacker.Change(attacker.At("001")))
		fakes := slices.DeleteFunc(since(attacker, known), func(link chain.Link) bool { return link.Kind == chain.Accept || link.Kind == chain.Absorb })
		s.refuse("a fake of the other side", missing, links(fakes...))
		s.show("the links of both sides", fork, links(since(s.Builder, known)...))
		s.showKey("the merged key", accepted, merged)
	}
}

func mergeFromPledge(s *stage) {
	before := s.pass("001", 3)
	known := len(s.Links)
	merged := s.Merge(s.Accept(s.At("000")), s.Ask(before))
	made := since(s.Builder, known) // the acceptance, the ask, the yield and the absorption
	proof := &chain.Proof{Links: made, Bases: []chain.Base{{Key: *before.Key, Warrant: chain.ByPledge}}}
	s.show("at first only the own side is accepted", missing, proof)
	attacker := s.Branch()
	fake := attacker.Change(before)
	attacker.Ask(fake)
	s.refuse("another key and its pledge", missing, &chain.Proof{Links: []chain.Link{attacker.Last()}, Bases: []chain.Base{{Key: *fake.Key, Warrant: chain.ByPledge}}})
	s.show("then the own half names the other side's pledge", accepted, proof)
	s.showKey("the merged key", accepted, merged)
}
