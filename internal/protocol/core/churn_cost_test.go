package core_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

func copiesTheOthers(m peer.Message) bool {
	level, ok := m.(*peer.Level)
	return ok && level.Stage >= peer.Copying
}

// openManyStreams delivers a message on each of so many streams that a snapshot cannot list its changes.
func (w *network) openManyStreams() {
	for nonce := range 140 {
		s := w.writer(byte(100 + nonce))
		w.must("the mail", w.try(s.write(1, 1)))
	}
}

func TestALateSealDoesNotMakeLevelMembersCopyEachOther(t *testing.T) {
	t.Parallel()
	c := newClosing(t)
	copied, until := false, c.now.Add(6*time.Second)
	c.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool {
		copied = copied || copiesTheOthers(m)
		return !is[*peer.Ready](m) || c.now.After(until)
	}
	c.want()
	if c.run(20 * time.Second); copied || !c.handedOver() {
		t.Errorf("members copied each other: %v, and handed over: %v", copied, c.handedOver())
	}
}

func TestAStarvedMemberDoesNotMakeTheOthersCopyEachOther(t *testing.T) {
	t.Parallel()
	c := newClosing(t)
	c.tell(c.leader, c.holders[1].Key, c.large(9, 1))
	copied := false
	c.pass = func(_ *node, to quorum.PublicKey, m peer.Message) bool {
		copied = copied || copiesTheOthers(m)
		return !is[*peer.Fetched](m) || to != c.victim.Key
	}
	c.runStrained(load.Busy, 2*time.Second, c.victim)
	c.want()
	if c.runStrained(load.Busy, 20*time.Second, c.victim); copied || !c.handedOver() {
		t.Errorf("members copied each other: %v, and handed over: %v", copied, c.handedOver())
	}
}

func TestADistantMemberDoesNotFetchTheFinalSnapshotFromTheTop(t *testing.T) {
	t.Parallel()
	c := newClosing(t)
	c.openManyStreams()
	c.tell(c.leader, c.holders[1].Key, c.large(8, 1))
	c.delays = func(_ *node, to quorum.PublicKey) []time.Duration {
		if to == c.victim.Key {
			return []time.Duration{150 * time.Millisecond}
		}
		return []time.Duration{10 * time.Millisecond}
	}
	var snapshots []quorum.Hash
	c.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
		switch m := m.(type) {
		case *peer.Prepare:
			snapshots = slices.Compact(append(snapshots, m.Snapshot.Root))
		case *peer.Fetch:
			if len(snapshots) > 1 && slices.Contains(m.Nodes, snapshots[1]) {
				t.Errorf("%s fetches the top of the final snapshot", from.Endpoint)
			}
		}
		return true
	}
	for c.want(); len(snapshots) == 0; {
		c.run(time.Millisecond)
	}
	c.tell(c.leader, c.holders[1].Key, c.large(9, 1))
	if c.run(5 * time.Second); len(snapshots) != 2 || !c.handedOver() {
		t.Errorf("%d snapshots; handed over: %v", len(snapshots), c.handedOver())
	}
}

func TestMembersThatMailReachesCompareTheirStatesRarely(t *testing.T) {
	t.Parallel()
	w, compared := newNetwork(t, 0).warm(), map[*node]bool{}
	w.openManyStreams()
	w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
		if is[*peer.Compare](m) && slices.Contains(w.nodes[:seats], from) {
			compared[from] = true
		}
		return true
	}
	if w.run(90 * time.Second); len(compared) > 0 {
		t.Errorf("%d members compared their states within 90 s", len(compared))
	}
	if w.run(4 * time.Minute); len(compared) < seats {
		t.Errorf("only %d members ever compared their states", len(compared))
	}
}

