package outbox_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/atlas/atlastest"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/delivery/deliverytest"
	"github.com/lanternet/lanternet/internal/protocol/outbox"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A section has so many seats, and so many make a quorum.
const seats, quorumSeats = 7, 5

// member is a node with an outbox and the parts below it. Nothing that it sends arrives unless a test hands it over.
type member struct {
	atlastest.Node
	outbox *outbox.Outbox
	leads  bool
}

func newMember(n *deliverytest.Node) member {
	o := outbox.New(n.Member)
	n.Touched = o.Touched
	n.Leaders.Changed()
	n.Rounds.Changed()
	return member{atlastest.Node{Env: n.Env, Atlas: n.Atlas}, o, n.Leaders.Leads()}
}

// scene is a stream from one section of two to the other.
type scene struct {
	leader, follower member
	destination      deliverytest.Section
	sender           *quorum.Secret
	stream           mail.Stream
}

func newScene(t *testing.T) *scene {
	source, destination := deliverytest.Sections(t, seats)
	s := &scene{destination: destination}
	for _, n := range source {
		if m := newMember(n); m.leads {
			s.leader = m
		} else {
			s.follower = m
		}
	}
	s.sender = source.Identity("sender")
	s.stream = mail.Stream{Sender: s.sender.Public(), Recipient: s.destination[0].Atlas.Home()}
	return s
}

// write returns the stream's first messages, and the position of the last.
func (s *scene) write(texts ...string) (run []mail.Message, head mail.Position) {
	for _, text := range texts {
		var m mail.Message
		m, head = mail.NewMessage(s.leader.Net, s.sender, s.stream, head, []byte(text))
		run = append(run, m)
	}
	return run, head
}

// receipt returns one that so many members of the destination have signed, as a member would pass it on.
func (s *scene) receipt(at mail.Position, signers int) *peer.Release {
	a := s.destination[:signers].Attest(mail.Claim{Box: mail.Inbox, Stream: s.stream, Position: at})
	return &peer.Release{Update: stream.Update{Stream: s.stream, Evidence: stream.Evidence{Attestation: a}}}
}

// run lets some time pass, and returns what the member has sent.
func (m member) run(t *testing.T, d time.Duration) (sent []atlastest.Sent) {
	for end := m.Now.Add(d); ; m.Now = m.Now.Add(50 * time.Millisecond) {
		m.outbox.Admit()
		m.outbox.Flush()
		sent = append(sent, m.Flush(t)...)
		if !m.Now.Before(end) {
			return sent
		}
	}
}

// plant puts messages in an outbox without admission, as a fellow's proposal does.
func (m member) plant(t *testing.T, run []mail.Message) {
	t.Helper()
	if _, err := m.outbox.Ledger.Apply(&stream.Update{Stream: run[0].Stream, Messages: run}, mail.Position{}); err != nil {
		t.Fatal(err)
	}
}

func (m member) held() int {
	messages, _ := m.outbox.Held()
	return messages
}

// outcome returns the event that has ended a call, or nil. It fails the test if there are two.
func (m member) outcome(t *testing.T, id call.ID) call.Event {
	t.Helper()
	last := slices.DeleteFunc(slices.Clone(m.Replies), func(r call.Reply) bool { return r.Call != id || !r.Last })
	if len(last) > 1 {
		t.Errorf("call %d has ended %d times", id, len(last))
	}
	if len(last) == 0 {
		return nil
	}
	return last[0].Event
}
