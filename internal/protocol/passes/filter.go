package passes

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/wire"
)

// A pass for which the register has no room goes into a Bloom filter on the disk, so no flood makes a node forget one.
// A new pass may then be taken for a used one, and its holder signs another: a million passes in one period of Skew
// do that to one in 400.

const (
	// Each period of Skew has its own filter, of up to 4 MiB. An item sets filterBits bits of one page.
	filterPages, pageBytes, filterBits = 1 << 14, 256, 4
	// sweptPages bounds the work of one sweep.
	sweptPages = 2048
)

var filterTable = kv.Key(kv.Self, []byte("passes/"))

// filter holds the passes that have no room in the register, each by itself and with the host that has shown it.
type filter struct{ env *env.Env }

// periodKey starts the keys of the pages for the passes of some time.
func (f filter) periodKey(millis int64) []byte {
	end := millis - millis%f.period() + f.period()
	return binary.BigEndian.AppendUint64(bytes.Clone(filterTable), uint64(end))
}

func (f filter) period() int64 { return max(f.env.Net.Params.Skew, time.Second).Milliseconds() }

// mark returns an item's page with the item's bits set, and reports whether they all were before.
func (f filter) mark(name passName, host []byte) (key, page []byte, had bool) {
	hash := wire.Sum(host, &name)
	key = binary.BigEndian.AppendUint16(f.periodKey(name.millis), binary.BigEndian.Uint16(hash[:])%filterPages)
	stored, _ := f.env.Store.Get(key)
	page = make([]byte, pageBytes)
	copy(page, stored)
	for i := range filterBits {
		bit := binary.BigEndian.Uint16(hash[2+2*i:]) % (8 * pageBytes)
		page[bit/8] |= 1 << (bit % 8)
	}
	return key, page, bytes.Equal(page, stored)
}

func hostBytes(host uint64) []byte { return binary.BigEndian.AppendUint64(nil, host) }

func (f filter) add(name passName, host uint64) {
	for _, with := range [][]byte{nil, hostBytes(host)} {
		if key, page, had := f.mark(name, with); !had {
			f.env.Store.Put(key, page)
		}
	}
}

// has reports whether a pass may have been shown.
func (f filter) has(name passName) bool {
	_, _, had := f.mark(name, nil)
	return had
}

// hasFrom reports whether a host may have shown a pass.
func (f filter) hasFrom(name passName, host uint64) bool {
	_, _, had := f.mark(name, hostBytes(host))
	return had
}

// sweep deletes some pages of the periods whose passes have all expired.
func (f filter) sweep() {
	var keys [][]byte
	oldest := f.env.Now.Add(-f.env.Net.Params.Skew).UnixMilli()
	f.env.Store.Scan(filterTable, f.periodKey(oldest), func(key, _ []byte) bool {
		keys = append(keys, bytes.Clone(key))
		return len(keys) < sweptPages
	})
	for _, key := range keys {
		f.env.Store.Delete(key)
	}
}
