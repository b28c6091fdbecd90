package transport

import (
	"io"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/quota"
	"github.com/lanternet/lanternet/quorum"
)

// The node charges a frame to HostOf its sender, and the zero Host is its own machine, which has no limits.
func TestEveryOpenConnectionKeepsItsHostAndCanBePaused(t *testing.T) {
	for name, outlivesAnother := range map[string]bool{"the only one": false, "one that has outlived another": true} {
		t.Run(name, func(t *testing.T) {
			a, secret := newParty(t, func(l *limits) { l.strangerIdle = 0 }), quorum.GenerateSecret()
			first, err := dialFrom(t, a, secret, 1)
			must(t, err)
			eventually(t, "it is connected", func() bool { return a.Connected(secret.Public()) })
			a.trimTo(0, false)                                             // as when there are too many strangers
			_, err = io.ReadFull(first.tls, make([]byte, 2*headerBytes+4)) // a timestamp and the goodbye
			must(t, err)
			if outlivesAnother {
				second, err := dialFrom(t, a, secret, 1)
				must(t, err)
				eventually(t, "it is connected twice", func() bool { return a.Stats().Connections == 2 })
				second.close()
				eventually(t, "the second has ended", func() bool { return a.Stats().Connections == 1 })
			}
			_, err = first.tls.Write(make([]byte, headerBytes)) // which calls the goodbye off
			must(t, err)
			next(t, a.frames)
			if host := a.HostOf(secret.Public()); host != quota.HostOf("127.0.1.1:1") {
				t.Errorf("its frames are charged to %s", host.Address())
			}
			a.Pause(secret.Public(), time.Hour)
			_, err = first.tls.Write(make([]byte, headerBytes))
			must(t, err)
			select {
			case <-a.frames:
				t.Error("it is read although it is paused")
			case <-time.After(200 * time.Millisecond):
			}
		})
	}
}
