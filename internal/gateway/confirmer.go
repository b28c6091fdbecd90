package gateway

import (
	"context"
	"errors"
	"net/http"
	"path/filepath"
	"sync"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/boltfile"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// confirmer sends the gateway's confirmations. It has a client of its own, which also sends copies of dead jobs. Each
// message of the main client has a key, and strangers must not be able to use up the room for those.
// Its records are in the journal's file, so a backup that has a letter's acknowledgement has its confirmation too.
type confirmer struct {
	config client.Config
	all    bool          // senders get confirmations, and not only allowed ones
	opened chan struct{} // is closed once that has been tried

	mu     sync.Mutex
	client *client.Client
	err    error // why there is no client, and never will be
}

// startConfirmer goes on with the confirmations of earlier runs.
func (g *Gateway) startConfirmer() error {
	main := &g.config.Client
	dir := filepath.Join(main.Dir, "confirmations")
	g.confirmer.config = client.Config{Network: main.Network, Secret: main.Secret, Grant: main.Grant, Log: main.Log,
		Beside: g.client, Dir: dir, DB: g.journal.db.Lend(), Slot: 1, FilesOnDisk: true, Keep: client.Keep{For: client.Never}}
	g.confirmer.all, g.confirmer.opened = g.config.ConfirmAll, make(chan struct{})
	hasRun, err := g.journal.hasConfirmer()
	if err == nil && (hasRun || exists(dir)) { // before format 7 its records were in the directory
		_, err = g.confirmer.open()
	}
	return err
}

// hasConfirmer reports whether the journal's file has records of the confirmer's client.
func (j *journal) hasConfirmer() (has bool, err error) {
	err = j.db.View(func(tx *boltfile.Tx) error {
		first, _ := tx.Bucket(confirmerBucket).Cursor().Seek(nil)
		has = first != nil
		return nil
	})
	return has, err
}

func (c *confirmer) open() (*client.Client, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.client == nil && c.err == nil {
		c.client, c.err = client.Open(c.config)
		close(c.opened)
	}
	return c.client, c.err
}

// wait returns why ctx has ended, or why no more can be confirmed.
func (c *confirmer) wait(ctx context.Context) error {
	select {
	case <-c.opened:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	sender, err := c.open()
	if err != nil {
		return err
	}
	return sender.Wait(ctx)
}

func (c *confirmer) close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.client == nil {
		c.err = client.ErrClosed
		return nil
	}
	return c.client.Close()
}

// ConfirmationIsDue reports whether a letter is to be confirmed without its reader's say. Unless all senders get
// confirmations, that takes a quorum's word that the sender is allowed, so a letter that came without a quorum gets none.
func ConfirmationIsDue(ctx context.Context, c *client.Client, letter *client.Letter, all bool) (bool, error) {
	switch {
	case !letter.Confirm || letter.Incomplete:
		return false, nil
	case all:
		return true, nil
	case letter.Unchecked:
		return false, nil
	}
	return c.Allows(ctx, *letter)
}

// confirmTaken saves the confirmation of a letter that the program has taken, if one is due. A sender that takes no
// mail goes without, since it must not hold up the reading.
func (c *confirmer) confirmTaken(ctx context.Context, letter *client.Letter) error {
	due, err := ConfirmationIsDue(ctx, c.config.Beside, letter, c.all)
	if err != nil {
		return problem{err, http.StatusServiceUnavailable}
	}
	if !due {
		return nil
	}
	err = c.confirm(letter.From, letter.ID())
	if errors.Is(err, errBacklog) || errors.Is(err, mail.ErrMailboxFull) || errors.Is(err, client.ErrIdentity) {
		c.config.Log.Warn("a message is not confirmed", "id", letter.ID(), "from", letter.From, "reason", err)
		return nil
	}
	return err
}

// confirmHeld is confirmTaken for letters of the event stream, whose caller waits.
func (c *confirmer) confirmHeld(ctx context.Context, letters []heldLetter) error {
	for _, taken := range letters {
		asking, cancel := context.WithTimeout(ctx, defaultWait)
		err := c.confirmTaken(asking, taken.Letter)
		cancel()
		if err != nil {
			return err
		}
	}
	return nil
}

// confirm saves a confirmation, and waits for no room.
func (c *confirmer) confirm(from client.Identity, id quorum.Hash) error {
	sender, err := c.open()
	if err == nil {
		_, err = sender.ConfirmID(expired(errBacklog), from, id)
	}
	return err
}

// serveConfirm confirms one message, whether or not the gateway still has it.
func (c *confirmer) serveConfirm(w http.ResponseWriter, r *http.Request) error {
	var id quorum.Hash
	if err := id.UnmarshalText([]byte(r.PathValue("id"))); err != nil {
		return badRequest("give the ID of one message, which has 64 hexadecimal digits: %w", err)
	}
	return aboutSender(func(_ context.Context, sender client.Identity) error {
		return c.confirm(sender, id)
	})(w, r)
}
