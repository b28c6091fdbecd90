// Package dedup is a kv.Store in memory for when there are thousands that hold
// much the same, as the disks of a simulated network do.
//
// A Pool keeps one copy of every key and value, and a store
// is a sorted list of numbers that stand for them, 16 bytes an entry. Neither has
// a pointer for each entry, so Go's collector has next to nothing to scan.
// The pool frees what no store holds any more when its owner calls Collect.
package dedup

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"math"
	"sync"
	"sync/atomic"
	"weak"
)

const (
	// A string starts at a multiple of align in its chunk, with its length in four bytes.
	align      = 16
	lengthSize = 4
	// A handle is a chunk's number and then offsetBits, which makes room for 64 GiB.
	offsetBits = 12
	chunkSize  = align << offsetBits
)

// handle stands for a string in a pool. Zero stands for none.
type handle uint32

// Pool holds strings. It is safe for concurrent use. Which number a
// string gets depends on chance, but nothing outside this package can tell.
type Pool struct {
	seed   maphash.Seed
	shards []shard
	trims  [256]Trim // by table
	pieces *Pool     // of the values that are cut into Pieces

	mu         sync.Mutex               // for adding a chunk or a store
	chunks     atomic.Pointer[[][]byte] // the first is never used
	vacant     []int                    // the numbers of chunks that were freed
	size, kept int                      // the bytes of all chunks: now, and after the last collection
	stores     []weak.Pointer[Memory]
	decoded    sync.Map // from a handle to what Share has made of it
}

// shard is a hash table with open addressing, and the chunks that it is filling.
type shard struct {
	mu    sync.Mutex
	slots []slot
	used  int
	// Records of one table tend to live equally long, so each table fills chunks of its own.
	open map[byte]*room
}

// room is the free part of a chunk.
type room struct {
	at    handle
	bytes int
}

type slot struct {
	hash uint32
	at   handle
}

// NewPool returns a pool for about so many threads at once.
func NewPool(threads int) *Pool {
	p := &Pool{seed: maphash.MakeSeed(), shards: make([]shard, max(threads, 1))}
	for i := range p.shards {
		p.shards[i].open = map[byte]*room{}
	}
	p.chunks.Store(&[][]byte{nil})
	return p
}

// Bytes returns how much memory the strings take.
func (p *Pool) Bytes() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.size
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
func (p *Pool) intern(data []byte, table byte) handle {
	sum := maphash.Bytes(p.seed, data)
	s, hash := &p.shards[(sum>>32)%uint64(len(p.shards))], uint32(sum)
	s.mu.Lock()
	defer s.mu.Unlock()
	if 4*s.used >= 3*len(s.slots) {
		s.rehash(max(2*len(s.slots), 64))
	}
	for i := hash; ; i++ {
		at := &s.slots[int(i)&(len(s.slots)-1)]
		if at.at == 0 {
			*at, s.used = slot{hash, p.store(s, data, table)}, s.used+1
			return at.at
		}
		if at.hash == hash && bytes.Equal(p.bytes(at.at), data) {
			return at.at
		}
	}
}

// rehash moves the slots that are in use to a table of a new size.
func (s *shard) rehash(size int) {
	old := s.slots
	s.slots = make([]slot, size)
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

// footprint is how much of a chunk a string takes.
func footprint(data []byte) int { return (lengthSize + len(data) + align - 1) / align * align }

// store copies a string into one of a shard's chunks, or a large one into a chunk of its own.
func (p *Pool) store(s *shard, data []byte, table byte) (at handle) {
	if size := footprint(data); size > chunkSize/4 {
		at = p.addChunk(size)
	} else {
		free := s.open[table]
		if free == nil || size > free.bytes {
			free = &room{p.addChunk(chunkSize), chunkSize}
			s.open[table] = free
		}
		at, free.at, free.bytes = free.at, free.at+handle(size/align), free.bytes-size
	}
	space := p.from(at)
	binary.LittleEndian.PutUint32(space, uint32(len(data)))
	copy(space[lengthSize:], data)
	return at
}

func (p *Pool) addChunk(size int) handle {
	chunk := make([]byte, size)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.size += size
	chunks := *p.chunks.Load()
	if last := len(p.vacant) - 1; last >= 0 {
		number := p.vacant[last]
		chunks[number], p.vacant = chunk, p.vacant[:last]
		return handle(number) << offsetBits
	}
	if chunks = append(chunks, chunk); len(chunks) > math.MaxUint32>>offsetBits {
		panic("dedup: the pool is full")
	}
	p.chunks.Store(&chunks)
	return handle(len(chunks)-1) << offsetBits
}

// Share implements kv.Sharer.
func (p *Pool) Share(name []byte, build func(name []byte) any) any {
	h := p.intern(name, 0)
	made, ok := p.decoded.Load(h)
	if !ok {
		made, _ = p.decoded.LoadOrStore(h, build(p.bytes(h)))
	}
	return made
}
