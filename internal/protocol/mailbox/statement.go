package mailbox

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/delivery"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A reader does not trust its member to serve all mail, and would audit another member every 16 s. So its member fetches
// those others' word for all its readers at once. That member is trusted with nothing: a reader that lacks a recent
// statement audits for itself.
//
// A reader can date a statement only against an earlier one by the same member. So the whole panel makes a statement
// for each new reader, and its members then take turns.

const (
	// statementEvery leaves 4 s of a reader's 16 for openingGap, a silent member and the line.
	statementEvery = 12 * time.Second
	// openingGap spaces the questions for new readers. It is under the 2 s after which those audit.
	openingGap = 1500 * time.Millisecond
	// turnTries members are asked in one turn, if each is silent.
	turnTries = 3
	// A statement looks through so many boxes of one mailbox, and so many in all. Any other mailbox is not called empty.
	mailboxBoxes, statementBoxes = 64, 4096
)

// Statements fetches other members' statements for this node's readers, and makes this node's for theirs.
type Statements struct {
	*delivery.Member

	readers   map[call.ID]mail.Subscription
	newcomers []call.ID
	panel     []quorum.PublicKey // the next to be asked comes first
	questions map[uint64]*question
	lastID    uint64

	opening, turn, retry env.Timer
}

// question is an AskStatement that may yet be answered.
type question struct {
	readers       []call.ID
	subscriptions []mail.Subscription
	awaited       []quorum.PublicKey
	opening       bool
}

func newStatements(member *delivery.Member) *Statements {
	return &Statements{Member: member, readers: map[call.ID]mail.Subscription{}, questions: map[uint64]*question{}}
}

// add starts to fetch statements for a reader.
func (s *Statements) add(id call.ID, subscription mail.Subscription) {
	s.readers[id], s.newcomers = subscription, append(s.newcomers, id)
	if !s.opening.Running() {
		s.open()
	}
	if !s.turn.Running() {
		s.Env.Set(&s.turn, s.turnGap(), s.takeTurn)
	}
}

func (s *Statements) remove(id call.ID) { delete(s.readers, id) }

// open asks the whole panel about the new readers.
func (s *Statements) open() {
	gone := func(id call.ID) bool {
		_, reads := s.readers[id]
		return !reads
	}
	newcomers := slices.DeleteFunc(s.newcomers, gone)
	if s.newcomers = nil; len(newcomers) > 0 {
		s.fillPanel()
		s.ask(s.panel, newcomers, true)
		s.Env.Set(&s.opening, openingGap, s.open)
	}
}

// turnGap returns the time from one turn to the next. Under load it leaves more for the answer: once a statement is
// late every reader audits, and an audit costs the section a call, two signatures and a sync.
func (s *Statements) turnGap() time.Duration {
	return max(statementEvery-(s.Env.Timeout()-load.Timeout(0)), statementEvery/2)
}

func (s *Statements) takeTurn() {
	if len(s.readers) > 0 {
		s.Env.Set(&s.turn, s.turnGap(), s.takeTurn)
		s.askNext(turnTries)
	}
}

// askNext asks the panel's next member about all readers, and the one after it if that is silent.
func (s *Statements) askNext(tries int) {
	if s.fillPanel(); len(s.panel) == 0 {
		return
	}
	s.ask(s.panel[:1], slices.Sorted(maps.Keys(s.readers)), false)
	s.panel = append(s.panel[1:], s.panel[0])
	if tries > 1 {
		s.Env.Set(&s.retry, s.Env.Timeout(), func() { s.askNext(tries - 1) })
	}
}

// fillPanel keeps as many other members in the panel as a reader needs, and a spare. Each stays while it has its seat.
func (s *Statements) fillPanel() {
	roster := s.Atlas.Own().Roster
	s.panel = slices.DeleteFunc(s.panel, func(member quorum.PublicKey) bool { return !s.IsPeer(member) })
	next := roster.Seat(s.Env.Self.Key) + 1
	for i := 0; i < len(roster) && len(s.panel) < roster.Quorum(); i++ {
		if member := roster[(next+i)%len(roster)]; s.IsPeer(member) && !slices.Contains(s.panel, member) {
			s.panel = append(s.panel, member)
		}
	}
}

