package gateway

import (
	"context"
	"encoding/base64"
	"errors"
	"log/slog"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/protocol/keylog"
)

// briefWait is how long the log may hold up what a gateway that is cut off must still do.
const briefWait = 5 * time.Second

// keeper is the one goroutine that uses a keyLog, for all the identities that have their keys in it.
// Their chores share its pages, so a thousand identities that post at once cost about as much as one.
type keeper struct {
	keyLog  *keyLog
	chores  *choreList
	keeping context.Context // ends with keepKeys
	stop    context.CancelCauseFunc
	// reading is the read of the chores that are being settled, until it is closed. Only keepKeys uses it.
	reading chan struct{}
	overdue atomic.Int32 // counts the waits for the log that have outlasted briefWait, and still go on
}

func newKeeper(log *slog.Logger) *keeper {
	k := &keeper{keyLog: newKeyLog(log), chores: newChoreList()}
	k.keyLog.standBy = k.standBy
	k.keeping, k.stop = context.WithCancelCause(context.Background())
	return k
}

// scopeOf returns what comes before an identity's keys in the log of another. No caller's key has a space.
func scopeOf(identity client.Identity) string {
	return base64.RawURLEncoding.EncodeToString(identity[:15]) + " "
}

// held is a message that awaits its verdict.
type held struct {
	record  *record
	sending *client.Sending
	owner   *sender
}

// chores are what is yet to be settled with the log.
type chores struct {
	joined    []*keyView // whose journals may be ahead of the log, or behind it
	held      []held     // in order for each recipient
	receipts  []keylog.Entry
	deletions []string
	spent     []keylog.Block // deletions whose keys are no longer known
	answers   map[keylog.Answer]bool
	asked     bool          // somebody waits for a reading
	read      chan struct{} // is closed once one has been made
	done      chan struct{} // is closed once they are settled
}

// choreList gathers chores for a keeper. The client adds some under its own lock, so whoever holds mu must call
// nothing of the client's.
type choreList struct {
	mu    sync.Mutex
	taken *chores // the last, as far as settling needs them
	next  *chores
	wake  chan struct{}
	// unoffered has the keys, with their scopes, whose messages can be withdrawn: see withdrawal.go.
	unoffered map[string]bool
	parked    map[string]int // counts the withdrawals that are under way, by the same keys
}

func newChores() *chores {
	return &chores{answers: map[keylog.Answer]bool{}, read: make(chan struct{}), done: make(chan struct{})}
}

func newChoreList() *choreList {
	return &choreList{
		taken: newChores(), next: newChores(), wake: make(chan struct{}, 1),
		unoffered: map[string]bool{}, parked: map[string]int{},
	}
}

// add changes the next chores, and returns a channel that is closed once they are settled.
func (l *choreList) add(change func(*chores)) <-chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	change(l.next)
	signal(l.wake)
	return l.next.done
}

func (l *choreList) take() *chores {
	l.mu.Lock()
	defer l.mu.Unlock()
	taken := l.next
	l.taken, l.next = &chores{answers: taken.answers, done: taken.done}, newChores()
	taken.held, l.next.held = l.offer(taken.held)
	return taken
}

// takeReading takes the request for a reading from the next chores. It returns nil if they have none.
func (l *choreList) takeReading() (read chan struct{}) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if next := l.next; next.asked {
		read, next.read, next.asked = next.read, make(chan struct{}), false
	}
	return read
}

// settling returns the channel of the chores that have an answer, unless those are long settled.
func (l *choreList) settling(a keylog.Answer) <-chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, c := range []*chores{l.taken, l.next} {
		if c.answers[a] {
			return c.done
		}
	}
	return nil
}

// keepKeys settles chores until the keeper is stopped, or something fails for good.
func (k *keeper) keepKeys() error {
	ctx := k.keeping
	err := k.keyLog.read(ctx)
	for waiting := []held(nil); err == nil; err = k.rest(len(waiting) > 0) {
		chores := k.chores.take()
		k.reading = chores.read
		if err := k.catchUp(chores.joined); err != nil {
			return err
		}
		chores.held = append(waiting, chores.held...)
		if waiting, err = k.settleChores(chores); err != nil {
			return err
		}
		k.endReading()
		close(chores.done)
	}
	return err
}

func (k *keeper) endReading() {
	if k.reading != nil {
		close(k.reading)
		k.reading = nil
	}
}

