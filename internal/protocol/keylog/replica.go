package keylog

import (
	"cmp"
	"maps"
	"slices"
)

const (
	// MaxClaims is how many new claims are written at once, and so how far they can overrun a mailbox's limit.
	MaxClaims = 512
	// DeletionBatch is how many deletions a full log records at once, since a letter for each would free no room.
	DeletionBatch = 64
)

// Replica is one copy's part in the agreement. It says what to write, and what may leave. One goroutine uses it.
type Replica struct {
	set  *Set
	Term Term // is its own, or zero once a page of it is in doubt

	// These facts are yet to be written.

	Receipts  map[string]Entry
	Deletions map[string]bool
	spent     map[BlockID]Spans // deletions whose keys are no longer known
	marks     map[Mark]bool
}

// NewReplica returns a replica without a term. Its driver merges each page into the set once the mailbox has that.
func NewReplica(set *Set) *Replica {
	return &Replica{
		set: set, Receipts: map[string]Entry{}, Deletions: map[string]bool{},
		spent: map[BlockID]Spans{}, marks: map[Mark]bool{},
	}
}

// Spend makes some deletions due.
func (r *Replica) Spend(blocks []Block) {
	for _, b := range blocks {
		r.spent[b.ID] = r.spent[b.ID].Union(b.Numbers)
	}
}

// OpenTerm takes a term above all that are known. It counts once its opening is written.
func (r *Replica) OpenTerm() {
	newest, _, _ := r.set.Head()
	r.Term = Term{Count: newest.Count + 1}
}

// Leads reports whether its term is the newest that it knows of.
func (r *Replica) Leads() bool {
	newest, _, _ := r.set.Head()
	return r.Term.Count > 0 && r.Term == newest
}

// Pages returns one page or more of some kind. A term that is not yet whole becomes so only with the last.
func (r *Replica) Pages(kind PageKind, c Contents) (pages []Page) {
	_, latest, _ := r.set.Head()
	parts := c.split()
	for i, part := range parts {
		pages = append(pages, Page{Kind: kind, Term: r.Term, Contents: part})
		if kind == Whole && latest != r.Term && i < len(parts)-1 {
			pages[i].Kind = Restating
		}
		if kind == Opening {
			pages[i].Known = r.set.Extent()
		}
	}
	return pages
}

// NoteWritten takes the stream that has the last of those pages, and whether all have arrived.
func (r *Replica) NoteWritten(kind PageKind, stream [8]byte, arrived bool) {
	if kind == Opening {
		r.Term.Stream = stream
	}
	if !arrived || stream != r.Term.Stream {
		r.Term = Term{}
	}
}

// Offer is the claim of a message that is saved and held.
type Offer struct{ Entry }

// withOrder returns the offer's claim.
func (o *Offer) withOrder(order uint64) Entry {
	claim := o.Entry
	if claim.Place != nil && claim.Place.Number() == 1 {
		claim.Place = new(*claim.Place)
		claim.Place.Order = order
	}
	return claim
}

// Verdict is what becomes of an offer.
type Verdict uint8

// The verdicts.
const (
	Undecided Verdict = iota // it is to be offered again
	Granted                  // it is its key's message, and may leave
	Taken                    // its key has another message, or is spent, so it must not leave
)

// judgeEach returns what the log says of each offer. They are in order for each pair.
func (r *Replica) judgeEach(offers []Offer) []Verdict {
	verdicts, later := make([]Verdict, len(offers)), map[Pair]bool{}
	for i, o := range slices.Backward(offers) {
		// A spent key does not say which message it had. But a pair's offers are claimed in order.
		switch e, stage := r.set.Get(o.Key); {
		case stage == Free:
		case stage == Spent && later[o.Pair()], stage != Spent && e.Salt == o.Salt:
			verdicts[i], later[o.Pair()] = Granted, true
		default:
			verdicts[i] = Taken
		}
	}
	return verdicts
}

// Judge is like judgeEach, but the offers behind one that is not granted are undecided.
func (r *Replica) Judge(offers []Offer) []Verdict {
	verdicts, stopped := r.judgeEach(offers), map[Pair]bool{}
	for i, o := range offers {
		if stopped[o.Pair()] {
			verdicts[i] = Undecided
		}
		stopped[o.Pair()] = verdicts[i] != Granted
	}
	return verdicts
}

// JudgeDecided is like Judge, but grants only claims that are decided, given the extent before the last reading.
func (r *Replica) JudgeDecided(offers []Offer, read Extent) []Verdict {
	verdicts, decided := r.Judge(offers), map[Pair]bool{}
	for i, o := range slices.Backward(offers) { // a pair's offers are claimed in order
		decided[o.Pair()] = decided[o.Pair()] || verdicts[i] == Granted && r.set.isDecided(o.Key, read)
		if !decided[o.Pair()] {
			verdicts[i] = Undecided
		}
	}
	return verdicts
}

// NewClaims returns the claims of offers whose keys are free. It leaves out those behind an offer that is taken,
// which will be signed anew.
func (r *Replica) NewClaims(offers []Offer) (c Contents) {
	stopped := map[Pair]bool{}
	_, _, edition := r.set.Head()
	for i, verdict := range r.judgeEach(offers) {
		o := &offers[i]
		stopped[o.Pair()] = stopped[o.Pair()] || verdict == Taken
		if verdict == Undecided && !stopped[o.Pair()] && len(c.Entries) < MaxClaims {
			c.Entries = append(c.Entries, o.withOrder(edition*MaxClaims+uint64(len(c.Entries))+1))
		}
	}
	return c
}

// Facts returns those that are due to be written, and forgets those that the log has.
func (r *Replica) Facts(full bool) (c Contents) {
	for key, e := range r.Receipts {
		if claim, stage := r.set.Get(key); stage >= Arrived {
			delete(r.Receipts, key)
		} else {
			e.Salt = claim.Salt
			c.Entries = append(c.Entries, e)
		}
	}
	// Each stream's are in order, since only some pages may arrive, and claims must lead back from the last.
	slices.SortFunc(c.Entries, compareReceipts)
	maps.DeleteFunc(r.Deletions, func(key string, _ bool) bool {
		_, stage := r.set.Get(key)
		return stage == Spent
	})
	maps.DeleteFunc(r.spent, func(id BlockID, numbers Spans) bool { return r.set.HasSpent(Block{id, numbers}) })
	if !full || len(r.spent)+len(r.Deletions) >= DeletionBatch {
		c.Spent = BlocksOf(slices.Sorted(maps.Keys(r.Deletions)))
		for _, id := range slices.SortedFunc(maps.Keys(r.spent), compareBlockIDs) {
			c.Spent = append(c.Spent, Block{id, r.spent[id]})
		}
	}
	if !full { // the spare writers' room is left to deletions
		c.Marks = r.DueMarks()
	}
	return c
}

// DueMarks returns those that are to be written, and forgets those that the log has.
func (r *Replica) DueMarks() []Mark {
	maps.DeleteFunc(r.marks, func(m Mark, _ bool) bool { return !r.set.Lacks(m) })
	return slices.SortedFunc(maps.Keys(r.marks), compareMarks)
}

func compareBlockIDs(a, b BlockID) int { return slices.Compare(a[:], b[:]) }

func compareReceipts(a, b Entry) int {
	return cmp.Or(cmp.Compare(a.Receipt.Number, b.Receipt.Number), cmp.Compare(a.Key, b.Key))
}
