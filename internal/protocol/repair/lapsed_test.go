package repair_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/repair"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// story is one stream within a section, whose first member copies from the others.
type story struct {
	*testing.T
	members   []member
	copier    member
	name      mail.Stream
	messages  []mail.Message
	positions []mail.Position // by number
}

func newStory(t *testing.T, length int) *story {
	sender, members := quorum.NewSecret([32]byte{1}), section(t)
	s := &story{T: t, members: members, copier: members[0], name: mail.Stream{Sender: sender.Public()}}
	s.positions = []mail.Position{{}}
	for i := range length {
		message, position := mail.NewMessage(s.copier.Net, sender, s.name, s.positions[i], nil)
		s.messages, s.positions = append(s.messages, message), append(s.positions, position)
	}
	return s
}

// attest has the whole section sign that a box has reached a number.
func (s *story) attest(box mail.Box, number int) *mail.Attestation {
	n, key := s.copier.Net, s.copier.Atlas.Own()
	a := &mail.Attestation{Claim: mail.Claim{Box: box, Stream: s.name, Position: s.positions[number]}, Key: key.Ref}
	for seat, m := range s.members {
		a.Certificate.Signers = a.Certificate.Signers.With(seat)
		a.Certificate.Signatures = append(a.Certificate.Signatures, n.Sign(m.Secret, a.Digest(n)))
	}
	return a
}

func (s *story) apply(m member, update stream.Update, attested int) {
	s.Helper()
	update.Stream = s.name
	if _, err := m.ledger.Apply(&update, s.positions[attested]); err != nil {
		s.Fatal(err)
	}
}

// hold gives a member's outbox a receipt for one number, unless that is 0, and the later messages up to another.
func (s *story) hold(m member, released, head int) {
	s.Helper()
	if released > 0 {
		s.apply(m, stream.Update{Evidence: stream.Evidence{Attestation: s.attest(mail.Inbox, released)}}, released)
	}
	s.apply(m, stream.Update{Messages: s.messages[released:head]}, 0)
}

// accept is hold for messages that have their certificate.
func (s *story) accept(m member, released, head int) {
	s.Helper()
	s.hold(m, released, head)
	m.ledger.Certify(s.attest(mail.Outbox, head))
}

// expire lets the section's key expire, and with it all the evidence.
func (s *story) expire() {
	for _, m := range s.members {
		m.Now = m.Now.Add(m.Net.Params.Lifetime + time.Hour)
	}
}

// hear lets the copier talk to the members in some seats.
func (s *story) hear(seats ...int) {
	talking := []member{s.copier}
	for _, seat := range seats {
		s.members[seat].Now = s.copier.Now
		talking = append(talking, s.members[seat])
	}
	exchange(s.T, 20*time.Second, talking...)
}

func (s *story) outbox() *stream.Entry { return s.copier.ledger.Get(mail.Outbox, s.name) }

// demand checks that the copier's outbox holds the messages after one number, up to another.
func (s *story) demand(released, head int) {
	s.Helper()
	if e := s.outbox(); e.Released != s.positions[released] || e.Head != s.positions[head] {
		s.Errorf("it holds the messages after %d up to %d, want %d and %d",
			e.Released.Number, e.Head.Number, released, head)
	}
}

// A member that catches up may have signed for the mail, so its report must have that mail.
func TestExpiredEvidence(t *testing.T) {
	t.Run("LeavesAnInboxAsUnverified", func(t *testing.T) {
		s := newStory(t, 1)
		certificate := stream.Evidence{Attestation: s.attest(mail.Outbox, 1)}
		s.apply(s.members[1], stream.Update{Box: mail.Inbox, Messages: s.messages, Evidence: certificate}, 1)
		s.expire()
		s.copier.startCopy(t, repair.CatchUp, s.members[1])
		s.hear(1)
		if e := s.copier.ledger.Get(mail.Inbox, s.name); e.Head != s.positions[1] || !e.Unverified {
			t.Errorf("the inbox has %d messages, and is unverified: %v", e.Head.Number, e.Unverified)
		}
	})
	for name, held := range map[string]int{"BehindAReceipt": 0, "BehindAGap": 1} {
		t.Run("LosesNoAcceptedMail"+name, func(t *testing.T) {
			s := newStory(t, 3)
			s.hold(s.copier, 0, held)
			s.accept(s.members[1], 2, 3)
			s.expire()
			s.copier.repair.Surveys.CatchUp(2, false, nil)
			s.hear(1, 2)
			s.demand(2, 3)
		})
	}
	t.Run("LosesNoAcceptedMailIfItsEarliestHolderFallsSilent", func(t *testing.T) {
		s := newStory(t, 4)
		s.accept(s.members[1], 2, 4)
		s.accept(s.members[2], 3, 4)
		s.expire()
		s.copier.repair.Surveys.CatchUp(2, false, nil)
		s.hear(1)
		s.hear(2)
		s.hear(2, 3)
		s.demand(3, 4)
	})
	t.Run("DisplacesNoChainThatTheMemberMayHaveSignedFor", func(t *testing.T) {
		if testing.Short() {
			t.Skip("it signs thousands of messages")
		}
		s := newStory(t, stream.MaxRun+2)
		s.hold(s.copier, 0, 2)
		for _, witness := range s.members[1:4] {
			s.hold(witness, 2, stream.MaxRun+2)
		}
		s.expire()
		s.copier.repair.Surveys.CatchUp(3, false, nil)
		s.hear(1, 2, 3)
		s.demand(0, 2)
	})
}

// A member that is sure of an outbox would sign for a rival of the mail that it has forgotten.
func TestAnExpiredReceiptPutsItsOutboxInDoubt(t *testing.T) {
	for name, meet := range map[string]func(*story){
		"InACopy": func(s *story) {
			s.copier.startCopy(s.T, repair.CatchUp, s.members[2])
			exchange(s.T, time.Second, s.copier, s.members[2])
		},
		"AtAMemberThatAnswersAfterEnoughOthers": func(s *story) {
			s.copier.repair.Surveys.CatchUp(1, false, nil)
			s.hear(1, 2)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, 2)
			s.hold(s.members[2], 2, 2)
			s.expire()
			if meet(s); s.outbox().Doubt == stream.Sure {
				t.Error("the member is sure of an outbox whose receipt it has passed over")
			}
		})
	}
}

func TestNoMailIsReleasedOnAPeersBareWord(t *testing.T) {
	for _, purpose := range []repair.Purpose{repair.AntiEntropy, repair.CatchUp} {
		s := newStory(t, 1)
		s.hold(s.copier, 0, 1)
		claim := &stream.Record{Summary: stream.Summary{Stream: s.name, Released: s.positions[1], Head: s.positions[1]}}
		s.members[1].ledger.Set(claim.Slot(), claim)
		s.copier.startCopy(t, purpose, s.members[1])
		s.hear(1)
		s.demand(0, 1)
	}
}
