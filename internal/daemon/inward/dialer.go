package inward

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/lanternet/lanternet/chain"
)

// Guard returns ErrRefused for an address that is not to be dialled on another node's word.
type Guard func(ctx context.Context, address string) error

// reach is what a lookup has shown of some hosts.
type reach int

const (
	unknown reach = iota // none could be looked up
	public
	private // at least one is
)

// lookup is replaced in tests.
var lookup = func(ctx context.Context, host string) ([]netip.Addr, error) {
	return net.DefaultResolver.LookupNetIP(ctx, "ip", host)
}

func reachOf(ctx context.Context, contacts ...chain.Contact) (found reach) {
	for _, contact := range contacts {
		host, _, _ := net.SplitHostPort(contact.Endpoint)
		ips, err := lookup(ctx, host)
		if slices.ContainsFunc(ips, Addr) {
			return private
		}
		if err == nil {
			found = public
		}
	}
	return found
}

// ForClient refuses private addresses if the anchors that can be looked up, of which there must be one, are all public.
func ForClient(network *chain.Network) Guard {
	return func(ctx context.Context, address string) error {
		if Dial(address) && reachOf(ctx, network.Latest().Contacts()...) == public {
			return ErrRefused
		}
		return nil
	}
}

// ForNode refuses private addresses until it has seen that the network is private. While no anchor can be looked up,
// it goes by the node's own endpoint. So no failed lookup decides anything for good.
func ForNode(network *chain.Network, endpoint string) Guard {
	var seenPrivate atomic.Bool
	if own, err := netip.ParseAddrPort(endpoint); err == nil {
		seenPrivate.Store(Addr(own.Addr())) // nobody in a public network could reach such a node
	}
	return func(ctx context.Context, address string) error {
		if !Dial(address) || seenPrivate.Load() {
			return nil
		}
		switch anchors := reachOf(ctx, network.Latest().Contacts()...); {
		case anchors == private:
			seenPrivate.Store(true)
		case anchors == public || reachOf(ctx, chain.Contact{Endpoint: endpoint}) != private:
			return ErrRefused
		}
		return nil
	}
}

// Refusing returns a dialler that is guarded by ForClient.
func Refusing(network *chain.Network) *net.Dialer {
	guard := ForClient(network)
	control := func(ctx context.Context, _, address string, _ syscall.RawConn) error { return guard(ctx, address) }
	return &net.Dialer{KeepAlive: -1, ControlContext: control}
}
