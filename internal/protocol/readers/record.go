package readers

import (
	"encoding/binary"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/space"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
)

// maxReaders bounds the record to some megabytes of disk.
const maxReaders = 1 << 18

var extentKey = kv.Key(kv.Self, []byte("reads"))

// extent is what a record is complete for: the reads under a prefix, from an epoch on. The zero epoch means none.
type extent struct {
	prefix address.Prefix
	since  mail.Epoch
}

// Code implements the canonical encoding.
func (x *extent) Code(c *wire.Coder) {
	x.prefix.Code(c)
	x.since.Code(c)
}

// record has the epoch of each mailbox's last read, on disk. Whatever it drops, it first takes out of its extent.
type record struct {
	env *env.Env
	extent
	count, limit int
}

func openRecord(e *env.Env) *record {
	r := &record{env: e, limit: maxReaders}
	kv.Load(e.Store, extentKey, &r.extent)
	r.each(0, func(peer.Read) bool {
		r.count++
		return true
	})
	return r
}

func keyOf(reader space.Reader) []byte {
	return binary.BigEndian.AppendUint64([]byte{kv.Reads}, uint64(reader))
}

func (r *record) now() mail.Epoch { return mail.EpochAt(r.env.Net, r.env.Now) }

// kept reports whether reads are being noted.
func (r *record) kept() bool { return r.since > 0 }

func (r *record) setExtent(x extent) {
	if x != r.extent {
		r.extent = x
		r.env.Store.Put(extentKey, wire.Encode(&x))
	}
}

func (r *record) last(reader space.Reader) (at mail.Epoch) {
	kv.Load(r.env.Store, keyOf(reader), &at)
	return at
}

// Covers implements space.Reads.
func (r *record) Covers(epochs mail.Epoch) bool { return r.kept() && r.since+epochs < r.now() }

// ReadWithin implements space.Reads.
func (r *record) ReadWithin(reader space.Reader, epochs mail.Epoch) bool {
	at := r.last(reader)
	return at > 0 && at+epochs >= r.now()
}

// note takes a read, and reports whether there was room for it. If not, the record starts afresh.
func (r *record) note(read peer.Read) bool {
	reader, at := space.Reader(read.Reader), min(read.At, r.now())
	last := r.last(reader)
	switch {
	case at <= last || !reader.Within(r.prefix):
		return true
	case last == 0 && r.count >= r.limit:
		r.setExtent(extent{r.prefix, r.now()})
		return false
	case last == 0:
		r.count++
	}
	r.env.Store.Put(keyOf(reader), wire.Encode(&at))
	return true
}

// each visits the reads in order, from some reader on.
func (r *record) each(from space.Reader, visit func(peer.Read) bool) {
	r.env.Store.Scan(keyOf(from), []byte{kv.Reads + 1}, func(key, value []byte) bool {
		read := peer.Read{Reader: binary.BigEndian.Uint64(key[1:])}
		if err := wire.Decode(value, &read.At); err != nil {
			panic(err)
		}
		return visit(read)
	})
}

// narrow cuts the record down to an extent within its own, which may be none.
func (r *record) narrow(x extent) {
	r.setExtent(x)
	var dropped []space.Reader
	r.each(0, func(read peer.Read) bool {
		reader := space.Reader(read.Reader)
		if !r.kept() || read.At < x.since || !reader.Within(x.prefix) {
			dropped = append(dropped, reader)
		}
		return true
	})
	for _, reader := range dropped {
		r.env.Store.Delete(keyOf(reader))
	}
	r.count -= len(dropped)
}
