package core_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// snapshot replaces the backups with copies of the disks as they now are.
func (r *restoring) snapshot() {
	for _, n := range r.forgetful {
		r.backups[n] = n.store.Clone()
	}
}

// receiptWithoutTheAbsent has the forgetful and the holders sign for a message.
func (r *restoring) receiptWithoutTheAbsent() writer {
	s := r.writer(0)
	r.cut = r.absent
	id := r.call(r.nodes[0], call.Send{Messages: s.write(1, 1000)})
	if r.run(8 * time.Second); r.outcome(id) != nil {
		r.Fatal(r.outcome(id))
	}
	r.run(4 * time.Second) // the sender's section drops its copies
	return s
}

// holding counts the nodes in or at the recipient's section that hold a message.
func (r *restoring) holding(s writer) (count int) {
	for _, n := range r.nodes {
		if n.machine != nil && r.status(n).Ref.Prefix.Contains(s.stream.Recipient) && stream.Open(r.Network, n.store).Get(mail.Inbox, s.stream).Head == s.at {
			count++
		}
	}
	return count
}

var freshCases = []struct {
	name    string
	hostile int
	cut     time.Duration
}{
	{"nine snapshots and no attacker", 0, time.Minute},
	{"nine snapshots and a cut of twenty minutes", 0, 20 * time.Minute},
	{"a hostile third and one snapshot", 8, time.Minute},
	{"a hostile third, one snapshot and a cut of twenty minutes", 8, 20 * time.Minute},
}

// The snapshots are twelve seconds old, so the members that are heard hold no later mark.
func TestFreshSnapshotsLoseNoMailThatHasAReceipt(t *testing.T) {
	t.Parallel()
	for _, c := range freshCases {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			r := newRestoring(t)
			r.twin(r.forgetful[:c.hostile])
			r.snapshot()
			s := r.receiptWithoutTheAbsent()
			r.cut = r.holders
			r.comeBack(true)
			r.run(5 * time.Second)
			if count := r.emptyMailbox(); count >= 17 {
				t.Errorf("%d members of 25 say that the mailbox is empty, which completes a drain", count)
			}
			r.run(c.cut)
			r.cut = nil
			r.run(3 * time.Minute)
			if count := r.holding(s); count < 12 {
				t.Errorf("three minutes after the cut has healed, %d nodes hold the message", count)
			}
			if err := r.sendOnce(1); err != nil {
				t.Errorf("the section takes no new mail: %v", err)
			}
		})
	}
}

// Machines that boot together do not start at the same instant, and a section with no neighbour has nobody else to ask.
func TestALoneSectionWaitsBrieflyForAMemberThatStartsLate(t *testing.T) {
	t.Parallel()
	for _, late := range []time.Duration{50 * time.Millisecond, time.Second, 2500 * time.Millisecond} {
		t.Run(late.String(), func(t *testing.T) {
			t.Parallel()
			w := restoringNetwork(t, 0, 4)
			w.run(time.Minute)
			r := &restoring{network: w, backups: map[*node]*kv.Memory{}, tried: w.nodes, forgetful: w.nodes[:3]}
			r.snapshot()
			s, holder := w.writer(0), w.nodes[3]
			w.must("the letter", w.try(s.write(1, 1000)))
			w.run(20 * time.Second)
			holder.machine = nil
			r.comeBack(true)
			for end := w.now.Add(late); w.now.Before(end); w.run(50 * time.Millisecond) {
				for _, n := range r.forgetful {
					if w.status(n).Stage == call.Member {
						t.Fatal("a restored member serves before the holder has started")
					}
				}
			}
			w.start(holder)
			if w.run(10 * time.Second); r.holding(s) != len(w.nodes) {
				t.Errorf("%d members of 4 hold the letter", r.holding(s))
			}
		})
	}
}

