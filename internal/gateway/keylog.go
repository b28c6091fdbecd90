package gateway

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternet/lanternet/mail"
)

// A gateway's disk may be old, and copies of it may run at once. So the network keeps its keys too, as unread mail
// of an identity that follows from its secret. The copies agree there on one signed message for each key.
//
// The agreement is Paxos, with the mailbox as the acceptors. No clock has a part in it.
//
//  1. A copy opens a term above all that it knows, and reads the log.
//  2. It writes the claims that count again in its own term, which makes the term whole and all earlier terms void.
//  3. It writes new claims, and reads the log. If no later term has been opened, those claims are decided.
//
// Whoever opens a later term after that reading finds the claims, and carries them on. A gateway that has no
// rival takes the first two steps once. Receipts and deletions need no term, since nothing undoes them.
//
// A full log may have no room for step 2. Its claims are then decided by a reading alone: see keySet.isDecided.

const (
	// LeastMailbox is what a log needs to be cleaned before it is full. A node refuses a lower setting.
	LeastMailbox = 4 * leastCleaned
	// The log is cleaned while it is larger than leastCleaned + slack × what it says. A step takes an eighth.
	leastCleaned, slack = 128 << 10, 3
	// maxCleaned bounds a step, since new messages wait for it.
	maxCleaned = 4 << 20
	// maxStreams is well within the 256 over which a client's count of missed letters is exact.
	maxStreams = 64
	// maxClaims is how many new claims are written at once, and so how far they can overrun a mailbox's limit.
	maxClaims = 512
	// A full log records deletions only deletionBatch at a time, since a letter for each would free no room.
	deletionBatch = 64
	// A copy that loses its term waits for up to backoff × the time of its attempt, which counts as at most maxAttempt.
	backoff, maxAttempt = 6, 2 * time.Second
)

var errDeposed = errors.New("another copy of the gateway has opened a later term")

// keyLog is one copy's part in that agreement. One goroutine uses it.
type keyLog struct {
	*logMailbox
	term term // its own, or zero once a page of it is in doubt
	// These facts are yet to be written.
	receipts  map[string]entry
	deletions map[string]bool
	marks     map[answerMark]bool

	rolledBack atomic.Bool // a client has found letters lost since restore last looked; any goroutine may set this
	rollback   rollbackState
}

func newKeyLog(log *slog.Logger) *keyLog {
	m := &logMailbox{keys: newKeySet(), room: make(chan struct{}, 1), log: log, heads: map[mail.Stream]uint64{}}
	m.former, m.letters = formerUses{}, newLetterList()
	return &keyLog{logMailbox: m, receipts: map[string]entry{}, deletions: map[string]bool{}, marks: map[answerMark]bool{}}
}

// offer is the claim of a message that is saved and held.
type offer struct{ entry }

// withOrder returns the offer's claim.
func (o *offer) withOrder(order uint64) entry {
	claim := o.entry
	if claim.Place != nil && claim.Place.first() == 1 {
		claim.Place = new(*claim.Place)
		claim.Place.Order = order
	}
	return claim
}

// verdict is what becomes of an offer.
type verdict uint8

const (
	undecided verdict = iota // it is to be offered again
	granted                  // it is its key's message, and may leave
	taken                    // its key has another message, or is spent, so it must not leave
)

// judgeEach returns what the log says of each offer. They are in order for each pair.
func (l *keyLog) judgeEach(offers []offer) []verdict {
	verdicts, later := make([]verdict, len(offers)), map[pair]bool{}
	for i, o := range slices.Backward(offers) {
		// A spent key does not say which message it had. But a pair's offers are claimed in order.
		switch e, stage := l.keys.get(o.Key); {
		case stage == free:
		case stage == spent && later[o.pair()], stage != spent && e.Salt == o.Salt:
			verdicts[i], later[o.pair()] = granted, true
		default:
			verdicts[i] = taken
		}
	}
	return verdicts
}

