// Package client sends and reads Lanternet mail, trusting no node.
//
// A Client starts from any node, proves which section holds its address, and
// then talks to the nearest member of that section. It checks every answer
// against the chain, and moves to another member when one fails or lies.
//
// Sending has two stages. Accepted means that the sender's section will never
// drop the message, and delivered that the recipient's section has recorded it.
// Messages from one Client to one recipient arrive once each, in order.
//
// Reading is a subscription. Mail is kept until it is acknowledged, so a letter
// that was yielded but not acknowledged comes again after a restart.
package client

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/quorum"
)

var (
	// ErrClosed is returned once a client has been closed.
	ErrClosed = errors.New("the client is closed")
	// ErrLocked is returned by Open while another client uses the directory.
	ErrLocked = errors.New("another client is using this directory")
	// ErrUnreachable is returned by Connect if no node led to the client's section.
	ErrUnreachable = errors.New("no node answers with this identity's section")
)

const (
	defaultResend = 5 * time.Second
	// upkeepEvery is well within the time for which either end keeps an idle connection.
	upkeepEvery = 45 * time.Second
)

// Never is the Config.Resend that turns resending off.
const Never time.Duration = -1

// Config is what a client is told. Only Network is required.
type Config struct {
	Network *chain.Network // may be shared by any number of clients
	// Secret is the identity's key. With none the client makes one, and keeps it in Dir.
	Secret *quorum.Secret
	// Nodes are the base URLs of nodes to start from, besides the anchors. Any node will do.
	Nodes []string
	// Dir is where the client keeps its state. With none it keeps it in memory, and opens fresh streams.
	Dir string
	// Raw sends payloads as they are, not encrypted, so that all of mail.MaxPayload is usable.
	Raw bool
	// Resend is how long an accepted message waits for its receipt before it is
	// sent again through another node. Zero means 5 s. With Never, it is sent again only if its
	// node fails, or keeps the receipt until its key has retired. Other nodes are just asked whether it has come.
	Resend time.Duration
	// Transport carries all calls, and may be shared. Nil means NewTransport().
	Transport http.RoundTripper
	// Keys are trusted without proof, and Censuses may include that of the client's own section.
	Keys     []*chain.Key
	Censuses []*chain.Census
	// Beside is a client whose trusted keys and knowledge of members this one uses, and keeps none of
	// its own. It must stay open, and the two addresses must agree in more bits than their section will ever have.
	Beside *Client
	// Ended is told of messages that have ended, in order for each recipient, before the client forgets
	// them. So an application that saves receipts here loses none in a crash, though it may be told
	// of some again after one. It may run before Open returns, and must not call the client.
	Ended func([]Outcome)
	Log   *slog.Logger
}

// Client acts for one identity. It is safe for concurrent use, and has no goroutine while idle.
type Client struct {
	config  Config
	network *chain.Network
	log     *slog.Logger
	ctx     context.Context // ends when the client does
	stop    context.CancelCauseFunc

	store   *store
	trust   *trust
	section *section
	inbox   *inbox

	mu      sync.Mutex
	streams map[address.Address]*outgoing // by recipient
}

// Open restores a client, which resumes sending whatever had no receipt. It does not wait for the network.
func Open(config Config) (*Client, error) {
	if config.Network == nil {
		return nil, errors.New("client: a network is required")
	}
	if config.Resend == 0 {
		config.Resend = defaultResend
	}
	if config.Log == nil {
		config.Log = slog.New(slog.DiscardHandler)
	}
	c := &Client{config: config, network: config.Network, log: config.Log, streams: map[address.Address]*outgoing{}}
	c.ctx, c.stop = context.WithCancelCause(context.Background())
	if config.Transport == nil {
		own := NewTransport()
		c.config.Transport = own
		context.AfterFunc(c.ctx, own.CloseIdleConnections)
	}
	var err error
	if c.store, c.config.Secret, err = openStore(config.Dir, c.network.ID, config.Secret); err != nil {
		return nil, fmt.Errorf("client state in %s: %w", config.Dir, err)
	}
	if err := c.restore(); err != nil {
		return nil, errors.Join(fmt.Errorf("client state in %s: %w", config.Dir, err), c.Close())
	}
	if config.Beside == nil {
		c.scheduleUpkeep()
	}
	return c, nil
}

func (c *Client) restore() (err error) {
	if other := c.config.Beside; other != nil {
		c.trust, c.section = other.trust, other.section
	} else if c.trust, err = openTrust(c); err != nil {
		return err
	} else if c.section, err = openSection(c); err != nil {
		return err
	}
	if c.inbox, err = openInbox(c); err != nil {
		return err
	}
	return c.restoreStreams()
}

// scheduleUpkeep keeps the connection warm and the section's key fresh, so that a send waits for neither.
func (c *Client) scheduleUpkeep() {
	time.AfterFunc(jitter(upkeepEvery), func() {
		if c.ctx.Err() == nil {
			c.section.upkeep()
			c.trust.prune()
			c.scheduleUpkeep()
		}
	})
}

// Identity returns whom the client acts for.
func (c *Client) Identity() Identity { return IdentityOf(c.config.Secret) }

// Connect finds the client's section and a near member, so that the first message
// need not wait for that. It tries each node that it knows of once.
func (c *Client) Connect(ctx context.Context) error {
	if err := c.section.refresh(ctx); err != nil {
		return err
	}
	_, err := c.section.pick(ctx, nil)
	return err
}

// Close stops all work. Messages without a receipt go on when the directory is next opened.
func (c *Client) Close() error {
	c.stop(ErrClosed)
	return c.store.close()
}

// sync makes all state so far durable. A client that cannot do so stops, since
// it could otherwise forget a number that it has used.
func (c *Client) sync() error {
	err := c.store.sync()
	if err != nil {
		c.stop(err)
	}
	return err
}

// await waits for a signal, unless ctx or the client ends first.
func (c *Client) await(ctx context.Context, signal <-chan struct{}) error {
	select {
	case <-signal:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-c.ctx.Done():
		return context.Cause(c.ctx)
	}
}
