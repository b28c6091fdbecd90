package clientcore_test

import (
	"log/slog"
	"runtime"
	"testing"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/quorum"
)

func liveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// A key of 25 seats is a kilobyte, both encoded and decoded.
func TestTheClientsOfOneProgramHoldOneCopyOfEachKey(t *testing.T) {
	const clients, mostForAKey = 100, 600
	b := chaintest.New(chaintest.Config{Seats: 25})
	b.SplitTo(5)
	var keys []*chain.Key
	for _, head := range b.Heads() {
		keys = append(keys, head.Key)
	}
	home := &clientcore.Identity{Secret: quorum.NewSecret([32]byte{1})}
	machines, before := make([]*clientcore.Machine, clients), liveHeap()
	for i := range machines {
		var err error
		if machines[i], err = clientcore.New(clientcore.Config{Network: b.Network, Home: home, Keys: keys, Log: slog.New(slog.DiscardHandler)}, b.Now); err != nil {
			t.Fatal(err)
		}
	}
	each := (liveHeap() - before) / clients / len(keys)
	if t.Logf("%d bytes", each); each > mostForAKey {
		t.Errorf("a client takes %d bytes for each of %d keys", each, len(keys))
	}
	runtime.KeepAlive(machines)
	runtime.KeepAlive(b)
}
