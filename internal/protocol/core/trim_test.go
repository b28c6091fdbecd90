package core_test

import (
	"fmt"
	"testing"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/kv"
)

// There is room for about 190 heads, and for the hashes of only seven long streams.
func TestTheHashesOfFinishedStreamsGiveWayToNewOnes(t *testing.T) {
	t.Parallel()
	w, _ := withFewOutboxes(t)
	for i := range 20 {
		s := w.from(identity("writer", i, 0), application("erin", 3), "")
		all := s.write(256, 1)
		w.must(fmt.Sprint("long stream ", i), w.try(all))
		if i == 0 { // while there is room
			_, err := w.recount(w.nodes[0], all[0], chain.Known{})
			w.must("its recount", err)
		}
	}
	for _, n := range w.nodes[:seats] {
		size := 0
		n.store.Scan(kv.Key(kv.Bodies), kv.Beyond(kv.Key(kv.Bodies)), func(key, value []byte) bool {
			size += len(key) + len(value)
			return true
		})
		if size > smallDisk/16/4 {
			t.Errorf("the hashes take %d KiB", size>>10)
		}
	}
}
