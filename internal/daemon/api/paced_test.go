package api

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternet/lanternet/internal/daemon/api/mux"
	"github.com/lanternet/lanternet/internal/daemon/api/remote"
	"github.com/lanternet/lanternet/internal/protocol/call"
)

// slowUplink sends so many kbit/s.
type slowUplink struct {
	net.Conn
	kbits int
}

func (s slowUplink) Write(data []byte) (sent int, err error) {
	for chunk := range slices.Chunk(data, 4096) {
		time.Sleep(time.Duration(8*len(chunk)) * time.Millisecond / time.Duration(s.kbits))
		if _, err := s.Conn.Write(chunk); err != nil {
			return sent, err
		}
		sent += len(chunk)
	}
	return sent, nil
}

// The call must also outlast the deadlines of its request.
func TestALargeRequestIsTakenUnlessItTrickles(t *testing.T) {
	type dialer = func(context.Context, string, string) (net.Conn, error)
	for name, connect := range map[string]func(dialer) Remote{
		"Multiplexed": func(dial dialer) Remote { return remote.New(&mux.Pool{Dial: dial}, "node") },
		"Plain":       func(dial dialer) Remote { return NewRemote(&http.Transport{DialContext: dial}, "http://node") },
	} {
		for kbits, open := range map[int]int64{128: 1, 32: 0} {
			t.Run(fmt.Sprint(name, kbits), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					l := newLab(t)
					node := connect(func(context.Context, string, string) (net.Conn, error) {
						return slowUplink{l.dial(1), kbits}, nil
					})
					go func() {
						for range node.Read(t.Context(), call.Read{Seen: make(call.Seen, call.MaxSeen)}) {
						}
					}()
					time.Sleep(5 * time.Minute)
					if l.open.Load() != open {
						t.Errorf("%d calls are open", l.open.Load())
					}
				})
			})
		}
	}
}
