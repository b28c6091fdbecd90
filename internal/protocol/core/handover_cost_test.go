package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/genesis"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

func TestAnOrdinarySplitOffersNoMailThoughFurtherKeysFollow(t *testing.T) {
	t.Parallel()
	w, offers := newNetwork(t, 1), 0
	s := w.writer(0)
	w.must("the mail", w.try(s.write(2, 1)))
	w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool {
		if is[*peer.Bequest](m) {
			offers++
		}
		return true
	}
	join := func(side int) {
		w.startUnder(w.add(address.Address{}), address.Address{byte(2+side) << 6}.Prefix(2))
		w.run(15 * time.Second)
	}
	for i := 0; w.status(w.nodes[seats]).Key.Prefix.Len() < 2; i++ {
		join(i % 2)
	}
	join(0)
	join(1)
	if w.run(2 * time.Minute); offers > 0 {
		t.Errorf("%d offers of mail that the closing state had", offers)
	}
	for _, n := range w.nodes[seats:] {
		if home := w.status(n).Key.Prefix.Contains(s.stream.Recipient); home != (w.box(n, mail.Inbox, &s).Held() > 0) {
			t.Errorf("%s is of the recipient's half: %v, and holds the mail: %v", n.Endpoint, home, !home)
		}
	}
}

func TestALateHandoverIsAskedForEverMoreRarely(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0).warm()
	notices := 0
	w.pass = func(_ *node, to quorum.PublicKey, m peer.Message) bool {
		if is[*peer.Leave](m) && to == w.nodes[0].Key {
			notices++
		}
		return !is[*peer.Ready](m)
	}
	leaver := w.nodes[seats-1]
	w.turn(leaver, core.Leave{})
	if w.run(time.Minute); notices < 2 || notices > 10 {
		t.Errorf("a member had %d notices in a minute", notices)
	}
	w.pass = nil
	if w.run(30 * time.Second); w.status(w.nodes[0]).Key.Roster.Has(leaver.Key) {
		t.Error("the leaver keeps its seat")
	}
}

func TestStrainedMembersReportOnlyToLeaders(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0).warm()
	members, before := w.nodes[:seats], w.status(w.nodes[0]).Ref
	var first *node
	asked := map[quorum.PublicKey]bool{}
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		if first == nil && is[*peer.Close](m) {
			first = from
		}
		if is[*peer.Report](m) {
			asked[to] = true
		}
		return !is[*peer.Report](m) || to != first.Key
	}
	w.runStrained(2*load.Busy, 4*time.Second, members...)
	w.turn(members[seats-1], core.Leave{})
	if w.runStrained(2*load.Busy, 2*time.Minute, members[:seats-1]...); w.status(members[0]).Ref == before {
		t.Fatal("there is no handover")
	}
	if len(asked) > 3 {
		t.Errorf("%d members were sent reports, though only two led and one is calm", len(asked))
	}
}

// newFullSection founds one section of the real size.
func newFullSection(t *testing.T, size int) *network {
	w := &network{TB: t, now: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC), events: map[call.ID][]call.Event{}}
	config := genesis.Config{Name: "core", Params: chain.DefaultParams(), Scheme: quorum.Ed25519(), Now: w.now, Links: 1}
	for i := range size {
		n := w.add(address.Address{byte(i)})
		founder := genesis.Node{Secret: n.secret, Endpoint: n.Endpoint, Address: n.Address, Anchor: i == 0}
		config.Nodes = append(config.Nodes, founder)
	}
	w.found(config)
	return w
}