func (s *Statements) ask(members []quorum.PublicKey, readers []call.ID, opening bool) {
	for page := range slices.Chunk(readers, peer.MaxSubscriptions) {
		q := &question{readers: page, awaited: slices.Clone(members), opening: opening}
		for _, id := range page {
			q.subscriptions = append(q.subscriptions, s.readers[id])
		}
		s.lastID++
		m := &peer.AskStatement{ID: s.lastID, Subscriptions: q.subscriptions}
		s.questions[m.ID] = q
		s.Env.Set(new(env.Timer), statementEvery, func() { delete(s.questions, m.ID) })
		for _, member := range members {
			if node, listed := s.Atlas.Own().Find(member); listed {
				s.Env.Send(node.Contact, m)
			}
		}
	}
}

// Stated gives each reader its part of a member's answer. The readers check the signature.
func (s *Statements) Stated(from quorum.PublicKey, m *peer.Stated) {
	q := s.questions[m.ID]
	if q == nil || !slices.Contains(q.awaited, from) || len(m.Empty) != len(q.readers) {
		return
	}
	q.awaited = slices.DeleteFunc(q.awaited, func(member quorum.PublicKey) bool { return member == from })
	if !q.opening {
		s.Env.Stop(&s.retry)
	}
	_, paths := s.tree(q.subscriptions, m.Empty)
	for i, id := range q.readers {
		if _, reads := s.readers[id]; reads {
			event := call.Stated{Statement: m.Statement}
			event.Member, event.Empty, event.Path = from, m.Empty[i] == 1, paths[i]
			s.Env.Reply(id, event, false)
		}
	}
}

// AskStatement signs which of another member's readers this node would serve no mail.
func (s *Statements) AskStatement(from quorum.PublicKey, m *peer.AskStatement) {
	if !s.IsPeer(from) || len(m.Subscriptions) == 0 {
		return
	}
	answer := &peer.Stated{ID: m.ID, Empty: make([]byte, len(m.Subscriptions))}
	left := statementBoxes
	for i := range m.Subscriptions {
		empty, looked := s.empty(&m.Subscriptions[i], min(left, mailboxBoxes))
		if left -= looked; empty {
			answer.Empty[i] = 1
		}
	}
	statement := &answer.Statement
	statement.Time = chain.Millis(s.Env.Now)
	if own, serving := s.Atlas.Serving(); serving && s.Whole() {
		statement.Serving = own.Ref
	}
	root, _ := s.tree(m.Subscriptions, answer.Empty)
	statement.Signature = s.Env.Sign(statement.Digest(s.Env.Net, root))
	s.Env.Send(chain.Contact{Key: from}, answer)
}

// empty reports whether a Read would have nothing but CaughtUp, by a look at no more than so many boxes.
func (s *Statements) empty(reader *mail.Subscription, limit int) (empty bool, looked int) {
	refused := s.Serves(reader.Recipient) != nil || s.Space.CheckDevice(reader.Recipient, reader.Device) != nil
	if refused || s.Atlas.Witnessing() || limit <= 0 {
		return false, 0
	}
	listing, owed := stream.Listing{Recipient: reader.Recipient}, false
	looked = s.Ledger.Unread(&listing, limit, func(e *stream.Entry) bool {
		owed = owed || unseen(e, reader.Device, 0)
		return !owed
	})
	return !owed && listing.Done(), looked
}

func (s *Statements) tree(subscriptions []mail.Subscription, empty []byte) (quorum.Hash, []chain.Path) {
	leaves := make([]quorum.Hash, len(subscriptions))
	for i := range subscriptions {
		leaves[i] = subscriptions[i].Leaf(s.Env.Net, empty[i] == 1)
	}
	return chain.NewTree(s.Env.Net, leaves)
}
