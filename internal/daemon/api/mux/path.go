package mux

import (
	"errors"
	"net"
	"time"

	"github.com/lanternet/lanternet/internal/daemon/api/pb"
)

// A router that forgets its connections drops their packets, and tells neither end. That differs from an overloaded
// node, whose kernel still acknowledges what it is sent. So a pool asks its own kernel how often it has retransmitted.

// These count consecutive retransmissions, whose timeouts double. On a fast line they take 1.4 s and 6.2 s.
const suspectRetransmits, deadRetransmits = 3, 5

var errUnacknowledged = errors.New("no packet reaches the node over this connection")

// checkPaths ends the connections that carry no packets. A router forgets all at once, and only one that
// sends can be found out. So while any is suspected the rest are pinged. The caller holds the lock.
func (p *Pool) checkPaths() {
	suspected := false
	for _, c := range p.conns {
		count := p.retransmits(c.socket)
		suspected = suspected || count >= suspectRetransmits
		if count >= deadRetransmits {
			c.fail(errUnacknowledged)
		}
	}
	for _, c := range p.conns {
		if suspected && !c.owed {
			c.expect()
			c.ping()
		}
	}
}

func (p *Pool) retransmits(socket net.Conn) int {
	if p.countRetransmits != nil {
		return p.countRetransmits(socket)
	}
	return retransmits(socket)
}

// expect notes that the node is about to be asked something.
func (c *conn) expect() {
	if !c.expects() {
		c.expected = time.Now()
	}
	c.owed = true
}

func (c *conn) ping() {
	c.last++
	c.writer.Put(&pb.ClientFrame{Call: c.last, Method: "Ping"})
}
