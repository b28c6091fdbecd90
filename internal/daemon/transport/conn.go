package transport

import (
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/quota"
	"github.com/lanternet/lanternet/quorum"
)

const (
	headerBytes = 4
	// goodbyeFlag is set in the length of a goodbye: see strangers.go.
	goodbyeFlag = 1 << 30
	// answerFlag is set in the length of a frame that is owed no keepalive: see keepalive.go.
	answerFlag = 1 << 29
	// chunkBytes is the most that is encrypted ahead of the socket. It fits a message of the largest size.
	chunkBytes = 96 << 10
	// recordBytes is the most that goes into one TLS record. The peer keeps a buffer
	// of a few times the largest that it has seen, for each connection and for good.
	recordBytes = 2 << 10
	// smallFrame is allocated on a header's word alone. TLS may hold as much for one record.
	smallFrame = 16 << 10
)

// conn is an authenticated connection. It has one reader, and one writer at a time.
type conn struct {
	socket  *socket
	tls     *tls.Conn
	peer    quorum.PublicKey
	run     uint64 // the serial number of the peer's certificate, which is new at each start
	inbound bool
	idle    atomic.Int32 // sweeps since the last frame either way
	active  atomic.Int64 // when that was, in Unix nanoseconds
	leaving atomic.Bool  // one end has said goodbye
	closed  atomic.Bool
	paused  atomic.Pointer[time.Time] // until when nothing is taken from it, if ever
	header  [headerBytes]byte
	transit transit // belongs to the reader

	unanswered wait // since a write after which nothing has come
	owing      wait // since a read after which nothing has been written
	quiet      wait // since the last write, or the last sign that the peer was still reading one

	framesIn  atomic.Uint32
	framesOut uint32 // belongs to the transport's lock

	// These belong to the transport's lock.
	host    quota.Host
	born    time.Time
	used    uint64 // when a frame was last sent on it, by the count of all bytes sent; zero if never
	said    uint32 // the count in the latest goodbye
	doubted bool   // the peer has dialled again, so if this one breaks, frames may have been lost
}

// touch notes traffic.
func (c *conn) touch() {
	c.idle.Store(0)
	c.active.Store(time.Now().UnixNano())
}

// close makes the reader fail, which does the cleaning up.
func (c *conn) close() {
	c.closed.Store(true)
	_ = c.socket.Close() // it may be closed already
}

// read hands frames to deliver until the connection fails. Await may hold up a frame of some size before it is read.
func (c *conn) read(arriving *budget, await func(c *conn, size int), deliver func(item)) error {
	stamped := false // a second timestamp in a row is taken for a length, and refused
	for {
		if _, err := io.ReadFull(c.tls, c.header[:]); err != nil {
			return err
		}
		header := binary.BigEndian.Uint32(c.header[:])
		if header&stampFlag != 0 && !stamped {
			c.transit.sent, stamped = header, true
			continue
		}
		stamped = false
		if header == keepalive.flag {
			c.quiet.restart()
			c.unanswered.end()
			continue
		}
		c.unanswered.end()
		body := frameBytes{c, header&answerFlag != 0}
		body.noteOwed()
		header &^= answerFlag
		size := header &^ goodbyeFlag
		if size > core.MaxFrame {
			return fmt.Errorf("a frame of %d bytes is too large", size)
		}
		await(c, int(size))
		c.touch()
		frame, err := c.readFrame(body, int(size), arriving)
		if err == nil {
			deliver(item{frame, header - size})
		}
		if size > smallFrame {
			arriving.release(c)
		}
		if err != nil {
			return err
		}
	}
}

// readFrame allocates at most twice what has really arrived.
func (c *conn) readFrame(body frameBytes, size int, arriving *budget) ([]byte, error) {
	frame := make([]byte, min(size, smallFrame))
	_, err := io.ReadFull(body, frame)
	for err == nil && len(frame) < size {
		have := len(frame)
		more := min(have, size-have)
		if !arriving.take(c, more) {
			return nil, io.ErrClosedPipe
		}
		grown := make([]byte, have+more)
		copy(grown, frame)
		frame = grown
		_, err = io.ReadFull(body, frame[have:])
	}
	if size > smallFrame {
		arriving.arrived(c)
	}
	return frame, err
}

// encrypt passes frames through TLS into the socket, and flushes only when a chunk is full.
// So it cannot block on less than a chunk.
func (c *conn) encrypt(items []item) error {
	if len(items) == 0 {
		return nil
	}
	s := sealers.Get().(*sealer)
	defer s.release()
	s.conn = c
	s.addWord(stamp(time.Now()))
	for _, it := range items {
		s.addWord(uint32(len(it.data)) | it.flag)
		s.add(it.data)
	}
	s.seal()
	return s.err
}

// sealer cuts the bytes of one write into TLS records. It does nothing after its first error.
type sealer struct {
	conn      *conn
	record    [recordBytes]byte
	filled    int // bytes of the record
	unflushed int // bytes sealed since the last flush
	err       error
}

var sealers = sync.Pool{New: func() any { return new(sealer) }}

func (s *sealer) release() {
	s.conn, s.filled, s.unflushed, s.err = nil, 0, 0, nil
	sealers.Put(s)
}

func (s *sealer) addWord(word uint32) {
	var bytes [headerBytes]byte
	binary.BigEndian.PutUint32(bytes[:], word)
	s.add(bytes[:])
}

func (s *sealer) add(data []byte) {
	for len(data) > 0 && s.err == nil {
		if s.filled == recordBytes {
			s.seal()
		}
		if s.unflushed >= chunkBytes && s.err == nil {
			s.unflushed, s.err = 0, s.conn.socket.flush()
		}
		n := copy(s.record[s.filled:], data)
		s.filled, data = s.filled+n, data[n:]
	}
}

func (s *sealer) seal() {
	if s.err == nil {
		_, s.err = s.conn.tls.Write(s.record[:s.filled])
	}
	s.filled, s.unflushed = 0, s.unflushed+s.filled
}
