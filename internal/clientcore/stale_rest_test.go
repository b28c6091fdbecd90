package clientcore_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/call"
	"github.com/lanternet/lanternet/internal/clientcore"
	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/mail"
)

// overloaded returns a client whose members have all asked for the longest rest, and whose message has just had its receipt.
// The third that it calls first are liars, and go on asking for rest when the others no longer do.
func overloaded(t *testing.T) (r *rig, liars []chain.Contact, relieve func()) {
	t.Helper()
	r = newRigOf(t, 25, clientcore.Identity{Resend: time.Second}, 1)
	r.proves, r.rests = true, map[chain.Contact]time.Duration{}
	for _, member := range r.chain.Census(r.chain.Genesis()).Members {
		r.rests[member.Contact] = call.MaxRest
	}
	first, answered := r.backlog(0, 1)[0], 0
	r.keepWaiting(&answered, time.Minute)
	for _, c := range made[call.Send](r)[:8] {
		liars = append(liars, c.To)
	}
	r.answer(answered-1, call.Delivered{Attestation: r.attest(mail.Inbox, first)})
	r.calls = nil
	return r, liars, func() {
		clear(r.rests)
		for _, liar := range liars {
			r.rests[liar] = call.MaxRest
		}
	}
}

// untilHonest returns how long it takes to call a member that is no liar.
func untilHonest[R call.Request](r *rig, liars []chain.Contact, meanwhile func()) time.Duration {
	began, honest := r.now, func(c clientcore.Call) bool { return !slices.Contains(liars, c.To) }
	for ; !slices.ContainsFunc(made[R](r), honest) && r.now.Sub(began) < 2*call.MaxRest; r.wait(100 * time.Millisecond) {
		meanwhile()
	}
	return r.now.Sub(began)
}

func (r *rig) follow() {
	task := new(clientcore.Task)
	r.step(clientcore.Read{Task: task, Identity: r.id}, clientcore.Next{Task: task})
}

// Each liar says to wait, shows a certificate, and keeps the receipt back.
func TestARestThatHasEndedLeavesNoNewMessageWithLiars(t *testing.T) {
	r, liars, relieve := overloaded(t)
	relieve()
	signed, answered := r.backlog(1, 1)[0], 0
	took := untilHonest[call.Send](r, liars, func() {
		for ; answered < len(r.offered()); answered++ {
			r.answer(answered, call.Waiting{})
			r.answer(answered, call.Accepted{Attestation: r.attest(mail.Outbox, signed)})
		}
	})
	if t.Log(took); took > 30*time.Second {
		t.Errorf("it was left with liars for %v", took)
	}
}

func TestARestThatHasEndedLeavesNoNewReaderWithLiars(t *testing.T) {
	r, liars, relieve := overloaded(t)
	relieve()
	r.follow()
	took := untilHonest[call.Read](r, liars, func() {})
	if t.Log(took); took > 30*time.Second {
		t.Errorf("it was left with liars for %v", took)
	}
}

func TestLiarsCannotProlongARestForAReaderThatWasWaiting(t *testing.T) {
	r, liars, relieve := overloaded(t)
	r.follow()
	r.wait(30 * time.Second)
	relieve()
	took := untilHonest[call.Read](r, liars, func() {})
	knownbug.Expect(t, "BM4", "left with liars", knownbug.If(took > time.Minute, "it was left with liars for %v", took))
}
