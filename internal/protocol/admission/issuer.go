// Package admission is how a node gets a ticket, how an anchor gives one, and how a section checks it. Package ticket has the rules.
//
//	Applicant                       each anchor's Issuer
//	Apply                   ->      dials back, for some hours
//	                        <-      Dialled: how long is left
//	Apply(claim)            ->      dials back, and spends the slot
//	                        <-      Dialled: its signature
//	Draw(most signatures)   ->      has most anchors keep them
//	                        <-      Drawn: its VRF proofs
//
// The node then knocks at the section that the proofs name, whose members' Doors check them.
package admission

import (
	"bytes"
	"net/netip"
	"slices"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/ticket"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// maxDialling bounds the applications that wait for a dial. The oldest makes way, since a real one takes a moment.
	maxDialling = 1024
	// sweepEach is how many accounts are looked over for each that is written, so that idle ones go faster than new ones come.
	sweepEach = 2
)

// Issuer is an anchor's part. It has no timer once it has caught up: applicants say when they are to be dialled.
type Issuer struct {
	env      *env.Env
	dialling []application
	swept    []byte // the key of the last account that was looked over
	holders  holders
	register

	under   quorum.Hash // the revision that the rest is for
	rules   *ticket.Rules
	secrets ticket.Secrets // nil unless that revision has tickets, and names this anchor
	// opened are its secrets for the revisions of the claims that it has been asked to draw.
	opened map[quorum.Hash]ticket.Secrets
}

type application struct {
	chain.Contact
	*peer.Apply
}

// NewIssuer returns the part, which does nothing unless the node is an anchor.
func NewIssuer(e *env.Env) *Issuer { return &Issuer{env: e, opened: map[quorum.Hash]ticket.Secrets{}} }

func accountKey(ip ticket.IP) []byte { return kv.Key(kv.Accounts, ip[:]) }

// serving reports whether this node issues tickets now.
func (s *Issuer) serving() bool { return s.named() && (s.sure || s.makesDo) }

// named reports whether the latest revision has this node issue tickets.
func (s *Issuer) named() bool {
	n := s.env.Net
	if s.env.Anchor != nil && s.under != n.LatestID() {
		s.under, s.secrets = n.LatestID(), nil
		s.rules, _ = ticket.Of(n.Latest())
		if seat := n.Latest().Signers().Seat(s.env.Anchor.Public()); seat >= 0 && s.rules != nil {
			var err error
			if s.secrets, err = s.rules.Open(seat, s.env.Anchor); err != nil {
				s.env.Log.Error("this anchor cannot issue tickets: the network file needs a revision that deals new keys", "err", err)
			}
		}
	}
	return s.secrets != nil && !n.Latest().Expired(s.env.Now)
}

// secretsFor returns this anchor's secrets for a claim, or nil. A node that has lost its disk may have paid under an earlier revision.
func (s *Issuer) secretsFor(claim *ticket.Claim) ticket.Secrets {
	if _, tried := s.opened[claim.Under]; !tried {
		terms, rules := claim.Rules(s.env.Net, s.env.Now)
		if rules == nil {
			return nil
		}
		if seat := terms.Signers().Seat(s.env.Anchor.Public()); seat >= 0 {
			s.opened[claim.Under], _ = rules.Open(seat, s.env.Anchor)
		}
	}
	return s.opened[claim.Under]
}

// Apply has an applicant dialled back. If one of the sections' keys seats it, it is told which.
func (s *Issuer) Apply(from quorum.PublicKey, m *peer.Apply, heads ...chain.Trusted) {
	if !s.named() || (m.Claim != nil && (m.Claim.Node != from || m.Claim.IP != m.IP)) {
		return
	}
	contact := chain.Contact{Key: from, Endpoint: netip.AddrPortFrom(netip.AddrFrom4(m.IP), uint16(m.Port)).String()}
	s.dialling = slices.DeleteFunc(s.dialling, func(a application) bool { return a.Key == from })
	s.dialling = append(s.dialling[max(0, len(s.dialling)+1-maxDialling):], application{contact, m})
	answer := new(peer.Dialled)
	if i := slices.IndexFunc(heads, func(key chain.Trusted) bool { return key.Roster.Has(from) }); i >= 0 {
		answer.Seat = &heads[i].Prefix
	}
	s.env.Send(chain.Contact{Key: from}, answer)
	if from == s.env.Self.Key {
		s.Reached(contact) // a node cannot dial itself, and the other anchors will
	} else {
		s.env.Probes = append(s.env.Probes, contact)
	}
}

// Reached credits the address at which an applicant has answered, and tells it how things stand.
func (s *Issuer) Reached(contact chain.Contact) {
	i := slices.IndexFunc(s.dialling, func(a application) bool { return a.Contact == contact })
	if i < 0 || !s.named() {
		return
	}
	m, e, limits := s.dialling[i].Apply, s.env, s.rules.Limits
	s.dialling = slices.Delete(s.dialling, i, i+1)
	s.sweep()
	var account ticket.Account
	key := accountKey(m.IP)
	kv.Load(e.Store, key, &account)
	if account.Answered(limits, chain.Millis(e.Now)); m.Claim != nil && s.serving() {
		account.Spend(e.Net, limits, e.Now, *m.Claim)
	}
	e.Store.Put(key, wire.Encode(&account))
	answer := new(peer.Dialled)
	for slot := range limits.Slots {
		wait := account.Wait(limits, e.Now, slot, contact.Key)
		if !s.serving() {
			wait = max(wait, limits.Every()) // A claim that too few sign still costs its hours.
		}
		answer.Waits = append(answer.Waits, peer.Wait(wait))
	}
	claim, paid := account.Paid(contact.Key)
	if held, ok := s.held(contact.Key); ok && held.Issued.After(claim.Issued) {
		claim, paid = held, true // another address paid for it
	}
	if !paid {
		e.Send(contact, answer)
		return
	}
	answer.Claim, answer.Signature = &claim, e.Net.Sign(e.Anchor, claim.Digest(e.Net))
	e.Promise(contact, answer)
}

// sweep looks over the next few accounts, round and round, and deletes those that are idle.
func (s *Issuer) sweep() {
	first := kv.Key(kv.Accounts)
	from, seen := first, 0
	if s.swept != nil {
		from = kv.Beyond(s.swept)
	}
	var idle [][]byte
	s.swept = nil
	s.env.Store.Scan(from, kv.Beyond(first), func(key, value []byte) bool {
		var account ticket.Account
		if wire.Decode(value, &account) == nil && account.Idle(s.rules.Limits, s.env.Now) {
			idle = append(idle, bytes.Clone(key))
		}
		if seen++; seen == sweepEach {
			s.swept = bytes.Clone(key)
		}
		return seen < sweepEach
	})
	for _, key := range idle {
		s.env.Store.Delete(key)
	}
	if s.swept == nil {
		s.holders.forgetExpired(s.env.Now)
	}
}
