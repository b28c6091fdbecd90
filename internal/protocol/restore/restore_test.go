package restore_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/atlas/atlastest"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/restore"
	"github.com/lanternet/lanternet/internal/wire"
)

const seats = 7

func TestANoticeTakesOverHalfOfItsOwnSection(t *testing.T) {
	nodes := atlastest.Nodes(t, 1, seats)
	n, siblings := nodes[0], nodes[seats:]
	own, sibling, now := n.Atlas.Own().Prefix, n.Atlas.Own().Prefix.Sibling(), n.Env.Now
	r := restore.Open(n.Env, n.Atlas)
	for i, member := range siblings {
		if known := !r.Latest(sibling).IsZero(); known != (i > seats/2) {
			t.Fatalf("after the word of %d members, the restore is known: %v", i, known)
		}
		at := now
		if i < 2 {
			at = now.Add(time.Hour)
		}
		notices := []peer.Restore{{Prefix: sibling, At: at}, {Prefix: own, At: at}, {At: at}}
		r.Hear(member.Env.Self.Key, &peer.Restored{Notices: notices})
	}
	r = restore.Open(n.Env, n.Atlas)
	if !r.Latest(sibling).Equal(now) || !r.Latest(own).IsZero() {
		t.Errorf("the sibling was restored at %v, and the own section at %v", r.Latest(sibling), r.Latest(own))
	}
	if n.Env.Now = now.Add(call.RestoredFor(n.Env.Net)); !r.Latest(sibling).IsZero() {
		t.Error("the notice does not lapse")
	}
}

func TestAStoredTimeWithoutAPrefixCounts(t *testing.T) {
	n := atlastest.Nodes(t, 1, seats)[0]
	at := n.Env.Now
	n.Env.Store.Put(kv.Key(kv.Self, []byte("restored at")), wire.Encode(wire.Func(func(c *wire.Coder) { c.Time(&at) })))
	for range 2 {
		if got := restore.Open(n.Env, n.Atlas).Latest(address.Prefix{}); !got.Equal(at) {
			t.Errorf("the restore was at %v", got)
		}
	}
}
