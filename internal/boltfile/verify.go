package boltfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"os"
	"slices"

	bolt "go.etcd.io/bbolt"
)

// Bbolt trusts its pages, and crashes or loops on damaged ones, even in its own check. So they are read here first. This is version 2 of its format:
//
//	page:     id (8)  kind (2)  count (2)  further pages (4)  elements
//	meta:     16 bytes of no interest  root page (8)  sequence (8)  page of the free list (8)  pages in all (8)
//	branch:   offset (4)  length of the key (4)  child page (8)
//	leaf:     flags (4)  offset (4)  length of the key (4)  length of the value (4)
//	bucket:   root page (8)  sequence (8)  a leaf, if the root page is 0
const (
	headerBytes  = 16
	elementBytes = 16

	branchPage, leafPage, freeListPage = 0x01, 0x02, 0x10
	bucketFlag                         = 0x01
)

var native = binary.NativeEndian

// walk goes through a file. Its methods report whether all that they have met is sound.
type walk struct {
	file      io.ReaderAt
	pageBytes uint64
	met       []bool // by page
	err       error  // of a read
}

// verify checks that the last commit uses or frees no page twice, has its keys in order, and has the sum that it says.
func verify(file *os.File, db *bolt.DB, commit int) error {
	w := &walk{file: file, pageBytes: uint64(db.Info().PageSize)}
	info, err := file.Stat()
	if err != nil {
		return err
	}
	meta := w.read(uint64(commit%2), 1)[headerBytes+16:]
	if pages := native.Uint64(meta[24:]); pages <= uint64(info.Size())/w.pageBytes {
		w.met = make([]bool, pages)
	}
	if w.meet(0, 2) && w.freeList(native.Uint64(meta[16:])) && w.buckets(native.Uint64(meta)) {
		return w.err
	}
	return errors.Join(ErrDamaged, w.err)
}

func (w *walk) read(id, count uint64) []byte {
	pages := make([]byte, count*w.pageBytes)
	if _, err := w.file.ReadAt(pages, int64(id*w.pageBytes)); err != nil {
		w.err = err
	}
	return pages
}

func (w *walk) meet(id, count uint64) bool {
	if all := uint64(len(w.met)); id >= all || count > all-id || slices.Contains(w.met[id:id+count], true) {
		return false
	}
	for i := range count {
		w.met[id+i] = true
	}
	return true
}

// page returns a page with its further ones, or nil.
func (w *walk) page(id uint64) []byte {
	if !w.meet(id, 1) {
		return nil
	}
	page := w.read(id, 1)
	switch further := uint64(native.Uint32(page[12:])); {
	case native.Uint64(page) != id:
		return nil
	case further == 0:
		return page
	case w.meet(id+1, further):
		return append(page, w.read(id+1, further)...)
	}
	return nil
}

func (w *walk) freeList(id uint64) bool {
	page := w.page(id)
	if page == nil || native.Uint16(page[8:]) != freeListPage {
		return false
	}
	count, ids := uint64(native.Uint16(page[10:])), page[headerBytes:]
	if count == math.MaxUint16 { // the count of a long list comes first in it
		count, ids = native.Uint64(ids), ids[8:]
	}
	for ; count > 0; count, ids = count-1, ids[8:] {
		if len(ids) < 8 || !w.meet(native.Uint64(ids), 1) {
			return false
		}
	}
	return true
}

func (w *walk) buckets(root uint64) bool {
	var sum uint64
	var said *uint64
	return w.tree(w.page(root), nil, nil, bucketFlag, func(name, bucket []byte) bool {
		if len(bucket) < 16 {
			return false
		}
		page, sequence := bucket[16:], native.Uint64(bucket[8:])
		if id := native.Uint64(bucket); id != 0 {
			page = w.page(id)
		} else if len(page) < headerBytes || native.Uint64(page) != 0 || native.Uint32(page[12:]) != 0 {
			return false // bbolt would free the pages that this names, once the bucket has outgrown its place
		}
		if bytes.Equal(name, sumBucket) {
			said = &sequence
		} else {
			sum += sequenceTerm(name, sequence)
		}
		return w.tree(page, nil, nil, 0, func(key, value []byte) bool {
			sum += term(name, key, value)
			return true
		})
	}) && said != nil && *said == sum
}

// tree visits the records under a page. They must have some flags, and keys from lo up to hi, which is nil if there is no end.
func (w *walk) tree(page, lo, hi []byte, flags uint32, visit func(key, value []byte) bool) bool {
	if len(page) < headerBytes {
		return false
	}
	kind, count := native.Uint16(page[8:]), int(native.Uint16(page[10:]))
	if kind != leafPage && (kind != branchPage || count == 0) || headerBytes+count*elementBytes > len(page) {
		return false
	}
	for i := count - 1; i >= 0; i-- {
		element := page[headerBytes+i*elementBytes:]
		field := func(n int) uint64 { return uint64(native.Uint32(element[4*n:])) }
		start, keyBytes, valueBytes := field(0), field(1), uint64(0)
		if kind == leafPage {
			start, keyBytes, valueBytes = field(1), field(2), field(3)
		}
		if keyBytes == 0 || start+keyBytes+valueBytes > uint64(len(element)) {
			return false
		}
		key, value := element[start:][:keyBytes], element[start+keyBytes:][:valueBytes]
		switch {
		case bytes.Compare(key, lo) < 0, hi != nil && bytes.Compare(key, hi) >= 0:
			return false
		case kind == leafPage && (field(0) != uint64(flags) || !visit(key, value)):
			return false
		case kind == branchPage && !w.tree(w.page(native.Uint64(element[8:])), key, hi, flags, visit):
			return false
		}
		hi = key
	}
	return true
}
