package store

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"math"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternet/lanternet/internal/protocol/kv"
)

// The writes take the ring, ordinary calls, or both, by their sizes and by what is still unsynced.
func TestTheLogsWritesLandInOrder(t *testing.T) {
	for name, ring := range map[string]bool{"with a ring": true, "without": false} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "log")
			file, err := Disk().OpenReadWrite(path, vfs.WriteCategoryUnspecified)
			must(t, err)
			defer file.Close()
			log := file.(*logFile)
			if !ring && log.ring != nil {
				must(t, log.ring.Close())
				log.ring = nil
			}
			var want []byte
			for i, record := range [][]int{{blockBytes}, {2 * blockBytes}, {writeBytes, blockBytes}, {blockBytes}, {growthBytes}, {blockBytes}} {
				for _, size := range record {
					block := aligned(size)
					rand.Read(block)
					_, err := file.Write(block)
					must(t, err)
					want = append(want, block...)
				}
				if byRing := log.ring != nil && i%2 == 1; log.unsynced == byRing {
					t.Errorf("record %d needs a sync: %v", i, log.unsynced)
				}
				must(t, file.SyncData())
			}
			if got, err := os.ReadFile(path); err != nil || !bytes.HasPrefix(got, want) {
				t.Errorf("the file differs from what was written: %v", err)
			}
		})
	}
}

// BenchmarkTurns writes messages of 700 bytes to some streams, 50 to a turn, and syncs every turn.
// Each is read and deleted some messages later, or else kept.
func BenchmarkTurns(b *testing.B) {
	b.Run("read", func(b *testing.B) { benchmarkTurns(b, 400, 1000) })
	b.Run("kept", func(b *testing.B) { benchmarkTurns(b, 400, math.MaxUint64) })
	b.Run("scattered", func(b *testing.B) { benchmarkTurns(b, 20011, 50000) })
}

func benchmarkTurns(b *testing.B, streams, life uint64) {
	const perTurn = 50
	s := open(b, b.TempDir(), nil)
	defer s.Close()
	stream := func(n uint64) []byte { return binary.BigEndian.AppendUint64(nil, n%streams*0x9e3779b97f4a7c15) }
	body := func(n uint64) []byte { return kv.Key('b', stream(n), binary.BigEndian.AppendUint64(nil, n)) }
	var slowest time.Duration
	before, n := cpuTime(b), uint64(0)
	for b.Loop() {
		start := time.Now()
		for range perTurn {
			n++
			s.Get(kv.Key('s', stream(n)))
			s.Put(kv.Key('s', stream(n)), make([]byte, 500))
			s.Put(body(n), make([]byte, 700))
			if n > life {
				s.Get(body(n - life))
				s.Delete(body(n - life))
			}
		}
		must(b, s.Commit())
		must(b, s.Sync())
		slowest = max(slowest, time.Since(start))
	}
	b.ReportMetric(float64(n)/b.Elapsed().Seconds(), "messages/s")
	b.ReportMetric(float64(cpuTime(b)-before)/1000/float64(n), "CPU-µs/message")
	b.ReportMetric(slowest.Seconds()*1000, "slowest-ms")
}

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
