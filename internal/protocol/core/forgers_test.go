package core_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// releaseOf returns a member's word that a new stream has had its receipt.
func (w *network) releaseOf(nonce byte, forged bool) *peer.Release {
	s := w.writer(nonce)
	s.write(1, 1)
	receipt := w.attest(mail.Inbox, &s)
	if forged {
		receipt.Certificate.Signatures[1] = receipt.Certificate.Signatures[0]
	}
	return &peer.Release{Update: stream.Update{Stream: s.stream, Evidence: stream.Evidence{Attestation: receipt}}}
}

func TestAMemberThatIsShortOfTimeChecksOnlyTheFirstOfAFellowsForgeries(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 2).warm()
	member, forger, honest := w.nodes[1], w.nodes[2], w.nodes[3]
	w.runStrained(2*load.Busy, 2*time.Second, member)
	for nonce := range byte(50) {
		w.tell(member, forger.Key, w.releaseOf(nonce, true))
	}
	if checked := w.status(member).Counters.Rejected; checked != 1 {
		t.Errorf("it has checked %d", checked)
	}
	genuine := w.releaseOf(50, false)
	if w.tell(member, honest.Key, genuine); stream.Open(w.Network, member.store).Get(mail.Outbox, genuine.Stream).Released.Number != 1 {
		t.Error("it has not taken another fellow's receipt")
	}
}

func TestALeaderThatForgesIsLeft(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 2).warm()
	member := w.nodes[2]
	leader := w.status(member).Leader
	w.tell(member, leader, w.releaseOf(0, true))
	id := w.post(member)
	if w.run(3 * time.Second); w.status(member).Leader == leader || w.outcome(id) != nil {
		t.Errorf("it still leads, or a message got: %v", w.outcome(id))
	}
}

// The evicted member offers its mail at each tick, and its answers to the copying are late.
func TestASwampedMemberDoesNotStartToCopyABequestAgainAtEachOffer(t *testing.T) {
	t.Parallel()
	r := restoringIn(newNetwork(t, 1), 2, 1)
	r.twin(r.forgetful[:1])
	r.snapshot()
	s := r.receiptWithoutTheAbsent()
	r.cut = r.holders
	r.comeBack(true)
	r.run(time.Minute)
	heir := r.forgetful[0]
	r.runStrained(4*load.Busy, time.Minute, heir)
	copies, pass := map[uint64]bool{}, r.pass
	r.cut, r.pass = nil, func(from *node, to quorum.PublicKey, m peer.Message) bool {
		if fetch, ok := m.(*peer.Fetch); ok && among(r.holders, to) {
			if from == heir {
				copies[fetch.Session>>16] = true
			}
			return false
		}
		return pass(from, to, m)
	}
	if r.runStrained(4*load.Busy, 2*time.Minute, heir); len(copies) == 0 || len(copies) > 2*len(r.holders) {
		t.Errorf("it has started %d copies in two minutes", len(copies))
	}
	r.pass = pass
	if r.runRelieved(time.Minute, heir); r.holding(s) < 2 {
		t.Error("the mail has not been taken")
	}
}
