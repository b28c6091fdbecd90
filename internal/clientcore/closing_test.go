package clientcore_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/call"
	"github.com/lanternet/lanternet/internal/clientcore"
	"github.com/lanternet/lanternet/mail"
)

// next submits a message where the stream says.
func (r *rig) next(s *clientcore.Stream) clientcore.Signed {
	signed := r.sign(s.Next(r.now))
	r.step(clientcore.Submit{Stream: s, Signed: signed})
	return signed
}

func TestAMarkStopsAtTheFirstStreamWithoutAnOutcome(t *testing.T) {
	r := newRig(t, clientcore.Identity{Resend: clientcore.Once}, 1)
	r.proves = true
	waiting := r.next(r.stream(1))
	r.step(clientcore.Answer{Call: r.calls[0].ID, Event: call.Accepted{Attestation: r.attest(mail.Outbox, waiting)}})
	r.wait(2 * mail.Life(r.chain.Network))
	marks := made[call.Acknowledge](r)
	if len(marks) == 0 {
		t.Fatal("it has sent no mark")
	}
	if mark := marks[0].Request.(call.Acknowledge).Acks[0]; !mark.Stream.IsMark() || mark.Position.Number > uint64(waiting.Message.Stream.Closes) {
		t.Errorf("the mark covers a stream that has no receipt: %+v", mark)
	}
}

func TestAMarkWaitsUntilTheOutcomesAreOnDisk(t *testing.T) {
	r := newRig(t, clientcore.Identity{Resend: time.Second, Durable: true}, 1)
	r.proves = true
	signed := r.next(r.stream(1))
	r.step(r.syncs[0])
	r.step(clientcore.Answer{Call: r.calls[0].ID, Event: call.Delivered{Attestation: r.attest(mail.Inbox, signed)}})
	if r.wait(2 * mail.Life(r.chain.Network)); len(made[call.Acknowledge](r)) > 0 || len(r.syncs) != 2 {
		t.Fatalf("it has made %d syncs, or has not waited for the last", len(r.syncs))
	}
	if r.step(r.syncs[1]); len(made[call.Acknowledge](r)) != 1 {
		t.Error("it has sent no mark")
	}
}

func TestAMessageThatWasSignedWhileItsStreamEndedIsSignedAgain(t *testing.T) {
	r := newRig(t, clientcore.Identity{Resend: time.Second}, 1)
	s := r.stream(1)
	first := r.next(s)
	late := r.sign(s.Next(r.now))
	for i := 0; count[clientcore.Resigned](r) == 0; i++ {
		if i == r.chain.Genesis().Roster.Witnesses() {
			t.Fatalf("it does not believe %d members", i)
		}
		r.step(clientcore.Answer{Call: made[call.Send](r)[i].ID, Event: call.Ended{}})
	}
	r.step(clientcore.Submit{Stream: s, Signed: late})
	pending := s.Pending()
	if len(pending) != 2 || pending[1].Message.After != pending[0].Position || pending[1].Message.Serial() != 2 ||
		slices.ContainsFunc(pending, func(p clientcore.Signed) bool { return p.Message.Stream.Closes <= first.Message.Stream.Closes }) {
		t.Errorf("pending are %+v", pending)
	}
}

func TestAStreamThatHasEndedIsLeftOnlyOnceAllIsDelivered(t *testing.T) {
	r := newRig(t, clientcore.Identity{Resend: time.Second}, 1)
	s := r.stream(1)
	first := r.next(s)
	r.next(s)
	r.wait(time.Millisecond)
	for i := range 2 * seats {
		for len(made[call.Send](r)) <= i {
			r.wait(10 * time.Millisecond)
		}
		r.step(clientcore.Answer{Call: made[call.Send](r)[i].ID, Event: call.Ended{Head: first.Position}})
		if s.Name() != first.Message.Stream {
			t.Fatal("it has gone on to the next stream before its receipt")
		}
	}
	if sent := made[call.Send](r); len(sent[len(sent)-1].Request.(call.Send).Messages) != 1 {
		t.Error("it goes on sending what was not accepted")
	}
}

func TestMembersWhoStallDoNotHoldUpTheNextStream(t *testing.T) {
	r := newRig(t, clientcore.Identity{Resend: time.Second}, 1)
	s := r.stream(1)
	r.step(clientcore.Submit{Stream: s, Signed: r.sign(s.Next(r.now.Add(-2 * mail.Life(r.chain.Network))))})
	r.step(clientcore.Answer{Call: made[call.Send](r)[0].ID, Event: call.Ended{}})
	if sent := len(made[call.Send](r)); sent < seats {
		t.Errorf("it has asked %d members of %d", sent, seats)
	}
}
