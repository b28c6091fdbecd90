package gateway

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"

	"github.com/lanternet/lanternet/client"
)

// The client saves each message and holds it, and the gateway lets it go once the log has granted it its key. So
// whatever has left is in the log, however old the disk or the memory that the gateway goes on from. Receipts and
// deletions follow, so that such a copy can also say what became of a key.

// held is a message that awaits its verdict.
type held struct {
	record  *record
	sending *client.Sending
}

// chores are what is yet to be settled with the log.
type chores struct {
	held      []held // in order for each recipient
	receipts  []entry
	deletions []string
	asked     bool          // somebody waits for a reading
	done      chan struct{} // is closed once they are settled
}

// choreList gathers chores for keepKeys.
type choreList struct {
	mu   sync.Mutex
	next *chores
	wake chan struct{}
}

func newChoreList() *choreList {
	return &choreList{next: &chores{done: make(chan struct{})}, wake: make(chan struct{}, 1)}
}

// add changes the next chores, and returns a channel that is closed once they are settled.
func (l *choreList) add(change func(*chores)) <-chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	change(l.next)
	signal(l.wake)
	return l.next.done
}

func (l *choreList) take() (taken *chores) {
	l.mu.Lock()
	defer l.mu.Unlock()
	taken, l.next = l.next, &chores{done: make(chan struct{})}
	return taken
}

