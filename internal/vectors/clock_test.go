package vectors

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// anyVerdict is for steps that only record what this verifier does, so that another can be held to it.
const anyVerdict = ""

// randomHistories are kept in the file. Raise it for a wider comparison with another verifier.
const randomHistories = 8

// clockStories are about a machine whose clock is wrong.
func clockStories() []story {
	all := []story{
		{"the anchors' answer undoes a jump of the clock", clockJumps},
		{"checkpoints that set no clock back", clockStays},
		{"nothing that is replayed revives a key for a clock that is set back into its life", clockSetBack},
		{"a clock is confirmed in a bundle", clockBundled},
	}
	for seed := range uint64(randomHistories) {
		all = append(all, story{fmt.Sprint("wrong clocks and replayed checkpoints, history ", seed), func(s *stage) { wrongClocks(s, seed) }})
	}
	return all
}

// showAt shows something while the machine's clock says another time.
func (s *stage) showAt(machine time.Time, note, want string, value wire.Value) {
	s.t.Helper()
	actual := s.Now
	s.Now = machine
	s.show(note, want, value)
	s.Now = actual
}

// jump has the verifier see a time at which all its keys have expired, and returns its own.
func (s *stage) jump() chain.Trusted {
	own := s.At("000")
	s.showAt(s.Now.Add(1000*time.Hour), "the clock jumps ahead", invalid, &own.Ref)
	return own
}

func (s *stage) checkpointFor(key chain.Trusted, links ...chain.Link) *chain.Proof {
	return &chain.Proof{Links: links, Checkpoint: s.Checkpoint(key.Ref)}
}

// answer shows the verifier a checkpoint as the answer to a challenge, by the clock that the challenge states.
func (s *stage) answer(note, want string, c *chain.Challenge, checkpoint *chain.Checkpoint) {
	s.t.Helper()
	s.record(step{Note: note, Now: c.Time.UnixMilli(), Type: "Checkpoint", Bytes: wire.Encode(checkpoint), Challenge: wire.Encode(c)}, want)
}

// challenge returns a new one, and the answer that the anchors give if they agree.
func (s *stage) challenge(machine time.Time) (*chain.Challenge, *chain.Checkpoint) {
	c := s.v.Challenge(machine, quorum.Hash{byte(len(s.steps))})
	return c, s.Checkpoint(c.Ref(s.Network))
}

func clockJumps(s *stage) {
	own := s.jump()
	s.showKey("the clock is put right, which is not enough", invalid, own)
	c, answer := s.challenge(s.Now)
	s.answer("the answer", accepted, c, answer)
	s.showKey("the own key", accepted, own)

	far := s.At("111")
	own = s.pass("000", 1)
	s.show("the own section's next key", accepted, links(s.Last()))
	s.showAt(far.Expiry(s.Network), "a shorter jump leaves that live", accepted, &own.Ref)
	s.showKey("but not another section's", invalid, far)
	c, answer = s.challenge(s.Now)
	s.answer("the answer", accepted, c, answer)
	s.showKey("the other section's key", accepted, far)
}

func clockBundled(s *stage) {
	own := s.jump()
	c, alone := s.challenge(s.Now)
	others := func() (all []*chain.Challenge) {
		for i := range 4 {
			all = append(all, &chain.Challenge{Nonce: quorum.Hash{1, byte(i)}, Time: c.Time.Add(time.Duration(i-1) * time.Second), Ahead: c.Ahead})
		}
		return all
	}
	show := func(note, want string, answer *chain.Checkpoint, among chain.Among) {
		s.t.Helper()
		s.record(step{Note: note, Now: c.Time.UnixMilli(), Type: "Checkpoint", Bytes: wire.Encode(answer), Challenge: wire.Encode(c), Among: wire.Encode(&among)}, want)
	}
	signed := func(b *chain.Bundle) *chain.Checkpoint { return s.Checkpoint(b.Ref(s.Network)) }
	without, foreign := chain.NewBundle(s.Network, others())
	show("a bundle that lacks it", invalid, signed(without), foreign[0])
	bundle, among := chain.NewBundle(s.Network, append(others(), c))
	show("another challenge's path", invalid, signed(bundle), among[3])
	show("the answer to it alone, as a larger bundle's", invalid, alone, among[4])
	for _, off := range []time.Duration{-time.Millisecond, time.Millisecond} {
		at := c.Time.Add(off)
		other := signed(&chain.Bundle{Root: bundle.Root, Earliest: at, Latest: at})
		show("a bundle that has it, but not its time", invalid, other, chain.Among{Earliest: at, Latest: at, Path: among[4].Path})
		show("that, with other times than were signed", invalid, other, among[4])
	}
	s.showKey("the own key has still expired", invalid, own)
	show("the answer", accepted, signed(bundle), among[4])
	s.showKey("the own key", accepted, own)
}

