package gateway

import (
	"context"
	"errors"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/protocol/keylog"
	"github.com/lanternet/lanternet/mail"
)

// The client saves each message and holds it, and the gateway lets it go once the log has granted it its key. So
// whatever has left is in the log, however old the disk or the memory that the gateway goes on from. Receipts and
// deletions follow, so that such a copy can also say what became of a key.

const (
	// A post that is not to wait has the log read if that was last done staleAfter ago. It gives the reading freshenTime.
	staleAfter, freshenTime = 5 * time.Second, 2 * time.Second
)

// keyView is what one identity's journal and its log say of its keys together.
type keyView struct {
	*keeper           // its own, or its host's
	scope      string // of its keys in that keeper's log
	journal    *journal
	client     *client.Client
	signer     mail.Stream // has the client's key and grant
	reconciler *reconciler
	salvages   bool                        // see client.Config.Salvage
	reread     func(context.Context) error // is awaitReading, unless a test has no network
	open       context.Context             // ends with the keeper, or as the gateway closes
}

func newKeyView(config *Config, j *journal) *keyView {
	v := &keyView{journal: j, salvages: config.Client.Salvage}
	if own := &config.Client; own.Secret != nil {
		v.signer = mail.Stream{Sender: own.Secret.Public(), Grant: own.Grant}
	}
	if config.sharesLog() {
		v.keeper, v.scope = config.host.keys.keeper, j.span.scope
	} else {
		v.keeper = newKeeper(config.Client.Log)
	}
	v.reread = v.awaitReading
	v.reconciler = newReconciler(v.keeper, v.scope, j)
	return v
}

// entry returns what the log is to say of a record.
func (v *keyView) entry(r *record) keylog.Entry {
	return keylog.Entry{Key: v.scope + r.Key, To: r.To, Digest: r.Digest, Receipt: r.Receipt}
}

// inLog returns what the log is known to say of one of the identity's keys.
func (v *keyView) inLog(key string) (keylog.Entry, keylog.Stage) {
	return v.keyLog.keys.Get(v.scope + key)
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

// logged reports whether a record may be told. A delivery may not before the log has it, or a copy could deny it.
// Until the log has been read, the journal's word for that is enough. The keys of an earlier log stay out of this one.
func (v *keyView) logged(r *record) bool {
	_, stage := v.inLog(r.Key)
	if stage == keylog.Free && v.journal.span.follows(r) {
		return true
	}
	return r.State != delivered || stage >= keylog.Arrived || r.Logged && !v.keyLog.wasRead.Load()
}

// everLogged is like logged, but is content with a receipt that the log has had, and is yet to get back.
func (v *keyView) everLogged(r *record) bool { return r.Logged || v.logged(r) }

// awaitLogged waits until a record may be told.
func (v *keyView) awaitLogged(ctx context.Context, r *record) error {
	if r.State == pending { // which says that the journal has it, though this call may have written nothing
		return v.journal.mustSave(v.journal.db.Check())
	}
	for noted := false; ; noted = true {
		change := v.keyLog.keys.NextChange()
		if v.logged(r) {
			return nil
		}
		if !noted { // a rollback may have taken it
			v.chores.add(func(c *chores) { c.receipts = append(c.receipts, v.entry(r)) })
			v.reconciler.add(r.Key)
		}
		if err := v.awaitKeys(ctx, change); err != nil {
			return err
		}
	}
}

// current returns a key's record, with whatever more the log is known to say of it.
func (v *keyView) current(key string) (*record, error) {
	r, err := v.journal.get(key)
	e, stage := v.inLog(key)
	switch {
	case stage == keylog.Free, err == nil && r.State == pending:
	case stage == keylog.Spent:
		if err == nil { // another copy has deleted it
			_ = v.journal.forget(key) // which only saves room
		}
		return nil, errSpent
	case isUnused(r, err):
		r, err = &record{Key: key}, nil
		if r.adopt(&e); stage == keylog.Arrived {
			v.reconciler.add(key)
		}
	case err == nil && r.State == unknown && stage == keylog.Arrived:
		r.adopt(&e)
		v.reconciler.add(key)
	}
	return r, err
}

// isUnused reports whether a post may send a message under a key, given what current has returned for it.
func isUnused(r *record, err error) bool {
	return errors.Is(err, errNoSuchKey) || err == nil && r.State == refused
}

// readBriefly reports whether a reading of the log has been made within briefWait.
func (v *keyView) readBriefly(ctx context.Context) bool {
	return v.waitBriefly(ctx, func() error { return v.reread(v.open) })
}

// freshen comes before posts. A caller who waits hears the log's verdict. For one who does not, a gateway that has
// been idle reads what other copies have done meanwhile.
func (v *keyView) freshen(ctx, patience context.Context) {
	if last := v.keyLog.readAt.Load(); patience.Err() == nil || last == nil || time.Since(*last) < staleAfter {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, freshenTime)
	defer cancel()
	v.readBriefly(ctx)
}

// isUngranted reports whether a pending record's key may yet turn out to have another message, or to be spent.
func (v *keyView) isUngranted(r *record) bool {
	e, stage := v.inLog(r.Key)
	return stage == keylog.Free || stage == keylog.Spent || !r.isMessage(e.To, e.Digest)
}

// learnOfCopies waits briefly for a reading of the log if a key is delivered, since another copy may have deleted it.
// It reports whether it has waited in vain.
func (v *keyView) learnOfCopies(ctx context.Context, key string) (unchecked bool) {
	_, stage := v.inLog(key)
	delivered := stage == keylog.Arrived
	if !delivered && !v.keyLog.wasRead.Load() {
		r, err := v.journal.get(key)
		delivered = err == nil && r.Logged
	}
	return delivered && !v.readBriefly(ctx)
}

// lookUp is like current. If another copy may have made that untrue, it first waits for a reading of the log.
func (v *keyView) lookUp(ctx context.Context, key string) (*record, error) {
	r, err := v.current(key)
	if errors.Is(err, errSpent) {
		return nil, err
	}
	if err == nil && (r.State == pending || r.State == delivered && v.logged(r)) {
		return r, nil
	}
	if err := v.reread(ctx); err != nil {
		return nil, err
	}
	if r, err := v.current(key); err != nil || r.State != unknown {
		return r, err
	}
	if err := v.recoverReceipt(ctx, key); err != nil {
		return nil, err
	}
	return v.current(key)
}

// forget drops a record that has its outcome. Its key is spent, unless it was refused.
// It waits until the log has that too, unless the log is full.
func (v *keyView) forget(ctx context.Context, key string) error {
	r, err := v.lookUp(ctx, key)
	if err != nil {
		return err
	}
	if r.State == refused {
		return v.journal.forgetRefused(key)
	}
	if err := v.journal.forget(key); err != nil {
		return err
	}
	return v.awaitKeys(ctx, v.chores.add(func(c *chores) { c.deletions = append(c.deletions, v.scope+key) }))
}
