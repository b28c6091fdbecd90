package admission

import (
	"bytes"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/ticket"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// An anchor may come back with an old or an empty disk, and cannot take another's word for which slots are taken: a hostile one could invent that.
// But it can take a certificate. So no place is drawn until most anchors keep the claim's certificate, each of which keeps one for a slot at a time.
// An anchor that has started copies the others' certificates before it issues anything, until no majority can hide among
// those that it has not copied, itself and one that is hostile. No timer ends that wait. But if all that it hears are in doubt too, as at a network's start
// or after a power cut, a majority will do, or one dead anchor would stop the rest. It goes on asking the others.

const (
	// maxDrawing bounds the claims that wait for other anchors to keep them. The oldest makes way, and its node asks again.
	maxDrawing = 1024
	// pageAccounts are looked through for one page of certificates.
	pageAccounts = 512
	// askEvery is how often a page is asked for again, and patience is how long that goes on before the operator is told.
	askEvery, patience = 2 * time.Second, 30 * time.Second
)

// register is an anchor's dealings with the others.
type register struct {
	sure    bool
	makesDo bool // it issues tickets though it is not sure
	without []quorum.PublicKey

	// These are for catching up.
	session uint64
	began   time.Time
	from    map[quorum.PublicKey]ticket.IP // where each anchor's next page begins
	copied  []quorum.PublicKey
	alone   bool // one of those was sure, and so the doubt is this anchor's own
	logged  int  // how many it waited for when that was last logged
	timer   env.Timer

	drawing []drawing
}

// drawing is a certified claim, and the anchors that keep it.
type drawing struct {
	ticket.Ticket
	keepers []quorum.PublicKey
}

// Intact takes the driver's word that the disk lacks nothing.
func (s *Issuer) Intact() { s.sure = true }

// GoWithout takes the operator's word that some anchors are not to be waited for.
func (s *Issuer) GoWithout(anchors []quorum.PublicKey) { s.without = anchors }

// others returns the other anchors.
func (s *Issuer) others() []chain.Contact {
	return slices.DeleteFunc(s.env.Net.Latest().Contacts(), func(anchor chain.Contact) bool { return anchor.Key == s.env.Self.Key })
}

// fellow reports whether a node is another anchor, and this one has to answer it.
func (s *Issuer) fellow(node quorum.PublicKey) (chain.Contact, bool) {
	if s.named() {
		for _, anchor := range s.others() {
			if anchor.Key == node {
				return anchor, true
			}
		}
	}
	return chain.Contact{}, false
}

// Awaited returns the anchors that keep this one from issuing tickets.
func (s *Issuer) Awaited() []chain.Contact {
	if !s.named() || s.serving() {
		return nil
	}
	return s.unheard()
}

func (s *Issuer) unheard() []chain.Contact {
	return slices.DeleteFunc(s.others(), func(anchor chain.Contact) bool {
		return slices.Contains(s.copied, anchor.Key) || slices.Contains(s.without, anchor.Key)
	})
}

// Changed tells the part that the network file may have.
func (s *Issuer) Changed() {
	if !s.sure && !s.timer.Running() && s.named() {
		s.session, s.began, s.from, s.copied = s.env.Rand.Uint64(), s.env.Now, map[quorum.PublicKey]ticket.IP{}, nil
		s.catchUp()
	}
}

// catchUp asks for the next page of each anchor that has yet to be copied, again and again.
func (s *Issuer) catchUp() {
	if s.assure(); s.sure || !s.named() {
		return
	}
	awaited, pause := s.Awaited(), askEvery
	if s.makesDo {
		pause = patience
	}
	for _, anchor := range s.unheard() {
		s.env.Send(anchor, &peer.AskTickets{Session: s.session, From: s.from[anchor.Key]})
	}
	if s.env.Now.Sub(s.began) >= patience && len(awaited) > 0 && len(awaited) != s.logged {
		s.logged = len(awaited)
		s.env.Log.Warn("this anchor's disk may be an old one, so it issues no tickets until it has heard from other anchors; see `lanternet status`", "anchors", awaited)
	}
	s.env.Set(&s.timer, pause, s.catchUp)
}

func (s *Issuer) assure() {
	const itselfAndOneHostile = 2
	if !s.named() {
		return
	}
	unheard, threshold := len(s.unheard()), s.env.Net.Latest().Threshold
	s.sure = s.sure || unheard == 0 || unheard+itselfAndOneHostile < threshold
	s.makesDo = s.makesDo || !s.alone && len(s.copied)+1 >= threshold
}

// AskTickets gives another anchor a page of the certificates that this one keeps.
func (s *Issuer) AskTickets(from quorum.PublicKey, m *peer.AskTickets) {
	anchor, ok := s.fellow(from)
	if !ok {
		return
	}
	page, seen := &peer.Tickets{AskTickets: *m, Sure: s.sure, Under: s.under}, 0
	s.env.Store.Scan(accountKey(m.From), kv.Beyond(kv.Key(kv.Accounts)), func(key, value []byte) bool {
		if seen++; seen > pageAccounts || len(page.Tickets) >= peer.PageTickets {
			page.Next = ticket.IP(key[len(key)-len(page.Next):])
			return false
		}
		var account ticket.Account
		if wire.Decode(value, &account) == nil {
			page.Tickets = append(page.Tickets, account.Kept...)
		}
		return true
	})
	s.env.Send(anchor, page)
}

// Tickets takes a page, and asks for the next.
func (s *Issuer) Tickets(from quorum.PublicKey, m *peer.Tickets) {
	anchor, ok := s.fellow(from)
	if !ok || s.sure || s.from == nil || m.AskTickets != (peer.AskTickets{Session: s.session, From: s.from[from]}) || slices.Contains(s.copied, from) {
		return
	}
	// It cannot check those of a revision that it has yet to hear of, and must not go on without them. The page will be asked for again.
	// But if it has the sender's latest, any other is a rival's, of which it will never hear.
	if !s.env.Net.Knows(m.Under) && slices.ContainsFunc(m.Tickets, func(t ticket.Ticket) bool { return !s.env.Net.Knows(t.Under) }) {
		return
	}
	for _, t := range m.Tickets {
		s.keep(t)
	}
	if bytes.Compare(m.Next[:], m.From[:]) <= 0 {
		s.copied, s.alone = append(s.copied, from), s.alone || m.Sure
		s.assure()
		return
	}
	s.from[from] = m.Next
	s.env.Send(anchor, &peer.AskTickets{Session: s.session, From: m.Next})
}

// keep writes down a claim's certificate, and reports whether it is good and the only one for its slot.
func (s *Issuer) keep(t ticket.Ticket) bool {
	var account ticket.Account
	kv.Load(s.env.Store, accountKey(t.IP), &account)
	if account.Keeps(t.Claim) {
		return true
	}
	if !account.Keep(s.env.Net, s.env.Now, t) {
		return false
	}
	s.env.Store.Put(accountKey(t.IP), wire.Encode(&account))
	s.index().add(t.Claim)
	return true
}

// Draw gives the holder of a certified claim this anchor's proofs, once most anchors keep that claim.
func (s *Issuer) Draw(from quorum.PublicKey, m *peer.Draw) {
	if !s.serving() || m.Node != from {
		return
	}
	secrets := s.secretsFor(&m.Claim)
	if secrets == nil {
		return
	}
	drawn, err := secrets.Draw(s.env.Net, s.env.Now, m.Ticket)
	if err != nil {
		s.env.Reject("claim", err)
		return
	}
	if !s.keep(m.Ticket) {
		return
	}
	s.drawing = slices.DeleteFunc(s.drawing, func(d drawing) bool { return d.Node == from })
	s.drawing = append(s.drawing[max(0, len(s.drawing)+1-maxDrawing):], drawing{Ticket: drawn})
	for _, anchor := range s.others() {
		s.env.Promise(anchor, &peer.Keep{Ticket: ticket.Ticket{Claim: m.Claim, Certificate: m.Certificate}})
	}
	s.count(s.env.Self.Key, m.Claim)
}

// Keep tells another anchor that this one keeps a claim, if it can.
func (s *Issuer) Keep(from quorum.PublicKey, m *peer.Keep) {
	if anchor, ok := s.fellow(from); ok && s.serving() && s.keep(m.Ticket) {
		s.env.Promise(anchor, &peer.Kept{Claim: m.Claim})
	}
}

// Kept takes another anchor's word that it keeps a claim.
func (s *Issuer) Kept(from quorum.PublicKey, m *peer.Kept) {
	if _, ok := s.fellow(from); ok {
		s.count(from, m.Claim)
	}
}

func (s *Issuer) count(keeper quorum.PublicKey, claim ticket.Claim) {
	i := slices.IndexFunc(s.drawing, func(d drawing) bool { return d.Claim == claim })
	if i < 0 || slices.Contains(s.drawing[i].keepers, keeper) {
		return
	}
	d := &s.drawing[i]
	if d.keepers = append(d.keepers, keeper); len(d.keepers) >= s.env.Net.Latest().Threshold {
		s.env.Promise(chain.Contact{Key: claim.Node}, &peer.Drawn{Ticket: d.Ticket})
		s.drawing = slices.Delete(s.drawing, i, i+1)
	}
}