// The hostile, the one with the snapshot and the absent look just like a plain restart beside a dead third, so that waits too.
func TestAHostileThirdAndAFreshSnapshotGiveNoWrongAnswer(t *testing.T) {
	t.Parallel()
	r := newRestoring(t)
	r.twin(r.forgetful[:8])
	r.snapshot()
	r.receiptWithoutTheAbsent()
	r.cut = r.holders
	r.comeBack(true)
	r.run(5 * time.Second)
	if count := r.emptyMailbox(); count >= 17 {
		t.Errorf("%d members of 25 say that the mailbox is empty, which completes a drain", count)
	}
}

// Qualms keep a restored member from serving and from asking to close the key, but not from reporting once a quorum has asked.
// The holders' requests may get through though nothing else of theirs does. The others' reports would then be a quorum without the message.
func TestAFreshSnapshotIsNotReportedWhileTheHoldersAreUnheard(t *testing.T) {
	t.Parallel()
	for name, hostile := range map[string]int{"nine snapshots": 0, "a hostile third and one snapshot": 8} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRestoring(t)
			r.twin(r.forgetful[:hostile])
			r.snapshot()
			s := r.receiptWithoutTheAbsent()
			r.cut = r.holders
			r.comeBack(true)
			r.run(5 * time.Second)
			restored, leader := r.forgetful[8], r.absent[0]
			request := &peer.Close{Key: r.status(leader).Ref}
			for _, n := range slices.Concat(r.forgetful[:8], r.holders, r.absent) {
				ready := peer.Ready{Node: n.Key, Time: chain.Millis(r.now)}
				ready.Signature = r.Sign(n.secret, ready.Digest(r.Network, request.Key.ID))
				request.Readies = append(request.Readies, ready)
			}
			reports := func(n *node) bool { return len(only[*peer.Report](r.tell(n, leader.Key, request))) > 0 }
			if !reports(r.absent[1]) || r.box(restored, mail.Inbox, &s).Head == s.at {
				t.Fatal("the request is not good, or the member has the message, so the test would prove nothing")
			}
			if reports(restored) {
				t.Error("a member reports a state without a message that it has signed for")
			}
		})
	}
}

// Dead members look just like holders that are cut off, and any third of the others may be lying.
func TestARestartWaitsIfItAndTheDeadAreOverAThird(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		restarted, dead int
		waits           bool
	}{{1, 7, false}, {1, 8, true}, {3, 5, false}, {4, 5, true}, {12, 4, false}} {
		t.Run(fmt.Sprint(c.restarted, " restart beside ", c.dead), func(t *testing.T) {
			t.Parallel()
			w := restoringNetwork(t, 0, 25)
			restarted, dead := w.nodes[1:][:c.restarted], w.nodes[25-c.dead:]
			for _, n := range dead {
				n.machine = nil
			}
			for _, n := range restarted {
				w.start(n)
			}
			if c.waits {
				w.run(2 * time.Minute)
				w.mustWaitFor(restarted, dead)
				w.startWith(restarted[0], core.Config{Without: w.without(dead...)})
			}
			if w.run(10 * time.Second); w.sendOnce(0) != nil {
				t.Errorf("the section does not go on, and a member that has restarted is %s", w.status(restarted[0]).Stage)
			}
		})
	}
}

// restoredUnseen restores four of seven from snapshots that are later than any counter that their neighbours keep.
func restoredUnseen(t *testing.T) *restoring {
	r := restoringIn(restoringNetwork(t, 1, 7), 4, 1)
	r.snapshot()
	pass := r.pass
	r.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		return !is[*peer.Deposit](m) && pass(from, to, m)
	}
	r.receiptWithoutTheAbsent()
	r.pass = pass
	r.cut = r.holders
	r.comeBack(true)
	r.run(5 * time.Second)
	return r
}

// The holder is cut off, and the others see just what they would after a power cut beside one dead member.
// The mail comes back with the holder.
func TestAMajorityOfFreshSnapshotsLooksLikeAPowerCut(t *testing.T) {
	t.Parallel()
	r := restoredUnseen(t)
	count := r.emptyMailbox()
	knownbug.Expect(t, "KN7", "completes a drain",
		knownbug.If(count >= 5, "%d members of 7 say that the mailbox is empty, which completes a drain", count))
	r.cut = nil
	r.run(5 * time.Minute)
	if letters, complete := r.drain(r.absent[0]); letters != 1 || !complete {
		t.Errorf("once the holder is back a drain has %d letters, and is complete: %v", letters, complete)
	}
}

