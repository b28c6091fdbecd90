package bench

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"

	"github.com/lanternet/lanternet/internal/lab/workload"
)

// DefaultPort leaves room for 3,000 nodes a host below port 16384.
const DefaultPort = 10000

// Layout says where each node listens: on the host that workload.Deal gives it,
// and on two ports, for peers and for applications.
type Layout struct {
	Hosts []string // names or addresses
	Port  int      // the first

	deal *workload.Deal
	// spread gives each node a loopback address of its own, after the host's, since an address earns one ticket at a time.
	spread bool
}

// loopback returns an address of its own for a run, so that runs on one machine do not collide.
func loopback() Layout {
	return Layout{Hosts: []string{fmt.Sprintf("127.%d.%d.%d", 1+rand.N(254), rand.N(256), 1+rand.N(254))}, Port: DefaultPort}
}

func (l *Layout) address(slot, offset int) string {
	host, number := l.deal.Node(slot)
	name := l.Hosts[host]
	if l.spread {
		ip := net.ParseIP(name).To4()
		binary.BigEndian.PutUint16(ip[2:], binary.BigEndian.Uint16(ip[2:])+uint16(number))
		name = ip.String()
	}
	return net.JoinHostPort(name, strconv.Itoa(l.Port+2*number+offset))
}

func (l *Layout) endpoint(slot int) string { return l.address(slot, 0) }
func (l *Layout) api(slot int) string      { return l.address(slot, 1) }
func (l *Layout) url(slot int) string      { return "http://" + l.api(slot) }

// listener returns what to bind for an address: all interfaces, unless it is a loopback address.
func listener(address string) string {
	host, port, _ := net.SplitHostPort(address) // the layout joined it
	if net.ParseIP(host).IsLoopback() {
		return address
	}
	return net.JoinHostPort("0.0.0.0", port)
}
