package admission

import (
	"net"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/ticket"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

var walletKey = kv.Key(kv.Self, []byte("ticket"))

// wallet is what an applicant must remember.
type wallet struct {
	Ticket *ticket.Ticket
	Place  address.Prefix // that the ticket gives
	Claim  *ticket.Claim  // for the next, once it has been made
}

// Code implements the canonical encoding.
func (w *wallet) Code(c *wire.Coder) {
	wire.Optional(c, &w.Ticket)
	w.Place.Code(c)
	wire.Optional(c, &w.Claim)
}

// Applicant keeps a node supplied with a ticket. It applies for the next in time to have that when the last expires.
type Applicant struct {
	// Resolved is the IPv4 address of the node's endpoint, if that is a name. It may change.
	Resolved netip.Addr

	env    *env.Env
	within address.Prefix
	wallet
	timer env.Timer

	// These are set while it is applying.
	under     quorum.Hash
	rules     *ticket.Rules
	answers   []answer       // for each anchor
	certified *ticket.Ticket // while it gathers proofs
}

// answer is the latest from one anchor.
type answer struct {
	heard, reached time.Time
	section        *address.Prefix // in which the node has a seat
	peer.Dialled
}

// NewApplicant restores a node's ticket. Resolved is the IPv4 address of
// its endpoint, if that is a name. Within is where it takes its place if the network is open.
func NewApplicant(e *env.Env, resolved netip.Addr, within address.Prefix) *Applicant {
	a := &Applicant{env: e, Resolved: resolved, within: within}
	kv.Load(e.Store, walletKey, &a.wallet)
	if a.Ticket != nil && a.Ticket.Node != e.Self.Key || a.Claim != nil && a.Claim.Node != e.Self.Key {
		a.wallet = wallet{} // the store has outlived the key
	}
	return a
}

func (a *Applicant) save() { a.env.Store.Put(walletKey, wire.Encode(&a.wallet)) }

func (a *Applicant) holds() bool { return a.Ticket != nil && a.Ticket.Current(a.env.Net, a.env.Now) }

// founding returns the node's founding ticket, if it has one that is current.
func (a *Applicant) founding() (ticket.Founding, bool) {
	founding, ok := ticket.Founder(a.env.Net, a.env.Self.Key)
	return founding, ok && founding.Current(a.env.Net, a.env.Now)
}

// Entry returns the prefix under which the node may join now, and the ticket to show.
// The ticket is nil if the network is open, or the node joins as a founder.
func (a *Applicant) Entry() (address.Prefix, *ticket.Ticket, bool) {
	if a.Changed(); len(a.env.Net.Latest().Admission) == 0 {
		return a.within, nil, true
	}
	if founding, ok := a.founding(); ok {
		return founding.Place, nil, true
	}
	return a.Place, a.Ticket, a.holds()
}

// Changed tells the part that the network file may have.
func (a *Applicant) Changed() {
	if a.rules == nil || a.under != a.env.Net.LatestID() {
		a.apply()
	}
}

// apply asks every anchor for the next step, again and again, or else sleeps until it is time to.
func (a *Applicant) apply() {
	e, terms := a.env, a.env.Net.Latest()
	rules, _ := ticket.Of(terms)
	if rules == nil || terms.Excludes(wire.Version) {
		a.rules = nil
		return
	}
	if a.holds() && a.Ticket.Expires.Sub(e.Now) > rules.DialBack {
		a.rules = nil
		e.Set(&a.timer, a.Ticket.Expires.Sub(e.Now)-rules.DialBack, a.apply)
		return
	}
	if a.rules == nil || a.under != e.Net.LatestID() {
		a.under, a.rules, a.answers, a.certified = e.Net.LatestID(), rules, make([]answer, len(terms.Anchors)), nil
		e.Log.Info("applying to the anchors for a ticket", "takes", rules.DialBack)
	}
	e.Set(&a.timer, e.Jitter(rules.Every()), a.apply)
	if a.certified != nil && a.certified.Current(e.Net, e.Now) {
		a.ask(&peer.Draw{Ticket: ticket.Ticket{Claim: a.certified.Claim, Certificate: a.certified.Certificate}})
		return
	}
	ip, port, ok := a.endpoint()
	if c := a.Claim; c != nil && (c.IP != ip || !a.certifiable(c)) {
		a.Claim = nil
	}
	if a.certified = nil; ok {
		a.ask(&peer.Apply{IP: ip, Port: port, Claim: a.Claim})
	}
}

// certifiable reports whether enough anchors may yet sign a claim. Another node at this address may have won its slot.
func (a *Applicant) certifiable(c *ticket.Claim) bool {
	if c.Under != a.under || !a.rules.Fresh(a.env.Net, a.env.Now, c) {
		return false
	}
	willing := len(a.answers)
	for _, answer := range a.answers {
		signed := answer.Claim != nil && *answer.Claim == *c
		if a.lately(answer.reached) && !signed && time.Duration(answer.Waits[c.Slot]) > a.rules.DialBack {
			willing--
		}
	}
	return willing >= a.env.Net.Latest().Threshold
}

// ask waits for the disk, so that the node does not forget a claim for which a slot was spent.
func (a *Applicant) ask(m peer.Message) {
	for _, anchor := range a.env.Net.Latest().Contacts() {
		a.env.Promise(anchor, m)
	}
}

// endpoint returns where the anchors are to dial.
func (a *Applicant) endpoint() (ticket.IP, int, bool) {
	host, service, _ := net.SplitHostPort(a.env.Self.Endpoint)
	ip, err := netip.ParseAddr(host)
	if err != nil {
		ip = a.Resolved
	}
	port, err := strconv.ParseUint(service, 10, 16)
	if ip = ip.Unmap(); err != nil || !ip.Is4() {
		return ticket.IP{}, 0, false
	}
	return ip.As4(), int(port), true
}

// seat returns an anchor's number, or -1 if it is none, or is not being asked.
func (a *Applicant) seat(from quorum.PublicKey) int {
	if a.Changed(); a.rules == nil {
		return -1
	}
	return slices.IndexFunc(a.env.Net.Latest().Anchors, func(anchor chain.Anchor) bool { return anchor.Key == from })
}

// Dialled takes an anchor's answer. Nothing is done on one anchor's word.
func (a *Applicant) Dialled(from quorum.PublicKey, m *peer.Dialled) {
	e, seat := a.env, a.seat(from)
	if seat < 0 {
		return
	}
	if len(m.Waits) == 0 {
		a.answers[seat].section = m.Seat
	}
	if a.answers[seat].heard = e.Now; len(m.Waits) != a.rules.Slots || a.certified != nil {
		return
	}
	a.answers[seat].reached, a.answers[seat].Dialled = e.Now, *m
	if a.certified = a.certify(m.Claim); a.certified != nil {
		a.apply()
	} else if slot, wait, ok := a.soonest(); ok && wait == 0 && a.Claim == nil {
		ip, _, _ := a.endpoint()
		a.Claim = new(a.rules.NewClaim(e.Net, e.Now, e.Self.Key, ip, slot))
		a.save()
		a.apply()
	}
}

// Section returns where the node has a seat, if more anchors say so than a ticket can do without.
func (a *Applicant) Section() (address.Prefix, bool) {
	terms, named := a.env.Net.Latest(), map[address.Prefix]int{}
	for _, answer := range a.answers {
		if answer.section == nil {
			continue
		}
		named[*answer.section]++
		if named[*answer.section] > len(terms.Anchors)-terms.Threshold {
			return *answer.section, true
		}
	}
	return address.Prefix{}, false
}

// certify returns a ticket without proofs, if most anchors have signed a claim that outlasts the one in hand.
func (a *Applicant) certify(claim *ticket.Claim) *ticket.Ticket {
	e := a.env
	if claim == nil || claim.Node != e.Self.Key || !claim.Current(e.Net, e.Now) {
		return nil
	}
	if a.holds() && !claim.Expires.After(a.Ticket.Expires) {
		return nil
	}
	if a.Claim != nil && a.Claim.Replaces(*claim) {
		return nil // the anchors that have signed the later claim would not keep this one
	}
	terms, rules := claim.Rules(e.Net, e.Now) // of an earlier revision, if the node has lost its disk since
	if rules == nil {
		return nil
	}
	tally := e.Net.NewTally(terms.Signers(), claim.Digest(e.Net))
	for seat, answer := range a.answers {
		if answer.Claim != nil && *answer.Claim == *claim {
			tally.Add(e.Net.Latest().Anchors[seat].Signer, answer.Signature)
		}
	}
	if certificate, ok := tally.Certificate(terms.Threshold); ok {
		return &ticket.Ticket{Claim: *claim, Certificate: certificate}
	}
	return nil
}

func (a *Applicant) lately(at time.Time) bool { return a.env.Now.Sub(at) <= a.rules.Lapse() }

// soonest returns the slot that most anchors will sign for first, and how long they said that will take.
func (a *Applicant) soonest() (best int, wait time.Duration, ok bool) {
	need := a.env.Net.Latest().Threshold
	var least []peer.Wait
	for slot := range a.rules.Slots {
		var waits []peer.Wait
		for _, answer := range a.answers {
			if a.lately(answer.reached) {
				waits = append(waits, answer.Waits[slot])
			}
		}
		if len(waits) < need {
			return 0, 0, false
		}
		// Of two that are as soon, the better is the one that more anchors have free.
		if slices.Sort(waits); least == nil || slices.Compare(waits[need-1:], least) < 0 {
			best, least = slot, waits[need-1:]
		}
	}
	return best, time.Duration(least[0]), true
}

// Drawn takes an anchor's proofs.
func (a *Applicant) Drawn(from quorum.PublicKey, m *peer.Drawn) {
	e := a.env
	if a.seat(from) < 0 || a.certified == nil {
		return
	}
	if _, rules := a.certified.Rules(e.Net, e.Now); rules == nil || !a.certified.Gather(e.Net, rules, m.Proofs) {
		return
	}
	if place, err := a.certified.Place(e.Net, e.Now); err == nil {
		a.wallet = wallet{Ticket: a.certified, Place: place}
		a.save()
		e.Log.Info("got a ticket", "place", place, "expires", a.Ticket.Expires)
	}
	a.certified = nil
	a.apply()
}

// Progress says what the node holds, and what it is waiting for.
func (a *Applicant) Progress() (p call.Admission) {
	terms := a.env.Net.Latest()
	if a.holds() {
		p.Expires = a.Ticket.Expires
	} else if founding, ok := a.founding(); ok {
		p.Expires = founding.Expires
	}
	if _, err := ticket.Of(terms); err != nil {
		p.Awaits = call.AwaitsUpgrade
	}
	if a.Changed(); a.rules == nil {
		return p
	}
	heard, reached := 0, 0
	for _, answer := range a.answers {
		if a.lately(answer.heard) {
			heard++
		}
		if a.lately(answer.reached) {
			reached++
		}
	}
	_, wait, _ := a.soonest()
	_, _, dialable := a.endpoint()
	p.Anchors, p.Needed, p.Wait = reached, terms.Threshold, wait
	switch {
	case !dialable:
		p.Awaits = call.AwaitsIPv4
	case a.certified != nil:
		p.Awaits, p.Wait = call.AwaitsDraw, 0
	case heard < p.Needed:
		p.Awaits, p.Anchors = call.AwaitsAnchors, heard
	case reached < p.Needed:
		p.Awaits = call.AwaitsDial
	case wait > a.rules.DialBack:
		p.Awaits = call.AwaitsSlot
	default:
		p.Awaits = call.AwaitsTime
	}
	return p
}
