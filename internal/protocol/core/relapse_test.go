package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/genesis"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// relapse has two members of 13 come back with disks from under the last key, beside four that are hostile. Under the next key, which
// seats a reserve, all six have signed a receipt. The two catch up under the old key, and the first is shown that it has been decided.
// It returns the link, of which only those that are cut off know.
func relapse(t *testing.T) (*restoring, *chain.Link) {
	params := chain.DefaultParams()
	params.Batch, params.MinSeats, params.SplitSeats, params.MaxSeats = 0, 11, 13, 13
	w := &network{TB: t, now: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC), events: map[call.ID][]call.Event{}}
	config := genesis.Config{Name: "disks", Params: params, Scheme: quorum.Ed25519(), Now: w.now, Links: 1}
	for i := range 28 {
		n := w.add(address.Address{byte(i / 14 << 7), byte(i)})
		config.Nodes = append(config.Nodes, genesis.Node{Secret: n.secret, Endpoint: n.Endpoint, Address: n.Address, Anchor: i == 0})
	}
	w.found(config)
	seat := slices.IndexFunc(w.nodes[14:], func(n *node) bool { return w.status(n).Stage == call.Reserve })
	w.nodes[14+seat], w.nodes[20] = w.nodes[20], w.nodes[14+seat]
	r := restoringIn(w, 6, 3)
	hostile, old, reserve, decided, leaver := r.forgetful[:4], r.forgetful[4:], r.holders[0], r.absent[0], r.absent[4]
	first := r.status(decided).Ref
	r.twin(hostile)
	r.snapshot()

	// The absent get nothing more, but for one that decides and never sees the link. Nor do marks reach them.
	pass := r.pass
	r.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		if slices.Contains(keysOf(r.absent[1:]), to) || is[*peer.Marked](m) && to == decided.Key {
			return false
		}
		if to == decided.Key && r.status(from).Ref != first {
			return false
		}
		return (to != decided.Key || !is[*peer.Linked](m) && !is[*peer.LinkVote](m)) && pass(from, to, m)
	}
	r.turn(leaver, core.Leave{})
	for i := 0; i < 400 && r.status(reserve).Stage != call.Member; i++ {
		r.run(100 * time.Millisecond)
	}
	if r.status(reserve).Stage != call.Member || r.status(decided).Ref != first {
		t.Fatal("the reserve has no seat, or the absent know of it")
	}
	r.receiptWithoutTheAbsent()

	// They come back one after the other, and only catch up.
	r.cut = r.holders
	r.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		return (is[*peer.Compare](m) || is[*peer.Contents](m) || is[*peer.Fetch](m) || is[*peer.Fetched](m)) && pass(from, to, m)
	}
	r.comeBack(true)
	old[1].machine = nil
	r.run(3 * time.Second)
	r.delays = func(from *node, _ quorum.PublicKey) []time.Duration {
		if from == decided {
			return []time.Duration{100 * time.Millisecond}
		}
		return []time.Duration{0}
	}
	r.start(old[1])
	r.run(3 * time.Second)
	for _, n := range old {
		if status := r.status(n); status.Ref != first || status.Stage == call.CatchingUp {
			t.Fatalf("a member has not caught up under the old key, and is %s", status.Stage)
		}
	}
	link, _ := r.reopen(reserve).Successor(first.ID)
	r.pass = pass
	return r, link
}

// The second must not take the first one's word that it knows of no successor, or it would not catch up under that.
func TestAMemberThatMayHaveSignedUnderTheNextKeyDoesNotSayThatItIsSure(t *testing.T) {
	t.Parallel()
	r, link := relapse(t)
	r.show(slices.Concat(r.forgetful, r.absent), &peer.Linked{Link: *link})
	if r.run(25 * time.Second); r.status(r.forgetful[5]).Ref.ID == link.Parent {
		t.Fatal("the key has not changed")
	}
	if count := r.emptyMailbox(); count >= 9 {
		t.Errorf("%d members of 13 say that the mailbox is empty, which completes a drain", count)
	}
	r.cut = nil
	if r.run(time.Minute); r.sendOnce(1) != nil {
		t.Error("the section does not go on once the cut has healed")
	}
}

// The two have forgotten that they sealed, and with the hostile and those that never did they would be a quorum.
func TestAMemberThatMayHaveSealedDoesNotServeUnderADecidedKey(t *testing.T) {
	t.Parallel()
	r, _ := relapse(t)
	r.cut = append(slices.Clone(r.holders), r.absent[0])
	if count := r.emptyMailbox(); count >= 9 {
		t.Errorf("%d members of 13 say that the mailbox is empty, which completes a drain", count)
	}
	r.cut = nil
	if r.run(time.Minute); r.sendOnce(1) != nil {
		t.Error("the section does not go on once the cut has healed")
	}
}
