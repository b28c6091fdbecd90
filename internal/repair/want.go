package repair

import (
	"bytes"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/allowance"
	"github.com/lanternet/lanternet/internal/atlas"
	"github.com/lanternet/lanternet/internal/peer"
	"github.com/lanternet/lanternet/internal/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// An inbox may be any length, so it is fetched in pages, from the end.
	pageBytes = 128 << 10
	// An outbox is bounded by its window, and comes whole.
	outboxBytes = 3 * mail.WindowBytes
)

// want is a box in which some peers say that they are ahead.
type want struct {
	slot   stream.Slot
	claims []*claim

	source   *session // the one it is queued with or asked of
	queuedAt time.Time
	sentAt   time.Time

	// While a long inbox is being fetched, all from low up to top is staged.
	top, low mail.Position
	evidence stream.Evidence
}

type claim struct {
	// The summary is shared with the want's other claims that say the same, as nearly all do.
	*stream.Summary
	session  *session
	blocking bool // the session waits for it; a mere release is not worth waiting for
	tried    bool
}

// covers reports whether a box holds everything that a summary could have signed for.
func (r *Repair) covers(e *stream.Entry, s *stream.Summary) bool {
	if s.Box == mail.Inbox {
		return e.Head.Number >= s.Head.Number
	}
	return e.Forked || (!s.Forked && (s.Head.Number <= e.Released.Number || r.ledger.Holds(e, s.Head)))
}

func (r *Repair) claim(s *session, slot stream.Slot, summary *stream.Summary) {
	e := r.ledger.Get(summary.Box, summary.Stream)
	if r.lapsed(s.goal) && summary.Attested().Number > e.Attested().Number {
		return
	}
	c := &claim{session: s, blocking: !r.covers(e, summary)}
	if !c.blocking && (summary.Released.Number <= e.Released.Number || len(s.queue) >= maxClaims) {
		return
	}
	w, ok := r.wants[slot]
	if !ok {
		w = &want{slot: slot}
		r.wants[slot] = w
	}
	if slices.ContainsFunc(w.claims, func(old *claim) bool { return old.session == s }) {
		return // only a liar lists a box twice, and weighing thousands of claims would take minutes
	}
	c.Summary = w.share(summary)
	wasWitnessed := w.witnessed(c.Attested())
	w.claims = append(w.claims, c)
	if c.blocking {
		s.claims++
	}
	if !wasWitnessed && w.witnessed(c.Attested()) {
		w.retry()
	}
	r.assign(w)
}

// share returns a copy of a summary, or the one that an earlier claim has.
func (w *want) share(summary *stream.Summary) *stream.Summary {
	for _, c := range w.claims {
		if *c.Summary == *summary {
			return c.Summary
		}
	}
	return new(*summary)
}

// lapsed reports whether neither a goal's roster nor evidence from its time can be
// believed any more. What is passed over comes with the handover to a live key.
func (r *Repair) lapsed(g *Goal) bool { return !g.Handover && !r.atlas.Live(g.From.Key) }

// witnessed reports whether more than a third of some roster report a mark.
func (w *want) witnessed(mark mail.Position) bool {
	for _, judge := range w.claims {
		roster := judge.session.goal.From.Roster
		var seats quorum.Seats
		for _, c := range w.claims {
			if c.session.goal == judge.session.goal && c.Attested() == mark {
				seats = seats.With(roster.Seat(c.session.peer.Key))
			}
		}
		if seats.Len() >= roster.Witnesses() {
			return true
		}
		if len(w.claims) < roster.Witnesses() {
			break
		}
	}
	return false
}

func (w *want) retry() {
	for _, c := range w.claims {
		c.tried = c.tried && !c.blocking
	}
}

func (w *want) untried() bool {
	return slices.ContainsFunc(w.claims, func(c *claim) bool { return !c.tried })
}

// assign queues a want with a peer that has not been tried for it yet.
func (r *Repair) assign(w *want) {
	if w.source != nil {
		return
	}
	var best *claim
	for _, c := range w.claims {
		if !c.tried && (best == nil || c.session.idle < best.session.idle) {
			best = c
		}
	}
	if best != nil {
		best.tried, w.source, w.queuedAt = true, best.session, r.env.Now
		w.source.queue = append(w.source.queue, w)
	}
}

