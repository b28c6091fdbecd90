package repair

import (
	"errors"
	"slices"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/allowance"
	"github.com/lanternet/lanternet/internal/protocol/merkle"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/space"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/internal/protocol/table"
	"github.com/lanternet/lanternet/mail"
)

// The reasons for which a record is not taken.
var (
	errUnproved  = errors.New("a record's evidence is missing or false")
	errLapsed    = errors.New("a record's evidence is under a key that has expired")
	errDisputed  = errors.New("a record holds mail that the node lacks, behind a receipt that it cannot yet believe")
	errUncovered = errors.New("a record is not covered")
	errOverfull  = errors.New("an outbox holds more than any member would")
	errUnwelcome = errors.New("there is no room for a record")
	errForgotten = errors.New("the section has forgotten an inbox")
	// errLacking is no refusal: the want waits for something from the source.
	errLacking = errors.New("something is yet to come")
)

// importer does with each record that differs what its copy is for. It alone writes copied records to the ledger.
type importer struct {
	*view
	book  *allowance.Book
	space *space.Accounts

	evidence evidenceChecker
	states   *States
	arbiter  *Arbiter
	orphans  *Orphans
}

// want is a record in which a copy's tree differs from the one that it starts from: an entry of the table, or else a
// box.
type want struct {
	entry            *chain.TableEntry
	slot             stream.Slot
	from, to         *stream.Record
	forgotten        bool // it is an offered inbox, which the ledger lacks and may have forgotten
	proved           bool
	ranked           bool          // its top rank has been found to be its sender's
	cursorsChecked   bool          // and its cursors to be its recipient's
	shown            *peer.Piece   // the source's evidence, not yet judged, and the bodies that came with it
	next             mail.Position // the latest body that may be missing
	given            peer.Piece    // what came unasked, until it has been tried
	sought           bool          // evidence has been, among what is at hand
	petitioned       bool          // the section has been, for the key behind that
	unanswered       *peer.Want    // what a trusted copy has asked for, until some of that comes
	needsMark        bool
	needsRivals      bool
	needsCertificate bool
}

func (w *want) awaitsKey() bool { return w.entry != nil || w.shown != nil }

func (im *importer) parse(c *Copy, differences []merkle.Difference) (wants []*want, err error) {
	for _, d := range differences {
		if e, ok := table.Parse(d.Key, d.To); ok {
			wants = append(wants, &want{entry: &e})
			continue
		}
		if table.Owns(d.Key) && len(d.To) == 0 {
			continue
		}
		if stream.InHorizon(d.Key) {
			if err := c.checkHorizon(d); err != nil {
				return nil, err
			}
			continue
		}
		w := &want{slot: stream.SlotAt(d.Key)}
		var ok bool
		w.from, _ = stream.ParseRecord(d.Key, d.From)
		w.to, ok = stream.ParseRecord(d.Key, d.To)
		if !ok || !c.Scope.Contains(w.slot) {
			return nil, merkle.ErrMalformed
		}
		if c.Stale && w.to.Empty() {
			continue
		}
		if c.Stale {
			w.from = im.live(w).Record()
		}
		if c.bestEffort() && w.to.Forked {
			w.to.Head = w.to.Certain() // its other messages count against no allowance, and no promise needs them
		}
		switch { // a doubt has no evidence, so a member takes another's only where it may have had it itself
		case c.bestEffort() || c.Stale:
			w.to.Doubt = stream.Sure
		case c.Purpose == CatchUp && w.to.Doubt != stream.Sure:
			w.to.Doubt = stream.Suspected
		}
		if c.Stale {
			trimToOwed(w.to, w.from)
			w.forgotten = w.to.Box == mail.Inbox && im.ledger.Forgotten(mail.Inbox, w.to.Stream)
		}
		w.next = w.to.Head
		if piece, ok := c.given[w.slot]; ok {
			w.given = *piece
		}
		wants = append(wants, w)
	}
	return wants, nil
}

// trimToOwed leaves of a record from under an earlier key what may have been promised, in a form that this key can
// prove.
func trimToOwed(record, own *stream.Record) {
	if record.Box == mail.Outbox {
		// The section will certify the accepted messages again, on their sender's signature.
		record.Head, record.Certified, record.Forked = record.Certain(), mail.Position{}, false
	} else if record.Unverified && orphaned(&record.Summary, &own.Summary) {
		record.Head, record.Unverified, record.Verified = record.Verified, false, mail.Position{} // the rest may be forged
	}
}

// lacksMail reports whether a want is for an inbox with unread mail beyond what the ledger has.
func (im *importer) lacksMail(w *want) bool {
	return w.entry == nil && orphaned(&w.to.Summary, &im.live(w).Summary)
}

