package api

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const settingsFrame, windowFrame, endsHeaders = 4, 8, 4

func encodeFrame(kind, flags byte, stream int, payload []byte) []byte {
	header := append(binary.BigEndian.AppendUint32(nil, uint32(len(payload))<<8|uint32(kind)), flags)
	return append(binary.BigEndian.AppendUint32(header, uint32(stream)), payload...)
}

// encodeRequest returns the header block of a POST, as literals.
func encodeRequest(method string, extra ...string) (block []byte) {
	for field := range slices.Chunk(append([]string{":method", "POST", ":scheme", "http", ":authority", "node", ":path", Path + method}, extra...), 2) {
		block = slices.Concat(block, []byte{0, byte(len(field[0]))}, []byte(field[0]), []byte{byte(len(field[1]))}, []byte(field[1]))
	}
	return block
}

// The client gives the server no window to answer in, so no response ever ends. The server refuses
// a request with the header "connection" by itself, without calling the handler.
func TestResponsesThatAreNeverTakenAreBounded(t *testing.T) {
	greeting := append([]byte(preface), encodeFrame(settingsFrame, 0, 0, []byte{0, 4, 0, 0, 0, 0})...)
	for name, c := range map[string]struct {
		request         []byte
		streams, frames int // on each connection; of data on each stream
	}{
		"many streams":            {encodeRequest("Nothing"), 200, 0},
		"many malformed requests": {encodeRequest("Status", "connection", "close"), 200, 0},
		"a body that is not read": {encodeRequest("Status", "connection", "close"), 1, 64},
	} {
		synctest.Test(t, func(t *testing.T) {
			l, attack := newLab(t), slices.Clone(greeting)
			for i := range c.streams {
				attack = append(attack, encodeFrame(headersFrame, endsHeaders, 2*i+1, c.request)...)
				attack = append(attack, bytes.Repeat(encodeFrame(dataFrame, 0, 2*i+1, make([]byte, 16000)), c.frames)...)
			}
			var held atomic.Int64
			for range 40 {
				conn, size := l.dial(1), int64(c.streams*(callCost+c.frames*16000))
				held.Add(size)
				go func() {
					_, _ = io.Copy(io.Discard, conn)
					held.Add(-size)
				}()
				_, _ = conn.Write(attack)
				time.Sleep(time.Second)
			}
			if err := l.status(2); err != nil || held.Load() > hostStreamBudget {
				t.Errorf("%s: one host holds %d MiB, and another got: %v", name, held.Load()>>20, err)
			}
		})
	}
}

func TestStreamsThatHaveEndedCostNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn := newLab(t).dial(1)
		go io.Copy(io.Discard, conn)
		next := append([]byte(preface), encodeFrame(settingsFrame, 0, 0, nil)...)
		for i := range 2 * hostStreamBudget / callCost {
			answered, reset := 4*i+1, 4*i+3
			next = slices.Concat(next, encodeFrame(windowFrame, 0, 0, []byte{0, 0, 1, 0}),
				encodeFrame(headersFrame, endsHeaders|endsStream, answered, encodeRequest("Nothing")),
				encodeFrame(headersFrame, endsHeaders, reset, encodeRequest("Status", "content-type", "application/proto")),
				encodeFrame(resetFrame, 0, reset, make([]byte, 4)))
			if _, err := conn.Write(next); err != nil {
				t.Fatalf("after %d streams: %v", 2*i, err)
			}
			next = nil
			time.Sleep(10 * time.Millisecond)
		}
	})
}

func TestAConnectionThatCarriesNothingIsClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, start := newLab(t).dial(1), time.Now()
		time.Sleep(time.Minute)
		_, _ = conn.Write([]byte("GET / HTTP/1.1\r\nHost: node\r\n\r\n"))
		if _, _ = io.Copy(io.Discard, conn); time.Since(start) != time.Minute+quietTime {
			t.Errorf("it was closed after %v", time.Since(start))
		}
	})
}
