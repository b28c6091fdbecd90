package livetest

import (
	"bytes"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/daemon/api/pb"
)

// Members answer pings, but no question about the mailbox, as when they refuse the passes of a wrong clock.
// The forwarder knows those answers by a device's name.
func TestAGatewayThatGetsOnlyPongsIsNotReady(t *testing.T) {
	const device = "the only device"
	t.Parallel()
	l := fourNodesUnderLimit(t, 4096)
	reader := l.open(client.Config{Secret: l.name("me", "0")})
	l.check(reader.AddDevice(l.ctx, reader.DeviceKey(), device))
	var refusing atomic.Bool
	g := l.gateway("--via", l.meddler(l.net.Nodes()[0].API, new(atomic.Bool), func(frame *pb.NodeFrame) {
		if refusing.Load() && bytes.Contains(frame.Response, []byte(device)) {
			frame.Response = []byte{0xff}
		}
	}))
	for _, want := range []int{http.StatusOK, http.StatusServiceUnavailable, http.StatusOK} {
		refusing.Store(want != http.StatusOK)
		for g.tryCall(l.ctx, "GET", "/readyz", nil, nil) != want {
			l.check(l.ctx.Err())
			time.Sleep(100 * time.Millisecond)
		}
	}
}
