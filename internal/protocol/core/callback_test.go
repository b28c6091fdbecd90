package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

func half(side int) address.Prefix { return address.Prefix{}.Child(side) }

// shortLived starts sections of seven whose keys last a quarter of an hour.
func shortLived(t *testing.T, depth int) *network {
	params := chain.DefaultParams()
	params.Lifetime, params.Renewal, params.Grace = 15*time.Minute, 4*time.Minute, time.Minute
	return restoringNetworkWith(t, depth, 7, params)
}

// unread leaves a message in each half of the network.
func (w *network) unread() {
	for _, bits := range []byte{0, 3} {
		w.must("mail", w.try(w.from(application("sender", 0), application("recipient", bits), "").write(1, 1)))
	}
}

// relocate has a member evicted, and admitted under a prefix. It returns the store that it had before.
func (w *network) relocate(n *node, within address.Prefix) *kv.Memory {
	backup := n.store.Clone()
	n.machine = nil
	w.run(90 * time.Second)
	w.startUnder(n, within)
	if w.run(30 * time.Second); w.status(n).Stage != call.Member || !within.Contains(w.status(n).Node.Address) {
		w.Fatalf("%s has not moved, and is %s", n.Endpoint, w.status(n).Stage)
	}
	return backup
}

// checkpointFor returns the anchor's checkpoint for a key.
func (w *network) checkpointFor(key chain.Ref) chain.Checkpoint {
	signed := w.certify([]*quorum.Secret{w.genesis.Anchor(w.nodes[0].Key)}, chain.CheckpointDigest(w.Network, key))
	return chain.Checkpoint{For: key, Under: w.LatestID(), Certificate: signed}
}

// operate runs `lanternet checkpoint` a few times, naming some nodes.
func (w *network) operate(named ...*node) {
	for range 3 {
		for _, n := range named {
			present := w.checkpointFor(w.status(n).Ref)
			for _, to := range w.nodes {
				w.call(to, call.Revive{Checkpoint: present})
			}
		}
		w.run(time.Minute)
		w.reviveAll()
	}
}

func (w *network) mustBeMembers(nodes []*node, within address.Prefix) {
	w.Helper()
	for _, n := range nodes {
		if status := w.status(n); status.Stage != call.Member || !within.Covers(status.Ref.Prefix) {
			w.Fatalf("%s is not back: it is %s in %v", n.Endpoint, status.Stage, status.Ref.Prefix)
		}
	}
}

// Their stores are from before a split, so the section that needs them is one of those that have to take their mail.
func TestMembersWithStoresFromAnotherAddressGoBackToAnHeir(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		restored, dead int
		expired, leave bool
	}{
		"over a third":                   {restored: 3},
		"one that makes the quorum":      {restored: 1, dead: 2},
		"and is told to leave":           {restored: 1, dead: 2, leave: true},
		"after all the keys have lapsed": {restored: 3, expired: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := restoringNetwork(t, 0, 7)
			w.unread()
			movers, backups := w.nodes[4:7], map[*node]*kv.Memory{}
			for _, n := range movers {
				backups[n] = w.relocate(n, half(1))
			}
			for _, side := range []int{0, 0, 0, 1, 1, 1, 1} {
				w.startUnder(w.add(address.Address{}), half(side))
				w.run(10 * time.Second)
			}
			w.run(3 * time.Minute)
			w.mustBeMembers(movers, half(1))
			dead := w.nodes[14-c.dead:]
			if stop(dead); c.expired {
				stop(w.nodes)
				w.run(7 * time.Hour)
				w.revive()
			}
			for _, n := range movers[:c.restored] {
				n.store = backups[n]
				w.startWith(n, core.Config{Without: w.without(dead...)})
			}
			if c.leave {
				w.turn(movers[0], core.Leave{})
			}
			if w.run(3 * time.Minute); c.expired {
				w.operate(w.nodes[0], w.nodes[13])
			}
			if !c.leave {
				w.mustBeMembers(movers, half(1))
			} else if stage := w.status(movers[0]).Stage; stage != call.Left {
				t.Errorf("the leaver is %s", stage)
			}
			w.must("mail", w.sendOnce(1))
		})
	}
}

