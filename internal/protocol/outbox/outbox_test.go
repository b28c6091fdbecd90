package outbox_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/atlas/atlastest"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/mail"
)

func TestABadCallIsRefusedAndNothingOfItIsKept(t *testing.T) {
	s := newScene(t)
	run, _ := s.write("a", "b", "c")
	forged := run[0]
	forged.Signature[0]++
	foreigner := s.destination.Identity("foreigner")
	foreign, _ := mail.NewMessage(s.leader.Net, foreigner, mail.Stream{Sender: foreigner.Public()}, mail.Position{}, nil)
	id := call.ID(0)
	for name, c := range map[string]struct {
		messages []mail.Message
		want     error
	}{
		"no messages":                 {nil, mail.ErrGap},
		"a gap within the call":       {[]mail.Message{run[0], run[2]}, mail.ErrGap},
		"a gap before the call":       {run[1:], mail.ErrGap},
		"a forgery":                   {[]mail.Message{forged}, mail.ErrSignature},
		"a forgery before a true one": {[]mail.Message{forged, run[1]}, mail.ErrSignature},
		"another section's sender":    {[]mail.Message{foreign}, mail.ErrElsewhere},
	} {
		id++
		s.leader.outbox.Send(id, call.Send{Messages: c.messages})
		s.leader.run(t, time.Second)
		refused, _ := s.leader.outcome(t, id).(call.Refused)
		if !errors.Is(refused.Reason, c.want) || s.leader.held() > 0 {
			t.Errorf("%s: refused with %v and holds %d, want %v", name, refused.Reason, s.leader.held(), c.want)
		}
	}
}

func TestACallThatHasOvertakenAnotherWaitsForIt(t *testing.T) {
	s := newScene(t)
	run, _ := s.write("a", "b")
	s.leader.outbox.Send(2, call.Send{Messages: run[1:]})
	s.leader.run(t, 100*time.Millisecond)
	s.leader.outbox.Send(1, call.Send{Messages: run[:1]})
	s.leader.run(t, time.Second)
	if s.leader.held() != 2 || s.leader.outcome(t, 2) != nil {
		t.Errorf("holds %d, and the second call has ended with %v", s.leader.held(), s.leader.outcome(t, 2))
	}
}

func TestAFollowerServesACallThatItsLeaderIgnores(t *testing.T) {
	s := newScene(t)
	run, _ := s.write("a")
	s.follower.outbox.Send(1, call.Send{Messages: run})
	forwarded := slices.ContainsFunc(s.follower.run(t, 0), func(sent atlastest.Sent) bool {
		_, forward := sent.Message.(*peer.Forward)
		return forward && sent.To == s.leader.Self.Key
	})
	if !forwarded || s.follower.held() > 0 {
		t.Fatalf("holds %d, and has forwarded it to the leader: %v", s.follower.held(), forwarded)
	}
	s.follower.run(t, 3*time.Second)
	if s.follower.held() != 1 {
		t.Error("still waits for the leader")
	}
}

func TestOnlyAMemberMayForward(t *testing.T) {
	s := newScene(t)
	run, _ := s.write("a")
	s.leader.outbox.Forward(s.destination[0].Key, &peer.Forward{Messages: run})
	s.leader.run(t, 0)
	if s.leader.held() != 0 {
		t.Error("took a call from a node of another section")
	}
	s.leader.outbox.Forward(s.follower.Self.Key, &peer.Forward{Messages: run})
	s.leader.run(t, 0)
	if s.leader.held() != 1 {
		t.Error("did not take a member's call")
	}
}

func TestMailOutlivesItsCallAndGoesOnlyWithAQuorumsReceipt(t *testing.T) {
	s := newScene(t)
	run, head := s.write("a", "b")
	s.leader.outbox.Send(1, call.Send{Messages: run})
	s.leader.run(t, 0)
	s.leader.outbox.Hangup(1)
	s.leader.run(t, time.Minute)
	for _, step := range []struct {
		at            mail.Position
		signers, left int
	}{{head, quorumSeats - 1, 2}, {run[1].After, quorumSeats, 1}, {head, quorumSeats, 0}} {
		s.leader.outbox.Receipts.Release(s.follower.Self.Key, s.receipt(step.at, step.signers))
		if held := s.leader.held(); held != step.left {
			t.Errorf("holds %d after %d have signed for message %d", held, step.signers, step.at.Number)
		}
	}
}

