package mux

import (
	"errors"
	"net"
	"slices"
	"time"
)

// A machine that moves to another network loses its address, and no connection from that address is ever told so.
// Silence cannot show that quickly, since an overloaded node is silent too, and a new handshake would add to its load.
// So a pool asks its own machine, which costs the nodes nothing.

// addressEvery is how often a pool that expects an answer looks whether its connections' addresses are still there.
const addressEvery = 2 * time.Second

var errMoved = errors.New("this machine's address has changed")

func (p *Pool) addresses() ([]net.Addr, error) {
	if p.Addresses != nil {
		return p.Addresses()
	}
	return net.InterfaceAddrs()
}

func holds(addresses []net.Addr, ip net.IP) bool {
	return slices.ContainsFunc(addresses, func(address net.Addr) bool {
		network, ok := address.(*net.IPNet)
		return ok && network.IP.Equal(ip)
	})
}

// sourceOf returns the address that a connection comes from, if that is one which the machine has and can lose.
func (p *Pool) sourceOf(conn net.Conn) net.IP {
	local, ok := conn.LocalAddr().(*net.TCPAddr)
	if !ok || local.IP.IsLoopback() {
		return nil
	}
	if addresses, _ := p.addresses(); !holds(addresses, local.IP) { // as in a tunnel of the application's own
		return nil
	}
	return local.IP
}

// noteSource is for a connection that has just been made.
func (c *conn) noteSource(conn net.Conn) {
	source := c.pool.sourceOf(conn)
	c.pool.mu.Lock()
	defer c.pool.mu.Unlock()
	c.connected, c.socket, c.source = time.Now(), conn, source
	c.pool.watchAddress(c)
}

// watchAddress plans the next look, if a connection calls for one. The caller holds the lock.
func (p *Pool) watchAddress(c *conn) {
	if !p.watching && c.source != nil && c.expects() {
		p.watching = true
		time.AfterFunc(addressEvery, p.checkAddresses)
	}
}

// checkAddresses ends the connections whose address is gone. Those that were still being dialled may have it too.
func (p *Pool) checkAddresses() {
	began := time.Now()
	addresses, err := p.addresses()
	p.mu.Lock()
	defer p.mu.Unlock()
	moved := false
	for _, c := range p.conns {
		checkable := err == nil && c.source != nil && c.connected.Before(began)
		if checkable && !holds(addresses, c.source) {
			moved = true
			c.fail(errMoved)
		}
	}
	p.checkPaths()
	p.watching = false
	for _, c := range p.conns {
		if moved && c.connected.IsZero() {
			c.fail(errMoved)
		} else {
			p.watchAddress(c)
		}
	}
}