func (r *Repair) pump(s *session) {
	for len(s.queue) > 0 && s.fetched < maxFetched {
		w := s.queue[0]
		s.queue = s.queue[1:]
		i := slices.IndexFunc(w.claims, func(c *claim) bool { return c.session == s })
		if w.source != s || !w.sentAt.IsZero() {
			continue
		}
		if i < 0 {
			r.free(w)
			r.touched = append(r.touched, w.slot)
			continue
		}
		c := w.claims[i]
		e := r.ledger.Get(c.Box, c.Stream)
		fetch := &peer.Fetch{Slot: w.slot, After: e.Head.Number, Last: math.MaxUint64}
		switch {
		case !c.blocking:
			fetch.Last = 0
		case w.top.Number > 0:
			fetch.Last = w.low.Number
		case c.Box == mail.Outbox && c.Head.Number <= e.Head.Number:
			fetch.After = e.Released.Number // the chains part somewhere
		}
		s.fetched, w.sentAt = s.fetched+1, r.env.Now
		r.env.Send(s.peer, fetch)
	}
}

func (r *Repair) free(w *want) {
	if !w.sentAt.IsZero() {
		w.source.fetched--
	}
	w.source, w.sentAt = nil, time.Time{}
}

// Fetch answers a peer.
func (r *Repair) Fetch(from quorum.PublicKey, m *peer.Fetch) {
	e, ok := r.ledger.At(m.Slot)
	if !ok || !r.trust.Kin(from, m.Slot.Prefix(chain.MaxDepth)) {
		return
	}
	piece := &peer.Piece{Update: stream.Update{Box: e.Box, Stream: e.Stream, Evidence: e.Evidence}, Attested: e.Attested()}
	if e.Box == mail.Inbox {
		piece.Messages = r.ledger.Last(e, m.After, m.Last, pageBytes)
	} else {
		piece.Messages = r.ledger.First(e, m.After, m.Last, outboxBytes)
	}
	r.env.Send(chain.Contact{Key: from}, piece)
}

// Piece takes what a peer sent.
func (r *Repair) Piece(from quorum.PublicKey, m *peer.Piece) {
	r.curb()
	w, ok := r.wants[m.Slot()]
	if !ok {
		return
	}
	i := slices.IndexFunc(w.claims, func(c *claim) bool { return c.session.peer.Key == from })
	if i < 0 {
		return
	}
	s, before := w.claims[i].session, r.ledger.Get(m.Box, m.Stream)
	var progress bool
	if w.top.Number > 0 {
		progress = r.stage(w, s, m)
	} else {
		progress = r.take(w, s, m, before)
	}
	if progress || r.ledger.Get(m.Box, m.Stream).Summary != before.Summary {
		s.idle = 0
		w.retry()
	}
	if source := w.source; source != nil && source.peer.Key == from {
		r.free(w)
		defer r.advance(source)
	}
	r.settle(w)
}

// take applies a piece, and reports whether it began to stage a long inbox.
func (r *Repair) take(w *want, s *session, m *peer.Piece, e *stream.Entry) (staging bool) {
	var attested mail.Position
	if m.Attested.Number > e.Attested().Number && r.believe(w, s, m) {
		attested = m.Attested
	}
	update, before := m.Update, e
	unwelcome := m.Box == mail.Outbox && s.goal.optional && r.book.Spent(allowance.Account{})
	if unwelcome {
		update.Messages = nil
	}
	e, err := r.ledger.Apply(&update, attested)
	r.book.Charge(allowance.Account{}, before, e)
	switch {
	case unwelcome:
		r.ledger.Reconcile(e, m.Messages) // a fork makes room
		r.drop(w, func(c *claim) bool { return c.session.goal.optional })
	case err == nil:
	case m.Box == mail.Inbox && len(m.Messages) > 0:
		if low := r.ledger.Stage(&m.Update, attested); low != attested {
			w.top, w.low, w.evidence = attested, low, m.Evidence
			return true
		}
	case m.Box == mail.Outbox && r.ledger.Reconcile(e, m.Messages):
		// Their chain is a dead branch, or the stream is now known to be forked.
		r.drop(w, func(c *claim) bool { return c.session.peer.Key == s.peer.Key && !c.Forked && !c.session.binding })
	}
	return false
}

