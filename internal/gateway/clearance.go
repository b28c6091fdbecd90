package gateway

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/quorum"
)

// The client saves each message and holds it. The gateway then reads the log of its keys, and only if that has no other message for
// the key does it write this one there, and let it go. So whatever has left is in the log, however old the disk or the memory
// that the gateway goes on from. Outcomes and deletions follow, so that such a copy can also say what became of a key.
// No caller is told of a delivery or a deletion before it is there.

// held is a message that awaits its clearance.
type held struct {
	record  *record
	sending *client.Sending
}

// chores are what is yet to be settled with the log.
type chores struct {
	mu       sync.Mutex
	held     []held    // in order for each recipient
	finished []*record // whose outcomes are to be written
	deleted  []*record
	asked    bool          // a caller waits for the log to be read
	done     chan struct{} // is closed once those are settled
	wake     chan struct{}
}

func newChores() *chores { return &chores{done: make(chan struct{}), wake: make(chan struct{}, 1)} }

// add changes the chores, and returns a channel that is closed once they are settled.
func (c *chores) add(change func()) <-chan struct{} {
	c.mu.Lock()
	defer c.mu.Unlock()
	change()
	select {
	case c.wake <- struct{}{}:
	default:
	}
	return c.done
}

func (c *chores) take() (taken *chores) {
	c.mu.Lock()
	defer c.mu.Unlock()
	taken = &chores{held: c.held, finished: c.finished, deleted: c.deleted, asked: c.asked, done: c.done}
	c.held, c.finished, c.deleted, c.asked, c.done = nil, nil, nil, false, make(chan struct{})
	return taken
}

