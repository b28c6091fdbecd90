package poll_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/lanternet/lanternet/internal/protocol/atlas/atlastest"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/delivery/deliverytest"
	"github.com/lanternet/lanternet/internal/protocol/mailbox"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/poll"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// section has seven members, each with two of Alice's messages in its outbox. She calls the first.
type section struct {
	nodes deliverytest.Section
	polls []*poll.Polls
	alice *quorum.Secret
	sent  deliverytest.Mail
}

func newSection(t *testing.T) *section {
	nodes, far := deliverytest.Sections(t, 7)
	s := &section{nodes: nodes, alice: nodes.Identity("alice")}
	s.sent = nodes.Write(s.alice, far.Identity("bob"), "one", "two")
	for _, n := range nodes {
		n.Store(mail.Outbox, s.sent)
		polls := poll.New(n.Member, mailbox.New(n.Member))
		polls.Touched(new(stream.Entry), n.Ledger.Get(mail.Outbox, s.sent.Stream))
		s.polls = append(s.polls, polls)
	}
	return s
}

func (s *section) question() call.Question {
	return call.Question{
		Asker: s.alice.Public(), Key: s.nodes[0].Atlas.Own().Ref,
		Box: mail.Outbox, Streams: []mail.Stream{s.sent.Stream}, Reached: []call.Number{2},
	}
}

// ask puts a question as call 1, and returns the other members' words by seat. The first member has yet to hear them.
func (s *section) ask(q call.Question, signer *quorum.Secret) map[int]*peer.TellMarks {
	first, words := s.nodes[0], map[int]*peer.TellMarks{}
	s.polls[0].Marks(1, call.Marks{Question: q, Signature: first.Env.Net.Sign(signer, q.Digest(first.Env.Net))})
	s.polls[0].Flush()
	for _, sent := range first.Run(0) {
		seat := first.Atlas.Own().Roster.Seat(sent.To)
		if own, ok := sent.Message.(*peer.TellMarks); ok { // a word on acknowledgements goes by way of the disk
			words[seat] = own
			continue
		}
		s.polls[seat].AskMarks(first.Key, sent.Message.(*peer.AskMarks))
		words[seat] = atlastest.All[*peer.TellMarks](s.nodes[seat].Run(0))[0]
	}
	return words
}

// hear gives the first member the words of some seats, and returns its answers to the client.
func (s *section) hear(words map[int]*peer.TellMarks, seats ...int) (answers []call.Answer) {
	for _, seat := range seats {
		s.polls[0].TellMarks(s.nodes[seat].Key, words[seat])
	}
	for _, event := range s.nodes[0].Heard(1) {
		answers = append(answers, event.(call.Marked).Answers...)
	}
	return answers
}

func TestAQuestionIsAnsweredOnceAQuorumHasTrulySigned(t *testing.T) {
	s := newSection(t)
	words := s.ask(s.question(), s.alice)
	words[4].Signature[0]++
	if early := s.hear(words, 1, 2, 3, 3, 4); early != nil {
		t.Fatalf("four members, a repeat and a forgery gave the answer %v", early)
	}
	answers := s.hear(words, 5)
	if len(answers) != 1 || len(answers[0].Signers) != 5 || !slices.Equal(answers[0].Heads, []call.Number{2}) {
		t.Errorf("five members gave the answer %v", answers)
	}
}

func TestOnlyTheSilentAreAskedAgain(t *testing.T) {
	s := newSection(t)
	s.hear(s.ask(s.question(), s.alice), 1, 2)
	var asked []int
	for _, sent := range s.nodes[0].Run(s.nodes[0].Env.Timeout()) {
		asked = append(asked, s.nodes[0].Atlas.Own().Roster.Seat(sent.To))
	}
	if !slices.Equal(asked, []int{3, 4, 5, 6}) {
		t.Errorf("seats %v were asked again", asked)
	}
}

func TestOnlyTheOwnerMayAskAboutABox(t *testing.T) {
	s := newSection(t)
	eve := s.nodes.Identity("eve")
	for name, asker := range map[string]*quorum.Secret{"in Alice's name": s.alice, "in her own name": eve} {
		q := s.question()
		q.Asker = asker.Public()
		words := s.ask(q, eve)
		if err := s.nodes[0].Refusal(1); !errors.Is(err, mail.ErrSignature) || len(words) > 0 {
			t.Errorf("Eve's question %s gives %v, and %d words", name, err, len(words))
		}
	}
}

// Two copies of a client that both went on in one stream would fork it.
func TestAStreamsNextNumberIsGrantedToOneQuestion(t *testing.T) {
	s := newSection(t)
	for _, nonce := range []uint64{1, 2, 1} {
		q := s.question()
		q.Claims, q.Nonce = true, nonce
		if taken := s.hear(s.ask(q, s.alice), 1, 2, 3, 4)[0].Past.Own; taken != (nonce == 2) {
			t.Errorf("question %d is told that the number is taken: %v", nonce, taken)
		}
	}
}

// A reader has had an old stream's first letter on its source's certificate. No member has recorded that letter yet.
// The reader then asks with a Reached of 0. One that returns after its letter's key has expired gives the number.
func TestAnAbsentOldInboxIsConfirmedOnlyAsFarAsTheReaderHasReached(t *testing.T) {
	confirmed := func(horizon mail.Epoch, reached call.Number) bool {
		s := newSection(t)
		for _, n := range s.nodes {
			n.Ledger.Closure.SetHorizon(stream.Horizon{Since: [2]mail.Epoch{horizon, horizon}}, quorum.Hash{})
		}
		late := mail.Stream{
			Sender: s.nodes.Identity("carol").Public(), Recipient: mail.AddressOf(s.alice.Public()),
			Nonce: mail.Dated([8]byte{}, 1),
		}
		q := s.question()
		q.Box, q.Streams, q.Reached = mail.Inbox, []mail.Stream{late}, []call.Number{reached}
		q.Acks = []mail.Ack{mail.NewAck(s.nodes[0].Env.Net, s.alice, late, mail.Position{Number: 1})}
		return s.hear(s.ask(q, s.alice), 0, 1, 2, 3, 4)[0].Acknowledged[0] > 0
	}
	if confirmed(1, 1) {
		t.Fatal("it is confirmed even by a section that has forgotten no stream of that age")
	}
	if confirmed(2, 0) {
		t.Error("a quorum confirms what it has not stored")
	}
	if !confirmed(2, 1) {
		t.Error("a reader that returns late cannot flush")
	}
}

// Clients that have given up in an outage have each left a guess, and those refute each other.
func TestAbandonedGuessesKeepNoMemberFromItsWord(t *testing.T) {
	s := newSection(t)
	n, now := s.nodes[0].Env.Net, s.nodes[0].Env.Now
	for i := range call.MaxMarks + 50 {
		name := s.sent.Stream
		name.Nonce[6], name.Nonce[7] = byte(1+i>>8), byte(i)
		guess, _ := mail.NewMessage(n, s.alice, name, mail.Position{}, nil)
		guess.SetRank(n, s.alice, mail.RankAt(now)+mail.GuessMark)
		for _, member := range s.nodes[:5] {
			member.Store(mail.Outbox, deliverytest.Mail{Stream: name, Messages: []mail.Message{guess}})
		}
	}
	q := s.question()
	q.Reached = nil
	signers := 0
	for _, answer := range s.hear(s.ask(q, s.alice), 1, 2, 3, 4) {
		if len(answer.Pending) == 1 {
			signers += len(answer.Signers)
		}
	}
	if signers != 5 {
		t.Errorf("%d members name the one stream that is pending", signers)
	}
}