func TestTheFramesOfAHandover(t *testing.T) {
	t.Parallel()
	const size = 25
	for name, c := range map[string]struct {
		wait time.Duration
		most int
	}{"Calm": {0, 1800}, "Strained": {load.Busy, 1250}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newFullSection(t, size)
			w.runStrained(c.wait, 2*time.Second, w.nodes...)
			before, frames, kinds := w.status(w.nodes[0]).Ref, 0, map[string]int{}
			w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool {
				kinds[fmt.Sprintf("%T", m)]++
				return true
			}
			w.delays = func(from *node, to quorum.PublicKey) []time.Duration {
				if from.Key == to {
					return []time.Duration{0}
				}
				frames++
				return []time.Duration{time.Duration(20+(from.Key[0]^to[0])%60) * time.Millisecond}
			}
			w.turn(w.nodes[size-1], core.Leave{})
			if w.runStrained(c.wait, 2*time.Second, w.nodes[:size-1]...); w.status(w.nodes[0]).Ref == before {
				t.Fatal("there is no handover")
			}
			if t.Log(frames, kinds); frames > c.most {
				t.Errorf("it took %d frames", frames)
			}
		})
	}
}

func TestAStrainedReserveRestsBetweenTheAnswersOfItsCopy(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	join := func() *node {
		n := w.add(address.Address{})
		w.startUnder(n, address.Address{0x80}.Prefix(2))
		return n
	}
	join() // takes the last seat
	w.run(time.Minute)
	s := w.writer(0)
	for range 4 {
		w.must("the mail", w.try(s.write(10, mail.MaxPayload)))
	}
	var pages []time.Time
	reserve := join()
	w.pass = func(_ *node, to quorum.PublicKey, m peer.Message) bool {
		if fetched, ok := m.(*peer.Fetched); ok && to == reserve.Key && len(fetched.Pieces) > 0 {
			pages = append(pages, w.now)
		}
		return true
	}
	if w.runStrained(load.Busy, time.Minute, reserve); w.box(reserve, mail.Inbox, &s).Held() != 40 {
		t.Fatal("the reserve lacks the mail")
	}
	if pages[1].Sub(pages[0]) < timeout {
		t.Error("it asked for the second MiB at once")
	}
}

func TestALeaderAloneThrottlesAMemberOnlyForSeconds(t *testing.T) {
	t.Parallel()
	c := newClosing(t)
	c.pass = func(*node, quorum.PublicKey, peer.Message) bool { return false }
	c.want()
	final := &peer.Prepare{Key: c.key.Ref, Snapshot: peer.Tree{Root: c.empty}, Final: true}
	c.tell(c.victim, c.leader.Key, final)
	if c.takes(c.victim, c.leader, c.large(1, heavyRun)) {
		t.Error("the final snapshot does not throttle the member")
	}
	c.run(5 * time.Second)
	c.tell(c.victim, c.leader.Key, final)
	if !c.takes(c.victim, c.leader, c.large(2, heavyRun)) {
		t.Error("the member stays throttled without a quorum")
	}
}

func TestALinkWaitsForNoMemberThatMailDoesWithout(t *testing.T) {
	t.Parallel()
	w := newRealNetwork(t, 0, 1)
	far := w.nodes[1] // the longest seated are otherwise preferred
	w.delays = func(from *node, to quorum.PublicKey) []time.Duration {
		if from == far || to == far.Key {
			return []time.Duration{50 * time.Millisecond}
		}
		return []time.Duration{5 * time.Millisecond}
	}
	for i := range 6 {
		w.call(w.nodes[0], call.Send{Messages: w.from(application("ann", 0), application("bob", 0), fmt.Sprint(i)).write(1, 1)})
		w.run(time.Second)
	}
	var link *peer.Linked
	w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool {
		if linked, ok := m.(*peer.Linked); ok {
			link = linked
		}
		return true
	}
	seat := w.status(far).Key.Roster.Seat(far.Key)
	w.turn(w.nodes[len(w.nodes)-1], core.Leave{})
	if w.run(3 * time.Second); link == nil || !link.Certificate.Joint || link.Certificate.Signers.Has(seat) {
		t.Errorf("the far member has seat %d, and the link is %+v", seat, link)
	}
}
