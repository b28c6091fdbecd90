package clientcore_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/clientcore"
)

// A quarter of the members are too starved to answer a ping.
func TestAStarvedMemberCostsOneFurtherCall(t *testing.T) {
	for entropy := range uint64(5) {
		r, answered := newRigOf(t, 25, clientcore.Identity{Resend: time.Second}, entropy), 0
		r.proves, r.dead = true, map[chain.Contact]bool{}
		for seat, member := range r.chain.Census(r.chain.Genesis()).Members {
			r.dead[member.Contact] = seat%4 == 1
		}
		r.backlog(0, 1)
		if r.keepWaiting(&answered, 4*time.Minute); answered > 17 {
			t.Errorf("%d calls in four minutes", answered)
		}
	}
}

// All the pings to those whom it has called take 5 s, once.
func TestAMemberThatAnswersLateCountsAgain(t *testing.T) {
	r, answered := newRigOf(t, 25, clientcore.Identity{Resend: time.Second}, 1), 0
	r.proves, r.dead = true, map[chain.Contact]bool{}
	r.backlog(0, 1)
	r.keepWaiting(&answered, time.Minute)
	for _, c := range made[call.Send](r) {
		r.dead[c.To] = true
	}
	for before := answered; len(r.unanswered) < 5; r.keepWaiting(&answered, time.Second) {
		if answered > before+5 {
			t.Fatal("it has not pinged them")
		}
	}
	r.keepWaiting(&answered, 5*time.Second)
	clear(r.dead)
	for _, id := range r.unanswered {
		r.step(clientcore.Answer{Call: id, Event: call.Pong{}})
	}
	before := answered
	if r.keepWaiting(&answered, 30*time.Second); answered-before > 3 {
		t.Errorf("it made %d more calls in 30 s", answered-before)
	}
}

func TestClientsThatWaitDoNotAllCallTheSameThird(t *testing.T) {
	called := map[chain.Contact]bool{}
	for entropy := range uint64(10) {
		r, answered := newRigOf(t, 25, clientcore.Identity{Resend: time.Second}, entropy), 0
		r.proves = true
		r.backlog(0, 1)
		r.keepWaiting(&answered, 30*time.Second)
		for _, c := range made[call.Send](r) {
			called[c.To] = true
		}
	}
	if len(called) < 20 {
		t.Errorf("ten clients called the same %d members", len(called))
	}
}

// Every ping takes 8 s, so each member that it calls for the first time seems at first to have lost power.
func TestAClientLearnsFromAThirdOfItsSectionThatTheRestAreSlowToo(t *testing.T) {
	r, answered := newRigOf(t, 25, clientcore.Identity{Resend: time.Second}, 1), 0
	r.proves, r.dead = true, map[chain.Contact]bool{}
	r.backlog(0, 1)
	r.keepWaiting(&answered, 2*time.Second)
	for _, member := range r.chain.Census(r.chain.Genesis()).Members {
		r.dead[member.Contact] = true
	}
	var pings []int // how many there had been, at each second
	run := func(seconds int) {
		for range seconds {
			r.keepWaiting(&answered, time.Second)
			if pings = append(pings, len(r.unanswered)); len(pings) > 9 {
				for _, id := range r.unanswered[pings[len(pings)-10]:pings[len(pings)-9]] {
					r.step(clientcore.Answer{Call: id, Event: call.Pong{}})
				}
			}
		}
	}
	run(60)
	before := answered
	if run(100); answered-before > 6 {
		t.Errorf("it made %d more calls in 100 s", answered-before)
	}
}
