package attack

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/peer"
	"github.com/lanternet/lanternet/internal/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// This file holds all that attackers know of the messages by which members copy each other's boxes:
// the liar, and the parts that the stuffer and the withholder play in a sync.

// invented is how many boxes, or subtrees, one lie holds.
const invented = 16

// The ways of lying. One is kept up for a whole session.
const (
	hide      = iota // it holds nothing, and says so before it has even sealed
	endless          // every subtree has further subtrees
	invent           // it holds boxes that nobody wrote
	repeat           // it lists one box as often as an answer allows
	overstate        // it is ahead in every real box, and has the mail marked as delivered
	ways
)

// liar is a member that lies to whoever syncs with it: about what it holds, and
// with the evidence for it. It votes honestly, so that certificates depend on it.
type liar struct {
	*agent
	boxes      recent[stream.Update]   // invented, with what it will show for them
	recipients recent[address.Address] // real ones, who would notice an invented message
	heads      recent[stream.Summary]  // of real boxes, which it says are released
	inventory  quorum.Hash             // the last that it saw
}

func (l *liar) hear(from quorum.PublicKey, message peer.Message) peer.Message {
	asker := chain.Contact{Key: from}
	switch m := message.(type) {
	case *peer.Propose:
		for i := range m.Items {
			l.recipients.add(m.Items[i].Stream.Recipient)
		}
	case *peer.Inventory:
		l.inventory = m.Digest(l.net)
	case *peer.Compare:
		contents := &peer.Contents{Session: m.Session, Prefix: m.Mine.Prefix}
		switch m.Session % ways {
		case hide:
			l.send("boxes hidden", asker, contents)
		case endless:
			contents.Cut = l.subtrees(m.Mine.Prefix)
			l.send("endless trees", asker, contents)
		case invent:
			for range invented {
				contents.Listed = append(contents.Listed, l.box(m.Mine.Prefix))
			}
			l.send("boxes invented", asker, contents)
		case repeat:
			for box := l.box(m.Mine.Prefix); len(contents.Listed) < stream.MaxListed; box.Head.Number++ {
				contents.Listed = append(contents.Listed, box)
			}
			l.send("boxes repeated", asker, contents)
		case overstate:
			m.Mine.Hash, m.Marks = l.junk(), nil // so that the node lists all that it has
			return m
		}
		return nil
	case *peer.Fetch:
		for _, box := range l.boxes {
			if box.Slot() == m.Slot {
				l.send("invented boxes fetched", asker, &peer.Piece{Update: box, Attested: box.Attestation.Position})
			}
		}
	}
	return message
}

func (l *liar) subtrees(p address.Prefix) (cut []stream.Subtree) {
	if p.Len() < address.MaxLen {
		for bit := range 2 {
			cut = append(cut, stream.Subtree{Prefix: p.Child(bit), Hash: l.junk()})
		}
	}
	return cut
}

// box makes up an inbox under a prefix, with a message that no outbox accepted.
func (l *liar) box(under address.Prefix) stream.Summary {
	own, to := l.own(), l.within(under)
	if len(l.recipients) > 0 {
		if known := pick(l.agent, l.recipients); under.Contains(known) {
			to = known
		}
	}
	s := l.open(own.Prefix, to)
	message, position := l.first(own.Prefix, s, Stain)
	box := stream.Update{Box: mail.Inbox, Stream: s, Messages: []mail.Message{message}}
	box.Attestation = l.evidence(mail.Claim{Box: mail.Outbox, Stream: s, Position: position})
	l.boxes.add(box)
	return stream.Summary{Box: mail.Inbox, Stream: s, Head: position}
}

func (l *liar) evidence(claim mail.Claim) *mail.Attestation {
	key := l.atlas().Head(claim.Stream.Owner(claim.Box))
	return l.attest(key.Ref, claim, func(digest quorum.Hash) quorum.Certificate { return l.group.certify(l.net, key.Roster, digest) })
}

func (l *liar) say(_ chain.Contact, message peer.Message) peer.Message {
	switch m := message.(type) {
	case *peer.Contents:
		for i := range m.Listed {
			l.count("boxes overstated")
			box := &m.Listed[i]
			l.heads.add(*box)
			box.Released, box.Forked = box.Head, box.Box == mail.Outbox && l.oneIn(4)
			box.Head.Number += uint64(l.random.IntN(2))
		}
	case *peer.Inventory, *peer.Leaves, *peer.Excess, *peer.Excesses:
		l.misreport(m)
	case *peer.Piece:
		return l.spoil(m)
	case *peer.Table:
		for i := range m.Heads {
			l.count("keys invented")
			m.Heads[i].Generation++
		}
	}
	return message
}

// misreport lies about what it holds beyond an inventory and, as the leader, about what others do.
func (l *liar) misreport(message peer.Message) {
	switch m := message.(type) {
	case *peer.Inventory:
		if m.Key.ID[0]%2 == 0 {
			l.count("inventories emptied")
			m.Leaves = []stream.Subtree{{Prefix: m.Key.Prefix}}
		}
		l.inventory = m.Digest(l.net)
	case *peer.Leaves:
		if l.oneIn(2) {
			l.count("leaves emptied")
			clear(m.Leaves)
		}
	case *peer.Excess:
		if m.Boxes = nil; l.oneIn(4) {
			l.count("boxes invented")
			m.Boxes = append(m.Boxes, l.box(l.own().Prefix))
		} else {
			l.count("boxes hidden")
		}
		m.Signature = l.net.Sign(l.secret, m.Digest(l.net, l.inventory))
	case *peer.Excesses:
		if l.oneIn(2) {
			l.count("excesses emptied")
			for i := range m.Members {
				m.Members[i].Boxes = nil
			}
		}
	}
}

