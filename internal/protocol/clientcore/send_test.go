package clientcore_test

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/mail"
)

// backlog submits a message on each of some new streams, a millisecond apart.
func (r *rig) backlog(from, streams int) (all []clientcore.Signed) {
	name := r.stream(0).Name()
	for i := range streams {
		binary.BigEndian.PutUint64(name.Nonce[:], uint64(from+i))
		all = append(all, r.submit(r.machine.NewStream(r.id, name)))
		r.wait(time.Millisecond)
	}
	return all
}

// offered returns the streams of the Sends so far, by their place in the backlog.
func (r *rig) offered() (streams []int) {
	for _, c := range made[call.Send](r) {
		streams = append(streams, int(binary.BigEndian.Uint64(c.Request.(call.Send).Messages[0].Stream.Nonce[:])))
	}
	return streams
}

// answer gives an event to the n-th Send.
func (r *rig) answer(n int, event call.Event) {
	r.step(clientcore.Answer{Call: made[call.Send](r)[n].ID, Event: event})
}

// Any third may be lying, so it must reach more than a third within 30 s. Once that many have said so, it believes them.
func TestAClientThatIsToldToWaitCallsOthersSlowlyAndThenSeldom(t *testing.T) {
	r := newRig(t, clientcore.Identity{Resend: time.Second}, 1)
	r.backlog(0, 1)
	answered, members := 0, map[chain.Contact]bool{}
	callsWithin := func(d time.Duration) int {
		before := answered
		for end := r.now.Add(d); r.now.Before(end); r.wait(100 * time.Millisecond) {
			for ; answered < len(r.offered()); answered++ {
				members[made[call.Send](r)[answered].To] = true
				r.answer(answered, call.Waiting{})
			}
		}
		return answered - before
	}
	if calls := callsWithin(4 * time.Second); calls != 1 {
		t.Errorf("it made %d calls in the first 4 s", calls)
	}
	if callsWithin(23 * time.Second); len(members) != answered || answered < r.machine.Verifier().Head(mail.AddressOf(r.id.Secret.Public())).Roster.Witnesses() {
		t.Errorf("in 27 s, %d calls went to %d members", answered, len(members))
	}
	if calls := callsWithin(time.Minute); calls < 2 || calls > 3 || len(made[call.Receipt](r)) > 0 {
		t.Errorf("it made %d calls in the next minute", calls)
	}
}

// Those who said to wait may have lost power since, which leaves their calls open.
func TestAClientThatWasToldToWaitDoesNotWaitLongForASilentMember(t *testing.T) {
	r := newRig(t, clientcore.Identity{Resend: time.Second}, 1)
	r.backlog(0, 1)
	answered := 0
	for end := r.now.Add(30 * time.Second); r.now.Before(end); r.wait(100 * time.Millisecond) {
		for ; answered < len(r.offered()); answered++ {
			r.answer(answered, call.Waiting{})
		}
	}
	for len(r.offered()) == answered {
		r.wait(100 * time.Millisecond)
	}
	if r.wait(8 * time.Second); len(r.offered()) < answered+2 {
		t.Error("it has called nobody else for 8 s")
	}
}

// Those who said to wait before the outage may be dead, and any third of the rest may be silent.
func TestAClientStartsOverOnceItsSectionsKeyHasExpired(t *testing.T) {
	r := newRigOf(t, 25, clientcore.Identity{Resend: time.Second}, 1)
	r.backlog(0, 1)
	params, answered := r.chain.Network.Params, 0
	r.serve = func(c clientcore.Call) error {
		if _, prove := c.Request.(call.Prove); prove {
			return mail.ErrUnavailable
		}
		return nil
	}
	for end := r.now.Add(time.Minute); r.now.Before(end); r.wait(time.Second) {
		for ; answered < len(r.offered()); answered++ {
			r.answer(answered, call.Waiting{})
		}
	}
	r.now = r.now.Add(params.Lifetime)
	r.step()
	r.wait(time.Minute)
	r.chain.Advance(params.Lifetime / 2)
	key, asked := r.chain.Renew(r.chain.Genesis()), len(made[call.Prove](r))
	proved := call.Proved{Key: key.Ref, Census: r.chain.Census(key), Proof: chain.Proof{Links: r.chain.Links, Checkpoint: r.chain.Checkpoint(key.Ref)}}
	r.serve = nil
	for end := r.now.Add(15 * time.Second); r.now.Before(end); r.wait(100 * time.Millisecond) {
		for _, c := range made[call.Prove](r)[asked:] {
			r.step(clientcore.Answer{Call: c.ID, Event: proved})
			asked++
		}
	}
	if called := len(r.offered()) - answered; called < key.Roster.Witnesses() {
		t.Errorf("in the 15 s since the section came back, it has called %d silent members", called)
	}
}

