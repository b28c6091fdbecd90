// Package node is where the protocol meets sockets, disk and clock.
package node

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"io/fs"
	"log/slog"
	"net"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/daemon/admin"
	"github.com/lanternet/lanternet/internal/daemon/inward"
	"github.com/lanternet/lanternet/internal/daemon/rawio"
	"github.com/lanternet/lanternet/internal/daemon/router"
	"github.com/lanternet/lanternet/internal/daemon/store"
	"github.com/lanternet/lanternet/internal/daemon/transport"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/quorum"
)

// Config is what Run needs.
type Config struct {
	// EndpointFile is saved under Dir.EndpointFile, unless it is nil or the start is refused.
	EndpointFile []byte

	Dir     Dir
	Network *chain.Network
	// Peers is where other nodes connect. API, for applications, and Admin, for
	// metrics and health, may be nil. Run closes them all.
	Peers, API, Admin net.Listener
	// TLS, if set, protects the API for the clients that ask for it.
	TLS *tls.Config
	// Endpoint and APIURL are what the node tells others. They default to the listeners' addresses, and then follow the machine's.
	Endpoint, APIURL string
	// Router is asked to open the ports if this machine's address is private, and the network is public. It may be nil.
	Router *router.Router
	// Seeds are where a newcomer knocks, besides the anchors.
	Seeds []chain.Contact
	// Without are members that the node is not to wait for when it catches up.
	Without core.Without
	// MailboxBytes and DiskBytes are where the entrance starts to refuse. Zero means the default.
	MailboxBytes, DiskBytes int64
	// Bandwidth is the traffic with peers above which the node refuses new messages from applications.
	Bandwidth Rate
	// Leave, when closed, makes the node hand over its place for good; Run then returns.
	Leave <-chan struct{}
	// Stop, when closed, makes Run return once the section can spare the node, or after restart.LongestWait.
	Stop  <-chan struct{}
	Log   *slog.Logger
	Seams Seams
}

// Seams let a test stand between a node and the world. All are optional.
type Seams struct {
	FS       vfs.FS
	Sender   func(transport.Sender) transport.Sender
	Receiver func(transport.Receiver) transport.Receiver
	Called   func() // for each call to the API
	// Recheck replaces the time between looks at the machine's address.
	Recheck time.Duration
	// Fragile lets a panic end the process, so that a test cannot miss it.
	// That gain has no figure. It is off because one frame could then kill a whole section. Turn it on only in the lab. See journal/bugs/EG1.md.
	Fragile bool
	// Machine replaces core.New.
	Machine func(core.Config, kv.Store, time.Time) (core.Machine, error)
}