func TestAVoteThatOnlyLiarsHoldMakesNoRivalCertificate(t *testing.T) {
	t.Parallel()
	if err := rivalsAfterARestore(t, 0); err != nil {
		t.Error(err)
	}
}

func TestAMembersProbesGiveAwayAVoteThatOnlyLiarsHold(t *testing.T) {
	t.Parallel()
	if err := rivalsAfterARestore(t, 25*time.Second); err != nil {
		t.Error(err)
	}
}

// rivalsAfterARestore has two hostile members of seven get one member's vote, and ask the others only once it has run on for a while, and come back without it.
func rivalsAfterARestore(t *testing.T, runs time.Duration) error {
	w := restoringNetwork(t, 0, 7)
	w.run(3 * time.Minute)
	hostile, member, others, key := w.nodes[:2], w.nodes[2], w.nodes[3:], w.status(w.nodes[0]).Ref
	votes := map[uint64]int{}
	w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
		switch m := m.(type) {
		case *peer.Vote:
			votes[m.Round]++
		case *peer.Propose, *peer.Forward:
			return false // or the member would take the message over
		case *peer.Compare:
			return from == member // or repair in the background might spread the message
		case *peer.Contents:
			if slices.Contains(hostile, from) {
				m.Mark = nil
			}
		}
		return !slices.Contains(hostile, from) || !is[*peer.Marked](m)
	}
	rounds := map[int]*peer.Propose{} // votes count together only if they are for the same round, with the same tokens
	propose := func(size int, to ...*node) {
		if s := w.writer(7); rounds[size] == nil {
			rounds[size], _ = w.attempt(key, 7, peer.Item{Update: stream.Update{Stream: s.stream, Messages: s.write(1, size)}, Position: s.at})
			rounds[size].Round = uint64(size)
		}
		for _, n := range to {
			w.send(hostile[0].Key, n.Key, rounds[size])
		}
		w.run(time.Millisecond)
	}
	backup := member.store.Clone()
	if propose(1, member); votes[1] != 1 {
		t.Fatal("the member does not vote")
	}
	w.run(runs)
	member.store = backup
	w.start(member)
	w.run(0)
	said := only[*peer.Contents](w.tell(member, others[0].Key, &peer.Compare{Key: key}))
	w.run(2 * time.Second)
	// The tokens keep the two rounds apart in any case, so this is what shows that the probes have done their part.
	if runs > 0 && (len(said) == 0 || !said[0].Forgot) {
		t.Error("the member has not found out that its disk is an old one")
	}
	propose(1, others[:2]...)
	propose(2, member, others[2], others[3])
	if len(hostile)+min(votes[1], votes[2]) >= 5 {
		return errors.New("two messages with one number each have a quorum")
	}
	return nil
}

// As with a hostile third, in sections of four, but the holder stays cut off until its key has expired.
func TestAnEvictedMemberKeepsMailThatOnlyItHolds(t *testing.T) {
	t.Parallel()
	for _, cut := range []time.Duration{time.Minute, 7 * time.Hour} {
		t.Run(fmt.Sprint("it is cut off for ", cut), func(t *testing.T) {
			t.Parallel()
			r := restoringIn(newNetwork(t, 1), 2, 1)
			r.twin(r.forgetful[:1])
			r.snapshot()
			s := r.receiptWithoutTheAbsent()
			r.cut = r.holders
			r.comeBack(true)
			r.run(cut)
			r.cut = nil
			r.run(5 * time.Minute)
			if count := r.holding(s); count < 2 {
				t.Errorf("five minutes after the cut has healed, %d nodes hold the message", count)
			}
		})
	}
}

