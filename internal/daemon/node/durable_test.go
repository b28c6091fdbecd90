package node

import (
	"errors"
	"log/slog"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/daemon/store"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/quorum"
)

func TestADurableReplyWaitsForASync(t *testing.T) {
	disk, err := store.Open("store", vfs.NewMem())
	if err != nil {
		t.Fatal(err)
	}
	defer disk.Close()
	d := newDriver(quorum.PublicKey{}, disk)
	c := d.calls.start(t.Context(), call.List{})
	if disk.Put([]byte("a"), nil); disk.Commit() != nil {
		t.Fatal(disk.Err())
	}
	if now := d.holdReplies([]call.Reply{{Call: c.id, Event: call.Listed{}, Last: true, Durable: true}, {}}); len(now) != 1 || now[0].Durable {
		t.Errorf("before the sync it gives %v", now)
	}
	close(d.wantSync)
	if d.syncs(); !disk.Synced() || len(c.replies) != 1 {
		t.Errorf("it then gives %v", c.replies)
	}
}

func TestNothingIsPromisedAgainOnceTheStoreIsDeleted(t *testing.T) {
	dir := t.TempDir()
	disk, err := store.Open(dir, nil)
	must(t, err)
	d, again := newDriver(quorum.PublicKey{}, disk), core.Effects{Sends: []core.Send{{Durable: true}}}
	must(t, d.checkPromises(again))
	must(t, os.RemoveAll(dir))
	if err := d.checkPromises(again); !errors.Is(err, store.ErrGone) {
		t.Errorf("the turn ends with %v", err)
	}
}

func TestAGenerationIsKeptAfterTheSyncAndTriedAgain(t *testing.T) {
	disk, err := store.Open("store", vfs.NewMem())
	if err != nil {
		t.Fatal(err)
	}
	defer disk.Close()
	dir, network, log := Dir(t.TempDir()), chaintest.New(chaintest.Config{}).Network, slog.New(slog.DiscardHandler)
	d := newDriver(quorum.PublicKey{}, disk)
	d.file, d.reserve = newNetworkFile(dir, network, log), store.NewReserve(t.Context(), "reserve", vfs.NewMem(), log)
	sync := func() {
		close(d.wantSync)
		d.syncs()
		d.wantSync = make(chan struct{}, 1)
	}
	if disk.Put([]byte("a"), nil); disk.Commit() != nil {
		t.Fatal(disk.Err())
	}
	if d.attain(new(uint64(7))); dir.attained(network) != nil {
		t.Error("the file is ahead of the store")
	}
	if err := os.Mkdir(dir.attainedFile(), 0o700); err != nil { // so that the write fails
		t.Fatal(err)
	}
	if sync(); !disk.Synced() {
		t.Error("the store has not been synced")
	}
	if err := os.Remove(dir.attainedFile()); err != nil {
		t.Fatal(err)
	}
	c := d.calls.start(t.Context(), call.List{})
	if now := d.holdReplies([]call.Reply{{Call: c.id, Event: call.Listed{}, Last: true, Durable: true}}); len(now) > 0 {
		t.Error("a reply does not wait for the file")
	}
	if sync(); dir.attained(network) == nil || *dir.attained(network) != 7 {
		t.Error("the write is not tried again")
	}
}