// believe judges the mark that a piece needs the far end's word for. Older
// evidence is not needed: what dates from before the key was born, all of its
// activated members hold, and so more than a third report it.
func (r *Repair) believe(w *want, s *session, m *peer.Piece) bool {
	if r.lapsed(s.goal) {
		return false
	}
	if w.witnessed(m.Attested) {
		return true
	}
	if !m.FromFarEnd() || m.Attestation.Position != m.Attested {
		return false
	}
	err := r.atlas.Attested(m.Attestation, s.goal.From.Birth)
	if atlas.Missing(err) {
		r.trust.Await(m.Attestation.Key, s.peer.Key, func() {
			w.retry()
			r.touched = append(r.touched, w.slot)
		})
	} else if errors.Is(err, chain.ErrRetired) && s.goal.Handover && s.idle >= idleBeats/2 {
		// Redelivery would normally have come by now, but a forked stream is never certified again.
		r.trust.Recall(m.Attestation.Key, s.goal.From.Birth)
	}
	return err == nil
}

// stage takes the next page of a long inbox. Only a later mark starts it
// again, and never a useless page, or a liar could keep it from ever ending.
func (r *Repair) stage(w *want, s *session, m *peer.Piece) (progress bool) {
	low := r.ledger.Stage(&m.Update, w.low)
	progress, w.low = low != w.low, low
	e := r.ledger.Get(m.Box, m.Stream)
	if low.Number <= e.Head.Number || (m.Ack != nil && low.Number <= m.Ack.Position.Number) {
		whole := &stream.Update{Box: m.Box, Stream: m.Stream, Evidence: w.evidence}
		whole.Ack = m.Ack
		e, _ = r.ledger.Apply(whole, w.top) // a false acknowledgement leaves the gap as it was
	}
	switch {
	case e.Head.Number >= w.top.Number:
		w.top, w.low, w.evidence = mail.Position{}, mail.Position{}, stream.Evidence{}
	case !progress && m.Attested.Number > w.top.Number && r.believe(w, s, m):
		// The peer has moved on, and may have dropped what is missing.
		w.top, w.low, w.evidence = m.Attested, m.Attested, m.Evidence
		return true
	}
	return progress
}

func (r *Repair) drop(w *want, gone func(*claim) bool) {
	var freed []*session
	w.claims = slices.DeleteFunc(w.claims, func(c *claim) bool {
		if !gone(c) {
			return false
		}
		if c.blocking {
			c.session.claims--
			c.session.idle = 0
			freed = append(freed, c.session)
		}
		return true
	})
	for _, s := range freed {
		r.advance(s)
	}
}

// settle drops the claims that are met or abandoned, and goes on with the rest.
func (r *Repair) settle(w *want) {
	if len(w.claims) > 0 {
		e := r.ledger.Get(w.claims[0].Box, w.claims[0].Stream)
		r.drop(w, func(c *claim) bool {
			if r.sessions[c.session.id] != c.session {
				return true
			}
			if c.blocking {
				return r.covers(e, c.Summary)
			}
			return c.Released.Number <= e.Released.Number || (c.tried && w.source != c.session)
		})
	}
	source := w.source
	if source != nil && (len(w.claims) == 0 || r.sessions[source.id] != source) {
		r.free(w)
		r.advance(source)
	}
	if len(w.claims) == 0 {
		if r.wants[w.slot] == w {
			delete(r.wants, w.slot)
		}
		return
	}
	if r.assign(w); w.source != nil {
		r.advance(w.source)
	}
}

// review gives up on fetches that take too long, and lets every peer be tried again.
func (r *Repair) review() {
	for _, slot := range slices.SortedFunc(maps.Keys(r.wants), func(a, b stream.Slot) int { return bytes.Compare(a[:], b[:]) }) {
		w, ok := r.wants[slot]
		if !ok {
			continue
		}
		if source := w.source; source != nil && source.idle >= 2 && (w.sentAt.IsZero() || r.env.Now.Sub(w.sentAt) >= beat) {
			r.free(w)
		}
		if w.sentAt.IsZero() && r.env.Now.Sub(w.queuedAt) >= beat && w.untried() {
			r.free(w) // a liar's queue may be as long as it likes
		}
		if w.source == nil && !w.untried() {
			w.retry()
		}
		if !w.sentAt.IsZero() && r.env.Now.Sub(w.sentAt) >= 3*beat {
			r.free(w)
		}
		r.settle(w)
	}
}

// Touched tells the part that a box has changed.
func (r *Repair) Touched(slot stream.Slot, before *stream.Entry) {
	r.stock.remember(slot, before)
	if _, ok := r.wants[slot]; ok {
		r.touched = append(r.touched, slot)
	}
}

// Flush settles the boxes that have changed.
func (r *Repair) Flush() {
	for len(r.touched) > 0 {
		slot := r.touched[0]
		r.touched = r.touched[1:]
		if w, ok := r.wants[slot]; ok {
			r.settle(w)
		}
	}
}
