package boltfile

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

var names = [][]byte{[]byte("large"), []byte("small")}

// change makes one commit of random writes. The large bucket gets branches and long values, and the small one stays inside its parent's page.
func change(db *DB, r *rand.Rand, writes, keys int) error {
	return db.Update(func(tx *Tx) error {
		large, first := tx.CreateBucketIfNotExists(names[0])
		small, second := tx.CreateBucketIfNotExists(names[1])
		next, third := small.NextSequence()
		err := errors.Join(first, second, third, small.Put([]byte{byte(next % 3)}, fmt.Append(nil, next)))
		for range writes {
			key := fmt.Append(nil, "key ", r.IntN(keys))
			if r.IntN(3) == 0 {
				err = errors.Join(err, large.Delete(key))
			} else {
				err = errors.Join(err, large.Put(key, make([]byte, []int{0, 9, 90, 200, 300, 5000}[r.IntN(6)])))
			}
		}
		return err
	})
}

func contents(db *DB) string {
	var all strings.Builder
	_ = db.View(func(tx *Tx) error {
		for _, name := range names {
			bucket := tx.Bucket(name)
			fmt.Fprintln(&all, bucket.Sequence())
			_ = bucket.ForEach(func(key, _ []byte) error {
				fmt.Fprintf(&all, "%s=%s\n", key, bucket.Get(key))
				return nil
			})
		}
		return nil
	})
	return all.String()
}

func mustOpen(t *testing.T, path string) *DB {
	t.Helper()
	db, err := Open(path)
	if err != nil {
		t.Fatal(err)
	}
	db.db.NoSync = true
	return db
}

func TestASoundFileIsNeverCalledDamaged(t *testing.T) {
	path, r := filepath.Join(t.TempDir(), "file"), rand.New(rand.NewPCG(1, 1))
	for i := range 150 {
		db := mustOpen(t, path)
		undone := errors.New("undone")
		_ = db.Update(func(tx *Tx) error {
			bucket, err := tx.CreateBucketIfNotExists(names[0])
			return errors.Join(err, bucket.Put([]byte("never"), nil), undone)
		})
		err := change(db, r, r.IntN(400), 1+r.IntN(4000))
		if i%50 == 49 {
			err = errors.Join(err, db.Update(func(tx *Tx) (err error) {
				for key := range 4000 {
					err = errors.Join(err, tx.Bucket(names[0]).Delete(fmt.Append(nil, "key ", key)))
				}
				return err
			}))
		}
		if err := errors.Join(err, db.Close()); err != nil {
			t.Fatal(err)
		}
	}
	mustOpen(t, path).Close()
}

// Damage to the page that ends a commit looks like a power cut before it, so the last two commits here hold the same.
func TestADamagedFileIsRefusedOrHoldsWhatWasWritten(t *testing.T) {
	path, r := filepath.Join(t.TempDir(), "file"), rand.New(rand.NewPCG(2, 2))
	db := mustOpen(t, path)
	err := errors.Join(change(db, r, 30, 30), change(db, r, 10, 30), db.Update(func(*Tx) error { return nil }))
	want, pageBytes := contents(db), db.db.Info().PageSize
	var used int
	_ = db.View(func(tx *Tx) error { used = int(tx.tx.Size()); return nil })
	if err := errors.Join(err, db.Close()); err != nil {
		t.Fatal(err)
	}
	sound, _ := os.ReadFile(path)
	sound = sound[:used]
	refused := 0
	try := func(what string, damaged []byte) {
		if err := os.WriteFile(path, damaged, 0o600); err != nil {
			t.Fatal(err)
		}
		db, err := Open(path)
		if errors.Is(err, ErrDamaged) {
			refused++
			return
		} else if err != nil {
			t.Fatalf("%s: %v", what, err)
		}
		defer db.Close()
		db.db.NoSync, db.db.NoGrowSync = true, true
		if contents(db) != want {
			t.Fatalf("%s: the file opens, and holds something else", what)
		}
		if err := change(db, r, 10, 30); err != nil {
			t.Fatalf("%s: %v", what, err)
		}
	}
	for start := 0; start < used; start += pageBytes {
		try(fmt.Sprint("cut at ", start), sound[:start])
		try(fmt.Sprint("zeros at ", start), slices.Concat(sound[:start], make([]byte, pageBytes), sound[start+pageBytes:]))
		for i := range 100 {
			at := start + i
			if i >= 64 {
				at = start + r.IntN(pageBytes)
			}
			damaged := bytes.Clone(sound)
			damaged[at] ^= 1 << r.IntN(8)
			try(fmt.Sprint("a bit at ", at), damaged)
		}
	}
	t.Logf("%d pages; %d files were refused", used/pageBytes, refused)
}

// A small bucket lies inline, after its name and a header of 16 bytes, in a page whose id is zero.
func TestAnInlinePageThatNamesAnotherIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	db := mustOpen(t, path)
	if err := errors.Join(change(db, rand.New(rand.NewPCG(3, 3)), 0, 1), db.Close()); err != nil {
		t.Fatal(err)
	}
	data, _ := os.ReadFile(path)
	data[bytes.LastIndex(data, names[1])+len(names[1])+16] ^= 2
	if err := os.WriteFile(path, data, 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := Open(path); !errors.Is(err, ErrDamaged) {
		t.Errorf("it opens with %v", err)
	}
}
