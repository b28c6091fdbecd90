package boltfile

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"

	bolt "go.etcd.io/bbolt"
)

// sumBucket is empty. Its sequence is the sum of the terms of all other buckets' records and sequences.
var sumBucket = []byte("sum")

// term is what a record adds to the sum. One that does not exist has a nil value.
func term(bucket, key, value []byte) uint64 {
	if value == nil {
		return 0
	}
	h := sha256.New()
	for _, part := range [][]byte{bucket, key, value} {
		h.Write(binary.BigEndian.AppendUint64(nil, uint64(len(part))))
		h.Write(part)
	}
	return binary.BigEndian.Uint64(h.Sum(nil))
}

func sequenceTerm(bucket []byte, sequence uint64) uint64 {
	return sequence * (term(bucket, nil, []byte{}) | 1)
}

// DB is a bbolt file that keeps a checksum of its contents, which bbolt does not. Its methods, and those of Tx and Bucket, are as in bbolt.
type DB struct {
	db       *bolt.DB
	borrowed bool
	watch    *watch
	release  func()
}

func wrap(db *bolt.DB, borrowed bool) *DB {
	d := &DB{db: db, borrowed: borrowed}
	if d.watch, d.release = watchOf(db); !borrowed {
		d.watch.own.Store(true)
	}
	return d
}

// Lend returns the file for Borrow, as a type that a public package can name.
func (d *DB) Lend() *bolt.DB { return d.db }

// Borrow returns a file that stays its owner's to close.
func Borrow(db *bolt.DB) *DB { return wrap(db, true) }

// IsForeign reports whether the file is an application's, which may have buckets of any name.
func (d *DB) IsForeign() bool { return !d.watch.own.Load() }

// Close releases the file, unless it is borrowed.
func (d *DB) Close() error {
	if d.release(); d.borrowed {
		return nil
	}
	return d.db.Close()
}

// View runs a transaction that only reads.
func (d *DB) View(do func(*Tx) error) error {
	last := d.watch.last.Load()
	return d.db.View(func(tx *bolt.Tx) error {
		if err := d.watch.demand(last == nil || tx.ID() >= last.id); err != nil {
			return err
		}
		return do(&Tx{tx: tx})
	})
}

// Update runs a transaction, and commits it unless that fails. After ErrGone a file that was only moved may have it.
func (d *DB) Update(do func(*Tx) error) error {
	w := d.watch
	w.committing.Lock()
	defer w.committing.Unlock()
	if _, err := w.checkPlace(); err != nil {
		return err
	}
	var made *commit
	err := d.db.Update(func(tx *bolt.Tx) error {
		if err := w.checkContents(tx); err != nil {
			return err
		}
		sum, err := tx.CreateBucketIfNotExists(sumBucket) // a borrowed file may lack it
		if err != nil {
			return err
		}
		t := &Tx{tx: tx, sum: sum.Sequence()}
		if err := do(t); err != nil || t.err != nil {
			return errors.Join(err, t.err)
		}
		made = &commit{tx.ID(), t.sum}
		return sum.SetSequence(t.sum)
	})
	if err != nil && made != nil { // a commit that has failed may be in the file or not
		w.last.Store(nil)
	}
	if err != nil {
		return err
	}
	w.last.Store(made)
	size, err := w.checkPlace()
	w.size.Store(max(size, w.size.Load()))
	return err
}

// Tx is a transaction.
type Tx struct {
	tx  *bolt.Tx
	sum uint64
	err error // of a Store
}

// ID is that of the commit which the transaction reads or makes.
func (t *Tx) ID() int { return t.tx.ID() }

// Bucket returns a bucket that exists.
func (t *Tx) Bucket(name []byte) *Bucket { return &Bucket{t, name, t.tx.Bucket(name)} }

// CreateBucketIfNotExists returns a bucket, which it makes if need be.
func (t *Tx) CreateBucketIfNotExists(name []byte) (*Bucket, error) {
	bucket, err := t.tx.CreateBucketIfNotExists(name)
	return &Bucket{t, name, bucket}, err
}

// Bucket is a table of records, in the order of their keys.
type Bucket struct {
	tx     *Tx
	name   []byte
	bucket *bolt.Bucket
}

// Get returns nil if there is no such record.
func (b *Bucket) Get(key []byte) []byte { return b.bucket.Get(key) }

// ForEach visits the records in order.
func (b *Bucket) ForEach(visit func(key, value []byte) error) error { return b.bucket.ForEach(visit) }

// Cursor reads records in order.
type Cursor interface {
	Seek(from []byte) (key, value []byte)
	Next() (key, value []byte)
}

// Cursor returns one that is good until the bucket changes.
func (b *Bucket) Cursor() Cursor { return b.bucket.Cursor() }

// Put adds or replaces a record.
func (b *Bucket) Put(key, value []byte) error {
	if value == nil {
		value = []byte{}
	}
	old := term(b.name, key, b.Get(key))
	return b.add(term(b.name, key, value)-old, b.bucket.Put(key, value))
}

// Delete drops a record, if there is one.
func (b *Bucket) Delete(key []byte) error {
	old := term(b.name, key, b.Get(key))
	return b.add(-old, b.bucket.Delete(key))
}

// Sequence returns the bucket's counter.
func (b *Bucket) Sequence() uint64 { return b.bucket.Sequence() }

// NextSequence adds one to that, and returns it.
func (b *Bucket) NextSequence() (uint64, error) {
	next, err := b.bucket.NextSequence()
	return next, b.add(sequenceTerm(b.name, 1), err)
}

func (b *Bucket) add(change uint64, err error) error {
	if err == nil {
		b.tx.sum += change
	}
	return err
}
