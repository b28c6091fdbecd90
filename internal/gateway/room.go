package gateway

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
)

// A letter of the log is acknowledged only once later ones have all of it that is still needed. So even to make room takes some,
// and nothing says how much a mailbox has until it refuses. The log therefore keeps a reserve of old letters that it could do without.
// When the mailbox refuses, those go, and in their room the log is written anew, oldest first, which frees the next ones.
// While its keys take over half of what the mailbox held then, the gateway takes no new ones. Deletions go on in the rest.

const (
	// leastReserve is the reserve of a small log. Any mailbox is taken to hold twice that.
	leastReserve = 256 << 10
	// maxDeleted is how many deletions the log keeps, and deletedRoom is the most that one takes. Its horizon stands for the older ones.
	maxDeleted, deletedRoom = 1 << 15, 256
	// fullWait is how long a full mailbox is given to take a letter, before more room is made.
	fullWait = 5 * time.Second
	// leastLimited is how long a refusal is believed, for it may have come of a flood.
	leastLimited = time.Minute
)

var errLogFull = errors.New("the network has no room for more of the gateway's keys; delete those that you are done with")

// room is what the log knows of its mailbox, in bytes.
type room struct {
	size     int // of the letters that are read and not acknowledged
	unread   int // of those that have been written since
	spare    int // of the oldest, as far as no entry needs them
	live     int // of the entries that are not deleted
	capacity int // the most that the mailbox is known to hold
	// limited says that the mailbox has refused to hold more, until when that is believed.
	limited time.Time
	review  int // the size at which to see whether the log is worth writing anew
	low     int // the slack at which it must be, where that is less than the reserve
}

func (r *room) isLimited() bool { return !r.limited.IsZero() }
func (r *room) isFull() bool    { return r.isLimited() && r.live > r.capacity/2 }
func (r *room) free() int       { return max(r.capacity-r.size-r.unread, 0) }
func (r *room) slack() int      { return r.free() + r.spare }
func (r *room) reserve() int    { return max(leastReserve, r.size/8) }
func (r *room) isShort() bool   { return r.slack() < min(r.reserve(), r.low) }

// step is how much may be written before the slack is looked at again.
func (r *room) step() int { return max(min(r.slack(), r.reserve())/4, pageSize) }

