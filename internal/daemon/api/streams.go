package api

import (
	"encoding/binary"
	"strings"
)

// The server keeps an HTTP/2 stream, with its goroutine and whatever is sent on it, until the client has taken the
// whole response. A client need never do so. By then the handler has returned, and for a malformed request ours is never
// called, so a call's lease cannot cover it. A connection therefore follows the headers of its own frames (RFC 9113, section 4.1).

const (
	preface     = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
	frameHeader = 9

	dataFrame, headersFrame, resetFrame, continuationFrame = 0, 1, 3, 9
	endsStream                                             = 1 // a flag of the first two
)

type frame struct {
	length      int
	kind, flags byte
	stream      uint32
}

// frames finds the frames in one direction of a connection.
type frames struct {
	header []byte // as much as has come
	skip   int    // bytes before the next
}

func (f *frames) scan(data []byte, visit func(frame)) {
	for len(data) > 0 {
		skipped := min(f.skip, len(data))
		f.skip, data = f.skip-skipped, data[skipped:]
		taken := min(frameHeader-len(f.header), len(data))
		f.header, data = append(f.header, data[:taken]...), data[taken:]
		if h := f.header; len(h) == frameHeader {
			f.header, f.skip = h[:0], int(binary.BigEndian.Uint32(h)>>8)
			visit(frame{f.skip, h[3], h[4], binary.BigEndian.Uint32(h[5:]) &^ (1 << 31)})
		}
	}
}

// streams reckons the memory that the open streams of one connection may hold.
type streams struct {
	greeted int  // bytes of the preface that have come
	other   bool // something else came, so the connection is HTTP/1 and has one call at a time
	in, out frames
	open    map[uint32]int
	newest  uint32
	held    int
}

func (s *streams) received(data []byte) {
	n := min(len(preface)-s.greeted, len(data))
	s.other = s.other || !strings.HasPrefix(preface[s.greeted:], string(data[:n]))
	if s.other {
		return
	}
	s.greeted += n
	s.in.scan(data[n:], func(f frame) {
		if f.kind == headersFrame && f.stream > s.newest {
			s.newest = f.stream
			s.add(f.stream, callCost)
		}
		if _, open := s.open[f.stream]; !open {
			return
		}
		switch f.kind {
		case dataFrame, headersFrame, continuationFrame:
			s.add(f.stream, f.length)
		case resetFrame:
			s.end(f.stream)
		}
	})
}

func (s *streams) sent(data []byte) {
	if s.greeted < len(preface) {
		return
	}
	s.out.scan(data, func(f frame) {
		if last := f.kind <= headersFrame && f.flags&endsStream != 0; last || f.kind == resetFrame {
			s.end(f.stream)
		}
	})
}

func (s *streams) add(stream uint32, bytes int) {
	if s.open == nil {
		s.open = map[uint32]int{}
	}
	s.open[stream] += bytes
	s.held += bytes
}

func (s *streams) end(stream uint32) {
	s.held -= s.open[stream]
	delete(s.open, stream)
}