func TestANewcomerCopiesFromTheNearestMember(t *testing.T) {
	t.Parallel()
	for i := range seats {
		w := newNetwork(t, 0).warm()
		w.openManyStreams()
		near, newcomer := w.nodes[i], w.add(address.Address{})
		w.delays = func(from *node, to quorum.PublicKey) []time.Duration {
			if to == newcomer.Key && from != near {
				return []time.Duration{100 * time.Millisecond}
			}
			return []time.Duration{time.Millisecond}
		}
		sources := map[quorum.PublicKey]bool{}
		w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
			if fetch, ok := m.(*peer.Fetch); ok && from == newcomer && len(fetch.Boxes) > 0 {
				sources[to] = true
			}
			return true
		}
		w.startUnder(newcomer, address.Prefix{})
		if w.run(30 * time.Second); len(sources) != 1 || !sources[near.Key] {
			t.Errorf("it fetched mail from %d members, and from the nearest: %v", len(sources), sources[near.Key])
		}
	}
}

func TestAMemberSaysUnaskedThatItNowHoldsTheSiblingsMail(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	c, asker, s := closingIn(w), w.nodes[seats:], w.writer(1)
	w.must("the mail", w.try(s.write(1, 1000)))
	var said []quorum.Hash
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		if ready, ok := m.(*peer.Ready); ok && from == c.victim {
			said = append(said, ready.Sibling)
		}
		switch m.(type) {
		case *peer.Ready:
			return slices.Contains(asker, from)
		case *peer.Fetched:
			return to != c.victim.Key || len(said) > 0
		case *peer.Prepare:
			return to != c.victim.Key || len(said) == 0
		}
		return true
	}
	w.turn(asker[2], core.Leave{})
	w.turn(asker[3], core.Leave{})
	for end := w.now.Add(time.Minute); len(said) == 0 && w.now.Before(end); {
		w.run(100 * time.Millisecond)
	}
	if w.run(3 * time.Second); len(said) < 2 || said[0] == said[len(said)-1] {
		t.Errorf("its Readies named %v", said)
	}
}

func TestAfterAFailedLeaderOnlyTheNextThirdGatherReports(t *testing.T) {
	t.Parallel()
	const size = 25
	w := newFullSection(t, size)
	w.run(2 * time.Second)
	before, asked := w.status(w.nodes[0]).Ref, map[quorum.PublicKey]bool{}
	var first *node
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		if first == nil && is[*peer.Close](m) {
			first = from
		}
		if is[*peer.Report](m) {
			asked[to] = true
		}
		return !is[*peer.Report](m) || to != first.Key
	}
	w.turn(w.nodes[size-1], core.Leave{})
	if w.run(10 * time.Second); w.status(w.nodes[0]).Ref == before || len(asked) > size/3+3 {
		t.Errorf("%d members were sent reports, and the key is %v", len(asked), w.status(w.nodes[0]).Ref)
	}
}

func TestAReserveThatCatchesUpFetchesEachMessageOnce(t *testing.T) {
	t.Parallel()
	for _, silent := range []bool{false, true} {
		w := newNetwork(t, 0).warm()
		var reserve *node
		for range 2 { // the first takes the last seat
			reserve = w.add(address.Address{})
			w.startUnder(reserve, address.Address{}.Prefix(1))
			w.run(time.Minute)
		}
		reserve.machine = nil
		s := w.writer(0)
		w.must("the mail", w.try(s.write(10, 1000)))
		var first *node
		fetched := 0
		w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
			answer, ok := m.(*peer.Fetched)
			if !ok || to != reserve.Key {
				return true
			}
			for _, piece := range answer.Pieces {
				fetched += len(piece.Messages)
			}
			first = cmp.Or(first, from)
			return !silent || from != first
		}
		w.run(5 * time.Second)
		w.start(reserve)
		w.run(10 * time.Second)
		if stage := w.status(reserve).Stage; stage != call.Reserve || !silent && fetched != 10 {
			t.Errorf("its first source is silent: %v; it is %s, and fetched %d messages", silent, stage, fetched)
		}
	}
}