// keepKeys settles chores until ctx ends, or something fails for good.
func (g *Gateway) keepKeys(ctx context.Context, name logName) (err error) {
	disconnect, err := g.connectLog(ctx, name)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, disconnect()) }()
	if err := g.catchUp(ctx); err != nil {
		return err
	}
	var waiting []held
	for {
		chores := g.chores.take()
		chores.held = append(waiting, chores.held...)
		if waiting, err = g.settleChores(ctx, chores); err != nil {
			return err
		}
		close(chores.done)
		cleaned, err := g.keyLog.tidy(ctx)
		if err != nil {
			return err
		}
		if cleaned || len(waiting) > 0 && !g.keyLog.isFull() {
			continue
		}
		select {
		case <-g.chores.wake:
		case <-g.keyLog.room:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// catchUp reads the log, and tells it what only the journal knows, as after a kill.
func (g *Gateway) catchUp(ctx context.Context) error {
	if err := g.keyLog.read(ctx); err != nil {
		return err
	}
	keys := g.keyLog.keys
	ahead := &chores{deletions: g.keyLog.former.doubted(keys)}
	claims := keys.claimsUpTo(math.MaxUint64)
	for _, e := range claims.Entries {
		if r, err := g.journal.get(e.Key); err == nil && r.State == delivered {
			ahead.receipts = append(ahead.receipts, r.entry())
		}
	}
	deleted, err := g.journal.spentAmong(claims.and(keys.factsUpTo(math.MaxUint64)).Entries)
	if err != nil {
		return g.mustSave(err)
	}
	ahead.deletions = append(ahead.deletions, deleted...)
	_, err = g.settleChores(ctx, ahead)
	return err
}

// settleChores returns the messages that have no verdict yet.
func (g *Gateway) settleChores(ctx context.Context, c *chores) (waiting []held, err error) {
	for _, e := range c.receipts {
		g.keyLog.receipts[e.Key] = e
	}
	for _, key := range c.deletions {
		g.keyLog.deletions[key] = true
	}
	c.held = slices.DeleteFunc(c.held, func(h held) bool { return hasEnded(h.sending) })
	offers := make([]offer, len(c.held))
	for i, h := range c.held {
		r := h.record
		offers[i] = offer{entry{Key: r.Key, Salt: h.sending.Message.Salt, To: r.To, Digest: r.Digest}}
	}
	verdicts, err := g.keyLog.settle(ctx, offers, c.asked)
	if err != nil {
		return nil, err
	}
	for i, h := range c.held {
		switch verdicts[i] {
		case granted:
			h.sending.Release()
		case taken:
			err = errors.Join(err, g.takeBack(h.record.To, h.sending))
		case undecided:
			waiting = append(waiting, h)
		}
	}
	return waiting, err
}

// hasEnded reports whether a message has its outcome, or has been withdrawn.
func hasEnded(sending *client.Sending) bool {
	_, err := sending.Delivered(expired(errNoReceiptYet))
	return !errors.Is(err, errNoReceiptYet)
}

// expired returns a context for a call that is not to wait.
func expired(cause error) context.Context {
	ctx, cancel := context.WithCancelCause(context.Background())
	cancel(cause)
	return ctx
}

// takeBack withdraws a message whose key is taken, and with it all later ones to its recipient.
// Those of them whose keys are free are signed anew.
func (g *Gateway) takeBack(to client.Identity, first *client.Sending) error {
	defer g.takeTurn(to)()
	withdrawn, err := first.Withdraw()
	if err != nil {
		return err
	}
	records, err := g.journal.takeBack(to, len(withdrawn)+len(g.turnOf(to).unsent[to]), g.keyLog.keys)
	if err != nil {
		return g.mustSave(err)
	}
	return g.handOn(to, records)
}

// awaitKeys waits for a step of keepKeys.
func (g *Gateway) awaitKeys(ctx context.Context, step <-chan struct{}) error {
	select {
	case <-step:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-g.keeping.Done():
		return context.Cause(g.keeping)
	}
}

// awaitReading waits until the log has been read.
func (g *Gateway) awaitReading(ctx context.Context) error {
	return g.awaitKeys(ctx, g.chores.add(func(c *chores) { c.asked = true }))
}

// logged reports whether a record may be told. A delivery may not before the log has it, or a copy would deny it.
func (g *Gateway) logged(r *record) bool {
	_, stage := g.keyLog.keys.get(r.Key)
	return r.State != delivered || stage >= arrived
}

// awaitLogged waits until a record may be told.
func (g *Gateway) awaitLogged(ctx context.Context, r *record) error {
	for noted := false; ; noted = true {
		change := g.keyLog.keys.nextChange()
		if g.logged(r) {
			return nil
		}
		if !noted { // the log may be a new one
			g.chores.add(func(c *chores) { c.receipts = append(c.receipts, r.entry()) })
		}
		if err := g.awaitKeys(ctx, change); err != nil {
			return err
		}
	}
}

// current returns a key's record, with whatever more the log is known to say of it.
func (g *Gateway) current(key string) (*record, error) {
	r, err := g.journal.get(key)
	e, stage := g.keyLog.keys.get(key)
	switch {
	case stage == free, err == nil && r.State == pending:
	case stage == spent:
		if err == nil { // another copy has deleted it
			_ = g.journal.forget(key) // which only saves room
		}
		return nil, errSpent
	case isUnused(r, err):
		r, err = &record{Key: key}, nil
		r.adopt(&e)
	case err == nil && r.State == unknown && stage == arrived:
		r.adopt(&e)
	}
	return r, err
}

// isUnused reports whether a post may send a message under a key, given what current has returned for it.
func isUnused(r *record, err error) bool {
	return errors.Is(err, errNoSuchKey) || err == nil && r.State == refused
}

// lookUp is like current. If another copy may have made that untrue, it first waits for a reading of the log.
func (g *Gateway) lookUp(ctx context.Context, key string) (*record, error) {
	r, err := g.current(key)
	if errors.Is(err, errSpent) {
		return nil, err
	}
	if err == nil && (r.State == pending || r.State == delivered && g.logged(r)) {
		return r, nil
	}
	if err := g.reread(ctx); err != nil {
		return nil, err
	}
	return g.current(key)
}

// follow waits for a pending key's outcome until patience ends. Another copy may know an outcome that is unknown here.
func (g *Gateway) follow(ctx, patience context.Context, key string) (*record, error) {
	r, err := g.await(patience, key)
	if err == nil && r.State == unknown {
		return g.lookUp(ctx, key)
	}
	return r, err
}

// forget drops a record that has its outcome. Its key is spent, unless it was refused.
// It waits until the log has that too, unless the log is full.
func (g *Gateway) forget(ctx context.Context, key string) error {
	r, err := g.lookUp(ctx, key)
	if err != nil {
		return err
	}
	if r.State == refused {
		return g.journal.forgetRefused(key)
	}
	if err := g.journal.forget(key); err != nil {
		return err
	}
	return g.awaitKeys(ctx, g.chores.add(func(c *chores) { c.deletions = append(c.deletions, key) }))
}
