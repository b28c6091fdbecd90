package gateway

import (
	"context"
	"errors"

	"github.com/lanternet/lanternet/client"
)

// The client saves each message and holds it, and the gateway lets it go once the log has granted it its key. So
// whatever has left is in the log, however old the disk or the memory that the gateway goes on from. Receipts and
// deletions follow, so that such a copy can also say what became of a key.

// ahead adds to some chores what only the journal knows of the identity's entries in the log, as after a kill.
func (g *Gateway) ahead(entries []entry, c *chores) error {
	var keys, receipted []string
	for _, e := range entries {
		_, key := splitScope(e.Key)
		keys = append(keys, key)
		if e.Receipt != nil {
			receipted = append(receipted, key)
		} else if r, err := g.journal.get(key); err == nil && r.State == delivered {
			receipted, c.receipts = append(receipted, key), append(c.receipts, g.entry(r))
		}
	}
	g.reconciler.add(receipted...)
	deleted, err := g.journal.spentAmong(keys)
	for _, key := range deleted {
		c.deletions = append(c.deletions, g.scope+key)
	}
	return g.mustSave(err)
}

// entry returns what the log is to say of a record.
func (g *Gateway) entry(r *record) entry {
	return entry{Key: g.scope + r.Key, To: r.To, Digest: r.Digest, Receipt: r.Receipt}
}

// inLog returns what the log is known to say of one of the identity's keys.
func (g *Gateway) inLog(key string) (entry, stage) { return g.keyLog.keys.get(g.scope + key) }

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
	defer g.turns.take(to)()
	withdrawn, err := first.Withdraw()
	if err != nil {
		return err
	}
	records, err := g.journal.takeBack(to, len(withdrawn)+len(g.turns.of(to).unsent), g.inLog)
	if err != nil {
		return g.mustSave(err)
	}
	return g.handOn(to, records)
}

// logged reports whether a record may be told. A delivery may not before the log has it, or a copy could deny it.
// Until the log has been read, the journal's word for that is enough.
func (g *Gateway) logged(r *record) bool {
	_, stage := g.inLog(r.Key)
	return r.State != delivered || stage >= arrived || r.wasLogged && !g.keyLog.wasRead.Load()
}

// awaitLogged waits until a record may be told.
func (g *Gateway) awaitLogged(ctx context.Context, r *record) error {
	if r.State == pending { // which says that the journal has it, though this call may have written nothing
		return g.mustSave(g.journal.db.Check())
	}
	for noted := false; ; noted = true {
		change := g.keyLog.keys.nextChange()
		if g.logged(r) {
			return nil
		}
		if !noted { // the log may be a new one
			g.chores.add(func(c *chores) { c.receipts = append(c.receipts, g.entry(r)) })
			g.reconciler.add(r.Key)
		}
		if err := g.awaitKeys(ctx, change); err != nil {
			return err
		}
	}
}

// current returns a key's record, with whatever more the log is known to say of it.
func (g *Gateway) current(key string) (*record, error) {
	r, err := g.journal.get(key)
	e, stage := g.inLog(key)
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

// learnOfCopies waits briefly for a reading of the log, if a key is delivered or the log has not been read.
// Another copy may have deleted the key, or have claimed it for a message that new ones must not overtake.
func (g *Gateway) learnOfCopies(ctx context.Context, key string) {
	if _, stage := g.inLog(key); stage == arrived || !g.keyLog.wasRead.Load() {
		g.waitBriefly(ctx, func() { _ = g.reread(g.open) }) // it fails only as the gateway ends
	}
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
	if r, err := g.current(key); err != nil || r.State != unknown {
		return r, err
	}
	if err := g.recoverReceipt(ctx, key); err != nil {
		return nil, err
	}
	return g.current(key)
}

// follow waits for a pending key's outcome until patience ends.
// Another copy may have delivered a message that is unknown or refused here.
func (g *Gateway) follow(ctx, patience context.Context, key string) (*record, error) {
	r, err := g.await(patience, key)
	if err == nil && (r.State == unknown || r.State == refused) {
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
	return g.awaitKeys(ctx, g.chores.add(func(c *chores) { c.deletions = append(c.deletions, g.scope+key) }))
}