// Calls that come sooner are a load on a section that may be full, and later ones miss P4 if eight members lie.
func TestAClientThatIsToldToWaitCallsAFullSizedSectionInPairs(t *testing.T) {
	r := newRigOf(t, 25, clientcore.Identity{Resend: time.Second}, 1)
	r.backlog(0, 1)
	var seconds []int
	for start := r.now; r.now.Sub(start) < 70*time.Second; r.wait(10 * time.Millisecond) {
		for len(seconds) < len(r.offered()) {
			r.answer(len(seconds), call.Waiting{})
			seconds = append(seconds, int(r.now.Sub(start).Round(time.Second)/time.Second))
		}
	}
	if want := []int{0, 4, 4, 11, 11, 18, 18, 25, 25, 50}; !slices.Equal(seconds, want) {
		t.Errorf("it called at %v s, want %v", seconds, want)
	}
}

// A member that has refused has no open call, so it is not one of the third among whom an honest one is at work.
func TestAClientThatManyHaveRefusedStillCallsInPairs(t *testing.T) {
	r := newRigOf(t, 25, clientcore.Identity{Resend: time.Second}, 1)
	r.proves = true
	witnesses := r.chain.Genesis().Roster.Witnesses()
	r.serve = func(clientcore.Call) error {
		if len(r.offered()) <= witnesses {
			return mail.ErrUnavailable
		}
		return nil
	}
	for r.backlog(0, 1); len(r.offered()) <= witnesses; {
		r.wait(100 * time.Millisecond)
	}
	answered := witnesses
	for end := r.now.Add(27 * time.Second); r.now.Before(end); r.wait(100 * time.Millisecond) {
		for ; answered < len(r.offered()); answered++ {
			r.answer(answered, call.Waiting{})
		}
	}
	if answered < 2*witnesses {
		t.Errorf("in the 27 s after the refusals it called %d members", answered-witnesses)
	}
}

func TestAFullSectionHoldsBackTheOtherStreamsOldestFirst(t *testing.T) {
	r := newRig(t, clientcore.Identity{Resend: time.Minute}, 1)
	all := r.backlog(0, 1)
	r.answer(0, call.Waiting{Full: true})
	all = append(all, r.backlog(1, 9)...)
	if r.wait(3900 * time.Millisecond); len(r.offered()) != 1 {
		t.Fatalf("it offered streams %v to a full section", r.offered())
	}
	// Each acceptance frees a place, and adds one.
	for n, want := range [][]int{{0, 1, 2}, {0, 1, 2, 3, 4}, {0, 1, 2, 3, 4, 5, 6}} {
		if r.answer(n, call.Accepted{Attestation: r.attest(mail.Outbox, all[n])}); !slices.Equal(r.offered(), want) {
			t.Fatalf("after %d acceptances it had offered streams %v, want %v", n+1, r.offered(), want)
		}
	}
}

func TestAStreamThatWaitsForItsDestinationHoldsBackNoOther(t *testing.T) {
	r := newRig(t, clientcore.Identity{Resend: time.Minute}, 1)
	const streams = 4
	r.backlog(0, 1)
	r.answer(0, call.Waiting{Full: true})
	r.backlog(1, streams)
	for n := range streams {
		if r.answer(n, call.Waiting{}); len(r.offered()) != n+2 {
			t.Fatalf("with %d streams waiting it had offered %v", n+1, r.offered())
		}
	}
}

func TestWithAllRepliesFrozenTheBacklogChangesNothingThatIsSent(t *testing.T) {
	sent := func(streams int) []int {
		r := newRig(t, clientcore.Identity{Resend: time.Second}, 1)
		name, all := r.stream(0).Name(), []clientcore.Input{}
		for i := range streams {
			binary.BigEndian.PutUint64(name.Nonce[:], uint64(i))
			// Nothing is answered, so nothing needs a signature.
			signed := clientcore.Signed{Message: mail.Message{Stream: name}, Position: mail.Position{Number: 1}}
			all = append(all, clientcore.Submit{Stream: r.machine.NewStream(r.id, name), Signed: signed})
		}
		r.step(all...)
		r.wait(time.Minute)
		return r.offered()
	}
	few, many := sent(1000), sent(10_000)
	if t.Logf("%d calls in a minute", len(few)); len(few) == 0 || !slices.Equal(few, many) {
		t.Errorf("it made %d calls for 1,000 streams, and %d for 10,000", len(few), len(many))
	}
	// The 512 streams that fit in the window call three members each, and then the window has shrunk.
	if len(few) > 4*512 {
		t.Errorf("silence did not narrow the window: it made %d calls", len(few))
	}
}