// Each section needs three members whose stores are from when they sat in the other. One of those stores has the only copy of some mail.
func TestMembersThatAreCalledBackHandOnTheirMailFromThere(t *testing.T) {
	t.Parallel()
	w := restoringNetwork(t, 1, 7)
	w.unread()
	movers, backups := [][]*node{w.nodes[11:], w.nodes[4:7]}, map[*node]*kv.Memory{}
	for i := range 3 {
		for side, nodes := range movers {
			backups[nodes[i]] = w.relocate(nodes[i], half(side))
		}
	}
	w.run(2 * time.Minute)
	stop(w.nodes)
	for n, backup := range backups {
		n.store = backup
	}
	holder, s := movers[0][0], w.writer(0)
	w.record([]*node{holder}, &s, s.write(2, 1))
	w.pass = losing[*peer.Bequest]
	w.revive()
	w.run(5 * time.Minute)
	w.mustBeMembers(movers[0], half(0))
	w.mustBeMembers(movers[1], half(1))
	w.start(holder) // which must not make it forget what it owes
	w.run(3 * time.Minute)
	w.pass = nil
	if w.run(3 * time.Minute); w.recordedAt(w.nodes[7:11], &s) < 4 {
		t.Errorf("%d nodes of the recipient's section hold the mail", w.recordedAt(w.nodes[7:11], &s))
	}
	if !stream.Open(w.Network, holder.store).Get(mail.Inbox, s.stream).Record().Empty() {
		t.Error("its holder keeps it after that")
	}
}

// Three of seven keep only their keys. Their section cannot renew its own, and that expires.
func TestWipedMembersGoBackToAKeyThatHasExpired(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		depth  int
		outage bool
	}{
		"the only section":                    {},
		"the whole network was down":          {depth: 2, outage: true},
		"a neighbour has admitted them":       {depth: 1},
		"a distant section has admitted them": {depth: 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := shortLived(t, c.depth)
			w.run(5 * time.Minute)
			wiped, fellow := w.nodes[len(w.nodes)-3:], w.nodes[len(w.nodes)-4]
			home := w.status(fellow).Ref.Prefix
			if stop(wiped); c.outage {
				stop(w.nodes)
			}
			w.run(w.Params.Lifetime)
			for _, n := range wiped {
				n.store = kv.NewMemory()
				w.startUnder(n, half(0).Child(0))
			}
			w.revive()
			var named []*node
			for i := 0; i < len(w.nodes); i += 7 {
				named = append(named, w.nodes[i+1])
			}
			w.pass = func(_ *node, to quorum.PublicKey, m peer.Message) bool {
				hello, ok := m.(*peer.Hello)
				return !ok || hello.Head.Prefix != home || !among(wiped, to)
			}
			if w.run(time.Minute); c.depth == 1 {
				w.run(2 * w.Params.Lifetime) // however long they have been there
			}
			if w.pass = nil; c.depth > 0 && !c.outage && !w.status(wiped[0]).Stage.Ready() {
				t.Fatalf("they have not been admitted elsewhere, and are %s", w.status(wiped[0]).Stage)
			}
			w.run(time.Minute)
			w.operate(named...)
			w.mustBeMembers(wiped, home)
			w.must("mail", w.sendOnce(0))
		})
	}
}

// A node was wiped and evicted long ago, and has a seat in a distant section. Whoever has an old key that lists it, and a checkpoint from then, calls it.
func TestAnExpiredKeyThatHasASuccessorCallsNobodyAway(t *testing.T) {
	t.Parallel()
	w := shortLived(t, 2)
	w.run(5 * time.Minute)
	victim, thief := w.nodes[19], w.nodes[20]
	old := w.status(thief).Ref
	stop(w.nodes[19:21])
	hosts := append(w.nodes[7:14:14], victim)
	blind := func(from *node, to quorum.PublicKey, m peer.Message) bool { // or the hosts' table would have the present key
		if packet, ok := m.(*peer.Packet); ok {
			return !slices.Contains(hosts, from) || !old.Prefix.Contains(packet.To)
		}
		tell, ok := m.(*peer.Tell)
		return !ok || tell.Key.Prefix != old.Prefix || !among(hosts, to)
	}
	w.pass = blind
	w.run(w.Params.Lifetime)
	victim.store = kv.NewMemory()
	w.startWith(victim, core.Config{Place: &w.nodes[8].Address, Within: half(0).Child(1)}) // so that it visits no other section
	w.run(2 * time.Minute)
	w.mustBeMembers([]*node{victim}, half(0))
	place, notices, sees := w.status(victim).Node.Address, 0, w.now.Add(15*time.Second)
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		if from == victim && is[*peer.Leave](m) {
			notices++
		}
		if hello, ok := m.(*peer.Hello); ok && from == thief {
			hello.Missing = []quorum.PublicKey{victim.Key}
		} else if tell, ok := m.(*peer.Tell); ok && from == thief {
			tell.Proof.Checkpoint = new(w.checkpointFor(old))
		}
		if from == thief || to == thief.Key {
			return to == victim.Key || from == victim && is[*peer.Ask](m)
		}
		return w.now.After(sees) || blind(from, to, m)
	}
	w.start(thief)
	w.run(2 * time.Minute)
	if _, trusted := w.reopen(victim).Lookup(old.ID); !trusted {
		t.Fatal("it has not taken the old key")
	}
	if status := w.status(victim); status.Node.Address != place || notices > 0 {
		t.Errorf("it has been lured away: it has given notice %d times, and is %s in %v", notices, status.Stage, status.Ref.Prefix)
	}
}
