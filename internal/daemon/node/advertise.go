package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/daemon/inward"
	"github.com/lanternet/lanternet/internal/daemon/transport"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// recheck is how often a node that was given no endpoint looks whether its address has changed.
	// Until it notices, it still serves over the connections that it makes itself.
	recheck = 30 * time.Second
	// A given endpoint can change only in what its name stands for, which matters only to the next ticket.
	recheckName = 10 * time.Minute
)

// ErrPrivate says that other nodes could not reach this one.
var ErrPrivate = errors.New("the network is public, but this node's address is private")

// finder works out what the node tells others about where to find it.
type finder struct {
	Config
	// anchor is an endpoint in the direction of the network.
	anchor string
	// public says that every anchor has a public address. Otherwise some nodes are meant to share a private network.
	public bool
	// apiPort is the router's port for the API, once it has opened one.
	apiPort int
}

func newFinder(ctx context.Context, c Config, self quorum.PublicKey) *finder {
	anchors := c.Network.Latest().Contacts()
	if i := slices.IndexFunc(anchors, func(a chain.Contact) bool { return a.Key == self }); i >= 0 {
		// An anchor that has moved has left the API in the file behind too. And if that is only the default, the listener knows better.
		host := hostOf(anchors[i].Endpoint)
		if c.Endpoint = cmp.Or(c.Endpoint, anchors[i].Endpoint); hostOf(c.Endpoint) == host && anchors[i].API != DefaultAPI(host) {
			c.APIURL = cmp.Or(c.APIURL, anchors[i].API)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, transport.LookupTimeout)
	defer cancel()
	var lookups sync.WaitGroup
	addresses := make([][]netip.Addr, len(anchors))
	for i, anchor := range anchors {
		lookups.Go(func() { addresses[i], _ = net.DefaultResolver.LookupNetIP(ctx, "ip", hostOf(anchor.Endpoint)) })
	}
	lookups.Wait()
	// While no anchor can be looked up, the operator's word is taken, but the node makes no guess that may be private.
	f := &finder{Config: c, anchor: anchors[0].Endpoint, public: c.Endpoint == ""}
	for seat, ips := range addresses {
		_, port, _ := net.SplitHostPort(anchors[seat].Endpoint)
		if len(ips) == 0 {
			continue
		}
		if f.public = !slices.ContainsFunc(ips, inward.Addr); !f.public {
			f.anchor = anchors[0].Endpoint
			break
		}
		// So that later looks need no name server.
		i := max(slices.IndexFunc(ips, func(ip netip.Addr) bool { return ip.Unmap().Is4() }), 0)
		f.anchor = net.JoinHostPort(ips[i].Unmap().String(), port)
	}
	return f
}

// APIPort is where a node serves applications, unless it is told otherwise.
const APIPort = "7421"

// DefaultAPI returns the URL of that port at a host.
func DefaultAPI(host string) string { return "http://" + net.JoinHostPort(host, APIPort) }

func hostOf(endpoint string) string {
	host, _, _ := net.SplitHostPort(endpoint)
	return host
}

// unreachable reports whether a host is of no use to the network's other nodes. A name is
// given the benefit of the doubt, since it may well have another address from outside.
func (f *finder) unreachable(host string) bool {
	ip, err := netip.ParseAddr(host)
	return f.public && (host == "localhost" || err == nil && inward.Addr(ip))
}

// CheckPublic returns ErrPrivate if the network is public, and the node was given a private endpoint or API's URL.
// It opens no port, so it may run beside the node.
func (c Config) CheckPublic(ctx context.Context) error {
	if c.Endpoint == "" && c.APIURL == "" {
		return nil
	}
	c.Network = c.Dir.WithRevisions(c.Network)
	return newFinder(ctx, c, quorum.PublicKey{}).checkPublic(hostOf(c.Endpoint), c.APIURL)
}

func (f *finder) checkPublic(host, apiURL string) error {
	if f.unreachable(host) {
		return fmt.Errorf("%w: %s", ErrPrivate, host)
	}
	if api, err := url.Parse(apiURL); err == nil && f.unreachable(api.Hostname()) {
		return fmt.Errorf("%w: %s", ErrPrivate, apiURL)
	}
	return nil
}

// find returns where the node is now.
func (f *finder) find(ctx context.Context) (at core.Moved, err error) {
	at = core.Moved{Endpoint: f.Endpoint, API: f.APIURL}
	if at.Endpoint == "" {
		if at.Endpoint, err = f.discover(ctx); err != nil {
			return at, err
		}
	}
	host, _, err := net.SplitHostPort(at.Endpoint)
	if err != nil {
		return at, fmt.Errorf("endpoint: %w", err)
	}
	if at.API == "" && f.API != nil {
		scheme, address := "http://", f.API.Addr().(*net.TCPAddr)
		if f.TLS != nil {
			scheme = "https://"
		}
		if at.API = scheme + withHost(f.API, host); f.unreachable(address.IP.String()) {
			at.API = scheme + net.JoinHostPort(host, fmt.Sprint(cmp.Or(f.apiPort, address.Port))) // at the router
		}
	}
	if err := f.checkPublic(host, at.API); err != nil {
		return at, err
	}
	if max(len(at.Endpoint), len(at.API)) > chain.MaxEndpoint {
		return at, fmt.Errorf("the endpoint and the API's URL may each have %d bytes at most", chain.MaxEndpoint)
	}
	return at, nil
}

// discover returns the machine's own address, or if that will not do, its router's.
func (f *finder) discover(ctx context.Context) (string, error) {
	endpoint, err := outward(f.Peers, f.anchor)
	if err != nil {
		return "", fmt.Errorf("cannot tell this machine's address, so the endpoint must be given: %w", err)
	}
	inside, err := netip.ParseAddrPort(endpoint)
	if err != nil || f.Router == nil || !f.unreachable(inside.Addr().String()) {
		return endpoint, nil
	}
	outside, err := f.Router.Open(ctx, inside)
	if err == nil && f.API != nil {
		api := netip.AddrPortFrom(inside.Addr(), f.API.Addr().(*net.TCPAddr).AddrPort().Port())
		api, err = f.Router.Open(ctx, api)
		f.apiPort = int(api.Port())
	}
	if err != nil {
		return "", fmt.Errorf("%w: %s, and %w", ErrPrivate, inside.Addr(), err)
	}
	return outside.String(), nil
}

// follow reports each change of the node's address, until stop is called. Each look also renews the router's leases.
func (f *finder) follow(ctx context.Context, at core.Moved, moved func(core.Moved)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	every := recheck
	if f.Endpoint != "" {
		every = recheckName
	}
	var group sync.WaitGroup
	group.Go(func() {
		for failing := false; ; {
			select {
			case <-ctx.Done():
				return
			case <-time.After(cmp.Or(f.Seams.Recheck, every)):
			}
			now, err := f.find(ctx)
			if err == nil {
				now.IPv4, err = f.resolve(ctx, now.Endpoint)
			}
			if err != nil && !failing && ctx.Err() == nil {
				f.Log.Warn("cannot tell where this node is, so it goes on giving its last endpoint", "endpoint", at.Endpoint, "error", err)
			}
			if failing = err != nil; !failing && now != at {
				at = now
				moved(at)
			}
		}
	})
	return func() {
		cancel()
		group.Wait()
	}
}

// outward returns a listener's address, as seen from the direction of a peer.
func outward(listener net.Listener, peer string) (string, error) {
	if address := listener.Addr().(*net.TCPAddr); !address.IP.IsUnspecified() {
		return address.String(), nil
	}
	route, err := net.Dial("udp", peer) // sends nothing, but picks an interface
	if err != nil {
		return "", err
	}
	defer route.Close()
	return withHost(listener, route.LocalAddr().(*net.UDPAddr).IP.String()), nil
}

// withHost returns a listener's address, with host in place of a wildcard.
func withHost(listener net.Listener, host string) string {
	address := listener.Addr().(*net.TCPAddr)
	if !address.IP.IsUnspecified() {
		return address.String()
	}
	return net.JoinHostPort(host, fmt.Sprint(address.Port))
}
