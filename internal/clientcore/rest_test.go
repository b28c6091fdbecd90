package clientcore_test

import (
	"strings"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/call"
	"github.com/lanternet/lanternet/internal/clientcore"
	"github.com/lanternet/lanternet/mail"
)

// resting returns a client that has waited for a minute in a section of 25, of whose members the first so many ask for two minutes of rest.
func resting(t *testing.T, members int, answered *int) *rig {
	t.Helper()
	r := newRigOf(t, 25, clientcore.Identity{Resend: time.Second}, 1)
	r.proves, r.rests = true, map[chain.Contact]time.Duration{}
	for _, member := range r.chain.Census(r.chain.Genesis()).Members[:members] {
		r.rests[member.Contact] = 2 * time.Minute
	}
	r.backlog(0, 1)
	r.keepWaiting(answered, time.Minute)
	return r
}

func TestAFullSectionIsLeftAlone(t *testing.T) {
	answered := 0
	r := resting(t, 25, &answered)
	before := len(r.trace)
	r.keepWaiting(&answered, 4*time.Minute)
	if calls := r.trace[before:]; len(calls) > 30 {
		t.Errorf("%d calls in four minutes", len(calls))
	}
}

func TestAThirdCannotHaveASectionLeftAlone(t *testing.T) {
	answered := 0
	r := resting(t, 8, &answered)
	before := len(made[call.Send](r))
	if r.keepWaiting(&answered, 4*time.Minute); len(made[call.Send](r))-before < 11 {
		t.Errorf("only %d further members were called in four minutes", len(made[call.Send](r))-before)
	}
}

// The members that it has called may all be gone or hostile by then.
func TestAClientSoonNoticesThatItsSectionNeedsNoMoreRest(t *testing.T) {
	for waited := time.Duration(0); waited < 2*time.Minute; waited += 15 * time.Second {
		answered := 0
		r := resting(t, 25, &answered)
		r.keepWaiting(&answered, waited)
		clear(r.rests)
		before := len(made[call.Send](r))
		if r.keepWaiting(&answered, 22*time.Second); len(made[call.Send](r)) == before {
			t.Fatalf("after a wait of %v it calls no further member", waited)
		}
	}
}

// The members that are called may all be liars.
func TestAnEarlierRestBuysLiarsNoTime(t *testing.T) {
	answered := 0
	r := resting(t, 25, &answered)
	before := len(made[call.Send](r))
	r.backlog(1, 2)
	if r.keepWaiting(&answered, 27*time.Second); len(made[call.Send](r))-before < r.chain.Genesis().Roster.Witnesses() {
		t.Errorf("only %d members were called for a new stream", len(made[call.Send](r))-before)
	}
}

// The seeds and anchors that it would turn to next are everyone's.
func TestASlowProofFromAFullSectionIsAskedOfNobodyElse(t *testing.T) {
	answered := 0
	r := resting(t, 25, &answered)
	r.proves = false
	r.keepWaiting(&answered, 4*time.Minute)
	if proves := len(made[call.Prove](r)); proves == 0 || proves > 4 {
		t.Errorf("it has asked for %d proofs in four minutes", proves)
	}
}

// Nothing has made it ping the members since they became full.
func TestAClientFindsOutThatAMemberIsFullBeforeItAsksTheSeeds(t *testing.T) {
	r := newRigOf(t, 25, clientcore.Identity{}, 1)
	r.rests = map[chain.Contact]time.Duration{}
	for _, member := range r.chain.Census(r.chain.Genesis()).Members {
		r.rests[member.Contact] = time.Second
	}
	r.step(clientcore.Connect{Task: new(clientcore.Task)})
	if r.wait(clientcore.PageTime + time.Second); len(made[call.Prove](r)) > 2 {
		t.Errorf("it has asked %d nodes for a proof", len(made[call.Prove](r)))
	}
}

// No member answers a reader in time, so each gets a strike. But all answer pings.
func TestTheAnchorsAreAskedForNoOpinionOfASectionThatAsksForRest(t *testing.T) {
	answered := 0
	r := resting(t, 25, &answered)
	r.serve = func(clientcore.Call) error { return mail.ErrUnavailable }
	r.follow()
	before := len(r.trace)
	r.wait(4 * time.Minute)
	proves := 0
	for _, line := range r.trace[before:] {
		if strings.Contains(line, "call.Prove") {
			proves++
		}
	}
	if proves > 3 {
		t.Errorf("it has asked for %d proofs in four minutes", proves)
	}
}
