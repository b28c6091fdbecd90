package gateway

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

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
	spent    []entry       // of records that were taken back, and so are not judged again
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

// putBack returns messages that were taken and not settled, to be tried again now or with the next chores.
func (c *chores) putBack(behind []held, now bool) {
	c.mu.Lock()
	c.held = append(behind, c.held...)
	c.mu.Unlock()
	if now && len(behind) > 0 {
		c.add(func() {})
	}
}

func (c *chores) take() (taken *chores) {
	c.mu.Lock()
	defer c.mu.Unlock()
	taken = &chores{held: c.held, finished: c.finished, deleted: c.deleted, done: c.done}
	c.held, c.finished, c.deleted, c.done = nil, nil, nil, make(chan struct{})
	return taken
}

// keepKeys settles chores until ctx ends, or something fails for good.
func (g *Gateway) keepKeys(ctx context.Context, name logName) error {
	var secret *quorum.Secret
	for secret == nil { // each step is saved, or a gateway that keeps being killed might never get there
		secret = name.search(g.config.Client.Secret)
		if err := cmp.Or(g.mustSave(g.journal.saveLogName(name)), context.Cause(ctx)); err != nil {
			return err
		}
	}
	g.keys.open = func() (logClient, error) {
		c, err := client.Open(client.Config{Network: g.config.Client.Network, Secret: secret, Beside: g.client, Log: g.log,
			Reader: client.Sole})
		return selfClient{c}, err
	}
	g.keys.beforeHorizon = func(horizon uint64) error { return g.mustSave(g.journal.restamp(horizon, g.keys)) }
	defer g.keys.close()
	for {
		if err := g.settleChores(ctx); err != nil {
			return err
		}
		var retry <-chan time.Time
		if g.keys.isFull() {
			retry = time.After(time.Until(g.keys.limited))
		}
		select {
		case <-g.chores.wake:
		case <-retry:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (g *Gateway) settleChores(ctx context.Context) error {
	chores := g.chores.take() // before the reading, which must begin after these messages were signed
	for {
		if err := g.tryChores(ctx, chores); !errors.Is(err, errMoved) {
			return err
		}
	}
}

// tryChores reads the log, and settles some chores by what it says.
func (g *Gateway) tryChores(ctx context.Context, chores *chores) error {
	reposts, err := g.journal.reposts()
	if err != nil {
		return g.mustSave(err)
	}
	if err := g.keys.catchUp(ctx); err != nil {
		return err
	}
	if err := g.learn(); err != nil {
		return err
	}
	if err := g.keys.tend(ctx); err != nil {
		return err
	}
	if err := g.judge(ctx, reposts); err != nil {
		return err
	}
	cleared, behind, entries, err := g.clear(chores)
	if err != nil {
		return err
	}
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
			entries = append(entries, entry{Key: r.Key, Use: e.Use, Ticket: r.Ticket, Salt: e.Salt, Stage: deleted, Stamp: g.journal.stamp()})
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
	wasFull := g.keys.full.Swap(g.keys.isFull())
	g.chores.putBack(behind, !wasFull || !g.keys.isFull())
	close(chores.done)
	return nil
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

// clear returns the messages that may go once some entries are written, and those that must wait. It takes back the others.
func (g *Gateway) clear(chores *chores) (cleared, behind []held, entries []entry, err error) {
	// stopped has the recipients whose further messages wait. It has the first whose key has or may have another message, if that is why.
	stopped := map[client.Identity]*client.Sending{}
	room := g.keys.step()
	for _, h := range chores.held {
		r, salt := h.record, h.sending.Message.Salt
		_, waits := stopped[r.To]
		switch e, stands := g.keys.answer(r); {
		case hasEnded(h.sending):
		case waits:
			behind = append(behind, h)
		case !stands && g.doubts(r):
			stopped[r.To] = h.sending
		case !stands && (room < 0 || g.keys.full.Load()):
			stopped[r.To], behind = nil, append(behind, h)
		case !stands:
			if e.Key != "" {
				e.Use++
				entries = append(entries, spentEntry(e.Ticket, g.journal.stamp()))
			}
			use := entry{Key: r.Key, Use: max(e.Use, g.keys.horizon()), Ticket: r.Ticket, Salt: salt, To: r.To, Digest: r.Digest, Stamp: e.Stamp}
			cleared, entries, room = append(cleared, h), append(entries, use), room-use.size()
		case e.Ticket == r.Ticket && e.Salt == salt:
			cleared = append(cleared, h)
		default:
			stopped[r.To] = h.sending
		}
	}
	for to, first := range stopped {
		if first != nil { // those behind it are taken back too, unless it has just ended by itself
			spent, failure := g.takeBack(to, first)
			chores.spent, err = append(chores.spent, spent...), errors.Join(err, failure)
		}
	}
	return cleared, behind, append(entries, chores.spent...), err
}

// doubts is keyLog.doubts, for a record whose stamp the journal may have moved.
func (g *Gateway) doubts(r *record) bool {
	if !g.keys.doubts(r) {
		return false
	}
	now, err := g.journal.stored(r.Key)
	return err != nil || g.keys.doubts(now)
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

// logged reports whether a record may be told. It may not while the log has a delivered message as on its way.
func (g *Gateway) logged(r *record) bool {
	e, ok := g.keys.get(r.Key)
	return r.State != delivered || !ok || e.Ticket != r.Ticket || e.Stage >= arrived
}

// awaitLogged waits until it may.
func (g *Gateway) awaitLogged(ctx context.Context, r *record) error {
	for !g.logged(r) {
		if err := g.awaitReading(ctx); err != nil {
			return err
		}
	}
	return nil
}

// awaitReading waits until the log has been read, and all posts so far are judged by it.
func (g *Gateway) awaitReading(ctx context.Context) error {
	return g.awaitKeys(ctx, g.chores.add(func() {}))
}

// current returns a key's record, unless that has its outcome and has been deleted in the log.
func (g *Gateway) current(key string) (*record, error) {
	for {
		r, err := g.journal.get(key)
		if err != nil || r.State == pending || !g.keys.gone(r) {
			return r, err
		}
		if err := g.journal.forget(r); err != nil {
			return nil, err
		}
	}
}

// lookUp returns a key's record. Unless that is pending, it first waits for a reading of the log, since another copy may have used or deleted the key.
func (g *Gateway) lookUp(ctx context.Context, key string) (*record, error) {
	if r, err := g.journal.get(key); err == nil && r.State == pending {
		return r, nil
	}
	if err := g.reread(ctx); err != nil {
		return nil, err
	}
	return g.current(key)
}

// follow is like lookUp, but also waits for a pending record's outcome until patience ends.
// An old memory can learn the outcome of a use that has long been deleted, so the log is read before that is told.
func (g *Gateway) follow(ctx, patience context.Context, key string) (*record, error) {
	before, err := g.lookUp(ctx, key)
	if err != nil || before.State != pending {
		return before, err
	}
	if r, err := g.await(patience, key); err == nil && r.State == pending {
		return r, nil
	}
	if err := g.reread(patience); err != nil {
		before.Reason = "the gateway's own section has yet to confirm its outcome: " + err.Error()
		return before, nil
	}
	return g.await(patience, key)
}

// refresh sees to it that a post is not taken for a repeat or a mistake, if another copy has deleted its key.
// It returns the ticket of the record that the post repeats, if the log has confirmed that, and errOvertaken if the key is deleted while a repeat waits.
func (g *Gateway) refresh(ctx context.Context, key string, same func(*record) bool) (confirmed uint64, err error) {
	came, repeats := g.journal.stamp(), false
	for read := false; ; read = true {
		r, err := g.current(key)
		if e, _ := g.keys.get(key); repeats && e.Stamp > came {
			return 0, errOvertaken
		}
		switch {
		case errors.Is(err, errNoSuchKey) || err == nil && r.State == refused:
			if read || !g.keys.full.Load() { // or it would be told that nothing was sent
				return 0, nil
			}
		case err != nil:
			return 0, err
		case r.onlyReposted || r.reposts >= maxPosts:
		case read && !g.keys.gone(r) && same(r):
			return r.Ticket, nil
		case read && !g.keys.gone(r):
			return 0, nil
		case r.State != pending:
		case same(r):
			return 0, nil
		case g.keys.gone(r):
			_, _ = g.await(ctx, key) // it goes once it has ended
		}
		repeats = repeats || err == nil && r.State != refused && same(r)
		if err := g.reread(ctx); err != nil {
			return 0, err
		}
	}
}

// forget drops a record that has its outcome, after which its key is as good as new, here and in any copy.
func (g *Gateway) forget(ctx context.Context, key string) error {
	r, err := g.lookUp(ctx, key)
	for err == nil && r.onlyReposted {
		if err = g.awaitReading(ctx); err == nil {
			r, err = g.current(key)
		}
	}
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
