package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/checkpoint"
	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/rescue/order"
	"github.com/lanternet/lanternet/internal/protocol/timer"
	"github.com/lanternet/lanternet/quorum"
)

// reportedWithin is how soon a restarted member says that no neighbour has confirmed its key.
const reportedWithin = 15 * time.Second

// rescueUnconfirmed hands the operators' order to those of some nodes whose status asks for one.
func (w *network) rescueUnconfirmed(nodes []*node) {
	for _, n := range nodes {
		status := w.status(n)
		if !status.Unconfirmed {
			continue
		}
		entry := order.Entry{Terms: order.Terms{Key: status.Key, Issued: chain.Millis(w.now)}}
		draft := checkpoint.Draft{Key: entry.Ref(w.Network), Signatures: map[quorum.PublicKey][]byte{}}
		for _, anchor := range w.Latest().Anchors {
			w.must("signing", draft.Sign(w.Network, w.genesis.Anchor(anchor.Key)))
		}
		entry.Signed, _ = draft.Checkpoint(w.Network)
		w.call(n, call.Rescue{Entries: []order.Entry{entry}})
	}
}

func TestASectionThatRestartsBesideDeadNeighboursMakesKeys(t *testing.T) {
	t.Parallel()
	waits := map[time.Duration]time.Duration{3 * time.Hour: 5 * time.Minute, 4 * time.Minute: 2 * time.Minute}
	for left, wait := range waits {
		t.Run(left.String(), func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, 1)
			near, before := w.nodes[:seats], w.status(w.nodes[0])
			expiry := timer.Earlier(before.Expiry, w.status(w.nodes[seats]).Expiry)
			stop(w.nodes)
			w.run(expiry.Sub(w.now) - left)
			w.startAll(near)
			w.run(wait + reportedWithin)
			knownbug.Expect(t, "HG74", "still waits", knownbug.If(w.status(near[0]).Ref == before.Ref, "it still waits"))

			w.rescueUnconfirmed(near)
			w.run(15 * time.Second)
			for _, n := range near {
				if status := w.status(n); status.Ref == before.Ref || status.Unconfirmed {
					t.Errorf("after the order %s has key %v, unconfirmed: %v", n.Endpoint, status.Ref, status.Unconfirmed)
				}
			}
		})
	}
}

// sealAllBut has the last section begin a renewal in which one kind of message is lost, and returns its key.
func (w *network) sealAllBut(lost func(peer.Message) bool) chain.Ref {
	far := w.nodes[seats:]
	before := w.status(far[0])
	w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool { return !among(far, from.Key) || !lost(m) }
	w.run(before.Key.Birth.Add(w.Params.Renewal + 20*time.Second).Sub(w.now))
	w.pass = nil
	if slices.ContainsFunc(far, func(n *node) bool { return w.status(n).Stage != call.Sealed }) {
		w.Fatal("not all have sealed their key")
	}
	w.mustHaveKey(far, before.Ref)
	return before.Ref
}

func TestASealedMemberThatWaitsForANeighbourIsNotReady(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	far := w.nodes[seats:]
	w.sealAllBut(is[*peer.Report])
	stop(w.nodes)
	w.startAll(far)
	w.run(reportedWithin)
	if status := w.status(far[0]); !status.Unconfirmed || status.Ready() {
		t.Errorf("it is %s, unconfirmed: %v, ready: %v", status.Stage, status.Unconfirmed, status.Ready())
	}
	w.startAll(w.nodes[:seats])
	w.run(time.Minute)
	if status := w.status(far[0]); status.Unconfirmed || !status.Ready() {
		t.Errorf("beside its neighbour it is %s, unconfirmed: %v", status.Stage, status.Unconfirmed)
	}
}

// A decision has one link, however often it is signed.
func TestADecidedHandoverEndsWithoutANeighbour(t *testing.T) {
	t.Parallel()
	for name, restored := range map[string]bool{"PowerCut": false, "Restore": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, 1)
			far, before := w.nodes[seats:], w.sealAllBut(is[*peer.LinkVote])
			backups := map[*node]*kv.Memory{}
			for _, n := range far {
				backups[n] = n.store.Clone()
			}
			if restored {
				w.run(w.Params.Renewal + time.Minute)
				if lost := w.status(far[0]).Ref; lost.Generation != before.Generation+2 {
					t.Fatalf("the section has gone from %v to %v", before, lost)
				}
			}
			for _, n := range far {
				n.machine, n.store = nil, backups[n]
			}
			w.isolate(far)
			w.startAll(far)
			w.run(5 * time.Second)
			next := w.status(far[0]).Ref
			if next.Generation != before.Generation+1 {
				t.Fatalf("the section has gone from %v to %v", before, next)
			}
			w.mustBeMembers(far, before.Prefix)
			w.run(2 * w.Params.Renewal)
			w.mustHaveKey(far, next)
			w.pass = nil
			w.run(time.Minute)
			w.mustHaveKey(far, w.status(w.nodes[0]).Neighbours[0])
		})
	}
}

// Those of the neighbour's members that answer are a majority, and were away when the lost key was made.
func TestARestoredSectionTakesTheWordOfNoFewerThanANeighboursQuorum(t *testing.T) {
	t.Parallel()
	w := restoringNetwork(t, 1, 7)
	holders, ignorant, far := w.nodes[:3], w.nodes[3:7], w.nodes[7:]
	backups, old := map[*node]*kv.Memory{}, w.status(far[0]).Ref
	for _, n := range far {
		backups[n] = n.store.Clone()
	}
	stop(ignorant)
	w.run(w.Params.Renewal + time.Minute)
	latest := w.status(far[0]).Ref
	stop(holders)
	for _, n := range far {
		n.machine, n.store = nil, backups[n]
	}
	w.startAll(slices.Concat(ignorant, far))
	w.run(10 * time.Minute)
	w.mustHaveKey(far, old)
	w.startAll(holders)
	w.run(time.Minute)
	w.mustHaveKey(far, latest)
}

func TestASectionThatRestartsBesideADeadMemberAndDeadNeighboursServes(t *testing.T) {
	t.Parallel()
	w := restoringNetwork(t, 1, 7)
	rest := w.nodes[:6]
	stop(w.nodes)
	w.startAll(rest)
	w.run(time.Minute)
	status := w.status(rest[0])
	knownbug.Expect(t, "HG74", "catching-up", knownbug.If(status.Stage != call.Member, "%s", status.Stage))
	w.rescueUnconfirmed(rest)
	w.run(10 * time.Second)
	w.mustBeMembers(rest, status.Ref.Prefix)
}