// keepKeys settles chores until ctx ends, or something fails for good.
func (g *Gateway) keepKeys(ctx context.Context) error {
	name, err := g.journal.logName(g.config.Client.Device)
	if err != nil {
		return g.mustSave(err)
	}
	var secret *quorum.Secret
	for secret == nil { // each step is saved, or a gateway that keeps being killed might never get there
		secret = name.search(g.config.Client.Secret)
		if err := cmp.Or(g.mustSave(g.journal.saveLogName(name)), context.Cause(ctx)); err != nil {
			return err
		}
	}
	if g.keys.client, err = client.Open(client.Config{Network: g.config.Client.Network, Secret: secret, Beside: g.client, Log: g.log}); err != nil {
		return err
	}
	defer g.keys.client.Close()
	for first := true; ; first = false {
		if err := g.settleChores(ctx, first); err != nil {
			return err
		}
		select {
		case <-g.chores.wake:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (g *Gateway) settleChores(ctx context.Context, first bool) error {
	chores := g.chores.take() // before the reading, which must begin after these messages were signed
	if first || chores.asked || len(chores.held)+len(chores.deleted) > 0 {
		if err := g.keys.read(ctx); err != nil {
			return err
		}
	}
	if err := g.learn(); err != nil {
		return err
	}
	g.catchUp()
	var repeats []entry
	var err error
	if first {
		if g.anew, repeats, err = g.judgeReposts(); err != nil {
			return err
		}
	}
	cleared, entries, err := g.clear(chores.held)
	if err != nil {
		return err
	}
	entries = append(entries, repeats...)
	for _, r := range chores.finished {
		if e, ok := g.keys.get(r.Key); ok && e.Ticket == r.Ticket && e.Stage < r.stage() {
			e.Stage, e.Receipt = r.stage(), r.Receipt
			entries = append(entries, e)
		} else {
			g.keys.news[r.Key] = true // the log may be ahead, which did not count while the record was pending
		}
	}
	for _, r := range chores.deleted {
		if e, ok := g.keys.get(r.Key); !ok || e.Ticket == r.Ticket {
			entries = append(entries, entry{Key: r.Key, Use: e.Use, Ticket: r.Ticket, Salt: e.Salt, Stage: deleted})
		}
	}
	if err := g.keys.write(ctx, entries); err != nil {
		return err
	}
	for _, h := range cleared {
		h.sending.Release()
	}
	if err := g.learn(); err != nil {
		return err
	}
	close(chores.done)
	return g.keys.compact(ctx)
}

// learn brings the records that have outcomes level with the log's news, and has the log told of any that are ahead of it.
func (g *Gateway) learn() error {
	if len(g.keys.news) == 0 {
		return nil
	}
	var news []entry
	for key := range g.keys.news {
		if e, ok := g.keys.get(key); ok {
			news = append(news, e)
		}
	}
	clear(g.keys.news)
	ahead, err := g.journal.learn(news)
	if len(ahead) > 0 {
		g.chores.add(func() { g.chores.finished = append(g.chores.finished, ahead...) })
	}
	return g.mustSave(err)
}

// clear returns the messages that may go once some entries are written. It takes back the others.
func (g *Gateway) clear(all []held) (cleared []held, entries []entry, err error) {
	var behind []held
	used := map[client.Identity]*client.Sending{} // the first to each recipient whose key has another message
	for _, h := range all {
		r, salt := h.record, h.sending.Message.Salt
		switch e, stands := g.keys.answer(r); {
		case hasEnded(h.sending):
		case used[r.To] != nil:
			behind = append(behind, h)
		case !stands:
			if e.Key != "" {
				e.Use++
				entries = append(entries, spentEntry(e.Ticket))
			}
			cleared, entries = append(cleared, h), append(entries, entry{Key: r.Key, Use: e.Use, Ticket: r.Ticket, Salt: salt, To: r.To, Digest: r.Digest})
		case e.Ticket == r.Ticket && e.Salt == salt && (e.Stage != deleted || !g.anew[r.Key]):
			cleared = append(cleared, h)
		default:
			used[r.To] = h.sending
		}
	}
	for to, first := range used {
		spent, failure := g.takeBack(to, first)
		entries, err = append(entries, spent...), errors.Join(err, failure)
	}
	if len(behind) > 0 { // they have been taken back too, unless the first has just ended by itself
		g.chores.add(func() { g.chores.held = append(behind, g.chores.held...) })
	}
	return cleared, entries, err
}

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

// takeBack withdraws a message whose key has been used, and with it all later ones to its recipient. Those of them whose keys have not are signed anew.
func (g *Gateway) takeBack(to client.Identity, first *client.Sending) (spent []entry, err error) {
	defer g.takeTurn(to)()
	withdrawn, err := first.Withdraw()
	if err != nil {
		return nil, err
	}
	records, spent, err := g.journal.takeBack(to, len(withdrawn)+len(g.turnOf(to).unsent[to]), g.keys)
	if err != nil {
		return nil, g.mustSave(err)
	}
	return spent, g.handOn(to, records)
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

// awaitLogged waits until the log no longer has a delivered message as on its way.
func (g *Gateway) awaitLogged(ctx context.Context, r *record) error {
	for {
		if e, ok := g.keys.get(r.Key); r.State != delivered || !ok || e.Ticket != r.Ticket || e.Stage >= arrived {
			return nil
		}
		if err := g.awaitKeys(ctx, g.chores.add(func() {})); err != nil {
			return err
		}
	}
}

// lookUp returns a key's record. Unless that is pending, it first waits until the journal has caught up with the log.
func (g *Gateway) lookUp(ctx context.Context, key string) (*record, error) {
	if r, err := g.journal.get(key); err == nil && r.State == pending {
		return r, nil
	}
	if err := g.awaitKeys(ctx, g.caughtUp); err != nil {
		return nil, err
	}
	return g.journal.get(key)
}

// refresh sees to it that a post is not taken for a repeat or a mistake, if another copy has deleted its key.
func (g *Gateway) refresh(ctx context.Context, key string, same func(*record) bool) error {
	for read := false; ; read = true {
		r, err := g.journal.get(key)
		switch {
		case errors.Is(err, errNoSuchKey):
			return nil
		case err != nil:
			return err
		case r.State == pending && r.Place <= g.journal.restored && g.lagging() && !same(r): // only the log can say that this is a mistake
		case r.State == refused, !g.keys.gone(r) && (read || r.State == pending):
			return nil
		}
		if g.keys.gone(r) {
			_, _ = g.await(ctx, key) // if it is pending, it goes once it has ended
		}
		if err := g.awaitKeys(ctx, g.chores.add(func() { g.chores.asked = true })); err != nil {
			return err
		}
	}
}

// lagging reports whether the log has yet to be read for the first time.
func (g *Gateway) lagging() bool {
	select {
	case <-g.caughtUp:
		return false
	default:
		return true
	}
}

// judgeReposts returns the keys that were used anew while the gateway lagged, and entries that say of the other reposts that they were repeats.
func (g *Gateway) judgeReposts() (anew map[string]bool, repeats []entry, err error) {
	reposted, err := g.journal.reposted()
	anew = map[string]bool{}
	for _, r := range reposted {
		at := g.keys.usedAnew(r)
		anew[r.Key] = at >= 0
		for _, repost := range r.Reposts[at+1:] {
			repeats = append(repeats, spentEntry(repost.Ticket))
		}
	}
	return anew, repeats, g.mustSave(err)
}

// forget drops a record that has its outcome, after which its key is as good as new, here and in any copy.
func (g *Gateway) forget(ctx context.Context, key string) error {
	r, err := g.lookUp(ctx, key)
	switch {
	case err != nil:
		return err
	case r.State == pending:
		return errPending
	case r.State != refused:
		if err := g.awaitKeys(ctx, g.chores.add(func() { g.chores.deleted = append(g.chores.deleted, r) })); err != nil {
			return err
		}
	}
	return g.journal.forget(r)
}
