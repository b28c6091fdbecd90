package repair

import (
	"cmp"
	"errors"
	"slices"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/allowance"
	"github.com/lanternet/lanternet/internal/protocol/merkle"
	"github.com/lanternet/lanternet/internal/protocol/peer"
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
	// errLacking is no refusal: the want waits for something from the source.
	errLacking = errors.New("something is yet to come")
)

// want is a record in which a copy's tree differs from the one that it starts from: an entry of the table, or else a box.
type want struct {
	entry            *chain.TableEntry
	slot             stream.Slot
	from, to         *stream.Record
	proved           bool
	ranked           bool          // its top rank has been found to be its sender's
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

func (r *Repair) parse(c *Copy, differences []merkle.Difference) (wants []*want, err error) {
	for _, d := range differences {
		if e, ok := table.Parse(d.Key, d.To); ok {
			wants = append(wants, &want{entry: &e})
			continue
		}
		if table.Owns(d.Key) && len(d.To) == 0 {
			continue
		}
		if d.Key == stream.HorizonKey {
			if err := c.checkHorizon(d.To); err != nil {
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
			w.from = r.live(w).Record()
		}
		if c.mends() && w.to.Forked {
			w.to.Head = w.to.Certain() // its other messages count against no allowance, and no promise needs them
		}
		switch { // a doubt has no evidence, so a member takes another's only where it may have had it itself
		case c.mends() || c.Stale:
			w.to.Doubt = stream.Sure
		case c.Purpose == CatchUp && w.to.Doubt != stream.Sure:
			w.to.Doubt = stream.Suspected
		}
		if c.Stale {
			trimToOwed(w.to, w.from)
		}
		w.next = w.to.Head
		if piece, ok := c.given[w.slot]; ok {
			w.given = *piece
		}
		wants = append(wants, w)
	}
	return wants, nil
}

// trimToOwed leaves of a record from under an earlier key what may have been promised, in a form that this key can prove.
func trimToOwed(record, own *stream.Record) {
	if record.Box == mail.Outbox {
		// The section will certify the accepted messages again, on their sender's signature.
		record.Head, record.Certified, record.Forked = record.Certain(), mail.Position{}, false
	} else if record.Hearsay && orphaned(&record.Summary, &own.Summary) {
		record.Head, record.Hearsay, record.Firsthand = record.Firsthand, false, mail.Position{} // the rest may be forged
	}
}

// live returns what the ledger holds in a want's slot now.
func (r *Repair) live(w *want) *stream.Entry {
	if e, ok := r.ledger.At(w.slot); ok {
		return e
	}
	return &stream.Entry{Summary: stream.Summary{Box: w.to.Box, Stream: w.to.Stream}}
}

// lacksMail reports whether a want is for an inbox with unread mail beyond what the ledger has.
func (r *Repair) lacksMail(w *want) bool {
	return w.entry == nil && orphaned(&w.to.Summary, &r.live(w).Summary)
}

// settle does with a record what the copy is for, or leaves it among the copy's wants.
func (r *Repair) settle(c *Copy, w *want) error {
	if c.Purpose == Scan {
		r.passOver(w)
		return nil
	}
	if w.unanswered != nil {
		c.wants = append(c.wants, w)
		return nil
	}
	err := r.try(c, w)
	if (c.Purpose == CatchUp || c.Stale) && (errors.Is(err, errLapsed) || errors.Is(err, errDisputed)) && r.leaveOutRelease(w) {
		err = r.try(c, w)
	}
	if c.Purpose == CatchUp && (errors.Is(err, errLapsed) || errors.Is(err, errDisputed)) {
		r.passOver(w)
	}
	if errors.Is(err, errLacking) {
		c.wants = append(c.wants, w)
		return nil
	}
	return err
}

func (r *Repair) try(c *Copy, w *want) error {
	if w.entry != nil {
		return r.tryEntry(c, w)
	}
	live := r.live(w)
	switch {
	case !c.trusted() && r.ledger.Closure.Refuses(live) != nil:
		return c.tryClosed()
	case (c.joins() || c.Purpose == Report) && r.overfull(w.to, 0), (c.Purpose == Proposal || c.Purpose == Cover) && r.overfull(w.to, closingRuns):
		return errOverfull
	case c.Stale && r.lacksMail(w) && w.to.Head.Number <= live.Head.Number:
		return errLapsed // the inbox has it or a rival as hearsay, and only the source can say which to keep
	case c.joins() && r.ledger.Records.Covers(live.Record(), w.to):
		return nil
	case !c.trusted() && !r.topSigned(w, live):
		return errUnproved
	case c.Purpose == Cover && r.votersScales(w.slot).Keeps(w.from, w.to):
		return nil
	case c.Purpose == Report && !c.Thorough && !r.ledger.Records.Adds(w.from, w.to):
		return r.checkAck(w, live) // which is all that a union may take from it
	case c.Purpose == Cover && (w.from.Empty() || w.to.Box == mail.Inbox && !c.Thorough):
		return errUncovered
	case c.Purpose == Mend && r.unwelcome(live, w.to), c.Purpose == Precopy && r.lacksRoom(live, w.to):
		return errUnwelcome
	}
	if err := r.prove(c, w, live); err != nil {
		return err
	}
	if err := r.gather(c, w); err != nil {
		return err
	}
	return r.use(c, w, live)
}

// unwelcome reports whether a record needs room that there is not: on the disk, or in the allowance for all syncs.
func (r *Repair) unwelcome(live *stream.Entry, record *stream.Record) bool {
	spent := record.Box == mail.Outbox && grows(live, record) && r.book.Spent(allowance.Account{}, len(r.atlas.Own().Roster))
	return spent || r.lacksRoom(live, record)
}

func (r *Repair) lacksRoom(live *stream.Entry, record *stream.Record) bool {
	if record.Box == mail.Inbox {
		return grows(live, record) && r.space.InboxesClosed()
	}
	return live.Empty() && !r.space.MayHold(record.Stream.Sender) || grows(live, record) && r.space.DiskSpent
}

func grows(live *stream.Entry, record *stream.Record) bool {
	return record.Held() > 0 && record.Head.Number > live.Head.Number
}

// prove checks the evidence for a record's marks. A mark needs none if the key's root has it, or if this node has checked it before.
func (r *Repair) prove(c *Copy, w *want, live *stream.Entry) error {
	// A state may take a report's receipt back only if that has lapsed, so only then does a voter need to see it.
	takenBack := c.Thorough && w.to.Held() == 0 && w.to.Released.Number > w.from.Released.Number
	if c.trusted() || c.Purpose == Cover && w.to.Box == mail.Outbox && !takenBack {
		w.proved = true
		return nil
	}
	// A source can hold back the bodies until a sweep has taken the evidence, and a mark without that could not be copied from here.
	w.proved = w.proved && r.hasEvidence(w)
	if w.proved {
		return nil
	}
	root, err := r.rooted(w)
	if err != nil {
		return err
	}
	known := []*stream.Record{root, w.from, live.Record()}
	mark := w.to.Attested()
	w.needsMark = mark.Number > 0 && !slices.ContainsFunc(known, func(k *stream.Record) bool { return k.Attested() == mark })
	w.needsMark = w.needsMark && (!c.joins() || w.to.Beyond(&live.Summary))
	w.needsRivals = w.to.Forked && !slices.ContainsFunc(known, func(k *stream.Record) bool { return k.Forked })
	w.needsCertificate = r.needsCertificate(c, w, live, known)
	if err := r.proveCertified(c, w); err != nil {
		return err
	}
	if r.lacksRivals(w) || w.needsMark && !r.atHand(c, w) {
		if err := r.judge(c, w); err != nil {
			return err
		}
	}
	if err := r.checkAck(w, live); err != nil {
		return err
	}
	w.proved = true
	return nil
}

// hasEvidence reports whether the ledger has all the evidence that a want needs.
func (r *Repair) hasEvidence(w *want) bool {
	if r.lacksCertificate(w) {
		return false
	}
	if !w.needsMark && !w.needsRivals {
		return true
	}
	kept := r.ledger.Records.Evidence(w.slot, w.to.Attested(), w.to.Forked)
	return (kept.Attestation != nil || !w.needsMark) && (len(kept.Rivals) > 0 || !w.needsRivals)
}

// rooted returns what the root of the section's key has in a want's slot.
func (r *Repair) rooted(w *want) (*stream.Record, error) {
	value, err := r.trees.Get(r.atlas.Own().Root, stream.KeyOf(w.slot))
	root, _ := stream.ParseRecord(stream.KeyOf(w.slot), value)
	return root, err
}

// checkAck checks a record's acknowledgement. One that the root has counts even if a captured sibling forged it.
func (r *Repair) checkAck(w *want, live *stream.Entry) error {
	if ack := w.to.Ack; ack == nil || sameAck(ack, live.Ack) || ack.Check(r.env.Net) == nil {
		return nil
	}
	if root, _ := r.rooted(w); !sameAck(w.to.Ack, root.Ack) {
		return errUnproved
	}
	return nil
}

// topSigned reports whether a record's top rank is its sender's. One that the root has counts, as an acknowledgement does.
func (r *Repair) topSigned(w *want, live *stream.Entry) bool {
	w.ranked = w.ranked || w.to.Top == live.Top || r.ledger.Signatures.TopSigned(w.to.Stream, w.to.Top)
	if w.ranked {
		return true
	}
	root, _ := r.rooted(w)
	return w.to.Top == root.Top
}

func sameAck(a, b *mail.Ack) bool { return a != nil && b != nil && a.Equal(b) }

// atHand reports whether a mark is proved without a Fetch, by what came unasked or what an earlier
// copy has kept. If that does not count, it says nothing against the source, which may have better.
func (r *Repair) atHand(c *Copy, w *want) bool {
	if w.sought {
		return false
	}
	w.sought = true
	a := cmp.Or(w.given.Attestation, r.ledger.Records.Evidence(w.slot, w.to.Attested(), false).Attestation)
	if a == nil || r.admit(c, w, a) != nil {
		return false
	}
	r.ledger.Records.KeepEvidence(w.slot, stream.Evidence{Attestation: a})
	return true
}

// lacksRivals reports whether a fork has yet to be proved, by this copy or an earlier one.
func (r *Repair) lacksRivals(w *want) bool {
	return w.needsRivals && len(r.ledger.Records.Evidence(w.slot, mail.Position{}, true).Rivals) == 0
}

// judge checks and keeps the evidence that the source has shown.
func (r *Repair) judge(c *Copy, w *want) error {
	if w.shown == nil {
		return errLacking
	}
	if r.lacksRivals(w) {
		if !stream.Rivals(r.env.Net, w.to.Stream, w.shown.Rivals) {
			return errUnproved
		}
		r.ledger.Records.KeepEvidence(w.slot, stream.Evidence{Rivals: w.shown.Rivals})
	}
	if !w.needsMark {
		return nil
	}
	evidence := stream.Evidence{Attestation: w.shown.Attestation}
	if err := r.admit(c, w, evidence.Attestation); err != nil {
		w.shown = &peer.Piece{Evidence: evidence} // it may wait long for a key, and its messages would keep their whole frame in memory
		return err
	}
	r.ledger.Records.KeepEvidence(w.slot, evidence)
	return nil
}

func (r *Repair) admit(c *Copy, w *want, a *mail.Attestation) error {
	update := stream.Update{Box: w.to.Box, Stream: w.to.Stream, Evidence: stream.Evidence{Attestation: a}}
	if !update.FromFarEnd() || a.Position != w.to.Attested() {
		return errUnproved
	}
	err := r.atlas.Admits(a)
	if errors.Is(err, table.ErrUnlisted) {
		if c.Stale && w.petitioned {
			return errLapsed // the key may have expired, and the copy will be made again in any case
		}
		if c.Stale {
			w.petitioned = true
			r.trust.Readmit(a.Key, c.source().Key)
		}
		return errLacking
	}
	if err != nil || !r.lapsed(c, a) {
		return err
	}
	return r.weighLapsed(c, w)
}

// lapsed reports whether evidence is too old for a copy that changes the ledger. Only a promise justifies trusting a key that has
// expired: a node that is catching up may have signed for the mail, and will report it even if the section's own key has expired too.
// It takes an inbox's as hearsay. A receipt would erase mail, and has to be weighed first.
func (r *Repair) lapsed(c *Copy, evidence *mail.Attestation) bool {
	careful := c.mends() || c.Purpose == CatchUp && evidence.Box == mail.Inbox
	return careful && !r.atlas.Table.Fresh(evidence.Key, r.env.Now)
}

// gather makes sure that a record's bodies are on the disk.
func (r *Repair) gather(c *Copy, w *want) error {
	if w.shown != nil {
		w.next, w.shown = r.ledger.Stage(w.to, w.next, w.shown.Messages), nil
	}
	if run := w.given.Messages; len(run) > 0 {
		w.given.Messages = nil
		missing, _ := r.ledger.Records.Lacks(w.to, w.to.Head, !c.joins())
		if held := w.to.Head.Number - missing.Number; missing.Number > 0 && held < uint64(len(run)) {
			r.ledger.Stage(w.to, missing, run[held:])
			c.weight += allowance.Weigh(run[held:])
		}
	}
	// A sweep or a release may have taken some of those that came first, so the last look is from the head.
	for _, from := range slices.Compact([]mail.Position{w.next, w.to.Head}) {
		missing, err := r.ledger.Records.Lacks(w.to, from, !c.joins())
		if err != nil {
			return err
		}
		if missing.Number > 0 {
			w.next = missing
			return errLacking
		}
	}
	if r.ledger.Records.Strays(w.to) {
		return errUnproved
	}
	return nil
}

// use acts on a record whose evidence and bodies are all there.
func (r *Repair) use(c *Copy, w *want, live *stream.Entry) error {
	absent := w.to.Empty() && live.Box == mail.Outbox && live.Stream.Epoch() > 0
	if c.Purpose == Adopt && absent && r.adoptAbsence(c, w, live) {
		return nil
	}
	switch {
	case c.Purpose == Cover && c.Thorough:
		c.unkept = append(c.unkept, w.slot)
	case c.Purpose == Cover:
		return errUncovered
	case c.Purpose == Proposal:
		return r.review(c, w)
	case c.Purpose == Mend && r.book.Throttle.Imposed() && !r.book.Throttle.Admits(r.env.Now, c.source().Key, r.weighRecord(w.to, live.Record())):
		return errUnwelcome
	case c.joins(), c.Purpose == Adopt && r.survives(live, w.to):
		joined := r.ledger.Records.Join(r.joinable(c, live), w.to)
		if err := r.noteHearsay(c, live, joined); err != nil {
			return err
		}
		if c.Purpose == Adopt {
			r.inherit(joined, w.to, live)
		} else {
			r.settleDoubt(joined)
		}
		if c.Purpose == Adopt && quarantined(w.to) {
			if err := r.orphan(live, w.to); err != nil {
				return err
			}
		}
		r.ledger.Set(w.slot, joined)
		r.book.Charge(allowance.Account{}, live, r.live(w))
	case c.Purpose == Adopt:
		if err := r.orphan(live, w.to); err != nil {
			return err
		}
		record := *w.to
		r.inherit(&record, w.to, live)
		r.ledger.Set(w.slot, &record)
	case c.Purpose == Mirror:
		// What was mirrored before has no evidence. This is from before a split, and the other half has yet to take it.
		if live.Attestation != nil {
			if err := r.orphan(live, w.to); err != nil {
				return err
			}
		}
		r.ledger.Set(w.slot, w.to)
	}
	return nil
}

// survives reports whether what a box holds beyond a new root is evidence under the new key too.
// Its messages always are, since their signatures do not age. What was mirrored from a sibling may have no evidence at all.
func (r *Repair) survives(live *stream.Entry, root *stream.Record) bool {
	if live.Forked && !root.Forked && len(live.Rivals) == 0 {
		return false
	}
	if live.Ack != nil && !sameAck(live.Ack, root.Ack) && live.Ack.Check(r.env.Net) != nil {
		return false
	}
	if own := live.Record(); r.provisional(own) && destroys(r.ledger, own, root) {
		return false
	}
	return !live.Beyond(&root.Summary) || !live.Hearsay && live.Attestation != nil && r.atlas.Admits(live.Attestation) == nil
}

// request says what a want lacks.
func (r *Repair) request(w *want) peer.Want {
	if w.unanswered != nil {
		return *w.unanswered
	}
	request := peer.Want{Slot: w.slot, End: w.next, After: w.to.Released.Number, Rivals: w.needsRivals && !w.proved}
	switch live := r.live(w); {
	case live.Head.Number < w.next.Number:
		request.After = max(request.After, live.Head.Number)
	case w.next.Number > live.Released.Number && r.ledger.Holds(live, w.next) && !w.proved:
		request.After = w.next.Number // only the evidence is lacking
	}
	if w.needsMark && !w.proved {
		request.Mark = w.to.Attested()
	}
	if !w.proved && r.lacksCertificate(w) {
		request.Certified = w.to.Certified
	}
	return request
}

// receive takes the answer to that. Bodies are stored only once the record is proved.
func (r *Repair) receive(w *want, piece *peer.Piece) haul {
	w.unanswered = nil
	if !w.proved {
		w.shown = piece
		return haul{bytes: weight(piece), whole: 1}
	}
	asked := r.request(w)
	w.next = r.ledger.Stage(w.to, w.next, piece.Messages)
	staged := peer.Piece{Messages: piece.Messages[:asked.End.Number-w.next.Number]}
	got := haul{bytes: weight(&staged)}
	if w.next.Number <= asked.After || len(staged.Messages) == stream.MaxRun {
		got.whole = 1
	}
	return got
}