// judge is like judgeEach, but the offers behind one that is not granted are undecided.
func (l *keyLog) judge(offers []offer) []verdict {
	verdicts, stopped := l.judgeEach(offers), map[pair]bool{}
	for i, o := range offers {
		if stopped[o.pair()] {
			verdicts[i] = undecided
		}
		stopped[o.pair()] = verdicts[i] != granted
	}
	return verdicts
}

// newClaims returns the claims of offers whose keys are free. It leaves out those behind an offer that is taken,
// which will be signed anew.
func (l *keyLog) newClaims(offers []offer) (c contents) {
	stopped := map[pair]bool{}
	_, _, edition := l.keys.head()
	for i, verdict := range l.judgeEach(offers) {
		o := &offers[i]
		stopped[o.pair()] = stopped[o.pair()] || verdict == taken
		if verdict == undecided && !stopped[o.pair()] && len(c.Entries) < maxClaims {
			c.Entries = append(c.Entries, o.withOrder(edition*maxClaims+uint64(len(c.Entries))+1))
		}
	}
	return c
}

// facts returns those that are due to be written, and forgets those that the log has.
func (l *keyLog) facts() (c contents) {
	for key, e := range l.receipts {
		if claim, stage := l.keys.get(key); stage >= arrived {
			delete(l.receipts, key)
		} else {
			e.Salt = claim.Salt
			c.Entries = append(c.Entries, e)
		}
	}
	// Each stream's are in order, since only some pages may arrive: see recovery.go.
	slices.SortFunc(c.Entries, func(a, b entry) int { return cmp.Compare(a.Receipt.Number, b.Receipt.Number) })
	maps.DeleteFunc(l.deletions, func(key string, _ bool) bool {
		_, stage := l.keys.get(key)
		return stage == spent
	})
	if !l.isFull() || len(l.deletions) >= deletionBatch {
		c.Spent = blocksOf(slices.Sorted(maps.Keys(l.deletions)))
	}
	maps.DeleteFunc(l.marks, func(m answerMark, _ bool) bool { return !l.keys.lacks(m) })
	if !l.isFull() { // the spare writers' room is left to deletions
		c.Marks = slices.Collect(maps.Keys(l.marks))
	}
	return c
}

// settle writes the facts that are due, and has the log decide on offers. If asked, it also sees to it that the log
// is read. While the log is full, no new claim is made.
func (l *keyLog) settle(ctx context.Context, offers []offer, asked bool) ([]verdict, error) {
	if len(offers) > 0 && (!l.isFull() || slices.Max(l.judge(offers)) != undecided) {
		err := l.commit(ctx, func() contents {
			if l.isFull() {
				return l.facts()
			}
			return l.facts().and(l.newClaims(offers))
		})
		if !errors.Is(err, errLogFull) {
			return l.judge(offers), err
		}
	}
	for facts := l.facts(); !facts.isEmpty(); facts = l.facts() {
		if err := l.writeAs(ctx, termless, facts); errors.Is(err, errLogFull) {
			break
		} else if err != nil && !errors.Is(err, errNotWritten) {
			return nil, err
		}
	}
	if !asked && !slices.Contains(l.judge(offers), granted) {
		return make([]verdict, len(offers)), nil
	}
	return l.grantByReading(ctx, offers)
}

// grantByReading grants the offers whose claims are decided already, and writes nothing.
func (l *keyLog) grantByReading(ctx context.Context, offers []offer) ([]verdict, error) {
	read := l.keys.extent()
	if err := l.refresh(ctx); err != nil {
		return nil, err
	}
	verdicts, decided := l.judge(offers), map[pair]bool{}
	for i, o := range slices.Backward(offers) { // a pair's offers are claimed in order
		decided[o.pair()] = decided[o.pair()] || verdicts[i] == granted && l.keys.isDecided(o.Key, read)
		if !decided[o.pair()] {
			verdicts[i] = undecided
		}
	}
	return verdicts, nil
}

