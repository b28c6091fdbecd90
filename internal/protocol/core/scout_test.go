package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/genesis"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// Each test here is of a question about a distant section that used to be routed many times over on full machines.

// strainedAndStale returns a network of four sections, whose last is on full machines and has not heard from the first for long.
func strainedAndStale(t *testing.T) (w *network, stale []*node, far chain.Trusted) {
	w = newRealNetwork(t, 2, 40, every(4 * realSeats)[3*realSeats:]...).walking()
	stale, key := w.nodes[3*realSeats:], w.genesis.Sections[0].Key
	w.runStrained(2*load.Busy, 2*time.Second, stale...)
	return w, stale, chain.Trusted{Key: key, Ref: key.Ref(w.Network)}
}

// routedQuestions returns the attempt of each question about a key that some nodes route from now on, by its salt.
func (w *network) routedQuestions(nodes []*node) map[uint64]int {
	attempts, pass := map[uint64]int{}, w.pass
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		if packet, ok := m.(*peer.Packet); ok && packet.Hops == 1 && slices.Contains(nodes, from) {
			if _, asks := peer.DecodeAs[*peer.Ask](packet.Body); asks {
				attempts[packet.Salt] = packet.Attempt
			}
		}
		return pass == nil || pass(from, to, m)
	}
	return attempts
}

// askTable has a client of each of some members ask for the table's key at the first section.
func (w *network) askTable(members []*node) {
	for _, n := range members {
		w.call(n, call.Prove{Address: w.nodes[0].Address, Table: true, Start: true})
	}
}

func TestASectionOnFullMachinesFetchesALongChainOnce(t *testing.T) {
	t.Parallel()
	w, stale, far := strainedAndStale(t)
	routed := w.routedQuestions(stale)
	petitioners := map[*node]bool{}
	pass := w.pass
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		if is[*peer.AskEntries](m) {
			petitioners[from] = true
		}
		return pass(from, to, m)
	}
	w.askTable(stale)
	if w.runStrained(2*load.Busy, 2*time.Second, stale...); len(routed) != 1 || len(petitioners) != 1 {
		t.Errorf("the chain was asked for %d times, and its certificate by %d members", len(routed), len(petitioners))
	}
	if slices.ContainsFunc(stale, func(n *node) bool { return !w.reopen(n).Table.Holds(far.Entry()) }) {
		t.Error("a member lacks the certificate")
	}
	walkers := slices.DeleteFunc(slices.Clone(stale), func(n *node) bool { return w.status(n).Counters.Links < 40 })
	if quorum := w.status(stale[0]).Key.Roster.Quorum(); len(walkers) > quorum+1 {
		t.Errorf("%d members have walked it, where %d must", len(walkers), quorum)
	}
}

func TestASilentThirdCannotKeepASectionOnFullMachinesFromCertifyingAKey(t *testing.T) {
	t.Parallel()
	w, stale, far := strainedAndStale(t)
	honest := stale[:realSeats-realSeats/3]
	w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
		return !is[*peer.VouchVote](m) || slices.Contains(honest, from)
	}
	for start := w.now; !w.reopen(stale[0]).Table.Holds(far.Entry()); w.runStrained(2*load.Busy, 8*time.Second, stale...) {
		if w.askTable(honest); w.now.Sub(start) > 90*time.Second {
			t.Fatal("the section still lacks the key")
		}
	}
}

// The first two that are asked to scout are hostile. They say nothing, or that nothing is new. Only one member's client asks, again and again.
func TestHostileScoutsCannotKeepAChainFromTheirSection(t *testing.T) {
	t.Parallel()
	for _, lies := range []bool{false, true} {
		w, stale, far := strainedAndStale(t)
		var hostile []quorum.PublicKey
		w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
			ask, ok := m.(*peer.Ask)
			if ok && ask.Brief && ask.Forward && len(hostile) < 2 && !slices.Contains(hostile, to) {
				hostile = append(hostile, to)
			}
			if !ok || !slices.Contains(hostile, to) {
				return true
			}
			if lies {
				w.send(to, from.Key, &peer.Tell{ID: ask.ID, Key: w.reopen(from).Head(ask.Address).Ref})
			}
			return false
		}
		for start := w.now; !w.reopen(stale[0]).Table.Holds(far.Entry()); w.runStrained(2*load.Busy, 8*time.Second, stale...) {
			if w.askTable(stale[:1]); w.now.Sub(start) > 3*time.Minute {
				t.Fatalf("with scouts that lie (%v), the section still lacks the key", lies)
			}
		}
		if len(hostile) < 2 {
			t.Errorf("only %d scouts were asked, so the test proves little", len(hostile))
		}
	}
}

