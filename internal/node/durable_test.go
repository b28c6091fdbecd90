package node

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternet/lanternet/internal/call"
	"github.com/lanternet/lanternet/internal/store"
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
