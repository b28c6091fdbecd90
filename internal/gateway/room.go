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
//
// What a run knows of the mailbox is lost when it ends, and another copy may be refused in its place. So the log grows only while it has
// its reserve, or once a rewrite has let go of all that it can. See rivals.go for what else two copies need.

const (
	// leastReserve is the reserve of a small log.
	leastReserve = 256 << 10
	// LeastMailbox is what any mailbox is taken to hold. A node refuses a lower setting.
	LeastMailbox = 2 * leastReserve
	// leastSlack is where a log is too tight to go by what it believes. It then makes room after each write, and only when it is refused.
	leastSlack = 4 * pageSize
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
	spare    int // of the oldest in each stream, as far as no entry needs them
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

// step is how much may be written before the slack is looked at again. Another copy may write as much meanwhile.
func (r *room) step() int { return max(min(r.slack()/2, r.reserve())/4, pageSize) }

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
		if l.slack() < leastSlack {
			l.low = math.MaxInt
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
	if l.isLimited() && l.free() < 2*l.step() {
		if l.countSpare(); l.slack() >= leastSlack {
			if err := l.dropSpare(ctx, 0); err != nil {
				return nil, err
			}
		}
	}
	var sendings []posting
	var pages []page
	for room := l.step(); room >= pageSize && len(entries) > 0; room -= pageSize {
		l.editions++
		first := page{edition{l.editions, newTicket()}, firstPage(entries), l.own.epoch}
		sending, err := l.client.post(ctx, wire.Encode(&first))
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
		l.unread += len(wire.Encode(&pages[i])) + letterRoom
	}
	return entries, nil
}

// await waits for a letter's receipt. If the mailbox has no room for it, the reserve gives way.
func (l *keyLog) await(ctx context.Context, sending posting) error {
	for waits, refused := 1, false; ; waits++ {
		patience, cancel := context.WithTimeoutCause(ctx, fullWait, errNoReceiptYet)
		delivery, err := sending.Delivered(patience)
		if cancel(); !errors.Is(err, errNoReceiptYet) {
			l.stream = delivery.Message.Stream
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

// outlasts reports whether an entry is needed beyond a horizon. An old deletion is, while a later letter still has the use that it ended.
func (e *entry) outlasts(horizon uint64) bool {
	return e.Stage != deleted || e.Stamp > horizon || e.outdated > e.letter
}

// countSpare finds the oldest letters of each stream that no entry needs. It goes by streams, since a reading from the start yields
// one whole stream after another: what was the oldest for the copy that wrote the log anew may then come behind what it wrote.
//
// Another copy may seal a later epoch than that of an entry's letter, so the entry's standbys are needed too. The horizon's own
// letter may become void like that, so it stands for no deletion in a later epoch.
//
// Two kinds of letter go only with all that were read before them. One has an old deletion, whose key an earlier letter that is not void
// would bring back. The other came late. Another copy may have merged that, and may let go of the earlier letters that it outranks.
func (l *keyLog) countSpare() (spare []logLetter) {
	needed, inTurn := map[uint64]bool{}, map[uint64]bool{}
	horizon, seal := l.entries[horizonKey], l.bound(sealKey)
	for _, e := range l.entries {
		if e.outlasts(horizon.Use) || e.lastEpoch > horizon.epoch {
			needed[e.letter] = true
			for i := range e.standbys {
				needed[e.standbys[i].letter] = true
			}
		} else if e.outdatedEpoch >= seal {
			inTurn[e.letter] = true
		}
	}
	l.spare = 0
	stopped := map[mail.Stream]bool{}
	for _, letter := range l.letters {
		stream, waits := letter.Message.Stream, len(stopped) > 0 && (inTurn[letter.serial] || letter.late)
		if stopped[stream] || needed[letter.serial] || waits {
			stopped[stream] = true
		} else {
			spare, l.spare = append(spare, letter), l.spare+letter.size
		}
	}
	return spare
}

// dropSpare acknowledges the spare letters but for so many bytes. It waits for a quorum, or their deletions might come back and outrank a new use of their keys.
func (l *keyLog) dropSpare(ctx context.Context, keep int) error {
	if err := l.confirm(ctx); err != nil {
		return err
	}
	dropped := map[uint64]bool{}
	var lasts []client.Letter // of each run of one stream's letters
	for _, letter := range l.countSpare() {
		if l.spare <= keep {
			break
		}
		dropped[letter.serial], l.size, l.spare = true, l.size-letter.size, l.spare-letter.size
		if n := len(lasts); n > 0 && lasts[n-1].Message.Stream == letter.Message.Stream {
			lasts = lasts[:n-1]
		}
		lasts = append(lasts, letter.Letter)
	}
	if len(lasts) == 0 {
		return nil
	}
	l.letters = slices.DeleteFunc(l.letters, func(letter logLetter) bool { return dropped[letter.serial] })
	l.mu.Lock()
	maps.DeleteFunc(l.entries, func(_ string, e entry) bool { return dropped[e.letter] })
	l.mu.Unlock()
	return cmp.Or(l.client.AckInStream(lasts...), l.client.Flush(ctx))
}

// tend writes the log anew if that is due, and decides whether it takes new keys.
func (l *keyLog) tend(ctx context.Context) error {
	if l.isFull() && time.Now().After(l.limited) {
		l.limited, l.low, l.capacity = time.Time{}, math.MaxInt, max(l.capacity, LeastMailbox)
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
	entries = slices.SortedFunc(maps.Values(l.entries), func(a, b entry) int {
		return cmp.Or(cmp.Compare(a.epoch, b.epoch), cmp.Compare(a.letter, b.letter))
	})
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
	for again := true; again; again = l.isLimited() && l.slack() < l.reserve() && l.safeHorizon() > l.horizon() {
		if err := l.rewrite(ctx); err != nil {
			return err
		}
		// It would have left its old letters as a reserve, unless the mailbox has refused this copy or another.
		if l.isLimited() || l.slack() < l.reserve()*3/4 {
			l.limited = time.Now().Add(leastLimited + 10*time.Since(began))
		}
	}
	if l.isLimited() {
		l.low = max(l.slack()/2, min(l.slack()*3/4, 2*leastSlack))
	}
	return nil
}

// rewrite writes the log anew once. It may keep more deletions than there is room for, since it chooses its horizon before any refusal, and before its seal.
func (l *keyLog) rewrite(ctx context.Context) error {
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
	if err := l.writeAnew(ctx, entries); err != nil {
		return err
	}
	if err := l.sealEpoch(ctx); err != nil {
		return err
	}
	if err := l.dropSpare(ctx, 2*max(leastReserve, size/4)); err != nil {
		return err
	}
	l.review = l.size + size + leastReserve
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