func TestFreshSnapshotsGiveAKeyNoSecondSuccessor(t *testing.T) {
	t.Parallel()
	r := newRestoring(t)
	r.snapshot()
	first := r.status(r.holders[0]).Ref
	r.cut = slices.Concat(r.forgetful, r.holders)
	r.turn(r.holders[7], core.Leave{})
	for i := 0; i < 80 && r.status(r.holders[0]).Ref == first; i++ {
		r.run(250 * time.Millisecond)
	}
	r.cut = r.holders
	r.comeBack(true)
	r.run(90 * time.Second)
	r.cut = nil
	r.run(time.Minute)
	ours, _ := r.reopen(r.holders[0]).Successor(first.ID)
	theirs, _ := r.reopen(r.absent[0]).Successor(first.ID)
	if ours == nil || theirs == nil {
		t.Fatalf("after the cut has healed, a member knows no successor: %v, %v", ours != nil, theirs != nil)
	}
	if ours.Digest(r.Network) != theirs.Digest(r.Network) {
		t.Errorf("two honest members have accepted different successors of %v", first)
	}
}

// Nobody is cut off or hostile. The coordinator has the vote, and the member that comes back can ask it.
func TestASnapshotFromJustBeforeAVoteIsDetected(t *testing.T) {
	t.Parallel()
	for _, late := range []time.Duration{0, 500 * time.Millisecond} {
		t.Run(fmt.Sprint("the coordinator answers after ", late), func(t *testing.T) {
			t.Parallel()
			w := restoringNetwork(t, 0, 25)
			w.run(3 * time.Minute)
			coordinator, member, key := w.nodes[1], w.nodes[2], w.status(w.nodes[1]).Ref
			votes := 0
			w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
				if from == member && is[*peer.Vote](m) {
					votes++
				}
				return true
			}
			propose := func(size int) {
				s := w.writer(7)
				item := peer.Item{Update: stream.Update{Stream: s.stream, Messages: s.write(1, size)}, Position: s.at}
				w.send(coordinator.Key, member.Key, &peer.Propose{Key: key, Voters: 1<<25 - 1, Items: []peer.Item{item}})
				w.run(time.Millisecond)
			}
			backup := member.store.Clone()
			if propose(1); votes != 1 {
				t.Fatal("the member does not vote")
			}
			w.delays = func(from *node, to quorum.PublicKey) []time.Duration {
				if from == coordinator && to == member.Key {
					return []time.Duration{late}
				}
				return []time.Duration{0}
			}
			member.store = backup
			w.start(member)
			w.run(2 * time.Second)
			if propose(2); votes > 1 {
				t.Error("the member has signed two messages for one number, under one key")
			}
			if w.run(time.Minute); w.status(member).Stage != call.Member {
				t.Errorf("a minute later it is %s", w.status(member).Stage)
			}
		})
	}
}

// lie changes the messages that some nodes send.
func (w *network) lie(liars []*node, change func(peer.Message)) {
	pass := w.pass
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		if slices.Contains(liars, from) {
			change(m)
		}
		return pass == nil || pass(from, to, m)
	}
}

// The old disks are all detected. A hostile third says that it has forgotten too, and so has them close the key.
func TestAHostileThirdCannotHurryOldDisksIntoClosingAKey(t *testing.T) {
	t.Parallel()
	for _, lie := range []bool{false, true} {
		t.Run(fmt.Sprint("it claims to have forgotten: ", lie), func(t *testing.T) {
			t.Parallel()
			r := newRestoring(t)
			r.forgetful, r.holders = r.tried[:13], r.tried[13:17]
			r.snapshot()
			r.run(2 * time.Minute)
			r.twin(r.forgetful[:8])
			first := r.status(r.holders[0]).Ref
			r.cut = slices.Concat(r.forgetful, r.holders)
			r.turn(r.holders[3], core.Leave{})
			for i := 0; i < 80 && r.status(r.holders[0]).Ref == first; i++ {
				r.run(250 * time.Millisecond)
			}
			r.cut = r.holders
			r.lie(r.forgetful[:8], func(m peer.Message) {
				if contents, ok := m.(*peer.Contents); ok {
					contents.Forgot = lie
				}
			})
			r.comeBack(true)
			r.run(90 * time.Second)
			r.cut = nil
			r.run(time.Minute)
			ours, _ := r.reopen(r.holders[0]).Successor(first.ID)
			theirs, _ := r.reopen(r.absent[0]).Successor(first.ID)
			if ours == nil || theirs == nil {
				t.Fatalf("after the cut has healed, a member knows no successor: %v, %v", ours != nil, theirs != nil)
			}
			if ours.Digest(r.Network) != theirs.Digest(r.Network) {
				t.Errorf("with five old disks, two honest members have accepted different successors of %v", first)
			}
		})
	}
}

