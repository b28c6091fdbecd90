package mailbox_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/delivery/deliverytest"
	"github.com/lanternet/lanternet/internal/protocol/mailbox"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// panel is a section of seven, at whose first member Bob and Carol read.
type panel struct {
	t       *testing.T
	members []*member
	readers []mail.Subscription // by their calls' IDs
	silent  quorum.PublicKey
	asks    int
}

func newPanel(t *testing.T) *panel {
	source, section := deliverytest.Sections(t, 7)
	p, bob := &panel{t: t}, section.Identity("bob")
	letters := source.Write(source.Identity("alice"), bob, "one")
	for _, n := range section {
		p.members = append(p.members, &member{Node: n, mailbox: mailbox.New(n.Member), bob: bob, mail: letters})
	}
	for id, reader := range []*quorum.Secret{bob, section.Identity("carol")} {
		m := p.members[0]
		pass := mail.NewPass(m.Env.Net, reader, m.Key, m.Env.Now)
		m.mailbox.Read(call.ID(id), call.Read{Pass: pass, Statements: true})
		p.readers = append(p.readers, mail.NewSubscription(&pass, mail.Device{}))
	}
	return p
}

// run lets some seconds pass, in which the others answer the first member.
func (p *panel) run(seconds int) {
	first := p.members[0]
	for range seconds * 10 {
		for _, sent := range first.Run(100 * time.Millisecond) {
			ask, ok := sent.Message.(*peer.AskStatement)
			if !ok || sent.To == p.silent {
				continue
			}
			p.asks++
			other := p.members[slices.IndexFunc(p.members, func(m *member) bool { return m.Key == sent.To })]
			other.mailbox.Statements.AskStatement(first.Key, ask)
			for _, answer := range other.Run(0) {
				if stated, ok := answer.Message.(*peer.Stated); ok {
					first.mailbox.Statements.Stated(other.Key, stated)
					first.mailbox.Statements.Stated(other.Key, stated) // which must be passed on only once
				}
			}
		}
	}
}

// heard returns the members that have stated to a reader since the last time, and how many said that it has no mail.
func (p *panel) heard(id call.ID) (members []quorum.PublicKey, empty int) {
	for _, event := range p.members[0].Heard(id) {
		s, ok := event.(call.Stated)
		if !ok {
			continue
		}
		if !s.Covers(p.members[0].Env.Net, &p.readers[id]) {
			p.t.Errorf("a statement does not cover reader %d", id)
		}
		if members = append(members, s.Member); s.Empty {
			empty++
		}
	}
	return members, empty
}

func TestStatements(t *testing.T) {
	t.Run("ComeFromAQuorumAndThenInTurns", func(t *testing.T) {
		p := newPanel(t)
		p.run(2)
		opening, empty := p.heard(1)
		if len(opening) != 5 || empty != 5 {
			t.Fatalf("%d members have stated at first, %d that there is no mail", len(opening), empty)
		}
		p.asks = 0
		p.run(60)
		if turns, _ := p.heard(1); !slices.Equal(turns, opening) || p.asks != 5 {
			t.Errorf("%d questions for two readers have brought %d statements", p.asks, len(turns))
		}
	})
	t.Run("ComeInTimeThoughAMemberIsSilent", func(t *testing.T) {
		p := newPanel(t)
		p.run(2)
		opening, _ := p.heard(0)
		p.silent = opening[0]
		p.run(12)
		if turns, _ := p.heard(0); len(turns) != 1 {
			t.Errorf("%d members have stated", len(turns))
		}
	})
	t.Run("AreAskedForSoonerUnderLoad", func(t *testing.T) {
		p := newPanel(t)
		p.run(13)
		p.heard(0)
		for range 48 {
			e := p.members[0].Env
			e.Gauge.Waited(e.Now, 2*time.Second)
			p.run(1)
		}
		if turns, _ := p.heard(0); len(turns) < 6 || len(turns) > 8 {
			t.Errorf("in 48 s %d members have stated", len(turns))
		}
	})
	t.Run("CallAMailboxEmptyOnlyOnceItsMailIsAcknowledged", func(t *testing.T) {
		p := newPanel(t)
		for _, m := range p.members {
			m.Store(mail.Inbox, m.mail)
		}
		p.run(2)
		bobs, empty := p.heard(0)
		if _, carols := p.heard(1); len(bobs) != 5 || empty != 0 || carols != 5 {
			t.Errorf("of %d statements, %d hide Bob's mail, and %d say that Carol has none", len(bobs), empty, carols)
		}
		for _, m := range p.members[1:] {
			m.acknowledge(9, m.bob)
		}
		p.run(12)
		if _, empty := p.heard(0); empty != 1 {
			t.Errorf("after the acknowledgement %d say that there is no mail", empty)
		}
	})
	t.Run("AreNotMadeForStrangersNorOfOtherSections", func(t *testing.T) {
		p := newPanel(t)
		m, elsewhere := p.members[1], p.readers[0]
		elsewhere.Recipient[0] ^= 0x80
		ask := &peer.AskStatement{Subscriptions: []mail.Subscription{elsewhere, p.readers[0]}}
		m.mailbox.Statements.AskStatement(m.bob.Public(), ask)
		m.mailbox.Statements.AskStatement(p.members[0].Key, ask)
		sent := m.Run(0)
		if len(sent) != 1 || !slices.Equal(sent[0].Message.(*peer.Stated).Empty, []byte{0, 1}) {
			t.Errorf("it has sent %v", sent)
		}
	})
	t.Run("EndWithTheLastReader", func(t *testing.T) {
		p := newPanel(t)
		p.run(2)
		p.members[0].mailbox.Hangup(0)
		p.members[0].mailbox.Hangup(1)
		p.asks = 0
		if p.run(30); p.asks > 0 {
			t.Errorf("it has asked %d times", p.asks)
		}
	})
}
