package core_test

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/merkle"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// panicOf returns what a function panics with, or nil.
func panicOf(do func()) (cause any) {
	defer func() { cause = recover() }()
	do()
	return nil
}

// deepestBranch returns a tree's node that divides at the last digit of a key, and says that so many records have that very key.
// That child may be any node that the victim holds. The other is one that it lacks.
func deepestBranch(key merkle.Key, count int, child quorum.Hash) merkle.Node {
	return wire.Encode(wire.Func(func(c *wire.Coder) {
		records, depth, digit := 0, 2*len(key)-1, int(key[len(key)-1]&0xf)
		key[len(key)-1] &= 0xf0
		wire.Small(c, &records, 8)
		wire.Small(c, &depth, depth)
		c.Fixed(key[:])
		for i := range 16 {
			size := map[int]int{digit: count, digit ^ 1: 1}[i]
			if wire.Small(c, &size, count); size > 0 {
				hash := map[bool]quorum.Hash{true: child, false: {1}}[i == digit]
				hash.Code(c)
			}
		}
	}))
}

// One member gives notice, so that a handover is wanted, and names a tree of a single node as its snapshot. Every
// member holds a record under the key that the node names, since that is the section's own entry in the table of keys.
func TestAFalseCountAtTheBottomOfATreeCrashesNoMember(t *testing.T) {
	t.Parallel()
	for _, count := range []int{8, 9} { // eight is the control: that many fit in a leaf
		t.Run(fmt.Sprint(count, " records under one key"), func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, 0)
			w.run(10 * time.Second)
			hostile, status := w.nodes[3], w.status(w.nodes[0])
			poison := deepestBranch(chain.TablePlace(status.Key.Prefix), count, status.Key.Root)
			notice := &peer.Leave{Node: hostile.Key}
			notice.Signature = w.Sign(hostile.secret, notice.Digest(w.Network, hostile.Address))
			for _, n := range w.nodes[:3] {
				fetches := only[*peer.Fetch](w.tell(n, hostile.Key, notice, &peer.Prepare{Key: status.Ref, Snapshot: peer.Tree{Root: poison.Hash()}}))
				if len(fetches) == 0 {
					t.Fatal("the member does not fetch the tree, so the test would prove nothing")
				}
				answer := &peer.Fetched{Session: fetches[0].Session, Nodes: []merkle.Node{poison}}
				if cause := panicOf(func() { w.tell(n, hostile.Key, answer) }); cause != nil {
					t.Errorf("%s panics: %v", n.Endpoint, cause)
				}
			}
		})
	}
}

// A node that has no place yet has no key, which is the one that a message with no content names.
func TestANewcomerSurvivesAnEmptyMessageOfAnyKind(t *testing.T) {
	t.Parallel()
	for _, m := range []peer.Message{
		new(peer.Join), new(peer.Leave), new(peer.Prepare), new(peer.Ready), new(peer.Close), new(peer.Report), new(peer.Preview),
		new(peer.Ballot), new(peer.LinkVote), new(peer.Linked), new(peer.Compact), new(peer.RollCall), new(peer.Present),
		new(peer.Hello), new(peer.Compare), new(peer.Contents), new(peer.Fetch), new(peer.Fetched), new(peer.SlowDisk),
		new(peer.Bequest), new(peer.Disowned), new(peer.Resend),
	} {
		w := newNetwork(t, 0)
		newcomer := w.add(address.Address{})
		w.start(newcomer)
		if cause := panicOf(func() { w.tell(newcomer, secret("stranger").Public(), m) }); cause != nil {
			t.Errorf("a stranger's empty %v makes it panic: %v", reflect.TypeOf(m).Elem().Name(), cause)
		}
	}
}
