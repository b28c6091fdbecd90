package repair_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/protocol/delivery"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/repair"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// putOld gives a member inboxes of the first epoch, each with one message, of which the first so many are unread.
func (m member) putOld(count, unread int) (records []*stream.Record) {
	sender := quorum.NewSecret([32]byte{1})
	for i := range count {
		record := &stream.Record{Summary: stream.Summary{Box: mail.Inbox, Stream: mail.Stream{Sender: sender.Public()}}}
		binary.BigEndian.PutUint64(record.Stream.Recipient[:], uint64(i))
		record.Stream.Nonce = mail.Dated(record.Stream.Nonce, 1)
		if i < unread {
			var message mail.Message
			message, record.Head = mail.NewMessage(m.Net, sender, record.Stream, mail.Position{}, []byte("hello"))
			m.ledger.Stage(record, record.Head, []mail.Message{message})
		} else {
			record.Head = mail.Position{Number: 1, Hash: quorum.Hash{1}}
			record.Released, record.Ack = record.Head, &mail.Ack{Stream: record.Stream, Position: record.Head}
		}
		m.ledger.Set(record.Slot(), record)
		records = append(records, record)
	}
	return records
}

// takeForgotten has a member, which has forgotten the first epoch, copy another's offer.
func (m member) takeForgotten(t *testing.T, giver member) *repair.Copy {
	m.ledger.Closure.SetHorizon(stream.Horizon{Since: [2]mail.Epoch{2, 2}}, quorum.Hash{})
	c := m.repair.Copies.Start(&repair.Copy{
		Purpose: repair.AntiEntropy, Stale: true, Root: giver.state(t), Sources: []chain.Contact{giver.Self},
	})
	for range 60 {
		if c.Running() {
			exchange(t, 5*time.Second, m, giver)
		}
	}
	return c
}

// A node returns with more inboxes than a copy may skip, all of which its section has forgotten meanwhile.
func TestAnOfferOfForgottenInboxesEnds(t *testing.T) {
	for name, c := range map[string]struct{ inboxes, unread, offers int }{
		"all were read":     {5000, 0, 1},
		"a few were unread": {400, 400, 3},
		"many were unread":  {4200, 4200, 18},
	} {
		t.Run(name, func(t *testing.T) {
			if testing.Short() && c.unread > 1000 {
				t.Skip("it takes over a second")
			}
			members := section(t)
			taker, giver := members[0], members[1]
			giver.putOld(c.inboxes, c.unread)
			// The sources have closed the streams, so they deny a question, and certify nothing.
			questions := map[mail.Stream]mail.Position{}
			taker.repair.Reclaim = func(mail.Stream, mail.Position) {}
			taker.repair.Question = func(name mail.Stream, head mail.Position) {
				if len(questions) < delivery.MaxReclaims {
					questions[name] = head
				}
			}
			for offer := 1; offer <= c.offers; offer++ {
				taken := taker.takeForgotten(t, giver)
				if taken.HasTheMail() != (offer == c.offers) {
					t.Fatalf("offer %d of %d is taken: %v", offer, c.offers, taken.HasTheMail())
				}
				if left := len(taken.Left()); taken.HasTheMail() && left != c.unread {
					t.Errorf("the giver is to keep %d inboxes of %d with unread mail", left, c.unread)
				}
				for name, head := range questions {
					taker.repair.Orphans.Abandoned(name, head, 0)
				}
				clear(questions)
			}
		})
	}
}

func TestAnOfferEndsHoweverManyForgottenInboxesWereUnread(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes over a second")
	}
	members := section(t)
	taker, giver := members[0], members[1]
	for _, record := range giver.putOld(peer.MaxLeft, peer.MaxLeft) {
		taker.repair.Orphans.Abandoned(record.Stream, record.Head, 0)
	}
	taken := taker.takeForgotten(t, giver)
	if taken.Running() {
		t.Fatal("the copy does not end")
	}
	knownbug.Expect(t, "GY4", "is not taken", knownbug.If(!taken.HasTheMail(), "the offer is not taken"))
}
