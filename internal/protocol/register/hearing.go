package register

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/agreement"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/register/entry"
	"github.com/lanternet/lanternet/internal/protocol/timer"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// inquiry is how long an anchor waits for the last of the others, before it votes. Any that remembers a successor
	// shows the entry meanwhile, so anchors whose disks were rolled back do not revive a key that has been replaced.
	inquiry = 1500 * time.Millisecond
	// passOnEvery is how often at most an anchor repeats a request to the others.
	passOnEvery = 2 * time.Second
)

// hearing is the anchors' agreement on the successor of one expired key. Only its votes are on the disk. The rest
// comes back with the members' repeats.
type hearing struct {
	judge
	key       chain.Trusted
	anchors   *chain.Terms
	agreement *agreement.Agreement
	open      map[chain.Ref]*hearing // all of them
	copier    *copier

	claim   *entry.Claim     // that the members have decided, if the anchor has been shown one
	ordered *chain.Statement // a refounding that the operators have signed for
	vouched bool             // they have signed, since the expiry, that the key has stopped
	stall   *stall
	askers  quorum.Seats // members that wait for the outcome

	joined                  quorum.Seats // anchors that have spoken of the key, and have shown no entry
	opened, asked, passedOn time.Time
	timer                   env.Timer
}

func openHearing(j judge, key chain.Trusted, open map[chain.Ref]*hearing, c *copier) *hearing {
	e := j.env
	h := &hearing{judge: j, key: key, anchors: j.registrar(key.Key), open: open, copier: c, opened: e.Now, asked: e.Now}
	h.stall = newStall(e, key, j.atlas.Continued(key))
	signers := h.anchors.Signers()
	var err error
	h.agreement, err = agreement.New(agreement.Config{
		Domain: e.Net.Domain, Key: e.Net.Digest("register-hearing", &key.Ref.ID), Roster: signers, Secret: e.Anchor,
		Generation: binary.BigEndian.Uint64(key.Ref.ID[:]), // so that the anchors share the lead after an outage
		Valid:      h.valid,
	}, j.book.votes(key.Ref))
	if err != nil {
		panic(err) // the votes are the anchor's own, and the store has checksummed them
	}
	h.joined = h.joined.With(signers.Seat(e.Anchor.Public()))
	h.agreement.Hub = 1<<len(signers) - 1 // They are few, so each counts all votes.
	if r := j.book.of(key.Ref); r != nil && r.stage == held && r.Intents != nil {
		h.claim = &r.Claim
	}
	h.passOn()
	return h
}

// request takes a member's request, or one that another anchor has passed on.
func (h *hearing) request(from quorum.PublicKey, m *peer.Register) {
	h.heard(from)
	if seat := h.key.Roster.Seat(from); seat >= 0 {
		h.askers = h.askers.With(seat)
	}
	if h.claim == nil && m.Claim != nil && h.sound(h.key, m.Claim) {
		h.claim, h.passedOn = m.Claim, time.Time{}
	}
	if news := h.stall.add(m.Stalled, m.Census); news {
		h.tell(&peer.Register{Key: h.key.Ref, Stalled: m.Stalled}) // or liars could keep the anchors' lists apart
	}
	_, fellow := h.anchors.AnchorAt(from)
	repeat := h.claim != nil && !fellow && h.env.Now.Sub(h.passedOn) >= passOnEvery
	if repeat || h.passedOn.IsZero() {
		h.passOn()
	}
	h.drive()
}

func (h *hearing) ballot(from quorum.PublicKey, m *agreement.Message) {
	if anchor, listed := h.anchors.AnchorAt(from); listed {
		h.heard(from)
		h.agreement.Receive(h.env.Now, anchor.Signer, m)
	}
	h.drive()
}

func (h *hearing) order(refounding *chain.Statement) {
	h.asked, h.ordered = h.env.Now, refounding
	h.drive()
}

func (h *hearing) heard(node quorum.PublicKey) {
	h.asked = h.env.Now
	if anchor, listed := h.anchors.AnchorAt(node); listed {
		h.joined = h.joined.With(h.anchors.Signers().Seat(anchor.Signer))
	}
}

// passOn brings the other anchors into the hearing, with the entries that they may need to know the keys.
func (h *hearing) passOn() {
	h.passedOn = h.env.Now
	maker, _ := h.book.maker(h.key.Ref)
	grounds := []*record{maker, h.book.of(h.key.Ref)}
	if h.claim != nil && h.claim.Yield != nil {
		grounds = append(grounds, h.book.of(h.claim.Yield.Parent.Ref(h.env.Net)))
	}
	for _, r := range grounds {
		if last := r.lastEntry(); last != nil {
			h.tell(&peer.Entered{Entry: *last})
		}
	}
	h.tell(&peer.Register{Key: h.key.Ref, Claim: h.claim})
}

func (h *hearing) tell(m peer.Message) {
	for _, anchor := range h.anchors.Contacts() {
		if anchor.Key != h.env.Self.Key {
			h.env.Send(anchor, m)
		}
	}
}

