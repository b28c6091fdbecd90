package inward

import (
	"context"
	"net"
	"slices"
	"syscall"

	"github.com/lanternet/lanternet/chain"
)

// Refusing returns a dialler that refuses private addresses if a network is public.
func Refusing(network *chain.Network) *net.Dialer {
	control := func(ctx context.Context, _, address string, _ syscall.RawConn) error {
		if Dial(address) && isPublic(ctx, network) {
			return ErrRefused
		}
		return nil
	}
	return &net.Dialer{KeepAlive: -1, ControlContext: control}
}

// isPublic reports whether the anchors that can be looked up, of which there must be one, all have public addresses.
func isPublic(ctx context.Context, network *chain.Network) (public bool) {
	for _, anchor := range network.Latest().Contacts() {
		host, _, _ := net.SplitHostPort(anchor.Endpoint)
		ips, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
		if slices.ContainsFunc(ips, Addr) {
			return false
		}
		public = public || err == nil
	}
	return public
}