// Run runs a node until ctx ends, which is a plain stop, or it has left, or its disk fails.
func Run(ctx context.Context, config Config) (err error) {
	defer config.closeListeners()
	ctx, stop := watchStop(ctx, config.Stop)
	defer stop.now()
	secret, err := config.Dir.Identity()
	if err != nil {
		return err
	}
	config.setDefaults()
	config.Network = config.Dir.WithRevisions(config.Network)
	anchor, err := config.anchorKey(secret.Public())
	if err != nil {
		return err
	}
	finder := newFinder(ctx, config, secret.Public())
	found, err := finder.find(ctx)
	if err != nil {
		return err
	}
	if found.IPv4, err = config.resolve(ctx, found.Endpoint); err != nil {
		config.Log.Error("the endpoint has no IPv4 address, so this node can get no ticket", "endpoint", found.Endpoint, "err", err)
	}
	identity, err := transport.NewIdentity(config.Network.ID, secret)
	if err != nil {
		return err
	}
	config.warnFounder(secret.Public())
	if err := config.Dir.SaveNetwork(config.Network); err != nil {
		return err
	}
	reserve := store.NewReserve(ctx, config.Dir.reserve(), config.Seams.FS, config.Log)
	d := newDriver(secret.Public(), nil)
	defer d.inbox.close()
	d.guard.Called = config.Seams.Called
	d.file, d.reserve = newNetworkFile(config.Dir, config.Network, config.Log), reserve
	// Opening the store can wait for room, and the operator must be told so meanwhile.
	front := &backend{driver: d}
	front.gate = newGate(config.Bandwidth, front.Traffic, time.Now())
	if config.API != nil {
		defer serveHTTP(d.guard.Listener(secured(rawio.ForClients.Listener(config.API), config.TLS)), d.guard.Forwarding(front, secret, front), config.Log)()
	}
	defer serveHTTP(rawio.ForPeers.Listener(config.Admin), admin.Handler(front), config.Log)()
	disk, err := store.Open(config.Dir.store(), reserve.FS())
	if err != nil {
		return err
	}
	d.disk = disk
	defer func() { err = cmp.Or(disk.Close(), err) }()
	// The store is locked, so no other node is using the directory.
	if err := config.Dir.remove(config.Dir.departureFile()); err != nil {
		return err
	}
	if err := config.Dir.saveEndpoint(config.EndpointFile); err != nil {
		return err
	}

	d.attained = config.Dir.attained(config.Network)
	newMachine := func(now time.Time, wary bool) (core.Machine, error) {
		told := config.core(secret, anchor, found)
		told.Wary = wary
		return config.Seams.Machine(told, disk, now)
	}
	if config.Seams.Fragile {
		d.machine, err = newMachine(d.clock.start(), false)
	} else {
		d.shield = &shield{self: d.self, disk: disk, log: config.Log, make: newMachine, near: func(key quorum.PublicKey) bool { return d.peers.Kept(key) }}
		d.machine, err = d.shield, d.shield.start(d.clock.start())
	}
	if err != nil {
		return err
	}
	d.place = place{identity: identity, seeds: config.Seeds, endpoint: found.Endpoint}
	identity.Guard = inward.ForNode(config.Network, found.Endpoint)
	d.place.update(nil, core.Effects{Network: config.Network})
	peers := transport.New(identity, rawio.ForPeers.Listener(config.Peers), config.Seams.Receiver(d.inbox), config.Log)
	defer peers.Close()
	if anchor != nil {
		peers.ServeAsAnchor()
	}
	d.sender, d.peers = config.Seams.Sender(peers), peers
	d.inbox.peers.Store(peers)
	if config.API != nil {
		defer serveHTTP(d.guard.Listener(peers.Tunnels()), d.guard.Forwarded(front, secret), config.Log)()
	}
	config.Log.Info("node started", "key", secret.Public(), "network", config.Network.Name, "endpoint", found.Endpoint, "api", found.API)
	defer finder.follow(ctx, found, func(to core.Moved) { d.inbox.put(to) })()
	defer watchDisk(disk, reserve, config.Log, d.inbox.put)()
	stop.queue.Store(new(func() { d.inbox.put(core.Stop{}) }))
	return d.run(ctx, config.Leave)
}

func (c *Config) setDefaults() {
	if c.Log == nil {
		c.Log = slog.New(slog.DiscardHandler)
	}
	if c.Seams.Sender == nil {
		c.Seams.Sender = func(s transport.Sender) transport.Sender { return s }
	}
	if c.Seams.Receiver == nil {
		c.Seams.Receiver = func(r transport.Receiver) transport.Receiver { return r }
	}
	if c.Seams.Called == nil {
		c.Seams.Called = func() {}
	}
	if c.Seams.Machine == nil {
		c.Seams.Machine = core.New
	}
}

// warnFounder speaks up if a founder of a young network starts with no state. It will wait to
// catch up with the others, as one that has lost its disk must, and if all do so they wait for ever.
func (c *Config) warnFounder(self quorum.PublicKey) {
	first := c.Network.Genesis()
	if _, err := c.Dir.Network(); err != nil && first.Roster.Has(self) && time.Now().Before(first.Expiry(c.Network)) {
		c.Log.Warn("this founder has no state, so it acts as if it had lost its disk; if it has never run before, " +
			"stop it, remove all but node.key and anchor.key from its directory, and run `lanternet network found`")
	}
}

// anchorKey returns the key with which the node signs checkpoints, or nil if it has none.
func (c *Config) anchorKey(self quorum.PublicKey) (*quorum.Secret, error) {
	secret, err := ReadKey(c.Dir.AnchorFile())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, anchor := range c.Network.Latest().Anchors {
		if anchor.Key == self && (secret == nil || secret.Public() != anchor.Signer) {
			c.Log.Error("the network file names this node as an anchor, but it lacks that anchor's key", "file", c.Dir.AnchorFile(), "want", anchor.Signer)
		}
	}
	return secret, nil
}

func (c *Config) core(secret, anchor *quorum.Secret, at core.Moved) core.Config {
	config := core.Config{
		Network: c.Network, Secret: secret, Anchor: anchor, Endpoint: at.Endpoint, API: at.API, IPv4: at.IPv4, Seeds: c.Seeds,
		MailboxBytes: c.MailboxBytes, DiskBytes: c.DiskBytes, Log: c.Log, Place: c.Dir.place(), Attained: c.Dir.attained(c.Network), Without: c.Without,
	}
	rand.Read(config.Entropy[:])
	return config
}

func (c *Config) closeListeners() {
	for _, listener := range []net.Listener{c.Peers, c.API, c.Admin} {
		if listener != nil {
			_ = listener.Close() // its server may have closed it already
		}
	}
}