// standBy passes the time for which another copy is left alone, just after a reading. It makes the further readings
// that are asked for, since a reading deposes nobody.
func (k *keeper) standBy(ctx context.Context, wait time.Duration) error {
	for end := time.Now().Add(wait); ; {
		if k.endReading(); !time.Now().Before(end) {
			return nil
		}
		if err := pause(ctx, min(time.Until(end), firstPause)); err != nil {
			return err
		}
		if k.reading = k.chores.takeReading(); k.reading != nil {
			if err := k.keyLog.refresh(ctx); err != nil {
				return err
			}
		}
	}
}

// rest takes a step of cleaning, or else waits until there is something to do.
func (k *keeper) rest(undecided bool) error {
	cleaned, err := k.keyLog.tidy(k.keeping)
	offerAgain := undecided && !k.keyLog.isFull()
	if err != nil || cleaned || offerAgain {
		return err
	}
	select {
	case <-k.chores.wake:
	case <-k.keyLog.room:
	case <-k.keeping.Done():
	}
	return context.Cause(k.keeping)
}

// catchUp tells the log what only the journals of some identities know.
func (k *keeper) catchUp(joined []*keyView) error {
	if len(joined) == 0 {
		return nil
	}
	keys, byScope := k.keyLog.keys, map[string][]keylog.Entry{}
	for _, e := range keys.UpTo(math.MaxUint64).Entries {
		scope, _ := keylog.SplitScope(e.Key)
		byScope[scope] = append(byScope[scope], e)
	}
	ahead := &chores{deletions: k.keyLog.former.doubted(keys)}
	for _, v := range joined {
		if err := v.ahead(byScope[v.scope], ahead); err != nil {
			return err
		}
	}
	_, err := k.settleChores(ahead)
	return err
}

// settleChores returns the messages that have no verdict yet.
func (k *keeper) settleChores(c *chores) (waiting []held, err error) {
	for _, e := range c.receipts {
		k.keyLog.Receipts[e.Key] = e
	}
	for _, key := range c.deletions {
		k.keyLog.Deletions[key] = true
	}
	k.keyLog.Spend(c.spent)
	if err := k.keyLog.markAnswers(k.keeping, slices.Collect(maps.Keys(c.answers))); err != nil {
		return nil, err
	}
	c.held = slices.DeleteFunc(c.held, func(h held) bool { return hasEnded(h.sending) })
	offers := make([]keylog.Offer, len(c.held))
	for i, h := range c.held {
		offers[i].Entry = h.owner.keys.entry(h.record)
		offers[i].Salt, offers[i].Place = h.sending.Message.Salt, placeOf(h.sending, h.record.Envelope)
	}
	verdicts, err := k.keyLog.settle(k.keeping, offers, c.asked)
	if err != nil {
		return nil, err
	}
	for i, h := range c.held {
		switch verdicts[i] {
		case keylog.Granted:
			h.sending.Release()
		case keylog.Taken:
			err = errors.Join(err, h.owner.takeBack(h.record, h.sending))
		case keylog.Undecided:
			waiting = append(waiting, h)
		}
	}
	return waiting, err
}

// awaitKeys waits for a step of keepKeys.
func (k *keeper) awaitKeys(ctx context.Context, step <-chan struct{}) error {
	select {
	case <-step:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-k.keeping.Done():
		return context.Cause(k.keeping)
	}
}

// waitBriefly runs a wait for the log, and reports whether that has succeeded within briefWait. Once such a wait is
// overdue, no other begins until it has ended.
func (k *keeper) waitBriefly(ctx context.Context, wait func() error) (succeeded bool) {
	if k.overdue.Load() > 0 {
		return false
	}
	over := make(chan bool, 1)
	go func() {
		late := time.AfterFunc(briefWait, func() {
			k.overdue.Add(1)
			over <- false
		})
		if err := wait(); late.Stop() {
			over <- err == nil
		} else {
			k.overdue.Add(-1)
		}
	}()
	select {
	case succeeded = <-over:
	case <-ctx.Done():
	}
	return succeeded
}

// awaitReading waits until the log has been read.
func (k *keeper) awaitReading(ctx context.Context) error {
	var read chan struct{}
	k.chores.add(func(c *chores) { c.asked, read = true, c.read })
	return k.awaitKeys(ctx, read)
}
