package gateway

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/boltfile"
)

// saveUnsent has a client save a message in the place of a confirmation, and returns its salt.
func saveUnsent(t *testing.T, c *client.Client) uint64 {
	sending, err := c.Send(t.Context(), bob, nil)
	check(t, err)
	return sending.Message.Salt
}

// expectConfirming checks that a gateway has resumed just these confirmations, and its main client none of them.
func expectConfirming(t *testing.T, config Config, salts []uint64) {
	t.Helper()
	g := open(t, config)
	var got []uint64
	if g.confirmer.client != nil {
		for _, sending := range g.confirmer.client.Pending() {
			got = append(got, sending.Message.Salt)
		}
	}
	if !slices.Equal(got, salts) || len(g.client.Pending()) > 0 {
		t.Errorf("it resumes %v, not %v, and has %d other messages", got, salts, len(g.client.Pending()))
	}
	check(t, g.Close())
}

// The journal is from any moment. The rest is from any other, even from before the first confirmation, or is torn.
func TestAnyBackupHasTheConfirmationsOfItsJournal(t *testing.T) {
	config := offline(t)
	g := open(t, config)
	var moments []string
	var salts []uint64
	for i := range 3 {
		if i > 0 {
			confirming, err := g.confirmer.open()
			check(t, err)
			salts = append(salts, saveUnsent(t, confirming))
		}
		moments = append(moments, t.TempDir())
		check(t, g.journal.db.Update(func(*boltfile.Tx) error { // keeps other writers out
			return os.CopyFS(moments[i], os.DirFS(config.Client.Dir))
		}))
	}
	restore := func(ofJournal, ofRest string) {
		config.Client.Dir = t.TempDir()
		journal, err := os.ReadFile(filepath.Join(ofJournal, "journal.db"))
		check(t, errors.Join(err, os.CopyFS(config.Client.Dir, os.DirFS(ofRest))))
		check(t, os.WriteFile(filepath.Join(config.Client.Dir, "journal.db"), journal, 0o600))
	}
	for saved, ofJournal := range moments {
		for _, ofRest := range moments {
			restore(ofJournal, ofRest)
			expectConfirming(t, config, salts[:saved])
		}
	}
	restore(moments[2], moments[2])
	check(t, os.WriteFile(filepath.Join(config.Client.Dir, "confirmations", "client.db"), []byte("torn"), 0o600))
	expectConfirming(t, config, salts)
}

func TestConfirmationsInAFileOfTheirOwnMoveToTheJournal(t *testing.T) {
	config := offline(t)
	format4(t, config)
	former := config.Client
	former.Dir = filepath.Join(former.Dir, "confirmations")
	c, err := client.Open(former)
	check(t, err)
	salts := []uint64{saveUnsent(t, c), saveUnsent(t, c)}
	check(t, c.Close())
	for range 2 {
		expectConfirming(t, config, salts)
		check(t, os.RemoveAll(former.Dir))
	}
}
