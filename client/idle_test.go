package client_test

import (
	"runtime"
	"testing"

	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/client"
)

// It does not run beside the other tests, whose memory and goroutines it would count.
func TestAnIdleClientBesideAnotherIsSmallAndHasNoGoroutine(t *testing.T) {
	const clients, most = 2000, 1024
	config := client.Config{Network: chaintest.New(chaintest.Config{Seats: seats}).Network, Secret: alice()}
	open := func() *client.Client {
		c, err := client.Open(config)
		if err != nil {
			t.Fatal(err)
		}
		return c
	}
	heap := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // What earlier tests left in a sync.Pool outlasts one collection.
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	config.Beside = open()
	defer config.Beside.Close()
	all, goroutines, before := make([]*client.Client, clients), runtime.NumGoroutine(), heap()
	for i := range all {
		all[i] = open()
	}
	each, more := (heap()-before)/clients, runtime.NumGoroutine()-goroutines
	if t.Logf("%d bytes", each); each > most || more > 0 {
		t.Errorf("each takes %d bytes, and all of them %d goroutines", each, more)
	}
	runtime.KeepAlive(all)
}