func TestAMemberWaitsForNoScoutOnceThereIsTimeToSpare(t *testing.T) {
	t.Parallel()
	w, stale, far := strainedAndStale(t)
	w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool {
		ask, ok := m.(*peer.Ask)
		return !ok || !ask.Brief || !ask.Forward
	}
	w.askTable(stale[:1])
	if w.runRelieved(20*time.Second, stale...); !w.reopen(stale[0]).Counts(far.Ref) {
		t.Error("it still lacks the key")
	}
}

// Members that only wait for their scout are run promptly, though the machine is full. No routed answer comes in time.
func TestIdleMembersOnAFullMachineDoNotAllAskInPlaceOfASlowScout(t *testing.T) {
	t.Parallel()
	w, stale, far := strainedAndStale(t)
	w.busy = load.Full
	slow := true
	w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool { return !slow || !is[*peer.Answer](m) }
	askers, pass := map[*node]bool{}, w.pass
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		if packet, ok := m.(*peer.Packet); ok && packet.Hops == 1 && slices.Contains(stale, from) {
			askers[from] = true
		}
		return pass(from, to, m)
	}
	w.askTable(stale)
	w.runRelieved(15*time.Second, stale...)
	if len(askers) != 1 {
		t.Errorf("%d members have asked the far section for its chain", len(askers))
	}
	slow = false
	w.askTable(stale)
	w.runRelieved(30*time.Second, stale...)
	if !w.reopen(stale[0]).Counts(far.Ref) {
		t.Error("the section still lacks the key")
	}
}

// No parcel arrives, so each member comes to offer its client's message itself. An anchor takes no member's word, so
// the section that has one asks only once if that is its delegate, as in the first draw.
func TestASectionOnFullMachinesAsksOnceForADestinationsMembers(t *testing.T) {
	t.Parallel()
	asksOnceForMembers(t, newNetwork(t, 2).warm())
}

func TestASectionWithoutAnAnchorAsksOnceWhoeverIsItsDelegate(t *testing.T) {
	t.Parallel()
	for draw := range byte(4) {
		w := newAlteredNetwork(t, 2, func(config *genesis.Config) {
			config.Seed[0] = draw
			config.Nodes[0].Anchor, config.Nodes[seats].Anchor = false, true
		})
		asksOnceForMembers(t, w.warm())
	}
}

func asksOnceForMembers(t *testing.T, w *network) {
	members, offerers := w.nodes[:seats], map[*node]bool{}
	w.runStrained(2*load.Busy, 2*time.Second, members...)
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		if isOffer(m) && among(w.nodes[3*seats:], to) && slices.Contains(members, from) {
			offerers[from] = true
		}
		return parcelIn(m) == nil
	}
	routed := w.routedQuestions(members)
	for _, n := range members {
		w.post(n)
	}
	if w.runStrained(2*load.Busy, time.Minute, members...); len(offerers) < seats || len(routed) > 1 {
		t.Errorf("%d members have found the destination's, with %d questions", len(offerers), len(routed))
	}
}

func TestAQuestionIsNotRoutedAgainForAClientThatHasHungUp(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 2).warm()
	n, dark := w.nodes[1], w.nodes[3*seats:]
	stop(dark)
	routed := w.routedQuestions([]*node{n})
	id := w.call(n, call.Prove{Address: dark[0].Address})
	w.turn(n, core.Call{ID: id, Request: call.Hangup{}})
	if w.run(10 * time.Second); len(routed) != 1 {
		t.Errorf("it was routed %d times", len(routed))
	}
}

func TestOnAFullMachineOnlyTheFourthAttemptGoesWide(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 2).warm()
	n, dark := w.nodes[1], w.nodes[3*seats:]
	w.runStrained(2*load.Busy, 2*time.Second, n)
	stop(dark)
	routed := w.routedQuestions([]*node{n})
	w.call(n, call.Prove{Address: dark[0].Address})
	w.runStrained(2*load.Busy, 2*time.Minute, n)
	var wide []int
	for _, attempt := range routed {
		if attempt > 0 {
			wide = append(wide, attempt)
		}
	}
	if !slices.Equal(wide, []int{3}) {
		t.Errorf("of %d attempts, these went wide: %v", len(routed), wide)
	}
}
