// Package dedup is a kv.Store in memory for when there are thousands that hold
// much the same, as the disks of a simulated network do.
//
// A Pool keeps one copy of every key and value that was ever written, and a store
// is a sorted list of numbers that stand for them, 16 bytes an entry. Neither has
// a pointer for each entry, so the collector has next to nothing to scan.
// Nothing is ever freed but the whole pool.
package dedup

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"math"
	"sync"
	"sync/atomic"
)

const (
	// A string starts at a multiple of align in its chunk, with its length in four bytes.
	align      = 16
	lengthSize = 4
	// A handle is a chunk's number and then offsetBits, which makes room for 64 GiB.
	offsetBits = 14
	chunkSize  = align << offsetBits
)

// handle stands for a string in a pool. Zero stands for none.
type handle uint32

// Pool holds strings. It is safe for concurrent use. Which number a
// string gets depends on chance, but nothing outside this package can tell.
type Pool struct {
	seed   maphash.Seed
	shards []shard

	mu      sync.Mutex               // for adding a chunk
	chunks  atomic.Pointer[[][]byte] // the first is never used
	decoded sync.Map                 // from a handle to what Share has made of it
}

// shard is a hash table with open addressing, and the chunk that it is filling.
type shard struct {
	mu    sync.Mutex
	slots []slot
	used  int
	next  handle // where the free part of the chunk starts
	free  int    // bytes
}

type slot struct {
	hash uint32
	at   handle
}

// NewPool returns a pool for about so many threads at once.
func NewPool(threads int) *Pool {
	p := &Pool{seed: maphash.MakeSeed(), shards: make([]shard, max(threads, 1))}
	p.chunks.Store(&[][]byte{nil})
	return p
}

// Bytes returns how much memory the strings take.
func (p *Pool) Bytes() (size int) {
	for _, chunk := range *p.chunks.Load() {
		size += len(chunk)
	}
	return size
}

func (p *Pool) from(h handle) []byte {
	return (*p.chunks.Load())[h>>offsetBits][h%(1<<offsetBits)*align:]
}

func (p *Pool) bytes(h handle) []byte {
	rest := p.from(h)
	end := lengthSize + binary.LittleEndian.Uint32(rest)
	return rest[lengthSize:end:end]
}

// intern returns the handle of a string, which it copies if it is new.
func (p *Pool) intern(data []byte) handle {
	sum := maphash.Bytes(p.seed, data)
	s, hash := &p.shards[(sum>>32)%uint64(len(p.shards))], uint32(sum)
	s.mu.Lock()
	defer s.mu.Unlock()
	if 4*s.used >= 3*len(s.slots) {
		s.grow()
	}
	for i := hash; ; i++ {
		at := &s.slots[int(i)&(len(s.slots)-1)]
		if at.at == 0 {
			*at, s.used = slot{hash, p.store(s, data)}, s.used+1
			return at.at
		}
		if at.hash == hash && bytes.Equal(p.bytes(at.at), data) {
			return at.at
		}
	}
}

func (s *shard) grow() {
	old := s.slots
	s.slots = make([]slot, max(2*len(old), 64))
	for _, moved := range old {
		if moved.at == 0 {
			continue
		}
		i := int(moved.hash) & (len(s.slots) - 1)
		for s.slots[i].at != 0 {
			i = (i + 1) & (len(s.slots) - 1)
		}
		s.slots[i] = moved
	}
}

// store copies a string into a shard's chunk, or a large one into a chunk of its own.
func (p *Pool) store(s *shard, data []byte) (at handle) {
	size := (lengthSize + len(data) + align - 1) / align * align
	if size > chunkSize/8 {
		at = p.addChunk(size)
	} else {
		if size > s.free {
			s.next, s.free = p.addChunk(chunkSize), chunkSize
		}
		at, s.next, s.free = s.next, s.next+handle(size/align), s.free-size
	}
	room := p.from(at)
	binary.LittleEndian.PutUint32(room, uint32(len(data)))
	copy(room[lengthSize:], data)
	return at
}

func (p *Pool) addChunk(size int) handle {
	chunk := make([]byte, size)
	p.mu.Lock()
	defer p.mu.Unlock()
	chunks := append(*p.chunks.Load(), chunk) //nolint:gocritic // readers keep the shorter list
	if len(chunks) > math.MaxUint32>>offsetBits {
		panic("dedup: the pool is full")
	}
	p.chunks.Store(&chunks)
	return handle(len(chunks)-1) << offsetBits
}

// Share implements kv.Sharer.
func (p *Pool) Share(name []byte, build func(name []byte) any) any {
	h := p.intern(name)
	made, ok := p.decoded.Load(h)
	if !ok {
		made, _ = p.decoded.LoadOrStore(h, build(p.bytes(h)))
	}
	return made
}
