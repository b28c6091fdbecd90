package node

import (
	"cmp"
	"fmt"
	"net"
	"slices"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/quorum"
)

// advertise settles what the node tells others about where to find it.
func (c *Config) advertise(self quorum.PublicKey) error {
	anchors := c.Network.Latest().Contacts()
	if i := slices.IndexFunc(anchors, func(a chain.Contact) bool { return a.Key == self }); i >= 0 {
		c.Endpoint, c.APIURL = cmp.Or(c.Endpoint, anchors[i].Endpoint), cmp.Or(c.APIURL, anchors[i].API)
	}
	if c.Endpoint == "" {
		endpoint, err := outward(c.Peers, anchors[0].Endpoint)
		if err != nil {
			return fmt.Errorf("cannot tell this machine's address, so the endpoint must be given: %w", err)
		}
		c.Endpoint = endpoint
	}
	host, _, err := net.SplitHostPort(c.Endpoint)
	if err != nil {
		return fmt.Errorf("endpoint: %w", err)
	}
	if c.APIURL == "" && c.API != nil {
		scheme := "http://"
		if c.TLS != nil {
			scheme = "https://"
		}
		c.APIURL = scheme + withHost(c.API, host)
	}
	if max(len(c.Endpoint), len(c.APIURL)) > chain.MaxEndpoint {
		return fmt.Errorf("the endpoint and the API's URL may each have %d bytes at most", chain.MaxEndpoint)
	}
	return nil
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
