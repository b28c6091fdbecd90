package transport

import (
	"errors"
	"net"
	"net/netip"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lanternet/lanternet/internal/lane"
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
	alarm   *rawio.Alarm
	lanes   map[lane.ID]*conn
	waiting map[*conn]bool // to be tended
}

// listenUDP takes the port of the same number as the listener's. A node can do without it.
func (t *Transport) listenUDP(at net.Addr) {
	t.mu.Lock() // the alarm may ring at once
	defer t.mu.Unlock()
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
	t.udp.socket, t.udp.lanes, t.udp.waiting = socket, map[lane.ID]*conn{}, map[*conn]bool{}
	go socket.Serve(maxDatagram, func(datagram []byte, port uint16) {
		t.received.Add(uint64(len(datagram)))
		t.takeDatagram(datagram, port, nil)
	})
}

func (d *datagrams) close() {
	if d.socket != nil {
		_, _ = d.socket.Close(), d.alarm.Close()
	}
}

// addLane gives a new connection its lane, if it can.
func (d *datagrams) addLane(c *conn) {
	if d.socket == nil {
		return
	}
	state, segment := c.tls.ConnectionState(), 0
	secret, err := state.ExportKeyingMaterial("EXPORTER-lanternet-lane", nil, lane.SecretBytes)
	if err != nil || c.socket.Control(func(fd int) (err error) {
		segment, err = unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_MAXSEG)
		return err
	}) != nil {
		return
	}
	c.lane = lane.New([lane.SecretBytes]byte(secret), !c.inbound, min(segment, maxDatagram))
	d.lanes[c.lane.ID()] = c
}

func (d *datagrams) dropLane(c *conn) {
	if c.lane != nil {
		delete(d.lanes, c.lane.ID())
		delete(d.waiting, c)
	}
}

// tryLane reports whether a frame has gone as a datagram.
func (t *Transport) tryLane(p *peer, frame []byte) bool {
	c := p.conn
	if c == nil || c.lane == nil || p.waiting+p.writing > 0 {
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
	work, taken := c.lane.Send(now, frame)
	t.do(c, work)
	if taken {
		c.idle.Store(0)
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

// do carries out a lane's work, and returns the peer if it now needs a pump.
func (t *Transport) do(c *conn, work lane.Work) *peer {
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
		t.enqueue(p, item{datagram, true})
	}
	return p
}

// takeDatagram takes one that came from a port, or was resent on a connection.
func (t *Transport) takeDatagram(datagram []byte, port uint16, on *conn) {
	t.mu.Lock()
	c := t.udp.lanes[lane.Of(datagram)]
	if c == nil || on != nil && on.peer != c.peer {
		t.mu.Unlock()
		return
	}
	frame, work, ok := c.lane.Receive(time.Now(), datagram, on != nil)
	if ok && on == nil {
		c.port = port
	}
	if p := t.do(c, work); p != nil {
		t.pump(p)
	} else {
		t.mu.Unlock()
	}
	if frame != nil {
		c.idle.Store(0)
		t.receiver.Receive(c.peer, frame)
	}
}

// tend looks after the lanes that have datagrams unacknowledged.
func (t *Transport) tend() {
	var stirred []*peer
	now := time.Now()
	t.mu.Lock()
	for c := range t.udp.waiting {
		if p := t.do(c, c.lane.Tend(now)); p != nil {
			stirred = append(stirred, p)
		}
		if !c.lane.Waiting() {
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
