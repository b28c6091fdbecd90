package store

import (
	"errors"
	"hash/maphash"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/lanternet/lanternet/internal/protocol/kv"
)

// Most messages open a stream, so every member looks for boxes that are not there. Pebble answers that from the
// filter of each table in turn, which its small cache seldom holds. One filter in memory spares nearly all those reads.

// filtered are the tables that the filter covers, in order. Each new link, too, is looked for several times in vain.
var filtered = slices.Sorted(slices.Values([]byte{kv.Chain, kv.Entries, kv.Pasts}))

const (
	// With keysPerWord, about one absent key in 25 passes.
	keysPerWord = 8
	// A filter takes from 32 KiB to 4 MiB. A store with more keys than that holds asks Pebble more often.
	leastWords, mostWords = 4 << 10, 512 << 10
	// A scan lets turns run after so many keys.
	yieldEvery = 1024
)

// filter is a Bloom filter, in which a key has three bits of one word. Once it is ready it has every key of the store's.
type filter struct {
	seed    maphash.Seed
	words   []atomic.Uint64
	ready   atomic.Bool
	scanned int // keys that were in Pebble; it is read only once the filter is ready
	// The turns have added so many keys, and deleted so many.
	added, deleted int
}

// newFilter returns one with room for twice some keys.
func newFilter(keys int) *filter {
	words := min(max(2*keys/keysPerWord, leastWords), mostWords)
	return &filter{seed: maphash.MakeSeed(), words: make([]atomic.Uint64, words)}
}

func (f *filter) covers(key []byte) bool {
	return f != nil && len(key) > 0 && slices.Contains(filtered, key[0])
}

func (f *filter) bits(key []byte) (word *atomic.Uint64, mask uint64) {
	h := maphash.Bytes(f.seed, key)
	return &f.words[h>>18%uint64(len(f.words))], 1<<(h&63) | 1<<(h>>6&63) | 1<<(h>>12&63)
}

// note follows a write, where nil is a deletion. F may be nil.
func (f *filter) note(key, value []byte) {
	if !f.covers(key) {
		return
	}
	if word, mask := f.bits(key); value == nil {
		f.deleted++
	} else if word.Or(mask)&mask != mask {
		f.added++
	}
}

// lacks reports whether a key is surely absent. F may be nil.
func (f *filter) lacks(key []byte) bool {
	if !f.covers(key) {
		return false
	}
	word, mask := f.bits(key)
	return word.Load()&mask != mask
}

// worn reports whether a new filter would be much better.
func (f *filter) worn() bool {
	return f.scanned+f.added > max(len(f.words)*keysPerWord, f.scanned*3/2) || f.small()
}

// small reports whether the filter was made for far fewer keys than there are, as a store's first is.
func (f *filter) small() bool {
	return f.scanned > len(f.words)*keysPerWord && len(f.words) < mostWords
}

// tendFilter puts a new filter into use, or starts to make one. It is called between turns.
func (s *Store) tendFilter() {
	switch f := s.filter; {
	case s.nextFilter != nil:
		if s.nextFilter.ready.Load() {
			s.filter, s.nextFilter = s.nextFilter, nil
		}
	case f == nil:
		s.startFilter(0)
	case f.worn():
		s.startFilter(f.scanned + f.added - f.deleted)
	}
}

// startFilter fills a filter in the background. Each key is among the recent writes, in the iterator's snapshot, or written later.
func (s *Store) startFilter(keys int) {
	iter, err := s.db.NewIter(nil)
	if s.fail(err); err != nil {
		return
	}
	f := newFilter(keys)
	for _, table := range filtered {
		s.recent.Scan([]byte{table}, []byte{table + 1}, func(key, value []byte) bool {
			f.note(key, value)
			return true
		})
	}
	s.nextFilter = f
	s.filling.Go(func() {
		for _, table := range filtered {
			for iter.SeekGE([]byte{table}); iter.Valid() && iter.Key()[0] == table && s.open.Err() == nil; iter.Next() {
				word, mask := f.bits(iter.Key())
				word.Or(mask)
				if f.scanned++; f.scanned%yieldEvery == 0 {
					runtime.Gosched()
				}
			}
			err = errors.Join(err, iter.Error()) // a seek would clear it
		}
		s.fail(errors.Join(err, iter.Close()))
		f.ready.Store(s.Err() == nil && s.open.Err() == nil)
	})
}
