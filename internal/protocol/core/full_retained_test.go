package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/kv"
)

func tableBytes(n *node, table byte) (size int64) {
	prefix := kv.Key(table)
	n.store.Scan(prefix, kv.Beyond(prefix), func(key, value []byte) bool {
		size += int64(len(key) + len(value))
		return true
	})
	return size
}

// The disks are far smaller than the allowance, and only the copies take room on them.
func TestCopiesOfDeliveredMailNeverFillTheSourcesDisks(t *testing.T) {
	t.Parallel()
	const letters, size = 4, 20_000
	for _, room := range []int64{200_000, 500_000, 1_000_000} {
		t.Run(fmt.Sprint(room), func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, 1)
			sources, s := w.nodes[:seats], w.writer(0)
			for sent := int64(0); sent < 2*room; sent += letters * size {
				for _, n := range sources {
					spare := max(room-tableBytes(n, kv.Retained), 0)
					w.turn(n, core.Disk{Full: spare == 0, Spare: spare})
				}
				id := w.call(sources[0], call.Send{Messages: s.write(letters, size)})
				w.run(time.Second)
				w.must("the letters", w.outcome(id))
			}
			for _, n := range sources {
				if kept := tableBytes(n, kv.Retained); kept < room/10 {
					t.Errorf("%s keeps only %d bytes for a restored section", n.Endpoint, kept)
				}
			}
		})
	}
}