// settle does with a record what the copy is for, or leaves it among the copy's wants.
func (im *importer) settle(c *Copy, w *want) error {
	if c.Purpose == Scan {
		im.passOver(w)
		return nil
	}
	if w.unanswered != nil {
		c.wants = append(c.wants, w)
		return nil
	}
	err := im.try(c, w)
	if (c.Purpose == CatchUp || c.Stale) && (errors.Is(err, errLapsed) || errors.Is(err, errDisputed)) && im.leaveOutRelease(w) {
		err = im.try(c, w)
	}
	if c.Purpose == CatchUp && (errors.Is(err, errLapsed) || errors.Is(err, errDisputed)) {
		im.passOver(w)
	}
	if errors.Is(err, errLacking) {
		c.wants = append(c.wants, w)
		return nil
	}
	return err
}

func (im *importer) try(c *Copy, w *want) error {
	if w.entry != nil {
		return im.tryEntry(c, w)
	}
	live := im.live(w)
	switch {
	case !c.trusted() && im.ledger.Closure.Refuses(live) != nil:
		return c.tryClosed()
	case (c.joins() || c.Purpose == Report) && im.arbiter.overfull(w.to, 0), (c.Purpose == Proposal || c.Purpose == Cover) && im.arbiter.overfull(w.to, closingRuns):
		return errOverfull
	case w.forgotten && (!im.lacksMail(w) || im.orphans.leaves(w)):
		return errForgotten // whatever its evidence, which is therefore not fetched
	case c.Stale && im.lacksMail(w) && w.to.Head.Number <= live.Head.Number:
		return errLapsed // the inbox has it or a rival as unverified, and only the source can say which to keep
	case c.joins() && im.ledger.Records.Covers(live.Record(), w.to):
		return nil
	case !c.trusted() && !im.evidence.topSigned(w, live):
		return errUnproved
	case !c.trusted() && !im.evidence.liftSigned(w, live):
		return errUnproved
	case !c.trusted() && !im.evidence.cursorsSigned(w, live):
		return errUnproved
	case c.Purpose == Cover && im.arbiter.votersScales(w.slot).Keeps(w.from, w.to):
		return nil
	case c.Purpose == Report && !c.Thorough && !w.to.Certifies().IsDrop() && !im.ledger.Records.Adds(w.from, w.to):
		return im.evidence.checkAck(w, live) // which is all that a union may take from it
	case c.Purpose == Cover && (w.from.Empty() || w.to.Box == mail.Inbox && !c.Thorough):
		return errUncovered
	case c.Purpose == AntiEntropy && im.unwelcome(live, w.to), c.Purpose == Precopy && im.lacksRoom(live, w.to):
		return errUnwelcome
	}
	if err := im.evidence.prove(c, w, live); err != nil {
		return err
	}
	if err := im.gather(c, w); err != nil {
		return err
	}
	return im.use(c, w, live)
}

// unwelcome reports whether a record needs room that there is not: on the disk, or in the allowance for all syncs.
func (im *importer) unwelcome(live *stream.Entry, record *stream.Record) bool {
	spent := record.Box == mail.Outbox && grows(live, record) && im.book.Spent(allowance.Account{}, len(im.atlas.Own().Roster))
	return spent || im.lacksRoom(live, record)
}

func (im *importer) lacksRoom(live *stream.Entry, record *stream.Record) bool {
	if record.Box == mail.Inbox {
		return grows(live, record) && im.space.InboxesClosed()
	}
	return live.Empty() && !im.space.MayHold(record.Stream.Sender) || grows(live, record) && im.space.DiskSpent
}

func grows(live *stream.Entry, record *stream.Record) bool {
	return record.Held() > 0 && record.Head.Number > live.Head.Number
}

// gather makes sure that a record's bodies are on the disk.
func (im *importer) gather(c *Copy, w *want) error {
	if w.shown != nil {
		w.next, w.shown = im.ledger.Stage(w.to, w.next, w.shown.Messages), nil
	}
	if run := w.given.Messages; len(run) > 0 {
		w.given.Messages = nil
		missing, _ := im.ledger.Records.Lacks(w.to, w.to.Head, !c.joins())
		if held := w.to.Head.Number - missing.Number; missing.Number > 0 && held < uint64(len(run)) {
			im.ledger.Stage(w.to, missing, run[held:])
			c.weight += allowance.Weigh(run[held:])
		}
	}
	// A sweep or a release may have taken some of those that came first, so the last look is from the head.
	for _, from := range slices.Compact([]mail.Position{w.next, w.to.Head}) {
		missing, err := im.ledger.Records.Lacks(w.to, from, !c.joins())
		if err != nil {
			return err
		}
		if missing.Number > 0 {
			w.next = missing
			return errLacking
		}
	}
	if im.ledger.Records.Strays(w.to) {
		return errUnproved
	}
	return nil
}

