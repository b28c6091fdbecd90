package vectors

import (
	"crypto/sha256"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

type story struct {
	name string
	tell func(s *stage)
}

// stories are told to an application's verifier and to a node's. In those with
// an old key, the attacker holds all its secrets, and reaches the verifier first.
// The trail to 111 runs from 000 through 100 and 110.
func stories() []story {
	return []story{
		{"the own section changes, splits and merges", ownSection},
		{"a superseded key counts for the grace", grace},
		{"a link from the future", future},
		{"a fake branch with fresh dates", fakeBranch},
		{"a fake branch of the own section", fakeHome},
		{"mail signed under an old key", oldMail},
		{"mail without a quorum of its own section", weakMail},
		{"a split into the real child and a fake sibling", fakeSibling},
		{"a fake merge", fakeMerge},
		{"an absorption that names another yield", strayAbsorption},
		{"a forked asker: the yield that is absorbed", absorbedYield},
		{"a forked asker: the absorption comes first", absorptionFirst},
		{"a forked asker: another link is accepted already", misledByAsker},
		{"a forked asker: its key has expired", expiredAsker},
		{"a forked asker: the absorption is not proved", unprovedAbsorption},
		{"a forked asker: the absorption names what makes no merge", misfitAbsorption},
		{"a forked asker: the yield is from the future", earlyYield},
		{"a forked asker: the fork is a link before the yield", earlierFork},
		{"a key that claims a foreign prefix", foreignPrefix},
		{"a fake vouch", fakeVouch},
		{"a captured section vouches for a branch from an expired key", capturedVoucher},
		{"a captured section vouches before the key has expired", earlyVoucher},
		{"a captured section vouches twice, having split", splitVoucher},
		{"a captured section vouches for its merge with an expired key", launderedMerge},
		{"a trail that is out of shape", crookedTrail},
		{"a fake checkpoint", fakeCheckpoint},
		{"a successor for an expired key that has no real one", noRealSuccessor},
		{"a fork of a distant key that retired a minute ago", justRetired},
		{"a fork of a followed key that has just expired", justExpired},
		{"a trail confirms the rival of an accepted link", confirmedRival},
		{"links that no key may sign", impossibleLinks},
		{"a section is founded again", refounding},
		{"refoundings that nobody may sign", falseRefoundings},
		{"a refounding of a live key", earlyRefounding},
		{"false evidence of a fork", falseEvidence},
		{"links that are signed jointly", jointLinks},
		{"links that follow the one before, checked together", shortLinks},
		{"vouches and mail that are signed jointly", jointMail},
	}
}

func links(l ...chain.Link) *chain.Proof { return &chain.Proof{Links: l} }

func ownSection(s *stage) {
	start := len(s.Links)
	s.Advance(time.Hour)
	zero, one := s.Split(s.Change(s.Renew(s.At("000"))))
	s.show("followed links need no trail", accepted, links(since(s.Builder, start)...))
	s.show("and may come twice", accepted, links(since(s.Builder, start)...))
	s.trusts(zero, one)
	start = len(s.Links)
	merged := s.Merge(zero, one)
	s.show("one asks, the other accepts, and the first yields", accepted, links(since(s.Builder, start)[:3]...))
	s.show("the merged key is not made yet", missing, &merged.Ref)
	s.show("the other absorbs it", accepted, links(s.Last()))
	s.show("the merged key", accepted, &merged.Ref)
}

func grace(s *stage) {
	old := s.At("000")
	s.Advance(time.Hour)
	next := s.Change(old)
	s.show("a change", accepted, links(s.Last()))
	s.Advance(s.Network.Params.Grace - time.Millisecond)
	s.show("the old key, at the end of its grace", accepted, &old.Ref)
	s.Advance(time.Millisecond)
	s.show("the old key, after it", invalid, &old.Ref)
	s.Now = next.Expiry(s.Network).Add(-time.Millisecond)
	s.show("the new key, at the end of its life", accepted, &next.Ref)
	s.Advance(time.Millisecond)
	s.show("the new key, expired", invalid, &next.Ref)
}

func future(s *stage) {
	now := s.Now
	s.Advance(s.Network.Params.Skew + time.Millisecond)
	next := s.Renew(s.At("000"))
	s.Now = now
	s.refuse("too early, even with a checkpoint", missing, &chain.Proof{Links: []chain.Link{s.Last()}, Checkpoint: s.Checkpoint(next.Ref)})
	s.Advance(time.Millisecond)
	s.show("just in time", accepted, links(s.Last()))
}

func fakeBranch(s *stage) {
	old := s.At("111")
	s.age("100", "110")
	start, attacker := len(s.Links), s.Branch()
	fake := attacker.Renew(attacker.Change(old))
	s.refuse("the fake branch", missing, links(since(attacker, start)...))
	s.show("its key", missing, &fake.Ref)
	genuine := s.Renew(s.Renew(old))
	proof := s.proof(genuine, since(s.Builder, start)...)
	s.second(genuine)
	s.show("the real branch, with its trail", fork, proof)
	s.show("the real key", accepted, &genuine.Ref)
	s.show("the fake key", invalid, &fake.Ref)
	s.refuse("the fake branch again", fork, links(since(attacker, start)...))
	s.reported(old)
	genuine = s.Change(genuine)
	s.show("the real branch goes on", accepted, s.proof(genuine, s.Last()))
}

func fakeHome(s *stage) {
	old := s.At("000")
	s.Advance(7 * time.Hour)
	attacker := s.Branch()
	attacker.Change(old)
	s.refuse("an expired key is not followed", missing, links(attacker.Last()))
	genuine := s.Renew(old)
	s.refuse("the real link has no better claim", fork, links(s.Last()))
	s.Advance(time.Hour)
	newest := s.Change(genuine)
	s.show("a checkpoint for it, and a link after", fork, &chain.Proof{Links: []chain.Link{s.Last()}, Checkpoint: s.Checkpoint(genuine.Ref)})
	s.show("the newest key", accepted, &newest.Ref)
	s.reported(old)
}

// letter returns a message whose sender and recipient both live in 111.
func letter(s *stage) (mail.Stream, mail.Position) {
	for name := "sender"; ; name += "!" {
		key := secretOf(name).Public()
		if at := mail.AddressOf(key); chaintest.Prefix("111").Contains(at) {
			stream := mail.Stream{Sender: key, Recipient: at}
			return stream, mail.Position{}.Next(s.Network, stream, sha256.Sum256([]byte("hello")))
		}
	}
}

func (s *stage) showMail(note, want string, key chain.Trusted) {
	s.t.Helper()
	stream, position := letter(s)
	outbox := attest(s.Builder, key, mail.Claim{Box: mail.Outbox, Stream: stream, Position: position}, key.Roster.Quorum())
	inbox := attest(s.Builder, key, mail.Claim{Box: mail.Inbox, Stream: stream, Position: position}, key.Roster.Quorum())
	s.show("a message under "+note, want, &outbox)
	s.show("a receipt under "+note, want, &mail.Receipt{Message: position, Attestation: inbox})
}

func oldMail(s *stage) {
	old := s.At("111")
	s.showMail("a live key", accepted, old)
	s.age("100", "110")
	s.showMail("the newest key known, expired", invalid, old)
	s.refuse("a vouch does not revive it", accepted, s.proof(old))
	s.showMail("that key", invalid, old)
	genuine := s.Renew(old)
	s.showMail("its successor, unproved", missing, genuine)
	proof := s.proof(genuine, s.Last())
	s.second(genuine)
	s.show("the proof", accepted, proof)
	s.showMail("its successor", accepted, genuine)
}

func weakMail(s *stage) {
	key := s.At("111")
	stream, position := letter(s)
	outbox, inbox := mail.Claim{Box: mail.Outbox, Stream: stream, Position: position}, mail.Claim{Box: mail.Inbox, Stream: stream, Position: position}
	show := func(note, want string, claim mail.Claim, signers int) {
		a := attest(s.Builder, key, claim, signers)
		s.show(note, want, &a)
	}
	show("two of four in an outbox", invalid, outbox, 2)
	provisional := outbox
	provisional.Provisional = true
	show("a provisional certificate is not for readers", invalid, provisional, 4)
	show("two of four in an inbox, enough for a reader", accepted, inbox, 2)
	show("one of four in an inbox", invalid, inbox, 1)
	s.show("two of four make no receipt", invalid, &mail.Receipt{Message: position, Attestation: attest(s.Builder, key, inbox, 2)})
	witnessed := func(claim mail.Claim, signers int) *mail.Attestation {
		digest, _ := mail.ReadersBatch(s.Network, key.Ref.ID, []mail.Claim{claim})
		return &mail.Attestation{Claim: claim, Key: key.Ref, Certificate: s.Certify(key.Roster, signers, digest)}
	}
	s.show("two witnesses in a reader's round", accepted, witnessed(inbox, 2))
	s.show("one witness in a reader's round", invalid, witnessed(inbox, 1))
	s.show("a reader's round says nothing of an outbox", invalid, witnessed(outbox, 4))
	s.show("all four in a reader's round make no receipt", invalid, &mail.Receipt{Message: position, Attestation: *witnessed(inbox, 4)})
	s.show("nor does an outbox", invalid, &mail.Receipt{Message: position, Attestation: attest(s.Builder, key, outbox, 3)})
	s.show("a receipt for another message", invalid, &mail.Receipt{Message: mail.Position{Number: 1}, Attestation: attest(s.Builder, key, inbox, 3)})
	s.showMail("a live key of another section", invalid, s.At("110"))
}

func fakeSibling(s *stage) {
	old := s.At("111")
	s.age("100", "110")
	zero, one := s.Split(old)
	genuine := s.Last()
	forged := genuine.Statement
	forged.Children = []chain.Diff{genuine.Children[0], {Added: quorum.Roster{s.NewNode(one.Prefix).Key}}}
	s.second(zero)
	s.refuse("the fake split, with the real child's trail", missing, s.proof(zero, s.Sign(old, forged)))
	s.show("the real split", fork, s.proof(zero, genuine))
	s.show("the real sibling", accepted, &one.Ref)
	s.reported(old)
}

func strayAbsorption(s *stage) {
	start := len(s.Links)
	zero, one := s.Accept(s.At("000")), s.Ask(s.At("001"))
	merged := s.Merge(zero, one)
	s.show("one accepts, and the other asks and yields", accepted, links(since(s.Builder, start)[:3]...))
	stray := s.Last().Statement
	stray.Half = &chain.Half{Pledges: stray.Half.Pledges, Yield: quorum.Hash{1}}
	s.show("the absorption is a valid link", accepted, links(s.Sign(zero, stray)))
	key := *merged.Key
	key.Origins = []quorum.Hash{stray.Digest(s.Network), key.Origins[1]}
	s.show("but the halves make no key", missing, new(key.Ref(s.Network)))
}

func fakeMerge(s *stage) {
	zero, one := s.At("110"), s.At("111")
	s.age("100")
	start, attacker := len(s.Links), s.Branch()
	fake := attacker.Merge(zero, one)
	s.refuse("two old quorums merge", missing, links(since(attacker, start)...))
	s.show("their key", missing, &fake.Ref)
	s.Advance(time.Minute)
	genuine := s.Merge(zero, one)
	proof := s.proof(genuine, since(s.Builder, start)...)
	s.second(genuine)
	s.refuse("the real merge's trails do not fit it", missing, s.proof(genuine, since(attacker, start)...))
	s.show("the real merge", fork, proof)
	s.show("the real key", accepted, &genuine.Ref)
	s.show("the fake key", invalid, &fake.Ref)
	s.reported(zero, one)
}

func foreignPrefix(s *stage) {
	old, victim := s.At("111"), s.At("010")
	s.age()
	attacker := s.Branch()
	fake := attacker.Change(old)
	s.refuse("a fake link", missing, links(attacker.Last()))
	claim := chain.Ref{Prefix: victim.Prefix, Generation: fake.Generation, ID: fake.Ref.ID}
	s.show("its key, said to hold 010", invalid, &claim)
	s.refuse("even a vouch does not move it there", missing, &chain.Proof{Trail: []chain.Vouch{s.Vouch(s.At("000"), claim)}})
	stolen := s.Sign(old, chain.Statement{Parent: victim.Ref.ID, Birth: s.Now})
	s.refuse("a successor for 010, signed by 111", invalid, links(stolen))
	genuine := s.Renew(victim)
	s.show("the real successor", accepted, s.proof(genuine, s.Last()))
	s.reported()
}

func fakeVouch(s *stage) {
	oldHome, oldMiddle, oldNear, old := s.At("000"), s.At("100"), s.At("110"), s.At("111")
	s.age("100", "110")
	attacker := s.Branch()
	near, fake := attacker.Change(oldNear), attacker.Change(old)
	try := func(note, want string, trail ...chain.Vouch) {
		s.refuse(note, want, &chain.Proof{Links: []chain.Link{attacker.Last()}, Trail: trail})
	}
	own, middle := s.At("000"), s.At("100")
	try("by expired keys all the way", missing, s.Vouch(oldNear, fake.Ref), s.Vouch(oldMiddle, oldNear.Ref), s.Vouch(oldHome, oldMiddle.Ref))
	try("by an expired key that live ones vouch for", missing, s.Vouch(oldNear, fake.Ref), s.Vouch(middle, oldNear.Ref), s.Vouch(own, middle.Ref))
	try("by a fake key that nobody vouches for", missing, s.Vouch(near, fake.Ref))
	try("by a fake key, joined to a real trail", invalid, append([]chain.Vouch{s.Vouch(near, fake.Ref)}, s.Trail(home, s.At("110").Ref)...)...)
	forged := s.Trail(home, fake.Ref)
	forged[0].Certificate = s.Vouch(oldNear, fake.Ref).Certificate
	try("by an old quorum in a live key's name", invalid, forged...)
	s.show("the fake key", missing, &fake.Ref)
	genuine := s.Renew(old)
	proof := s.proof(genuine, s.Last())
	s.second(genuine)
	s.show("the real branch", fork, proof)
	s.show("the real key", accepted, &genuine.Ref)
}

// The attacker has captured 110, which is live, so honest sections vouch for it.
func capturedVoucher(s *stage) {
	old := s.At("111")
	s.age("100", "110", "010", "011")
	attacker := s.Branch()
	fake := attacker.Change(old)
	by := func(key chain.Trusted, route ...string) (trail []chain.Vouch) {
		for _, prefix := range route {
			trail, key = append(trail, s.Vouch(s.At(prefix), key.Ref)), s.At(prefix)
		}
		return trail
	}
	s.refuse("a trail through it", missing, &chain.Proof{Links: []chain.Link{attacker.Last()}, Trail: by(fake, "110", "100", "000")})
	s.refuse("the same again", missing, &chain.Proof{Trail: by(fake, "110", "100", "000")})
	s.refuse("another trail through it", missing, &chain.Proof{Trail: by(fake, "110", "010", "000")})
	genuine := s.Renew(old)
	s.refuse("the real key's trail does not second it", missing, &chain.Proof{Trail: by(genuine, "011", "010", "000")})
	s.show("the fake key", missing, &fake.Ref)
	s.refuse("the real link, on one trail", fork, links(s.Last()))
	s.show("a second that shares only the verifier's own section", fork, &chain.Proof{Trail: by(genuine, "110", "100", "000")})
	s.show("the real key", accepted, &genuine.Ref)
}

// The captured section vouches while the old key is live, for a link that the attacker can sign only once that has expired.
func earlyVoucher(s *stage) {
	old := s.At("111")
	s.Now = old.Expiry(s.Network).Add(-time.Minute)
	start := len(s.Links)
	s.Renew(s.At("000"))
	s.show("the verifier's own section renews its key", accepted, links(since(s.Builder, start)...))
	s.Renew(s.At("100"))
	s.Renew(s.At("110"))
	attacker := s.Branch()
	fake := attacker.Change(old)
	s.refuse("the trail", missing, s.proof(fake))
	s.Advance(time.Hour)
	s.refuse("the link", missing, links(attacker.Last()))
	s.show("the fake key", missing, &fake.Ref)
}

// A captured section can make two of itself, and honest sections then vouch for each.
func splitVoucher(s *stage) {
	old := s.At("111")
	s.age("100", "110", "010")
	zero, one := s.Split(s.At("110"))
	attacker := s.Branch()
	fake := attacker.Change(old)
	by := func(half, next chain.Trusted) []chain.Vouch {
		return []chain.Vouch{s.Vouch(half, fake.Ref), s.Vouch(next, half.Ref), s.Vouch(s.At("000"), next.Ref)}
	}
	s.refuse("a trail through one half", missing, &chain.Proof{Links: []chain.Link{attacker.Last()}, Trail: by(zero, s.At("100"))})
	s.refuse("one through the other", missing, &chain.Proof{Trail: by(one, s.At("010"))})
	s.show("the fake key", missing, &fake.Ref)
}

// The captured 110 is live, and has split. It merges with a forged 111 and splits again, so that one half can vouch for a
// successor of the other. That key follows from a live one, but would bring a false 111 with it.
func launderedMerge(s *stage) {
	old := s.At("111")
	s.age("100", "110", "010", "011")
	start := len(s.Links) - 3
	zero, one := s.Split(s.At("110"))
	proof := s.proof(zero, s.Links[start], s.Last())
	s.second(zero)
	s.show("the real split", accepted, proof)
	start, attacker := len(s.Links), s.Branch()
	again, fake := attacker.Split(attacker.Merge(attacker.Merge(zero, one), old))
	end, _ := attacker.Split(again)
	trail := []chain.Vouch{s.Vouch(one, end.Ref), s.Vouch(s.At("100"), one.Ref), s.Vouch(s.At("000"), s.At("100").Ref)}
	s.show("the branch, with a trail", missing, &chain.Proof{Links: since(attacker, start), Trail: trail})
	s.show("the fake key", missing, &fake.Ref)
}

func crookedTrail(s *stage) {
	s.age("100", "110", "010", "011", "111")
	key, link := s.At("111"), s.Last()
	try := func(note, want string, route ...string) {
		proof, next := links(link), key
		for _, prefix := range route {
			proof.Trail, next = append(proof.Trail, s.Vouch(s.At(prefix), next.Ref)), s.At(prefix)
		}
		s.show(note, want, proof)
	}
	try("a vouch for no neighbour", invalid, "000")
	try("a step away from the target", invalid, "011", "010", "110", "100", "000")
	try("a trail that stops short", missing, "110", "100")
	try("the usual route", missing, "110", "100", "000")
	try("another route, and vouches beyond its start", accepted, "011", "010", "000", "100")
}

func fakeCheckpoint(s *stage) {
	old := s.At("000")
	s.Advance(7 * time.Hour)
	key := s.Renew(old)
	anchors, digest := s.Network.Latest().Signers(), chain.CheckpointDigest(s.Network, key.Ref)
	try := func(note string, cert quorum.Certificate) {
		s.refuse(note, invalid, &chain.Proof{Links: []chain.Link{s.Last()}, Checkpoint: &chain.Checkpoint{For: key.Ref, Under: s.Network.LatestID(), Certificate: cert}})
	}
	try("one anchor of three", s.Certify(anchors, 1, digest))
	try("one anchor, twice", s.Certify(quorum.Roster{anchors[0], anchors[0]}, 2, digest))
	try("the old members", s.Certify(old.Roster, 2, digest))
	try("for another key", s.Checkpoint(old.Ref).Certificate)
	try("for another purpose", s.Certify(anchors, 2, s.Network.Digest("vouch", &key.Ref)))
	try("for another network", s.Certify(anchors, 2, chain.CheckpointDigest(chaintest.New(chaintest.Config{}).Network, key.Ref)))
	s.refuse("a checkpoint without its chain", missing, &chain.Proof{Checkpoint: s.Checkpoint(key.Ref)})
	s.Advance(6 * time.Hour)
	s.refuse("a checkpoint for a key that has expired", missing, &chain.Proof{Links: []chain.Link{s.Last()}, Checkpoint: s.Checkpoint(key.Ref)})
}

func noRealSuccessor(s *stage) {
	s.age("110")
	for _, old := range []chain.Trusted{s.At("001"), s.At("111")} {
		attacker := s.Branch()
		attacker.Now = old.Birth.Add(5 * time.Hour) // as if signed while the key was live
		fake := attacker.Change(old)
		s.refuse("a backdated successor", missing, links(attacker.Last()))
		s.show("its key", missing, &fake.Ref)
	}
	s.reported()
}

func justRetired(s *stage) {
	old := s.At("111")
	s.Advance(time.Hour)
	attacker, staleTrail := s.Branch(), s.Trail(home, old.Ref)
	genuine := s.Change(old)
	s.Advance(time.Minute)
	attacker.Now = s.Now
	fake := attacker.Change(old)
	s.refuse("a link from a live key that is not followed", missing, links(attacker.Last()))
	s.refuse("with the trail to its parent", missing, &chain.Proof{Links: []chain.Link{attacker.Last()}, Trail: staleTrail})
	s.showMail("the fake key", missing, fake)
	s.show("the real link", fork, s.proof(genuine, s.Last()))
	s.showMail("the real key", accepted, genuine)
	s.showMail("the fake key", invalid, fake)
	s.reported(old)
}

func justExpired(s *stage) {
	old := s.At("000")
	s.Now = old.Expiry(s.Network).Add(-time.Millisecond)
	genuine := s.Change(old)
	s.show("a link from a key that is still live", accepted, links(s.Last()))
	s.showKey("the key that it makes", accepted, genuine)
	s.Now = genuine.Expiry(s.Network)
	attacker := s.Branch()
	fake := attacker.Change(genuine)
	s.refuse("a link from one that has just expired", missing, links(attacker.Last()))
	s.showKey("the fake key", missing, fake)
}

// confirmedRival breaks the assumptions: live keys vouch for both sides.
func confirmedRival(s *stage) {
	old, attacker := s.At("111"), s.Branch()
	first := s.Renew(old)
	s.show("one successor", accepted, s.proof(first, s.Last()))
	rival := attacker.Renew(attacker.Change(old))
	s.refuse("another, confirmed too", fork, s.proof(rival, since(attacker, len(s.Links)-1)...))
	s.refuse("and confirmed again, by the anchors", fork, &chain.Proof{Checkpoint: s.Checkpoint(rival.Ref)})
	s.showMail("the accepted key", accepted, first)
	s.showMail("its rival", missing, rival)
	next := s.Renew(first)
	s.show("the accepted branch goes on", accepted, s.proof(next, s.Last()))
	s.show("its new key", accepted, &next.Ref)
	s.show("the rival, now overtaken", invalid, &rival.Ref)
	other := s.At("110")
	s.show("other sections go on", accepted, &other.Ref)
	s.reported(old)
}

func impossibleLinks(s *stage) {
	key := s.At("000")
	try := func(note string, statement chain.Statement) {
		statement.Parent = key.Ref.ID
		if statement.Birth.IsZero() {
			statement.Birth = s.Now
		}
		s.refuse(note, invalid, links(s.Sign(key, statement)))
	}
	change := func(diff chain.Diff) chain.Statement {
		return chain.Statement{Kind: chain.Change, Children: []chain.Diff{diff}}
	}
	var crowd quorum.Roster
	for range s.Network.Params.MaxSeats {
		crowd = append(crowd, s.NewNode(key.Prefix).Key)
	}
	try("born before its parent", chain.Statement{Birth: key.Birth.Add(-time.Millisecond)})
	try("no members", change(chain.Diff{}))
	try("one member in two seats", change(chain.Diff{Kept: 0b1111, Added: key.Roster[:1]}))
	try("a seat that the parent lacks", change(chain.Diff{Kept: 0b11111}))
	try("too many members", change(chain.Diff{Kept: 1, Added: crowd}))
	same := chain.Diff{Kept: 0b1111}
	pledge := func(kind chain.Kind) chain.Statement {
		return chain.Statement{Kind: kind, Children: []chain.Diff{same}}
	}
	yield := func(half chain.Half) chain.Statement { return chain.Statement{Kind: chain.Yield, Half: &half} }
	absorb := func(half chain.Half) chain.Statement {
		return chain.Statement{Kind: chain.Absorb, Children: []chain.Diff{same}, Half: &half}
	}
	other := quorum.Hash{1}
	try("a yield without a pledge", yield(chain.Half{}))
	try("an absorption without a pledge", absorb(chain.Half{Yield: other}))
	renewal := chain.Statement{Parent: key.Ref.ID, Birth: s.Now}
	s.refuse("short of a quorum", invalid, links(chain.Link{Statement: renewal, Certificate: s.Certify(key.Roster, 2, renewal.Digest(s.Network))}))

	split := chain.Statement{Kind: chain.Split, Children: []chain.Diff{same, same}}
	key = s.Ask(key)
	s.show("000 asks", accepted, links(s.Last()))
	try("a split after it", split)
	try("it asks again", pledge(chain.Ask))
	try("a yield under another pledge", yield(chain.Half{Pledges: [2]quorum.Hash{1: key.Pledge}}))
	try("a yield that names a yield", yield(chain.Half{Pledges: [2]quorum.Hash{key.Pledge}, Yield: other}))
	try("it absorbs, though it has not accepted", absorb(chain.Half{Pledges: [2]quorum.Hash{key.Pledge}, Yield: other}))

	key = s.Ask(s.At("001"))
	s.show("001 asks too", accepted, links(s.Last()))
	try("the side that ends in 1 accepts after it has asked", pledge(chain.Accept))

	key = s.Accept(s.At("000"))
	s.show("the side that ends in 0 accepts after it has asked", accepted, links(s.Last()))
	try("it splits", split)
	try("it accepts again", pledge(chain.Accept))
	try("it asks after it has accepted", pledge(chain.Ask))
	try("it yields after it has accepted", yield(chain.Half{Pledges: [2]quorum.Hash{key.Pledge}}))
	try("an absorption that names no yield", absorb(chain.Half{Pledges: [2]quorum.Hash{key.Pledge}}))
}

func falseEvidence(s *stage) {
	key, other := s.At("111"), s.At("110")
	s.Renew(key)
	link := s.Last()
	try := func(note string, second chain.Link) {
		s.show(note, invalid, &chain.Fork{Key: *key.Key, Links: [2]chain.Link{link, second}})
	}
	try("one statement with two certificates", chain.Link{Statement: link.Statement, Certificate: s.Certify(key.Roster, 4, link.Digest(s.Network))})
	try("links from two keys", s.Sign(key, chain.Statement{Parent: other.Ref.ID, Birth: s.Now}))
	later := chain.Statement{Parent: key.Ref.ID, Birth: s.Now.Add(time.Second)}
	try("a link short of a quorum", chain.Link{Statement: later, Certificate: s.Certify(key.Roster, 2, later.Digest(s.Network))})
	try("a link that others signed", chain.Link{Statement: later, Certificate: s.Certify(other.Roster, 3, later.Digest(s.Network))})
}
