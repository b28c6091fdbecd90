package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// restoringSeven has sections of seven, in which five are a quorum and two may be hostile. Two are holders.
func restoringSeven(t *testing.T, forgetful int) *restoring {
	return restoringIn(restoringNetwork(t, 1, 7), forgetful, 2)
}

// It answers every probe and lets itself be copied, so nothing but the agreement shows whom the others wait for.
func TestAMemberThatKeepsOldDisksFromVotingIsNamed(t *testing.T) {
	t.Parallel()
	r := restoringSeven(t, 3)
	mute := r.absent[:1]
	r.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
		return from != mute[0] || !is[*peer.Ballot](m)
	}
	r.comeBack(true)
	r.run(time.Minute)
	r.mustWaitFor(r.forgetful, mute)
	for _, n := range r.forgetful {
		r.startWith(n, core.Config{Without: r.without(mute...)})
	}
	if r.run(time.Minute); r.sendOnce(1) != nil {
		t.Error("the section does not go on at its operators' word")
	}
}

// The liars and the old disks leave no quorum that remembers and knows no successor, under one key after another.
func TestLiarsCannotKeepOldDisksFromServingUnderANewKey(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ old, liars int }{{2, 1}, {1, 2}} {
		t.Run(fmt.Sprintf("%d old disks and %d that claim to have decided", c.old, c.liars), func(t *testing.T) {
			t.Parallel()
			r := restoringSeven(t, c.old)
			r.lie(r.absent[:c.liars], func(m peer.Message) {
				if contents, ok := m.(*peer.Contents); ok {
					contents.Decided = true
				}
			})
			r.comeBack(true)
			r.run(time.Minute)
			for _, n := range r.forgetful {
				if status := r.status(n); status.Stage != call.Member {
					t.Errorf("a minute later %s is still %s, under %v", n.Endpoint, status.Stage, status.Ref)
				}
			}
		})
	}
}

// The old disk's Ready is in the decided value, but is from before it forgot, as is its vote under the next key.
func TestAnOldDiskTakesNoKeyForNewThatWasDecidedBeforeItCameBack(t *testing.T) {
	t.Parallel()
	r := restoringSeven(t, 1)
	old, first := r.forgetful[0], r.status(r.holders[0]).Ref
	r.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool { return !is[*peer.LinkVote](m) }
	r.turn(r.holders[1], core.Leave{})
	r.run(5 * time.Second)
	r.comeBack(true)
	r.run(5 * time.Second)
	r.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
		return from != old || !is[*peer.Renew](m)
	}
	r.run(5 * time.Second)
	if status := r.status(old); status.Ref.Generation != first.Generation+1 || status.Stage != call.CatchingUp {
		t.Errorf("it is %s under %v, which follows %v", status.Stage, status.Ref, first)
	}
}

// A coordinator says which kind a round is, so a reader's must not have the same signatures as any other.
func TestACoordinatorGetsNoReceiptFromMembersThatAreUnsureOfTheirDisks(t *testing.T) {
	t.Parallel()
	r := restoringSeven(t, 3)
	r.cut = r.holders
	r.lie(r.absent, func(m peer.Message) {
		if propose, ok := m.(*peer.Propose); ok {
			propose.Reader = true
		}
	})
	r.comeBack(false)
	r.run(15 * time.Second)
	r.mustWaitFor(r.forgetful, r.holders)
	if r.sendOnce(0) == nil {
		t.Error("members that have not caught up have signed a receipt")
	}

	// That coordinator expects signatures over its tokens too. One that is hostile throughout takes any that a sender would.
	s, member := r.writer(1), r.forgetful[0]
	update := stream.Update{Box: mail.Inbox, Stream: s.stream, Messages: s.write(1, 1)}
	update.Attestation = r.attest(mail.Outbox, &s)
	item, key := peer.Item{Update: update, Position: s.at}, r.status(member).Ref
	votes := only[*peer.Vote](r.tell(member, r.absent[0].Key, &peer.Propose{Key: key, Items: []peer.Item{item}, Voters: 1<<7 - 1, Reader: true}))
	if len(votes) == 0 {
		t.Fatal("the member confirms nothing to a reader, so the test would prove nothing")
	}
	receipt := mail.Attestation{Claim: item.Claim(), Key: key}
	if r.AllSigned([]quorum.Signed{{Key: member.Key, Digest: receipt.Digest(r.Network), Signature: votes[0].Signature}}) {
		t.Error("members that have not caught up have signed a receipt, in a reader's round")
	}
}

func TestAHostileThirdCannotExcuseThoseThatARestartWaitsFor(t *testing.T) {
	t.Parallel()
	r := restoringSeven(t, 1)
	r.cut = r.holders
	r.lie(r.absent[:2], func(m peer.Message) {
		if contents, ok := m.(*peer.Contents); ok {
			contents.Without = 1<<7 - 1
		}
	})
	r.comeBack(false)
	r.run(15 * time.Second)
	r.mustWaitFor(r.forgetful, r.holders)
}

// The absent are cut off from before the snapshots, and are not evicted, since that would take the hostile member's vote.
func TestOneHostileMemberAndSnapshotsFromDuringACutGiveNoWrongAnswer(t *testing.T) {
	t.Parallel()
	r := restoringSeven(t, 3)
	r.twin(r.forgetful[:1])
	pass := r.pass
	r.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		return pass(from, to, m) && (from != r.forgetful[0] || !is[*peer.Ready](m) && !is[*peer.Ballot](m))
	}
	r.cut = r.absent
	r.snapshot()
	r.run(5 * time.Minute)
	r.receiptWithoutTheAbsent()
	r.cut = r.holders
	r.comeBack(true)
	r.run(5 * time.Second)
	if count := r.emptyMailbox(); count >= 5 {
		t.Errorf("%d members of 7 say that the mailbox is empty, which completes a drain", count)
	}
}

// A copy of a founder's directory from before its first start looks as if it had never run, and only the holders have had a mark from it.
func TestFoundersThatStartAfreshBesideLateOnesGiveNoWrongAnswer(t *testing.T) {
	t.Parallel()
	r := restoringSeven(t, 3)
	r.receiptWithoutTheAbsent()
	r.cut = r.holders
	for i, n := range r.nodes {
		// The absent stand for founders that only now start for the first time.
		if slices.Contains(r.forgetful, n) || slices.Contains(r.absent, n) {
			n.store = kv.NewMemory()
			r.must("the directory", core.Settle(r.Network, n.store, r.genesis.Settled(i)))
			r.start(n)
		}
	}
	r.run(5 * time.Second)
	if count := r.emptyMailbox(); count >= 5 {
		t.Errorf("%d members of 7 say that the mailbox is empty, which completes a drain", count)
	}
}