// use acts on a record whose evidence and bodies are all there.
func (im *importer) use(c *Copy, w *want, live *stream.Entry) error {
	absent := w.to.Empty() && live.Box == mail.Outbox && live.Stream.Epoch() > 0
	if c.Purpose == Adopt && absent && im.adoptAbsence(c, w, live) {
		return nil
	}
	switch {
	case c.Purpose == Cover && c.Thorough:
		c.unkept = append(c.unkept, w.slot)
	case c.Purpose == Cover:
		return errUncovered
	case c.Purpose == Proposal:
		return im.arbiter.review(c, w)
	case c.Purpose == AntiEntropy && im.book.Throttle.Imposed() && !im.book.Throttle.Admits(im.env.Now, c.source().Key, im.states.weighRecord(w.to, live.Record())):
		return errUnwelcome
	case c.joins(), c.Purpose == Adopt && im.survives(live, w.to):
		joined := im.ledger.Records.Join(im.joinable(c, live), w.to)
		if err := im.noteUnverified(c, live, joined); err != nil {
			return err
		}
		if c.Purpose == Adopt {
			im.inherit(joined, w.to, live)
		} else {
			im.settleDoubt(joined)
		}
		if c.Purpose == Adopt && quarantined(w.to) {
			if err := im.orphans.setAside(live, w.to); err != nil {
				return err
			}
		}
		im.ledger.Set(w.slot, joined)
		im.book.Charge(allowance.Account{}, live, im.live(w))
	case c.Purpose == Adopt:
		if err := im.orphans.setAside(live, w.to); err != nil {
			return err
		}
		record := *w.to
		im.inherit(&record, w.to, live)
		im.ledger.Set(w.slot, &record)
	case c.Purpose == Mirror:
		// What was mirrored before has no evidence. This is from before a split, and the other half has yet to take it.
		if live.Attestation != nil {
			if err := im.orphans.setAside(live, w.to); err != nil {
				return err
			}
		}
		im.ledger.Set(w.slot, w.to)
	}
	return nil
}

// survives reports whether what a box holds beyond a new root is evidence under the new key too.
// Its messages always are, since their signatures do not age. What was mirrored from a sibling may have no evidence at
// all.
func (im *importer) survives(live *stream.Entry, root *stream.Record) bool {
	if live.Forked && !root.Forked && len(live.Rivals) == 0 {
		return false
	}
	if ack := live.Ack; ack != nil && !sameAck(ack, root.Ack) {
		if ack.Dropped && !im.dropSurvives(live, root) || !ack.Dropped && ack.Check(im.env.Net) != nil {
			return false
		}
	}
	if !signedOrKnown(im.env.Net, live.Record(), root.Cursors) {
		return false
	}
	if own := live.Record(); im.provisional(own) && destroys(im.ledger, own, root) {
		return false
	}
	return !live.Beyond(&root.Summary) || !live.Unverified && live.Attestation != nil && im.atlas.Admits(live.Attestation) == nil
}

// request says what a want lacks.
func (im *importer) request(w *want) peer.Want {
	if w.unanswered != nil {
		return *w.unanswered
	}
	request := peer.Want{Slot: w.slot, End: w.next, After: w.to.Released.Number, Rivals: w.needsRivals && !w.proved}
	switch live := im.live(w); {
	case live.Head.Number < w.next.Number:
		request.After = max(request.After, live.Head.Number)
	case w.next.Number > live.Released.Number && im.ledger.Holds(live, w.next) && !w.proved:
		request.After = w.next.Number // only the evidence is lacking
	}
	if w.needsMark && !w.proved {
		request.Mark = w.to.Attested()
	}
	if !w.proved && im.evidence.lacksCertificate(w) {
		request.Certified = w.to.Certifies()
	}
	return request
}

// receive takes the answer to that. Bodies are stored only once the record is proved.
func (im *importer) receive(w *want, piece *peer.Piece) gains {
	w.unanswered = nil
	if !w.proved {
		w.shown = piece
		return gains{bytes: weight(piece), whole: 1}
	}
	asked := im.request(w)
	w.next = im.ledger.Stage(w.to, w.next, piece.Messages)
	staged := peer.Piece{Messages: piece.Messages[:asked.End.Number-w.next.Number]}
	got := gains{bytes: weight(&staged)}
	if w.next.Number <= asked.After || len(staged.Messages) == stream.MaxRun {
		got.whole = 1
	}
	return got
}