func TestEveryCopyOfAMessageGetsTheReceiptAndARivalDoesNot(t *testing.T) {
	s := newScene(t)
	run, head := s.write("a")
	rival, _ := s.write("b")
	send := func(id call.ID, messages []mail.Message) {
		s.leader.outbox.Send(id, call.Send{Messages: messages})
		s.leader.run(t, 0)
	}
	send(1, run)
	send(2, run)
	send(3, rival)
	s.leader.outbox.Receipts.Release(s.follower.Self.Key, s.receipt(head, quorumSeats))
	send(4, run)
	send(5, rival)
	for _, id := range []call.ID{1, 2, 4} {
		if delivered, _ := s.leader.outcome(t, id).(call.Delivered); delivered.Attestation.Position != head {
			t.Errorf("call %d has ended with %v", id, s.leader.outcome(t, id))
		}
	}
	for _, id := range []call.ID{3, 5} {
		if refused, _ := s.leader.outcome(t, id).(call.Refused); !errors.Is(refused.Reason, mail.ErrConflict) {
			t.Errorf("the rival in call %d has ended with %v", id, s.leader.outcome(t, id))
		}
	}
	if s.leader.held() > 0 {
		t.Error("a copy is on its way again")
	}
}

func TestAFollowerPassesFewerCallsToALeaderThatIgnoresThem(t *testing.T) {
	s := newScene(t)
	send := func(nonce byte) {
		s.stream.Nonce[0] = nonce
		run, _ := s.write("hello")
		s.follower.outbox.Send(call.ID(nonce), call.Send{Messages: run})
	}
	for nonce := range byte(5) {
		send(1 + nonce)
	}
	for end := s.follower.Now.Add(10 * time.Second); s.follower.held() == 0 && s.follower.Now.Before(end); {
		s.follower.run(t, 100*time.Millisecond) // until it serves them itself
	}
	for nonce := range byte(20) {
		send(10 + nonce)
	}
	if forwards := atlastest.All[*peer.Forward](s.follower.run(t, 0)); len(forwards) >= 5 {
		t.Errorf("after five that were ignored, it has passed on %d calls at once", len(forwards))
	}
}

// What an inbox has brought back may go further than the last receipt.
func TestMailThatHasNoReceiptIsCertifiedAgainOnRequest(t *testing.T) {
	s := newScene(t)
	run, head := s.write("a")
	s.follower.plant(t, run)
	s.follower.outbox.Recertify(s.stream.Owner(mail.Outbox), &peer.Recertify{Stream: s.stream, Position: head})
	s.follower.outbox.Rounds.Flush()
	if len(atlastest.All[*peer.Propose](s.follower.run(t, 0))) == 0 {
		t.Error("it starts no round")
	}
}

func TestMailThatAFellowHasPlantedWaitsForTheWindowLikeAnyOther(t *testing.T) {
	s := newScene(t)
	for nonce := range byte(100) {
		s.stream.Nonce[0] = 1 + nonce
		run, _ := s.write("a")
		s.leader.outbox.Send(call.ID(1+nonce), call.Send{Messages: run})
	}
	s.leader.run(t, 0)
	s.stream.Nonce[0] = 0
	run, _ := s.write("a")
	s.leader.plant(t, run)
	s.leader.outbox.Send(1000, call.Send{Messages: run})
	s.leader.run(t, 0)
	waits := func(r call.Reply) bool { return r.Call == 1000 && r.Event == call.Waiting{Full: true} }
	if !slices.ContainsFunc(s.leader.Replies, waits) {
		t.Error("it has skipped the queue")
	}
}
