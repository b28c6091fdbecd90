package gateway

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/boltfile"
	"github.com/lanternet/lanternet/quorum"
)

// A run is the messages that one attestation covers. Each one's receipt has the hashes of all later ones, which for a
// run of 1,000 are 16 MB. So the journal keeps a run's hashes once, and its receipt files without them.

// Both buckets are by the hash of the attested position.
var (
	runBucket     = []byte("runs")     // the last hashes up to it
	runUserBucket = []byte("run-uses") // how many records need those
)

const hashSize = len(quorum.Hash{})

// setDossier gives a record its receipt file, but for the hashes of its run. A renewed receipt may lead beyond that.
func (r *record) setDossier(d *client.Dossier) {
	if r.Run != nil && *r.Run == d.Receipt.Attestation.Position.Hash {
		d = new(*d)
		d.Receipt = new(*d.Receipt)
		d.Receipt.Later = nil
	}
	r.Dossier = d.File()
}

// joinRun keeps the hashes that a new receipt needs.
func joinRun(tx *boltfile.Tx, r *record) error {
	if r.Run == nil {
		return nil
	}
	if len(tx.Bucket(runBucket).Get(r.Run[:])) < len(r.later)*hashSize {
		var hashes []byte
		for _, hash := range r.later {
			hashes = append(hashes, hash[:]...)
		}
		if err := tx.Bucket(runBucket).Put(r.Run[:], hashes); err != nil {
			return err
		}
	}
	return countUsers(tx, r.Run, 1)
}

// countUsers changes how many records need a run, and drops it with the last.
func countUsers(tx *boltfile.Tx, run *quorum.Hash, change int64) error {
	if run == nil {
		return nil
	}
	bucket := tx.Bucket(runUserBucket)
	users, _ := binary.Varint(bucket.Get(run[:])) // 0 if there are none
	if users+change > 0 {
		return bucket.Put(run[:], binary.AppendVarint(nil, users+change))
	}
	return errors.Join(bucket.Delete(run[:]), tx.Bucket(runBucket).Delete(run[:]))
}

// dossierIn returns a record's whole receipt file.
func dossierIn(tx *boltfile.Tx, r *record) (*client.Dossier, error) {
	d, err := client.ParseDossier(r.Dossier)
	if err != nil || r.Run == nil || len(d.Receipt.Later) > 0 {
		return d, err
	}
	count := int(d.Receipt.Attestation.Position.Number - d.Receipt.Message.Number)
	hashes := tx.Bucket(runBucket).Get(r.Run[:])
	if len(hashes) < count*hashSize {
		return nil, errSpent // since the record was read
	}
	d.Receipt.Later = make([]quorum.Hash, 0, count)
	for hash := range slices.Chunk(hashes[len(hashes)-count*hashSize:], hashSize) {
		d.Receipt.Later = append(d.Receipt.Later, quorum.Hash(hash))
	}
	return d, nil
}

func (j *journal) dossier(r *record) (d *client.Dossier, err error) {
	err = j.db.View(func(tx *boltfile.Tx) error {
		d, err = dossierIn(tx, r)
		return err
	})
	return d, err
}