// write returns once some entries are in the log, and are known to count. After errMoved they must be judged anew.
func (l *keyLog) write(ctx context.Context, entries []entry) error {
	for len(entries) > 0 {
		var err error
		if entries, err = l.writeStep(ctx, entries); err != nil {
			return err
		}
		if err := l.confirm(ctx); err != nil {
			return err
		}
		entries = slices.DeleteFunc(entries, func(e entry) bool { // what outranks it may be about to leave the log
			now, known := l.get(e.Key)
			return known && e.compare(&now) < 0
		})
		if len(entries) > 0 && l.isShort() {
			if err := l.compact(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

// writeAll is like write, but neither makes room ahead nor reads what has come of it.
func (l *keyLog) writeAll(ctx context.Context, entries ...entry) (err error) {
	for len(entries) > 0 && err == nil {
		entries, err = l.writeStep(ctx, entries)
	}
	return err
}

// writeStep writes the first of some entries, and returns the rest.
func (l *keyLog) writeStep(ctx context.Context, entries []entry) (rest []entry, err error) {
	if l.isLimited() && l.free() < l.step() {
		if err := l.dropSpare(ctx, 0); err != nil {
			return nil, err
		}
	}
	var sendings []*client.Sending
	var pages []page
	for room := l.step(); room >= pageSize && len(entries) > 0; room -= pageSize {
		l.editions++
		first := page{edition{l.editions, newTicket()}, firstPage(entries), l.own.epoch}
		sending, err := l.client.Send(ctx, l.client.Identity(), wire.Encode(&first))
		if errors.Is(err, mail.ErrMailboxFull) && len(sendings) > 0 {
			break
		} else if err != nil {
			return nil, err
		}
		sendings, pages, entries = append(sendings, sending), append(pages, first), entries[len(first.entries):]
	}
	for i, sending := range sendings {
		if err := l.await(ctx, sending); errors.Is(err, mail.ErrConflict) {
			for _, p := range pages[i:] { // they do no harm twice
				rest = append(rest, p.entries...)
			}
			return append(rest, entries...), nil
		} else if err != nil {
			return nil, err
		}
		l.merge(pages[i], math.MaxUint64)
		l.unread += len(sending.Message.Payload) + letterRoom
	}
	return entries, nil
}

// await waits for a letter's receipt. If the mailbox has no room for it, the reserve gives way.
func (l *keyLog) await(ctx context.Context, sending *client.Sending) error {
	for waits, refused := 1, false; ; waits++ {
		patience, cancel := context.WithTimeoutCause(ctx, fullWait, errNoReceiptYet)
		_, err := sending.Delivered(patience)
		if cancel(); !errors.Is(err, errNoReceiptYet) {
			return err
		}
		if errors.Is(err, mail.ErrMailboxFull) && !refused {
			refused, l.capacity, l.limited = true, l.size+l.unread, time.Now().Add(leastLimited)
		}
		if refused || waits > 1 { // it may be behind an earlier run's letter that has no room, and is then told of no refusal
			if err := l.dropSpare(ctx, 0); err != nil {
				return err
			}
		}
		if waits%int(defaultWait/fullWait) == 0 {
			l.log.Warn("the gateway cannot write the keys that it has used, and sends nothing until it has", "reason", err)
		}
	}
}

// needs reports whether an entry must stay in the log.
func (l *keyLog) needs(e *entry) bool { return e.outlasts(l.horizon()) }

// outlasts reports whether an entry is needed beyond a horizon. An old deletion is, while a later letter still has the use that it ended.
func (e *entry) outlasts(horizon uint64) bool {
	return e.Stage != deleted || e.Stamp > horizon || e.outdated > e.letter
}

// countSpare finds the oldest letters that no entry needs.
func (l *keyLog) countSpare() {
	needed := uint64(math.MaxUint64)
	for _, e := range l.entries {
		if e.letter < needed && l.needs(&e) {
			needed = e.letter
		}
	}
	l.spare = 0
	for i := 0; i < len(l.letters) && l.letters[i].serial < needed; i++ {
		l.spare += l.letters[i].size
	}
}

// dropSpare acknowledges the spare letters but for so many bytes. It waits for a quorum, or their deletions might come back and outrank a new use of their keys.
func (l *keyLog) dropSpare(ctx context.Context, keep int) error {
	if err := l.confirm(ctx); err != nil {
		return err
	}
	count := 0
	for l.countSpare(); l.spare > keep; count++ {
		l.size, l.spare = l.size-l.letters[count].size, l.spare-l.letters[count].size
	}
	if count == 0 {
		return nil
	}
	last := l.letters[count-1]
	l.letters = slices.Delete(l.letters, 0, count)
	l.mu.Lock()
	maps.DeleteFunc(l.entries, func(_ string, e entry) bool { return e.letter <= last.serial })
	l.mu.Unlock()
	return cmp.Or(l.client.Ack(last.Letter), l.client.Flush(ctx))
}

// tend writes the log anew if that is due, and decides whether it takes new keys.
func (l *keyLog) tend(ctx context.Context) error {
	if l.isFull() && time.Now().After(l.limited) {
		l.limited, l.low = time.Time{}, math.MaxInt
	}
	if l.isShort() || l.size+l.unread > l.review || l.own.isOpen() {
		if err := l.compact(ctx); err != nil {
			return err
		}
	}
	if was := l.full.Swap(l.isFull()); l.isFull() && !was {
		l.log.Warn("the gateway takes no new messages", "reason", errLogFull)
	}
	return nil
}

// needed returns the entries that outlast a horizon, oldest first, and their size.
func (l *keyLog) needed(horizon uint64) (entries []entry, size int) {
	entries = slices.SortedFunc(maps.Values(l.entries), func(a, b entry) int { return cmp.Compare(a.letter, b.letter) })
	entries = slices.DeleteFunc(entries, func(e entry) bool { return !e.outlasts(horizon) || e.Key == horizonKey })
	if horizon > 0 {
		entries = slices.Insert(entries, 0, horizonEntry(horizon))
	}
	for i := range entries {
		size += entries[i].size()
	}
	return entries, size
}

// compact writes the log anew, if that saves enough, its reserve is short, or another copy has left that unfinished. The log has just been read.
func (l *keyLog) compact(ctx context.Context) error {
	began := time.Now()
	_, size := l.needed(l.nextHorizon())
	if l.review = 2*size + 3*leastReserve; l.size <= l.review && !l.isShort() && !l.own.isOpen() {
		return nil
	}
	if err := l.openEpoch(ctx); err != nil {
		return err
	}
	horizon := l.safeHorizon()
	entries, size := l.needed(horizon)
	if horizon > l.horizon() {
		if err := l.beforeHorizon(horizon); err != nil {
			return err
		}
		l.own.horizon = horizon
	}
	if err := l.writeAll(ctx, entries...); err != nil {
		return err
	}
	if err := l.sealEpoch(ctx); err != nil {
		return err
	}
	if err := l.dropSpare(ctx, 2*max(leastReserve, size/4)); err != nil {
		return err
	}
	if l.review = l.size + size + leastReserve; l.isLimited() {
		l.low, l.limited = l.slack()/2, time.Now().Add(leastLimited+10*time.Since(began))
	}
	return nil
}

// nextHorizon returns the horizon that leaves as many deletions as the log keeps.
func (l *keyLog) nextHorizon() uint64 {
	var stamps []uint64
	for _, e := range l.entries {
		if e.isDeletion() {
			stamps = append(stamps, e.Stamp)
		}
	}
	keep := maxDeleted
	if l.isLimited() {
		keep = min(keep, l.capacity/8/deletedRoom)
	}
	if len(stamps) <= keep {
		return l.horizon()
	}
	slices.Sort(stamps)
	return max(l.horizon(), stamps[len(stamps)-keep-1])
}