// Five old disks and four dead members look just like the attack above, and a hostile third makes one dead member as bad.
// So the section waits for the dead, says so, and goes on at its operators' word.
func TestASectionGoesOnWithOldDisksAndAFewOtherFaults(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name             string
		old, dead, liars int
	}{
		{"control, seven old disks and one dead member", 7, 1, 0},
		{"nine old disks and one dead member", 9, 1, 0},
		{"eight old disks and one dead member", 8, 1, 0},
		{"five old disks and four dead members", 5, 4, 0},
		{"nine old disks and one member that claims to have sealed", 9, 0, 1},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			r := newRestoring(t)
			r.forgetful = r.forgetful[:c.old]
			for _, n := range r.absent[:c.dead] {
				n.machine = nil
			}
			r.lie(r.absent[:c.liars], func(m peer.Message) {
				if contents, ok := m.(*peer.Contents); ok {
					contents.Sealed, contents.Decided = true, true
				}
			})
			r.comeBack(true)
			r.run(time.Minute)
			if dead := r.absent[:c.dead]; c.dead > 0 && c.old+c.dead > 8 {
				r.mustWaitFor(r.forgetful, dead)
				for _, n := range r.forgetful {
					r.startWith(n, core.Config{Without: r.without(dead...)})
				}
				r.run(time.Minute)
			}
			if err := r.sendOnce(1); err != nil {
				t.Errorf("%d of 25 are up, and mail gets no receipt: %v", 25-c.dead, err)
			}
			if r.run(time.Minute); slices.ContainsFunc(r.forgetful, func(n *node) bool { return r.status(n).Stage != call.Member }) {
				t.Error("some of those with old disks do not serve yet")
			}
		})
	}
}

// This guards against a false alarm, which would cost a handover.
func TestPowerCutsAndClockStepsAreNotTakenForOldDisks(t *testing.T) {
	t.Parallel()
	w := restoringNetwork(t, 0, 25)
	w.lie(w.nodes, func(m peer.Message) {
		if contents, ok := m.(*peer.Contents); ok && contents.Forgot {
			t.Fatal("a member says that it has forgotten")
		}
	})
	for round := range byte(4) {
		w.run(37 * time.Second)
		if err := w.sendOnce(round); err != nil {
			t.Fatal(err)
		}
		w.flying, w.now = nil, w.now.Add([]time.Duration{0, -20 * time.Second, 10 * time.Minute, -10 * time.Minute}[round])
		for _, n := range w.nodes {
			w.start(n)
		}
	}
	w.run(time.Minute)
}

// The old disks come back in the middle of a handover. All 25 are up, and none is hostile.
func TestASectionGoesOnWhenOldDisksComeBackDuringAHandover(t *testing.T) {
	t.Parallel()
	for name, lost := range map[string]func(peer.Message) bool{
		"all have sealed":  is[*peer.Report],
		"some have locked": func(peer.Message) bool { return false },
		"all have decided": is[*peer.LinkVote],
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRestoring(t)
			first := r.status(r.holders[0]).Ref
			precommits := 0
			r.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool {
				if b, ok := m.(*peer.Ballot); ok && b.Message.Precommit != nil && name == "some have locked" {
					precommits++
					return precommits <= 5
				}
				return !lost(m)
			}
			r.turn(r.absent[7], core.Leave{})
			if r.run(3 * time.Second); r.status(r.holders[0]).Stage != call.Sealed || r.status(r.holders[0]).Ref != first {
				t.Fatal("the handover is not under way")
			}
			r.pass = nil
			r.comeBack(true)
			r.run(3 * time.Minute)
			if err := r.sendOnce(1); err != nil {
				t.Errorf("three minutes later mail gets no receipt: %v", err)
			}
		})
	}
}
