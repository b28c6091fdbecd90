package bench

import (
	"bytes"
	"net"
	"slices"
	"sync"
	"time"
)

const (
	// mostInFlight is how many bytes may be on their way in one direction. Whoever adds more waits, as for TCP's window.
	mostInFlight = 4 << 20
	// A connection reads into the least buffer until that is filled, since thousands are idle.
	leastBuffer, mostBuffer = 1 << 10, 64 << 10
	// An arrival, and so a loss, is drawn for each piece of at most so many bytes.
	pieceSize = 16 << 10
)

// delayed is a connection whose bytes take some time each way, and stay in order.
// What has been written still arrives after Close. It has no deadlines: the client closes a connection that is stuck.
type delayed struct {
	net.Conn
	out, in line
	unread  []byte // of what has arrived
}

// delay wraps a connection. Each function says when bytes that set out now arrive.
func delay(conn net.Conn, out, in func() time.Time) net.Conn {
	d := &delayed{Conn: conn}
	d.out.open(out)
	d.in.open(in)
	go d.send()
	go d.receive()
	return d
}

func (d *delayed) Write(data []byte) (int, error) {
	if !d.out.put(data) {
		return 0, net.ErrClosed
	}
	return len(data), nil
}

func (d *delayed) Read(into []byte) (n int, err error) {
	if len(d.unread) == 0 {
		if d.unread, err = d.in.take(); err != nil {
			return 0, err
		}
	}
	n = copy(into, d.unread)
	if d.unread = d.unread[n:]; len(d.unread) == 0 {
		d.unread = nil
	}
	return n, nil
}

func (d *delayed) Close() error {
	d.in.cut()
	d.out.end(net.ErrClosed)
	return nil
}

func (d *delayed) SetDeadline(time.Time) error      { return nil }
func (d *delayed) SetReadDeadline(time.Time) error  { return nil }
func (d *delayed) SetWriteDeadline(time.Time) error { return nil }

// send writes what has reached the far end, and then closes the socket.
func (d *delayed) send() {
	defer d.Conn.Close()
	defer d.out.cut()
	for {
		data, err := d.out.take()
		if err != nil {
			return
		}
		if _, err := d.Conn.Write(data); err != nil {
			return
		}
	}
}

// receive starts the far end's bytes on their way as soon as they come.
func (d *delayed) receive() {
	for buffer := make([]byte, leastBuffer); ; {
		n, err := d.Conn.Read(buffer)
		if err != nil {
			d.in.end(err)
			return
		}
		if !d.in.put(buffer[:n]) {
			return
		}
		if n == len(buffer) && n < mostBuffer {
			buffer = make([]byte, 4*n)
		}
	}
}

// line is the bytes that are on their way in one direction. Only its timer wakes the taker, once they have arrived.
type line struct {
	arrival func() time.Time
	alarm   *time.Timer

	mu     sync.Mutex
	room   sync.Cond
	chunks []chunk
	bytes  int
	ended  error // why no more will be put
}

type chunk struct {
	due  time.Time
	data []byte
}

func (l *line) open(arrival func() time.Time) {
	l.arrival, l.alarm, l.room.L = arrival, time.NewTimer(0), &l.mu
}

// put sends a copy of some bytes, and reports whether the line is open.
func (l *line) put(data []byte) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.bytes >= mostInFlight && l.ended == nil {
		l.room.Wait()
	}
	if l.ended != nil {
		return false
	}
	for piece := range slices.Chunk(bytes.Clone(data), pieceSize) {
		l.chunks, l.bytes = append(l.chunks, chunk{l.arrival(), piece}), l.bytes+len(piece)
		if len(l.chunks) == 1 {
			l.alarm.Reset(time.Until(l.chunks[0].due))
		}
	}
	return true
}

// take waits for the oldest bytes to arrive. Once there are none, it returns why the line has ended.
func (l *line) take() ([]byte, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(l.chunks) == 0 || time.Now().Before(l.chunks[0].due) {
		if len(l.chunks) > 0 {
			l.alarm.Reset(time.Until(l.chunks[0].due))
		} else if l.ended != nil {
			return nil, l.ended
		}
		l.mu.Unlock()
		<-l.alarm.C
		l.mu.Lock()
	}
	data := l.chunks[0].data
	l.chunks[0], l.chunks, l.bytes = chunk{}, l.chunks[1:], l.bytes-len(data)
	l.room.Broadcast()
	return data, nil
}

// end takes no more bytes. Those on their way still arrive.
func (l *line) end(reason error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ended == nil {
		l.ended = reason
	}
	l.alarm.Reset(0)
	l.room.Broadcast()
}

// cut ends the line, and loses what is on it.
func (l *line) cut() {
	l.end(net.ErrClosed)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.chunks, l.bytes = nil, 0
	l.alarm.Reset(0)
}
