// Package mux carries any number of calls over one connection, as frames. docs/api.md, section 1, specifies it.
//
// It has what both ends share, and the client's end, which is a Pool. The node's end is in package api.
// It knows nothing of the methods: requests and responses are bytes.
package mux

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"runtime"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternet/lanternet/internal/wire"
)

const (
	// Path is where a connection is upgraded to Protocol.
	Path = "/lanternet.v1.NodeService/Multiplex"
	// Protocol names the frames, and their version.
	Protocol = "lanternet-calls/1"
	// MaxEarly is how many bytes of frames may come as the body of that request, which saves their round trip.
	MaxEarly = 128 << 10

	// Window is how much of a call's responses may be untaken before the node holds the next one back.
	// So a slow reader neither fills its client's memory nor holds up the other calls.
	Window = 1 << 20

	// WriteTime is how long the other end may leave writeChunk unread. It is longer than a node waits for room.
	WriteTime  = 40 * time.Second
	writeChunk = 256 << 10
)

// Weight is what a response counts for in the window. Even an empty one takes memory.
func Weight(response []byte) int { return len(response) + 64 }

// Append adds a frame to some bytes.
func Append(data []byte, frame proto.Message) []byte {
	size := proto.Size(frame)
	data = binary.BigEndian.AppendUint32(slices.Grow(data, 4+size), uint32(size))
	data, err := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(data, frame)
	if err != nil {
		panic(err) // only a string that is not UTF-8 could cause this, and ours are
	}
	return data
}

// ReadLength reads the start of a frame.
func ReadLength(r io.Reader, most int) (int, error) {
	var header [4]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return 0, err
	}
	length := binary.BigEndian.Uint32(header[:])
	if uint64(length) > uint64(most) {
		return 0, fmt.Errorf("%w: a frame of %d bytes", wire.ErrMalformed, length)
	}
	return int(length), nil
}

// ReadFrame reads the rest of it.
func ReadFrame(r io.Reader, length int, frame proto.Message) error {
	data := make([]byte, length)
	if _, err := io.ReadFull(r, data); err != nil {
		return err
	}
	if (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(data, frame) != nil {
		return fmt.Errorf("%w: a frame does not decode", wire.ErrMalformed)
	}
	return nil
}

// Writer gathers the frames of many goroutines, so that those which are ready together share a packet.
// It has a goroutine only while there is something to write. If writing fails, it closes the connection.
type Writer struct {
	mu      sync.Mutex
	conn    net.Conn // nil until Start
	pending []byte
	written chan struct{} // closed once the pending bytes are out, or lost
	writing bool
}

// Put queues a frame, and returns a channel that is closed when the writer no longer holds it.
func (w *Writer) Put(frame proto.Message) <-chan struct{} {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.written == nil {
		w.written = make(chan struct{})
	}
	w.pending = Append(w.pending, frame)
	w.wake()
	return w.written
}

// Start begins to write to a connection.
func (w *Writer) Start(conn net.Conn) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.conn = conn
	w.wake()
}

// early takes away the first bytes that wait, before Start.
func (w *Writer) early() (data []byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	n := min(len(w.pending), MaxEarly)
	data, w.pending = w.pending[:n:n], w.pending[n:]
	return data
}

// awaitRoom waits while much is queued. It returns false if ctx or the connection ends first.
func (w *Writer) awaitRoom(ctx context.Context, broken <-chan struct{}) bool {
	for {
		w.mu.Lock()
		full, written := len(w.pending) >= writeChunk, w.written
		w.mu.Unlock()
		if !full {
			return true
		}
		select {
		case <-written:
		case <-broken:
			return false
		case <-ctx.Done():
			return false
		}
	}
}

func (w *Writer) wake() {
	if w.conn != nil && w.written != nil && !w.writing {
		w.writing = true
		go w.flush()
	}
}

func (w *Writer) flush() {
	runtime.Gosched() // lets the calls that woke with this one add their frames
	w.mu.Lock()
	defer w.mu.Unlock()
	for w.written != nil {
		data, written := w.pending, w.written
		w.pending, w.written = nil, nil
		w.mu.Unlock()
		w.write(data)
		close(written)
		w.mu.Lock()
	}
	w.writing = false
}

func (w *Writer) write(data []byte) {
	for chunk := range slices.Chunk(data, writeChunk) {
		_ = w.conn.SetWriteDeadline(time.Now().Add(WriteTime)) // if this fails, so does the writing
		if _, err := w.conn.Write(chunk); err != nil {
			_ = w.conn.Close() // which its reader reports
			return
		}
	}
}
