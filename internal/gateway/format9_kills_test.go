package gateway

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/boltfile"
	"github.com/lanternet/lanternet/internal/protocol/sent"
	"github.com/lanternet/lanternet/mail"
)

// migrationSteps each leave a directory as a kill would, after some more of a migration's commits.
var migrationSteps = []func(*testing.T, Config){
	func(*testing.T, Config) {},
	func(t *testing.T, config Config) { // the first record has been moved
		editJournal(t, config, func(tx *boltfile.Tx) {
			_, err := tx.CreateBucketIfNotExists([]byte("sent"))
			check(t, errors.Join(err, put(tx.Bucket(formatBucket), formatBucket, journalFormat)))
			place, key := tx.Bucket(queueBucket).Cursor().Seek(nil)
			move := new(journal).withBooks(func(b books) error { return b.moveRecord(key) })
			check(t, errors.Join(move(tx), tx.Bucket(queueBucket).Delete(place)))
		})
	},
	func(t *testing.T, config Config) { // all have been, and the client has made records of its own
		j, err := openJournal(config.Client.Dir, config.Client.Log)
		check(t, err)
		inner := config.Client
		inner.Dir, inner.Hold, inner.DB = clientDir(inner.Dir), true, j.db.Lend()
		c, err := client.Open(inner)
		check(t, err)
		check(t, errors.Join(c.Close(), j.close()))
	},
	func(t *testing.T, config Config) { check(t, open(t, config).Close()) },
}

// The client still has a message whose outcome the journal has had, with the same content as the first key's.
// A backup is made after each step of the migration, and a gateway goes on from each.
func TestAnOutcomeEndsOnlyItsOwnKeyWhereverAMigrationWasKilled(t *testing.T) {
	config, keys := offline(t), []string{"same", "b", "c"}
	oldJournal(t, config, 9, keys...)
	signed := oldClient(t, config, "same", "same", "b", "c")
	markEnded(t, config, &signed[0])
	for step, take := range migrationSteps {
		take(t, config)
		restored := config
		restored.Client.Dir = t.TempDir()
		check(t, os.CopyFS(restored.Client.Dir, os.DirFS(config.Client.Dir)))
		g := open(t, restored)
		for ended := range signed {
			letter := sent.Letter{To: bob.Address(), Number: uint64(ended + 1)}
			check(t, g.journal.change(func(b books) error {
				sent.GiveUp{Letter: letter, Reason: fmt.Errorf("%w %d", mail.ErrConflict, ended), Time: time.Now()}.Apply(b.Ledger)
				return nil
			}))
			for i, key := range keys {
				r, err := g.journal.get(key)
				if check(t, err); (r.State == pending) != (i >= ended) || r.kept.Opening.Salt != signed[i+1].Salt {
					t.Fatalf("after step %d and outcome %d, %s is %v: %+v", step, ended, key, r.State, r.kept)
				}
			}
		}
		if count := g.client.Sent(bob); count != uint64(len(signed)) {
			t.Errorf("after step %d, %d messages are signed", step, count)
		}
	}
}
