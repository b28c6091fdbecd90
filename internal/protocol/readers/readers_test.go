package readers_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/delivery/deliverytest"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/readers"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
)

// section is seven members of section 0, with so much unread mail that a mailbox must be read daily.
type section struct {
	nodes deliverytest.Section
	parts []*readers.Readers
}

func newSection(t *testing.T) *section {
	s := new(section)
	s.nodes, _ = deliverytest.Sections(t, 7)
	for _, n := range s.nodes {
		unread := &stream.Entry{Summary: stream.Summary{Box: mail.Inbox, Head: mail.Position{Number: 1}}}
		unread.Bytes = deliverytest.Limits.Disk / 4
		n.Space.Changed(new(stream.Entry), unread)
		s.parts = append(s.parts, readers.New(n.Member))
	}
	s.tick()
	return s
}

// tick has every member tick, and then hear all that is sent.
func (s *section) tick() {
	for _, r := range s.parts {
		r.Tick()
	}
	for busy := true; busy; {
		busy = false
		for _, n := range s.nodes {
			for _, sent := range n.Run(0) {
				r := s.parts[n.Atlas.Own().Roster.Seat(sent.To)]
				switch m := sent.Message.(type) {
				case *peer.AskReads:
					busy = true
					r.AskReads(n.Key, m)
				case *peer.Reads:
					busy = true
					r.Reads(n.Key, m)
				}
			}
		}
	}
}

// pass lets epochs pass, though the key does not age.
func (s *section) pass(d time.Duration) {
	founded := s.nodes[0].Env.Net.Founded.Add(-d)
	for _, n := range s.nodes {
		n.Env.Net.Founded = founded
	}
	s.tick()
}

// replace gives a member a record that starts now.
func (s *section) replace(seat int) {
	s.parts[seat].Forget()
	s.parts[seat] = readers.New(s.nodes[seat].Member)
}

func mailbox(i int) (a address.Address) {
	binary.BigEndian.PutUint32(a[:], uint32(i+1))
	return a
}

func (s *section) idle(seat, i int) bool {
	return s.nodes[seat].Space.Claims.Idle(&mail.Stream{Recipient: mailbox(i)})
}

func TestNoMailboxIsIdleUntilTheRecordIsLongEnough(t *testing.T) {
	s := newSection(t)
	if s.pass(26 * time.Hour); s.idle(0, 0) {
		t.Error("a mailbox is idle after 26 hours")
	}
	if s.pass(3 * time.Hour); !s.idle(0, 0) {
		t.Error("a mailbox is not idle after 29 hours")
	}
}

func TestANewMemberCopiesAllReads(t *testing.T) {
	const read = 2*peer.MaxReads + 1
	s := newSection(t)
	s.pass(48 * time.Hour)
	for i := range read {
		s.parts[1].Read(mailbox(i))
	}
	s.replace(0)
	s.tick()
	for i := range read + 1 {
		if s.idle(0, i) != (i == read) {
			t.Fatalf("mailbox %d is idle: %v", i, s.idle(0, i))
		}
	}
}

func TestAThirdCannotMakeAMailboxIdle(t *testing.T) {
	s := newSection(t)
	s.pass(48 * time.Hour)
	for seat := 2; seat < len(s.parts); seat++ { // so the first two claim a long record, which has no reads
		s.replace(seat)
	}
	if s.tick(); !s.idle(0, 0) || s.idle(2, 0) {
		t.Errorf("the mailbox is idle at a liar: %v, and at another: %v", s.idle(0, 0), s.idle(2, 0))
	}
}

func TestAFloodOfReadersMakesNoMailboxIdle(t *testing.T) {
	s := newSection(t)
	s.pass(48 * time.Hour)
	r := s.parts[0]
	r.Limit(10)
	for i := range 20 {
		r.Read(mailbox(i))
	}
	if s.idle(0, 19) || r.Count() > 10 {
		t.Errorf("the record has %d reads, and the last reader is idle: %v", r.Count(), s.idle(0, 19))
	}
	if s.pass(48 * time.Hour); !s.idle(0, 19) || r.Count() > 0 {
		t.Errorf("two days later it has %d reads, and that reader is idle: %v", r.Count(), s.idle(0, 19))
	}
}

func TestAMergeStartsTheRecordAfresh(t *testing.T) {
	s := newSection(t)
	s.pass(48 * time.Hour)
	r := s.parts[0]
	r.Narrow(mailbox(0).Prefix(2)) // as it was in one half
	if r.Changed(); s.idle(0, 0) {
		t.Error("the record covers the other half")
	}
}