func TestAMemberThatSaysToWaitTooOftenIsLeftAtOnce(t *testing.T) {
	r := newRig(t, clientcore.Identity{Resend: time.Second}, 1)
	r.backlog(0, 1)
	for range 4 {
		r.answer(0, call.Waiting{})
	}
	if r.wait(10 * time.Millisecond); len(r.offered()) != 2 {
		t.Errorf("the calls are %v", r.trace)
	}
}

// An outage makes honest members say to wait too. That must not buy a liar 20 s afterwards.
func TestAClientRemembersOnlyThatItsSectionWasFull(t *testing.T) {
	r := newRigOf(t, 25, clientcore.Identity{Resend: time.Second}, 1)
	r.backlog(0, 2)
	answered := 0
	for start := r.now; r.now.Sub(start) < 26*time.Second; r.wait(10 * time.Millisecond) {
		for ; answered < len(r.offered()); answered++ {
			r.answer(answered, call.Waiting{})
		}
	}
	r.backlog(2, 1)
	r.answer(answered, call.Waiting{})
	if r.wait(5 * time.Second); len(r.offered()) != answered+3 {
		t.Errorf("a new stream was offered %d times in 5 s", len(r.offered())-answered)
	}
}

// Honest members repeat a hostile leader's word that it is full, and a second later serve the call themselves.
func TestAClientDoesNotRememberAFullSectionThatSoonServedIt(t *testing.T) {
	r := newRigOf(t, 4, clientcore.Identity{Resend: time.Minute}, 1)
	r.proves = true
	r.serve = func(clientcore.Call) error { // so that the second stream goes to another member
		if len(r.offered()) == 2 {
			return mail.ErrUnavailable
		}
		return nil
	}
	for i := range 3 {
		signed := r.backlog(i, 1)[0]
		r.wait(200 * time.Millisecond)
		last := len(r.offered()) - 1
		if r.answer(last, call.Waiting{Full: true}); i < 2 {
			r.wait(1100 * time.Millisecond)
			r.answer(last, call.Accepted{Attestation: r.attest(mail.Outbox, signed)})
		}
	}
	before := len(r.offered())
	if r.wait(5 * time.Second); len(r.offered()) == before {
		t.Error("it has given a liar more than 5 s")
	}
}

// overload has every member say to wait for 50 s, and then delivers the message. It returns how many calls it has answered.
func (r *rig) overload(full bool) (answered int) {
	r.proves = true
	first := r.backlog(0, 1)[0]
	for start := r.now; r.now.Sub(start) < 50*time.Second; r.wait(100 * time.Millisecond) {
		for ; answered < len(r.offered()); answered++ {
			r.answer(answered, call.Waiting{Full: full})
		}
	}
	r.answer(answered-1, call.Delivered{Attestation: r.attest(mail.Inbox, first)})
	return answered
}

// An overload may have ended since, and then those who still say so are lying.
func TestAnEarlierOverloadBuysLiarsNoTime(t *testing.T) {
	for _, full := range []bool{false, true} {
		r := newRigOf(t, 25, clientcore.Identity{Resend: time.Second}, 1)
		before := r.overload(full)
		var seconds []int
		r.backlog(1, 1)
		for start := r.now; r.now.Sub(start) < 70*time.Second; r.wait(10 * time.Millisecond) {
			for before+len(seconds) < len(r.offered()) {
				r.answer(before+len(seconds), call.Waiting{Full: full})
				seconds = append(seconds, int(r.now.Sub(start).Round(time.Second)/time.Second))
			}
		}
		if want := []int{0, 4, 4, 11, 11, 18, 18, 25, 25, 50}; !slices.Equal(seconds, want) {
			t.Errorf("with full=%v, a new stream was offered at %v s, want %v", full, seconds, want)
		}
	}
}

// Their calls stay open, and the section's key survives. All whom it calls afterwards are liars.
func TestAClientDoesNotCountOnMembersThatHaveLostPower(t *testing.T) {
	for _, told := range []bool{false, true} {
		r := newRigOf(t, 25, clientcore.Identity{Resend: time.Second}, 1)
		r.proves, r.dead = true, map[chain.Contact]bool{}
		r.backlog(0, 1)
		witnesses, answered := r.chain.Genesis().Roster.Witnesses(), 0
		for ; answered < witnesses; r.wait(10 * time.Millisecond) {
			for ; answered < len(r.offered()); answered++ {
				if told {
					r.answer(answered, call.Waiting{})
				}
			}
		}
		for _, c := range made[call.Send](r) {
			r.dead[c.To] = true
		}
		before := answered
		for end := r.now.Add(36 * time.Second); r.now.Before(end); r.wait(10 * time.Millisecond) { // it takes 6 s to notice
			for ; answered < len(r.offered()); answered++ {
				r.answer(answered, call.Waiting{})
			}
		}
		if answered-before < witnesses {
			t.Errorf("with told=%v, it has called only %d members since the power loss", told, answered-before)
		}
	}
}
