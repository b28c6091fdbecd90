package recovery_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/health"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/recovery"
	"github.com/lanternet/lanternet/internal/protocol/term"
	"github.com/lanternet/lanternet/internal/protocol/term/termtest"
	"github.com/lanternet/lanternet/quorum"
)

// start begins a run on the node's store as it stands.
func start(n *termtest.Node, intact bool) *recovery.Recovery {
	disk := recovery.NewDisk(n.Parts, intact, recovery.Without{})
	r := recovery.New(n.Parts, disk, recovery.NewCounters(n.Env), health.New(n.Parts), nil)
	r.Follow(n.Term.Peers())
	return r
}

// promise has a node promise something to a peer, and returns the rollback counters that go with that.
func promise(n, to *termtest.Node, r *recovery.Recovery, caughtUp bool) []*peer.Marked {
	n.Env.Promise(to.Env.Self, new(peer.Present))
	r.Counters.EndTurn(caughtUp)
	return termtest.To[*peer.Marked](n.Run(time.Second), to.Key)
}

func TestOnlyTheDriverCanVouchForADisk(t *testing.T) {
	t.Parallel()
	n := termtest.Nodes(t, 0, 4)[0]
	for _, intact := range []bool{true, false} {
		r := start(n, intact)
		if c := r.Condition(); r.Sure() != intact || c.Unsure == intact || (c.Doubt == peer.KeyInDoubt) == intact || c.Forgot {
			t.Errorf("intact: %v, sure: %v, and it says %+v", intact, r.Sure(), c)
		}
	}
	n.Standing.Placed = false
	if r := start(n, true); r.Sure() || !r.Condition().Forgot {
		t.Error("an empty disk does not count as rolled back")
	}
}

func TestALaterCounterProvesARollback(t *testing.T) {
	t.Parallel()
	nodes := termtest.Nodes(t, 0, 4)
	n := nodes[0]
	given := promise(n, nodes[1], start(n, false), true)[0].Mark
	forged := given
	forged.At++
	if r := start(n, false); r.Counters.Check(&given) || r.Counters.Check(&forged) || r.Counters.Check(nil) {
		t.Error("an intact disk is taken for an old one")
	}
	n.Env.Store = kv.NewMemory()
	r := start(n, false)
	if len(promise(n, nodes[1], r, false)) > 0 {
		t.Error("a node that has not caught up buries the proof")
	}
	if !r.Counters.Check(&given) {
		t.Error("the rollback goes unnoticed")
	}
	if start(n, false).Counters.Check(&given) {
		t.Error("the same counter proves it again after a restart")
	}
}

func TestAPeerShowsARestartedNodeItsLastCounter(t *testing.T) {
	t.Parallel()
	nodes := termtest.Nodes(t, 0, 4)
	n, keeper := nodes[0], nodes[1]
	before, r := promise(n, keeper, start(n, false), true)[0], start(keeper, false)
	r.Counters.Receive(n.Key, before)
	r.Counters.Refresh([]chain.Contact{n.Env.Self})
	start(keeper, false).Counters.Receive(n.Key, promise(n, keeper, start(n, false), true)[0])
	if shown := termtest.To[*peer.Marked](keeper.Run(0), n.Key); len(shown) != 1 || shown[0].Mark != before.Mark {
		t.Errorf("it is shown %v", shown)
	}
}

func TestARollbackEndsOnlyUnderAKeyMadeSince(t *testing.T) {
	t.Parallel()
	n := termtest.Nodes(t, 0, 4)[0]
	disk := start(n, false).Disk
	if !disk.Expose() || disk.Expose() {
		t.Fatal("a rollback must be news just once")
	}
	nextKey := func() {
		next := n.Term.Section
		next.Key = new(*next.Key)
		next.Key.Generation++
		next.Ref = next.Key.Ref(n.Env.Net)
		n.Term.Begin(next)
	}
	// The first new key may have been made before the node came back.
	for i, step := range []func(){nextKey, disk.NoteNewest, nextKey} {
		step()
		disk.Outlive()
		if over := !term.LoadStanding(n.Env, n.Atlas).RolledBack; over != (i == 2) {
			t.Errorf("after step %d the rollback is over: %v", i, over)
		}
	}
}

func TestAnOperatorsWordIsForOneKey(t *testing.T) {
	t.Parallel()
	n := termtest.Nodes(t, 0, 4)[0]
	for generation, waived := range map[uint64]quorum.Seats{n.Term.Generation: 1 << 3, n.Term.Generation - 1: 0} {
		word := recovery.Without{Members: n.Term.Roster[3:], Generation: generation}
		if seats := recovery.NewDisk(n.Parts, false, word).Waived(); seats != waived {
			t.Errorf("a word for generation %d waives seats %b", generation, seats)
		}
	}
}

func TestAMemberIsGrantedFourRenewalsAnInterval(t *testing.T) {
	t.Parallel()
	nodes := termtest.Nodes(t, 0, 4)
	n, asker, r := nodes[0], nodes[1], start(nodes[0], true)
	ask := func(signer *termtest.Node) bool {
		request := &peer.Renew{Key: n.Term.Ref, Node: asker.Key}
		request.Signature = signer.Env.Sign(request.Digest(n.Env.Net))
		return r.Renewals.Grant(signer.Key, request)
	}
	if ask(nodes[2]) || r.Renewals.Wanted() {
		t.Error("one member can ask in another's name")
	}
	for i := range 6 {
		n.Term.Ref.ID[0]++
		if granted, again := ask(asker), ask(asker); granted != (i < 4) || again {
			t.Errorf("request %d is granted: %v, and a second time: %v", i, granted, again)
		}
	}
	n.Env.Now = n.Env.Now.Add(n.Env.Net.Params.Renewal)
	if !ask(asker) {
		t.Error("it is refused in the next interval")
	}
	var grants []int
	for step := range 24 { // of an eighth of the interval
		n.Term.Ref.ID[0]++
		if ask(asker) {
			grants = append(grants, step)
		}
		n.Env.Now = n.Env.Now.Add(n.Env.Net.Params.Renewal / 8)
	}
	if want := []int{0, 1, 2, 3, 4, 6, 8, 10, 12, 14, 16, 18, 20, 22}; !slices.Equal(grants, want) {
		t.Errorf("a member that keeps asking is granted a key at the steps %v", grants)
	}
}
