package core_test

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternet/lanternet/internal/daemon/store"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// timedVoter is a machine on a real store, which adds up how long its turns take. It does not sync.
type timedVoter struct {
	core.Machine
	store *store.Store
	spent time.Duration
}

func (v *timedVoter) Step(now time.Time, in core.Input) {
	began := time.Now()
	v.Machine.Step(now, in)
	v.spent += time.Since(began)
}

func (v *timedVoter) Flush(now time.Time) core.Effects {
	began := time.Now()
	effects := v.Machine.Flush(now)
	if err := v.store.Commit(); err != nil {
		panic(err)
	}
	v.spent += time.Since(began)
	return effects
}

func (w *network) timeVoter(n *node) *timedVoter {
	disk, err := store.Open(w.TempDir(), vfs.Default)
	if err != nil {
		w.Fatal(err)
	}
	w.Cleanup(func() { _ = disk.Close() })
	n.store.Scan([]byte{0}, []byte{0xff}, func(key, value []byte) bool {
		disk.Put(key, value)
		return true
	})
	config := core.Config{Network: w.Network, Secret: n.secret, Endpoint: n.Endpoint, Entropy: sha256.Sum256(n.Key[:])}
	v := &timedVoter{store: disk}
	if v.Machine, err = core.New(config, disk, w.now); err != nil {
		w.Fatal(err)
	}
	n.machine = v
	w.turn(n)
	return v
}

// BenchmarkInboxVoter measures what bounds a hot section: one member's time for a message from a crowd of senders.
// Each of the source's certificates is for some messages, and each of the inbox's rounds for 120.
func BenchmarkInboxVoter(b *testing.B) {
	const crowd, batch = 2400, 120
	for _, sharing := range []int{2, 8} {
		b.Run(fmt.Sprint(sharing, " to a certificate"), func(b *testing.B) {
			w := newNetwork(b, 1)
			source, leader, voter := w.nodes[0], w.nodes[seats], w.timeVoter(w.nodes[seats+1])
			w.warm()
			var streams []*writer
			recipient := application("recipient", 3)
			for i := range crowd {
				streams = append(streams, w.between(application(fmt.Sprint("sender ", i, " "), 0), recipient, 0))
			}
			var held []peer.Message
			w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool {
				if is[*peer.Certified](m) {
					held = append(held, m)
				}
				return !is[*peer.Certified](m)
			}
			sent := 0
			voter.spent = 0
			for b.Loop() {
				for range batch / sharing {
					var calls []core.Input
					for range sharing {
						w.calls, sent = w.calls+1, sent+1
						send := call.Send{Messages: streams[sent%crowd].write(1, 200)}
						calls = append(calls, core.Call{ID: w.calls, Request: send})
					}
					w.turn(source, calls...)
					w.run(0)
				}
				w.send(source.Key, leader.Key, held...)
				held = nil
				w.run(timeout / 4)
			}
			if err := w.outcome(w.calls); err != nil {
				b.Fatal(err)
			}
			b.ReportMetric(float64(voter.spent.Microseconds())/float64(sent), "voter-µs/message")
		})
	}
}
