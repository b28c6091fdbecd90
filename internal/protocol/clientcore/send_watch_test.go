package clientcore_test

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/mail"
)

// keepWaiting has every member that is called say to wait, for a while. It returns how many pings there were.
func (r *rig) keepWaiting(answered *int, span time.Duration) int {
	traced := len(r.trace)
	for end := r.now.Add(span); r.now.Before(end); r.wait(100 * time.Millisecond) {
		for ; *answered < len(r.offered()); *answered++ {
			r.answer(*answered, call.Waiting{})
		}
	}
	return strings.Count(strings.Join(r.trace[traced:], " "), "call.Ping")
}

func TestAClientThatWaitsLongPingsRarely(t *testing.T) {
	r, answered := newRigOf(t, 25, clientcore.Identity{Resend: time.Second}, 1), 0
	r.proves = true
	r.backlog(0, 1)
	r.keepWaiting(&answered, time.Minute)
	if pings := r.keepWaiting(&answered, 4*time.Minute); pings > 120 {
		t.Errorf("%d pings in four minutes", pings)
	}
}

// All whom it calls afterwards are liars, until it has called more than a third.
func TestAClientThatHasWaitedLongStillNoticesAPowerLoss(t *testing.T) {
	var longest time.Duration
	for waited := time.Minute; waited < 2*time.Minute; waited += 5 * time.Second {
		r, answered := newRigOf(t, 25, clientcore.Identity{Resend: time.Second}, 1), 0
		r.proves, r.dead = true, map[chain.Contact]bool{}
		r.backlog(0, 1)
		r.keepWaiting(&answered, waited)
		for _, c := range made[call.Send](r) {
			r.dead[c.To] = true
		}
		before, lost := answered, r.now
		for answered-before < r.chain.Genesis().Roster.Witnesses() && r.now.Sub(lost) < 5*time.Minute {
			r.keepWaiting(&answered, time.Second)
		}
		longest = max(longest, r.now.Sub(lost))
	}
	// A client that has only begun to wait needs 6 s to notice, and then 30.
	if longest > 36*time.Second {
		t.Errorf("it took up to %v to call more than a third again", longest)
	}
}

// Over a third have certified its message and then lost power, so their calls seem open. The next few whom it calls may all be liars.
func TestAClientAsksForAReceiptThatTheDeadOweIt(t *testing.T) {
	r := newRigOf(t, 25, clientcore.Identity{Resend: time.Second}, 1)
	r.proves, r.dead = true, map[chain.Contact]bool{}
	signed := r.backlog(0, 1)[0]
	r.answer(0, call.Accepted{Attestation: r.attest(mail.Outbox, signed)})
	for len(r.offered()) <= r.chain.Genesis().Roster.Witnesses() {
		r.wait(100 * time.Millisecond)
	}
	for _, c := range made[call.Send](r)[:len(r.offered())-1] {
		r.dead[c.To] = true
	}
	r.wait(30 * time.Second)
	asked := map[chain.Contact]bool{}
	for _, c := range slices.Concat(made[call.Send](r), made[call.Receipt](r)) {
		if !r.dead[c.To] {
			asked[c.To] = true
		}
	}
	if len(asked) < r.chain.Genesis().Roster.Witnesses() {
		t.Errorf("in 30 s it has asked only %d of the living", len(asked))
	}
}

// Members that have lost power and are back reset a connection as soon as it is used, so no ping is ever late.
func TestOneHolderThatHasRestartedHasAllPinged(t *testing.T) {
	r, answered := newRigOf(t, 25, clientcore.Identity{Resend: time.Second}, 1), 0
	r.proves, r.dead = true, map[chain.Contact]bool{}
	r.backlog(0, 1)
	r.keepWaiting(&answered, time.Minute)
	for _, c := range made[call.Send](r) {
		r.dead[c.To] = true
	}
	for len(r.unanswered) == 0 {
		r.keepWaiting(&answered, 100*time.Millisecond)
	}
	r.step(clientcore.Answer{Call: r.unanswered[0], Err: syscall.ECONNRESET})
	r.keepWaiting(&answered, 3*time.Second)
	if pinged := len(r.unanswered); pinged < r.chain.Genesis().Roster.Witnesses() {
		t.Errorf("only %d holders have been pinged", pinged)
	}
}

// Over a third are silent at first, so the section counts as stalled. Those who then say to wait lose power.
func TestAClientNoticesAPowerLossInASectionThatHadStalled(t *testing.T) {
	r := newRigOf(t, 25, clientcore.Identity{Resend: time.Second}, 1)
	r.dead = map[chain.Contact]bool{}
	r.backlog(0, 1)
	for _, node := range r.chain.Census(r.chain.Genesis()).Members {
		r.dead[node.Contact] = true
	}
	r.wait(2 * time.Minute)
	offers := len(r.offered())
	for len(r.offered()) == offers {
		r.wait(100 * time.Millisecond)
	}
	offers = len(r.offered())
	r.answer(offers-1, call.Waiting{})
	r.wait(20 * time.Second)
	if len(r.offered()) == offers {
		t.Error("in 20 s it has called no further member")
	}
}
