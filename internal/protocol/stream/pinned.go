package stream

import (
	"bytes"

	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/quorum"
)

// pinnedReads bounds the keys that one call of Pins looks at, so that a turn stays short.
const pinnedReads = 16 * batch

// Pins reports whether a tree names at least some bytes of stored mail that the ledger has released.
// Call it after a sweep, which leaves little else to look at.
func (v *Versions) Pins(root quorum.Hash, size int) bool {
	var keys [][]byte
	v.store.Scan(kv.Key(kv.Kept), kv.Beyond(kv.Key(kv.Kept)), func(key, _ []byte) bool {
		keys = append(keys, bytes.Clone(key))
		return len(keys) < pinnedReads
	})
	for _, key := range keys {
		slot, kind, at := parseKept(key)
		if kind != keptBody && kind != keptLoose {
			continue
		}
		e, _ := v.entries.peek(slot)
		if released := e == nil || at.Number <= e.Released.Number; !released || !v.names(root, slot, at.Number) {
			continue
		}
		if kind == keptLoose {
			key = bodyKey(slot, at.Number)
		}
		body, _ := v.store.Get(key)
		if size -= len(key) + len(body); size <= 0 {
			return true
		}
	}
	return false
}