// writeAs writes one page or more of some kind. A term that is not yet whole becomes so only with the last.
func (l *keyLog) writeAs(ctx context.Context, kind pageKind, c contents) error {
	var pages []page
	_, latest, _ := l.keys.head()
	parts := c.split()
	for i, part := range parts {
		pages = append(pages, page{Kind: kind, Term: l.term, contents: part})
		if kind == whole && latest != l.term && i < len(parts)-1 {
			pages[i].Kind = restating
		}
		if kind == opening {
			pages[i].Known = l.keys.extent()
		}
	}
	stream, err := l.write(ctx, pages)
	if kind == opening {
		l.term.Stream = stream
	}
	if err != nil || stream != l.term.Stream {
		l.term = term{}
	}
	return err
}

// leads reports whether its term is the newest that it knows of.
func (l *keyLog) leads() bool {
	newest, _, _ := l.keys.head()
	return l.term.Count > 0 && l.term == newest
}

// commit returns once what propose gives is decided, and so is every claim that counts. It may call propose again.
func (l *keyLog) commit(ctx context.Context, propose func() contents) error {
	for {
		began := time.Now()
		switch err := l.attempt(ctx, propose); {
		case errors.Is(err, errNotWritten):
		case errors.Is(err, errDeposed): // the other copy needs some time in which it is left alone
			if err := pause(ctx, rand.N(backoff*min(time.Since(began), maxAttempt)+1)); err != nil {
				return err
			}
		default:
			return err
		}
	}
}

func (l *keyLog) attempt(ctx context.Context, propose func() contents) error {
	var restated contents
	if !l.leads() {
		if !l.mayOpenTerm() {
			return errLogFull
		}
		newest, _, _ := l.keys.head()
		l.term = term{Count: newest.Count + 1}
		if err := l.confirm(ctx, opening, contents{}); err != nil {
			return err
		}
		restated = l.keys.claimsUpTo(math.MaxUint64)
	}
	return l.confirm(ctx, whole, restated.and(propose()))
}

// confirm writes in its term, and then makes sure that no later term has been opened.
func (l *keyLog) confirm(ctx context.Context, kind pageKind, c contents) error {
	if err := l.writeAs(ctx, kind, c); err != nil {
		return err
	}
	if err := l.refresh(ctx); err != nil {
		return err
	}
	if !l.leads() {
		return errDeposed
	}
	return nil
}

// tidy takes a step of cleaning or restoring if one is due, and reports whether it has.
func (l *keyLog) tidy(ctx context.Context) (cleaned bool, err error) {
	letters := &l.letters
	step := min(max(letters.size/8, leastCleaned/2), maxCleaned)
	// Restoring goes first, since a reading may wait for the lost letters.
	if wrote, err := l.restore(ctx, step); wrote || err != nil {
		return wrote, err
	}
	grown := letters.unread > 0 || l.late.Load()
	if letters.unread > step || grown && l.isFull() {
		if err := l.read(ctx); err != nil {
			return false, err
		}
	}
	due := len(letters.streams) > maxStreams || l.keys.fitsIn((letters.size-leastCleaned)/slack)
	if !due && !l.hasReturnedLetters() {
		return false, nil
	}
	if err = l.clean(ctx, step); errors.Is(err, errLogFull) {
		return false, nil
	}
	return true, err
}

// clean writes again what only the oldest letters say, and then acknowledges them. It relies only on pages of higher
// editions, so no two copies can each drop the page that the other relies on.
func (l *keyLog) clean(ctx context.Context, size int) error {
	var old int
	err := l.commit(ctx, func() contents {
		var edition uint64
		edition, old = l.letters.oldest(size)
		return l.keys.upTo(edition)
	})
	if err != nil {
		return err
	}
	return l.drop(ctx, old)
}

func pause(ctx context.Context, wait time.Duration) error {
	select {
	case <-time.After(wait):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
