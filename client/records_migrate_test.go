package client

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/boltfile"
	"github.com/lanternet/lanternet/quorum"
)

// dropRecords leaves a directory as a migration does that has raised the format, and has come no further.
func dropRecords(dir string) error {
	db, err := boltfile.Open(filepath.Join(dir, stateFile))
	if err != nil {
		return err
	}
	records, err := (&store{db: db}).load(sentBucket)
	for i := range records {
		records[i].Value = nil
	}
	return errors.Join(err, db.Update(func(tx *boltfile.Tx) error {
		return errors.Join(apply(tx.Bucket([]byte(sentBucket)), records), tx.Bucket([]byte(stateBucket)).Delete(recordedKey))
	}), db.Close())
}

func lastCommit(dir string) (id int, err error) {
	err = boltfile.Peek(filepath.Join(dir, stateFile), func(tx *boltfile.Tx) error { id = tx.ID(); return nil })
	return id, err
}

func TestMissingRecordsAreAddedInSteps(t *testing.T) {
	const count = 3*recordBatch + 1
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	config := Config{Network: chaintest.New(chaintest.Config{}).Network, Dir: t.TempDir(), Hold: true, Raw: true, Log: noLog}
	c, err := Open(config)
	must(err)
	to := IdentityOf(quorum.GenerateSecret())
	for range count {
		_, err := c.Queue(t.Context(), to, []byte("a"))
		must(err)
	}
	must(errors.Join(c.Close(), dropRecords(config.Dir)))
	if page, err := ListRecords(config.Dir, Query{}); err == nil {
		t.Errorf("half a migration lists %d records", len(page.Records))
	}

	before, err := lastCommit(config.Dir)
	must(err)
	c, err = Open(config)
	must(err)
	must(c.Close())
	after, err := lastCommit(config.Dir)
	if must(err); after-before <= count/recordBatch+1 {
		t.Errorf("the records have come in %d commits", after-before)
	}
	listed := 0
	for q := (Query{Limit: MaxPage}); listed == 0 || q.Before > 0; {
		page, err := ListRecords(config.Dir, q)
		must(err)
		listed, q.Before = listed+max(len(page.Records), 1), page.Next
	}
	if listed != count {
		t.Errorf("%d of %d records are listed", listed, count)
	}
}
