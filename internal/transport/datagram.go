package transport

import (
	"errors"
	"net"
	"net/netip"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lanternet/lanternet/internal/datagram"
	"github.com/lanternet/lanternet/internal/flow"
	"github.com/lanternet/lanternet/internal/quota"
	"github.com/lanternet/lanternet/internal/rawio"
)

const (
	// A datagram is no larger than one of its connection's segments, so it is never cut up on the way.
	maxDatagram = 16 << 10
	// tendEvery is counted on the wall clock, so that the nodes of one machine wake together.
	tendEvery = time.Second
)

// datagrams is the UDP side of a transport. It belongs to the transport's lock.
type datagrams struct {
	socket  *rawio.Packets // nil if there is none
	own     netip.Addr     // that it is bound to
	post    *datagram.Post
	lookups int // of names, under way
	paused  *quota.Meter[quota.Host]
	alarm   *rawio.Alarm
	flows   map[flow.ID]*conn
	waiting map[*conn]bool // to be tended
}

// listenUDP takes the port of the same number as the listener's. A node can do without it.
func (t *Transport) listenUDP(at net.Addr) {
	t.mu.Lock() // the alarm may ring at once
	defer t.mu.Unlock()
	t.udp.post, t.udp.paused = datagram.New(t.identity.secret, t.identity.name), quota.NewMeter[quota.Host](1, 0, 256)
	socket, err := rawio.ListenPackets(at.String())
	if err == nil {
		if t.udp.alarm, err = rawio.NewAlarm(t.tend); err != nil {
			err = errors.Join(err, socket.Close())
		}
	}
	if err != nil {
		t.log.Warn("no UDP, so peers will cost more packets", "error", err)
		return
	}
	t.udp.socket, t.udp.flows, t.udp.waiting = socket, map[flow.ID]*conn{}, map[*conn]bool{}
	t.udp.own = socket.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap()
	go socket.Serve(maxDatagram, func(datagram []byte, from netip.AddrPort) {
		t.received.Add(uint64(len(datagram)))
		t.mu.Lock()
		_, flows := t.udp.flows[flow.Of(datagram)]
		t.mu.Unlock()
		if flows {
			t.takeDatagram(datagram, from.Port(), nil, &socket.Arrivals)
		} else {
			t.takeDirect(datagram, from)
		}
	})
}

func (d *datagrams) close() {
	if d.socket != nil {
		_, _ = d.socket.Close(), d.alarm.Close()
	}
}

// addFlow gives a new connection its flow, if it can.
func (d *datagrams) addFlow(c *conn) {
	if noFlows || d.socket == nil {
		return
	}
	state, segment := c.tls.ConnectionState(), 0
	secret, err := state.ExportKeyingMaterial("EXPORTER-lanternet-flow", nil, flow.SecretBytes)
	if err != nil || c.socket.Control(func(fd int) (err error) {
		segment, err = unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_MAXSEG)
		return err
	}) != nil {
		return
	}
	c.flow = flow.New([flow.SecretBytes]byte(secret), !c.inbound, min(segment, maxDatagram))
	d.flows[c.flow.ID()] = c
}

func (d *datagrams) dropFlow(c *conn) {
	if c.flow != nil {
		delete(d.flows, c.flow.ID())
		delete(d.waiting, c)
	}
}

// tryFlow reports whether a frame has gone as a datagram.
func (t *Transport) tryFlow(p *peer, frame []byte) bool {
	c := p.conn
	if c == nil || c.flow == nil || p.waiting+p.writing > 0 || c.leaving.Load() {
		return false
	}
	if c.port == 0 {
		_, text, _ := net.SplitHostPort(p.contact.Endpoint) // without one, the peer must knock first
		port, _ := strconv.ParseUint(text, 10, 16)
		if c.port = uint16(port); port == 0 {
			return false
		}
	}
	now := time.Now()
	work, taken := c.flow.Send(now, frame)
	t.do(c, work)
	if taken {
		c.touch()
		c.used = t.sent.Load()
		if len(t.udp.waiting) == 0 {
			t.udp.setAlarm(now)
		}
		t.udp.waiting[c] = true
	}
	return taken
}

func (d *datagrams) setAlarm(now time.Time) {
	d.alarm.Set(now.Truncate(tendEvery).Add(tendEvery).Sub(now))
}

// do carries out a flow's work, and returns the peer if it now needs a pump.
func (t *Transport) do(c *conn, work flow.Work) *peer {
	if work.Datagram != nil {
		// Only the port is taken from datagrams, or a peer could aim this node at a third party.
		host := c.socket.RemoteAddr().(*net.TCPAddr).AddrPort().Addr()
		t.udp.socket.Send(work.Datagram, netip.AddrPortFrom(host, c.port))
		t.sent.Add(uint64(len(work.Datagram)))
	}
	p := t.peers[c.peer]
	if len(work.Lost) == 0 || p == nil {
		return nil
	}
	for _, datagram := range work.Lost {
		t.enqueue(p, item{datagram, resentFlag})
	}
	return p
}

// takeDatagram takes one that came from a port, or was resent on a connection.
func (t *Transport) takeDatagram(datagram []byte, port uint16, on *conn, arrivals *rawio.Arrivals) {
	t.mu.Lock()
	c := t.udp.flows[flow.Of(datagram)]
	if c == nil || !c.takes(on) {
		t.mu.Unlock()
		return
	}
	frame, work, ok := c.flow.Receive(time.Now(), datagram, on != nil)
	if ok && on == nil {
		c.port = port
	}
	if p := t.do(c, work); p != nil {
		t.pump(p)
	} else {
		t.mu.Unlock()
	}
	if frame != nil {
		c.touch()
		t.deliver(c.peer, frame, arrivals)
	}
}

// tend looks after the flows that have datagrams unacknowledged.
func (t *Transport) tend() {
	var stirred []*peer
	now := time.Now()
	t.mu.Lock()
	for c := range t.udp.waiting {
		if p := t.do(c, c.flow.Tend(now)); p != nil {
			stirred = append(stirred, p)
		}
		if !c.flow.Waiting() {
			delete(t.udp.waiting, c)
		}
	}
	if len(t.udp.waiting) > 0 {
		t.udp.setAlarm(now)
	}
	t.mu.Unlock()
	for _, p := range stirred {
		t.mu.Lock()
		t.pump(p)
	}
}
