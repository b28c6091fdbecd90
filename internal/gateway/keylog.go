package gateway

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/keylog"
	"github.com/lanternet/lanternet/mail"
)

// This file takes the steps of the agreement that package keylog describes, and keeps the log's mailbox small.

const (
	// LeastMailbox is what a log needs to be cleaned before it is full. A node refuses a lower setting.
	LeastMailbox = 4 * leastCleaned
	// The log is cleaned while it is larger than leastCleaned + slack × what it says. A step takes an eighth.
	leastCleaned, slack = 128 << 10, 3
	// maxCleaned bounds a step, since new messages wait for it.
	maxCleaned = 4 << 20
	// maxStreams is well within the 256 over which a client's count of missed letters is exact.
	maxStreams = 64
	// A copy that loses its term waits for up to backoff × the time of its attempt, which counts as at most maxAttempt.
	backoff, maxAttempt = 6, 2 * time.Second
)

var errDeposed = errors.New("another copy of the gateway has opened a later term")

// keyLog joins a replica to its mailbox. One goroutine uses it.
type keyLog struct {
	*logMailbox
	*keylog.Replica

	rolledBack atomic.Bool // a client has found letters lost since restore last looked; any goroutine may set this
	rollback   rollbackState
	standBy    func(context.Context, time.Duration) error // is pause, unless a keeper has work for that time
}

func newKeyLog(log *slog.Logger) *keyLog {
	m := &logMailbox{keys: keylog.NewSet(), room: make(chan struct{}, 1), log: log, heads: map[mail.Stream]uint64{}}
	m.former, m.letters = formerUses{}, newLetterList()
	return &keyLog{logMailbox: m, Replica: keylog.NewReplica(m.keys), standBy: pause}
}

// settle writes the facts that are due, and has the log decide on offers. If asked, it also sees to it that the log
// is read. While the log is full, no new claim is made.
func (l *keyLog) settle(ctx context.Context, offers []keylog.Offer, asked bool) ([]keylog.Verdict, error) {
	if len(offers) > 0 && (!l.isFull() || slices.Max(l.Judge(offers)) != keylog.Undecided) {
		err := l.commit(ctx, func() keylog.Contents {
			if l.isFull() {
				return l.Facts(true)
			}
			return l.Facts(false).And(l.NewClaims(offers))
		})
		if !errors.Is(err, errLogFull) {
			return l.Judge(offers), err
		}
	}
	for facts := l.dueFacts(); !facts.IsEmpty(); facts = l.dueFacts() {
		if err := l.writeAs(ctx, keylog.Termless, facts); errors.Is(err, errLogFull) {
			break
		} else if err != nil && !errors.Is(err, errNotWritten) {
			return nil, err
		}
	}
	if !asked && !slices.Contains(l.Judge(offers), keylog.Granted) {
		return make([]keylog.Verdict, len(offers)), nil
	}
	return l.grantByReading(ctx, offers)
}

// dueFacts returns those that there is room for. A full log still takes marks, until only the room for deletions is left.
func (l *keyLog) dueFacts() keylog.Contents {
	facts := l.Facts(l.isFull())
	if writer, err := l.freeWriter(); err == nil && writer < markWriters {
		facts.Marks = l.DueMarks()
	}
	return facts
}

// grantByReading grants the offers whose claims are decided already, and writes nothing.
func (l *keyLog) grantByReading(ctx context.Context, offers []keylog.Offer) ([]keylog.Verdict, error) {
	read := l.keys.Extent()
	if err := l.refresh(ctx); err != nil {
		return nil, err
	}
	return l.JudgeDecided(offers, read), nil
}

// writeAs writes one page or more of some kind.
func (l *keyLog) writeAs(ctx context.Context, kind keylog.PageKind, c keylog.Contents) error {
	stream, err := l.write(ctx, l.Pages(kind, c))
	l.NoteWritten(kind, stream, err == nil)
	return err
}

// commit returns once what propose gives is decided, and so is every claim that counts. It may call propose again.
func (l *keyLog) commit(ctx context.Context, propose func() keylog.Contents) error {
	for {
		began := time.Now()
		switch err := l.attempt(ctx, propose); {
		case errors.Is(err, errNotWritten):
		case errors.Is(err, errDeposed): // the other copy needs some time in which it is left alone
			if err := l.standBy(ctx, rand.N(backoff*min(time.Since(began), maxAttempt)+1)); err != nil {
				return err
			}
		default:
			return err
		}
	}
}

func (l *keyLog) attempt(ctx context.Context, propose func() keylog.Contents) error {
	var restated keylog.Contents
	if !l.Leads() {
		if !l.mayOpenTerm() {
			return errLogFull
		}
		l.OpenTerm()
		if err := l.confirm(ctx, keylog.Opening, keylog.Contents{}); err != nil {
			return err
		}
		restated = l.keys.ClaimsUpTo(math.MaxUint64)
	}
	return l.confirm(ctx, keylog.Whole, restated.And(propose()))
}

// confirm writes in its term, and then makes sure that no later term has been opened.
func (l *keyLog) confirm(ctx context.Context, kind keylog.PageKind, c keylog.Contents) error {
	if err := l.writeAs(ctx, kind, c); err != nil {
		return err
	}
	if err := l.refresh(ctx); err != nil {
		return err
	}
	if !l.Leads() {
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
	due := len(letters.streams) > maxStreams || l.keys.FitsIn((letters.size-leastCleaned)/slack)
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
	err := l.commit(ctx, func() keylog.Contents {
		var edition uint64
		edition, old = l.letters.oldest(size)
		return l.keys.UpTo(edition)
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
