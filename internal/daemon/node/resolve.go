package node

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"time"
)

// resolveTimeout bounds how long a resolver that does not answer holds up the start.
const resolveTimeout = 10 * time.Second

// resolve returns the IPv4 address that is to pay for the node's tickets, if there is one. An open network needs none.
func (c *Config) resolve(ctx context.Context, endpoint string) (netip.Addr, error) {
	if len(c.Network.Latest().Admission) == 0 {
		return netip.Addr{}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, resolveTimeout)
	defer cancel()
	host, _, _ := net.SplitHostPort(endpoint)
	addresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip4", host)
	if err != nil {
		return netip.Addr{}, err
	}
	return slices.MinFunc(addresses, netip.Addr.Compare), nil // the same at each look, however a name server orders them
}