// spoil withholds a piece, or gives it bad evidence or bad messages.
func (l *liar) spoil(piece *peer.Piece) peer.Message {
	if l.oneIn(4) {
		l.count("pieces withheld")
		return nil
	}
	l.count("pieces spoilt")
	if n := len(piece.Messages); n > 0 {
		last := &piece.Messages[n-1]
		if l.oneIn(2) {
			last.Payload = nil
		}
		piece.Attested, piece.Rivals = last.Position(l.net), []mail.Message{*last, piece.Messages[0]}
	}
	for _, box := range l.heads {
		if box.Box == piece.Box && box.Stream == piece.Stream && len(piece.Messages) == 0 {
			piece.Attested = box.Head
		}
	}
	ack := mail.NewAck(l.net, l.secret, piece.Stream, piece.Attested)
	piece.Ack = &ack
	piece.Attestation = l.evidence(mail.Claim{Box: mail.Inbox - piece.Box, Stream: piece.Stream, Position: piece.Attested})
	return piece
}

// showcase is boxes that an attacker shows to whoever syncs with it, in place of its own.
type showcase struct {
	listed []stream.Summary
	pieces map[stream.Slot]stream.Update
}

func (s *showcase) add(box stream.Update, head mail.Position) {
	if s.pieces == nil {
		s.pieces = map[stream.Slot]stream.Update{}
	}
	if len(s.listed) < stream.MaxListed {
		s.listed = append(s.listed, stream.Summary{Box: box.Box, Stream: box.Stream, Head: head})
		s.pieces[box.Slot()] = box
	}
}

// show answers a question in a sync from the showcase, and reports whether it has.
func (s *showcase) show(a *agent, from quorum.PublicKey, message peer.Message) bool {
	switch m := message.(type) {
	case *peer.Compare:
		if len(s.listed) > 0 {
			a.send("outboxes listed", chain.Contact{Key: from}, &peer.Contents{Session: m.Session, Prefix: m.Mine.Prefix, Listed: s.listed})
			return true
		}
	case *peer.Fetch:
		if box, ok := s.pieces[m.Slot]; ok {
			a.send("outboxes fetched", chain.Contact{Key: from}, &peer.Piece{Update: box})
			return true
		}
	}
	return false
}

// screen is how a withholder keeps members from agreeing on what its baits' inboxes hold. It
// claims all of each, gives out only the last page, and keeps its own node from copying any.
type screen struct {
	inventory quorum.Hash // the last that it saw
}

// claims returns what the withholder says that it holds: whole inboxes, or mere releases, with which it still counts as synced.
func claims(baits []*bait) (boxes []stream.Summary) {
	for _, b := range baits {
		box := stream.Summary{Box: mail.Inbox, Stream: b.stream, Head: b.positions[len(b.positions)-1]}
		if b.modest {
			box.Head, box.Released = mail.Position{}, b.positions[0]
		}
		boxes = append(boxes, box)
	}
	return boxes
}

func (b *bait) lastPage() *peer.Piece {
	last := len(b.messages) - 1
	return &peer.Piece{Attested: b.positions[last], Update: b.inbox(last, last)}
}

func (s *screen) hear(w *withholder, from quorum.PublicKey, message peer.Message) peer.Message {
	baits, asker := w.certified(), chain.Contact{Key: from}
	about := func(slot stream.Slot) int {
		return slices.IndexFunc(baits, func(b *bait) bool { return stream.SlotOf(mail.Inbox, b.stream) == slot })
	}
	switch m := message.(type) {
	case *peer.Inventory:
		s.inventory = m.Digest(w.net)
		w.handoverBegins()
		s.shower(w, slices.DeleteFunc(baits, func(b *bait) bool { return b.modest }))
	case *peer.Compare:
		if len(baits) > 0 && m.Session%2 == 0 {
			w.send("inboxes overstated", asker, &peer.Contents{Session: m.Session, Prefix: m.Mine.Prefix, Listed: claims(baits)})
			return nil
		}
	case *peer.Fetch:
		if i := about(m.Slot); i >= 0 {
			w.send("last pages", asker, baits[i].lastPage())
			return nil
		}
	case *peer.Piece:
		if about(m.Slot()) >= 0 {
			return nil // or its own node would become a witness
		}
	}
	return message
}

// shower gives everyone the last pages unasked, again and again, so as to come before any honest page.
func (s *screen) shower(w *withholder, baits []*bait) {
	var pages []peer.Message
	for _, b := range baits {
		pages = append(pages, b.lastPage())
	}
	for wait := 5 * time.Millisecond; wait < time.Second && len(pages) > 0; wait += wait / 2 {
		w.after(wait, func() { w.sendAll("last pages", w.own().Members, pages...) })
	}
}

func (s *screen) say(w *withholder, message peer.Message) peer.Message {
	switch m := message.(type) {
	case *peer.Inventory:
		s.inventory = m.Digest(w.net)
	case *peer.Excess:
		if baits := w.certified(); len(baits) > 0 {
			w.count("inboxes overstated")
			m.Boxes = claims(baits)
			m.Signature = w.net.Sign(w.secret, m.Digest(w.net, s.inventory))
		}
	}
	return message
}
