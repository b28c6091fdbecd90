package outbox_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/allowance"
	"github.com/lanternet/lanternet/internal/protocol/atlas/atlastest"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/delivery"
	"github.com/lanternet/lanternet/internal/protocol/directory"
	"github.com/lanternet/lanternet/internal/protocol/leader"
	"github.com/lanternet/lanternet/internal/protocol/outbox"
	"github.com/lanternet/lanternet/internal/protocol/passes"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/relay"
	"github.com/lanternet/lanternet/internal/protocol/repair"
	"github.com/lanternet/lanternet/internal/protocol/round"
	"github.com/lanternet/lanternet/internal/protocol/space"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/internal/protocol/trust"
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

func newMember(n atlastest.Node) member {
	e, a := n.Env, n.Atlas
	limits := space.Limits{Disk: 1 << 30, Mailbox: 1 << 20}
	p := delivery.Parts{Env: e, Atlas: a, Leaders: leader.New(e, a), Ledger: stream.Open(e.Net, e.Store)}
	p.Book, p.Space = allowance.New(e.Self.Key, limits.Waiting()), space.Open(p.Ledger, limits)
	p.Relay, p.Passes = relay.New(e, a, p.Leaders), passes.Open(e)
	p.Trust = trust.New(e, a, p.Relay, directory.Open(e, a, nil), nil)
	p.Repair = repair.New(e, a, p.Trust, p.Ledger, p.Book, p.Space)
	p.Rounds = round.New(e, a, p.Trust, p.Repair, p.Ledger, p.Book, p.Space)
	o := outbox.New(&delivery.Member{Parts: p})
	p.Ledger.Changed = o.Touched
	p.Leaders.Changed()
	p.Rounds.Changed()
	return member{n, o, p.Leaders.Leads()}
}

// scene is a stream from one section of two to the other.
type scene struct {
	leader, follower member
	destination      []atlastest.Node
	sender           *quorum.Secret
	stream           mail.Stream
}

func newScene(t *testing.T) *scene {
	nodes := atlastest.Nodes(t, 1, seats)
	s := &scene{destination: nodes[seats:]}
	for _, n := range nodes[:seats] {
		if m := newMember(n); m.leads {
			s.leader = m
		} else {
			s.follower = m
		}
	}
	s.sender = secretUnder(s.leader.Atlas.Own().Prefix)
	s.stream = mail.Stream{Sender: s.sender.Public(), Recipient: s.destination[0].Atlas.Home()}
	return s
}

func secretUnder(p address.Prefix) *quorum.Secret {
	for i := byte(0); ; i++ {
		if secret := quorum.NewSecret([32]byte{i}); p.Contains(mail.AddressOf(secret.Public())) {
			return secret
		}
	}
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
	network, section := s.leader.Net, s.destination[0].Atlas.Own()
	a := &mail.Attestation{Claim: mail.Claim{Box: mail.Inbox, Stream: s.stream, Position: at}, Key: section.Ref}
	tally := network.NewTally(section.Roster, a.Digest(network))
	for _, n := range s.destination[:signers] {
		tally.Add(n.Self.Key, n.Sign(a.Digest(network)))
	}
	a.Certificate, _ = tally.Certificate(signers)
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
