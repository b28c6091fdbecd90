package clientcore_test

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/call"
	"github.com/lanternet/lanternet/internal/clientcore"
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
	if want := []int{0, 4, 4, 11, 11, 18, 18, 25, 25, 45, 65}; !slices.Equal(seconds, want) {
		t.Errorf("it called at %v s, want %v", seconds, want)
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
	for range 3 {
		r.answer(0, call.Waiting{})
	}
	if r.wait(10 * time.Millisecond); len(r.offered()) != 2 {
		t.Errorf("the calls are %v", r.trace)
	}
}