// inquired reports whether the other anchors have had the chance to show a successor.
func (h *hearing) inquired() bool {
	return h.joined.Len() == len(h.anchors.Anchors) || h.env.Now.Sub(h.opened) >= inquiry
}

// remembers reports whether no entry of the key can be hidden from this anchor by restored disks, or a person says so.
// Otherwise anchors that have restarted could be a quorum with one that was away, and refound the key a second time.
func (h *hearing) remembers() bool {
	made := timer.Later(h.key.Birth, h.key.Refounded).Add(-h.env.Net.Params.Skew)
	return h.vouched || h.joined.Len() == len(h.anchors.Anchors) || h.copier.since(h.env.Self.Key, h.anchors).Before(made)
}

// proposal returns what this anchor would have decided now, or nil. The members' own choice comes first.
func (h *hearing) proposal() *entry.Claim {
	if h.claim != nil {
		return h.claim
	}
	refounding := h.ordered
	if refounding == nil && h.remembers() {
		refounding = h.stall.propose()
	}
	if refounding == nil || !h.allows(h.key, refounding) {
		return nil
	}
	return &entry.Claim{Succession: entry.Succession{Parent: *h.key.Key, Statement: *refounding}}
}

// valid judges a value that has no quorum of prevotes yet.
func (h *hearing) valid(_ time.Time, value []byte) bool {
	n, claim := h.env.Net, new(entry.Claim)
	if !h.inquired() || wire.Decode(value, claim) != nil || claim.Parent.Ref(n) != h.key.Ref {
		return false
	}
	if _, err := claim.Children(n); err != nil {
		return false
	}
	statement := &claim.Statement
	switch {
	case statement.Kind == chain.Refound:
		ordered := h.ordered != nil && h.ordered.Digest(n) == statement.Digest(n)
		return h.allows(h.key, statement) && (ordered || h.remembers() && h.stall.warrants(statement))
	case h.claim != nil && slices.Equal(wire.Encode(h.claim), value):
		return h.allows(h.key, statement) // The rest has been checked.
	}
	return h.sound(h.key, claim)
}

// drive takes the agreement a step on. It closes a hearing in which nobody has spoken for long. A decision does not
// close it: a late ballot would reopen it, and its greeting would reopen the others' for ever.
func (h *hearing) drive() {
	e, a := h.env, h.agreement
	idleAt := h.asked.Add(2 * entry.Patience(e.Net))
	if !e.Now.Before(idleAt) || h.registrar(h.key.Key) == nil || h.book.later(h.key) != nil {
		h.close()
		return
	}
	if _, decided := a.Decision(); !decided && h.inquired() {
		h.propose()
	}
	out := a.Flush(e.Now)
	if out.Record != nil {
		h.book.putVotes(h.key.Ref, out.Record)
	}
	for _, send := range out.Sends {
		for seat := range send.To.All() {
			e.Promise(h.anchors.Anchors[seat].Contact, &peer.RegisterBallot{Key: h.key.Ref, Message: *send.Message})
		}
	}
	if value, decided := a.Decision(); decided {
		h.decide(value)
	}
	wakeAt := idleAt
	for _, at := range []time.Time{out.WakeAt, h.opened.Add(inquiry), h.stall.dueAt()} {
		if at.After(e.Now) {
			wakeAt = timer.Earlier(wakeAt, at)
		}
	}
	if a.Wanted() && h.proposal() != nil && h.inquired() {
		wakeAt = e.Now // The flush has begun this anchor's turn.
	}
	e.Set(&h.timer, wakeAt.Sub(e.Now), h.drive)
}

func (h *hearing) propose() {
	claim := h.proposal()
	if claim == nil {
		return
	}
	h.agreement.Wake(h.env.Now)
	if h.agreement.Wanted() {
		h.agreement.Propose(h.env.Now, wire.Encode(claim))
	}
}

// decide records the outcome, in the same turn as the votes.
func (h *hearing) decide(value []byte) {
	if r := h.book.of(h.key.Ref); r != nil && r.stage == final {
		return
	}
	r := &record{stage: final}
	if err := wire.Decode(value, &r.Claim); err != nil || r.Parent.Ref(h.env.Net) != h.key.Ref {
		h.env.Log.Error("the anchors decided on an impossible successor", "key", h.key.Ref, "err", err)
		return
	}
	h.env.Log.Info("the register gives an expired key its successor", "key", h.key.Ref, "kind", r.Statement.Kind)
	h.keep(r)
	h.conclude(r)
}

// conclude answers the members that wait. The anchor trusts the parents, so that it can accept the link when that comes.
func (h *hearing) conclude(r *record) {
	h.atlas.TakeOrdered(new(r.Parent))
	if r.Yield != nil {
		h.atlas.TakeOrdered(new(r.Yield.Parent))
	}
	for _, member := range h.key.Roster.Members(h.askers) {
		h.answer(member, r)
	}
}

func (h *hearing) close() {
	h.env.Stop(&h.timer)
	delete(h.open, h.key.Ref)
}