func clockStays(s *stage) {
	old := s.At("000")
	own := s.pass("000", 1)
	s.show("the own section's next key", accepted, links(s.Last()))
	s.jump()
	stays := func(note, want string, machine time.Time, proof *chain.Proof) {
		s.t.Helper()
		s.showAt(machine, note, want, proof)
		s.showAt(machine, "the own key has still expired", invalid, &own.Ref)
	}
	stays("for the own key", accepted, s.Now, s.checkpointFor(own))
	stays("for an earlier key", accepted, s.Now, s.checkpointFor(old))
	stays("for another section's key", accepted, s.Now, s.checkpointFor(s.At("111")))
	stays("for a key that has expired by the machine's clock", accepted, own.Expiry(s.Network), s.checkpointFor(own))
	stays("for a key that is not born by the machine's clock", accepted, old.Birth, s.checkpointFor(own))
	stays("in a proof that is invalid", invalid, s.Now, s.checkpointFor(own, s.Sign(old, chain.Statement{Parent: own.Ref.ID, Birth: own.Birth})))
	next := s.Renew(own)
	stays("for a key that is not given", missing, s.Now, s.checkpointFor(next))
	forged := s.checkpointFor(next, s.Last())
	forged.Checkpoint.Certificate = s.Certify(s.Network.Latest().Signers(), 1, chain.CheckpointDigest(s.Network, next.Ref))
	stays("by one anchor of three", missing, s.Now, forged)

	c, answer := s.challenge(s.Now)
	s.answer("a checkpoint for a key, as the answer", invalid, c, s.Checkpoint(own.Ref))
	other, _ := s.challenge(s.Now)
	s.answer("the answer to another challenge", invalid, other, answer)
	answer.Certificate = s.Certify(s.Network.Latest().Signers(), 1, chain.CheckpointDigest(s.Network, answer.For))
	s.answer("the answer of one anchor of three", invalid, c, answer)
	c, answer = s.challenge(old.Birth)
	s.answer("an answer for a time before the own key's birth", invalid, c, answer)
	s.showKey("the own key has still expired", invalid, own)
}

// clockSetBack is the attack of one who controls the clock, and has kept all that the anchors ever signed.
func clockSetBack(s *stage) {
	own, then := s.At("000"), s.Now
	replayed := s.checkpointFor(own)
	s.showAt(then.Add(time.Hour), "the clock is put ahead", accepted, &own.Ref)
	c, kept := s.challenge(then)
	s.pass("000", 8)
	s.showKey("the own key has really expired", invalid, own)
	s.showAt(then, "the clock is set back, and the checkpoint is replayed", accepted, replayed)
	s.answer("and so is an answer that was kept back", invalid, c, kept)
	s.showAt(then, "the key has still expired", invalid, &own.Ref)
}

// wrongClocks shows a verifier old and new proofs of its own section, by a clock that is right, ahead or behind.
func wrongClocks(s *stage, seed uint64) {
	dice := rand.New(rand.NewPCG(seed, 0)) //nolint:gosec // it is a script, and no secret
	keys, first := []chain.Trusted{s.At("000")}, len(s.Links)
	for turn := range 12 {
		for range dice.IntN(3) {
			s.Advance(time.Duration(1+dice.IntN(4)) * time.Hour)
			keys = append(keys, s.Renew(s.At("000")))
		}
		at := len(keys) - 1 - dice.IntN(min(len(keys), 4))
		key := keys[at]
		machine := []time.Time{s.Now, s.Now, key.Birth.Add(time.Hour), s.Now.Add(time.Duration(dice.IntN(20)) * time.Hour)}[dice.IntN(4)]
		run := s.Links[first+dice.IntN(at+1) : first+at]
		proof := []*chain.Proof{links(run...), s.checkpointFor(key), s.checkpointFor(key, run...), s.Start(key)}[dice.IntN(4)]
		if c, answer := s.challenge(machine); machine.Equal(s.Now) && turn%2 == 0 {
			s.answer(fmt.Sprint("answer ", turn), anyVerdict, c, answer)
		}
		s.showAt(machine, fmt.Sprint("proof ", turn), anyVerdict, proof)
		s.showAt(machine, fmt.Sprint("the key of proof ", turn), anyVerdict, &key.Ref)
	}
}
