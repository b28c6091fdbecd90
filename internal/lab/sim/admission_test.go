package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/admission"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/ticket"
	"github.com/lanternet/lanternet/quorum"
)

// quick makes a ticket take minutes, and not hours.
var quick = ticket.Limits{Slots: 2, DialBack: 2 * time.Minute, Lifetime: 7 * 24 * time.Hour}

// ticketed starts a network that has tickets, and four anchors.
func ticketed(limits ticket.Limits, sections ...Section) *World {
	w := New(Setup{Seed: 1, Params: Small(), Limits: limits, Anchors: 4, Latency: 50 * time.Millisecond, Sync: 2 * time.Millisecond, Sections: sections})
	w.Run(3 * time.Second)
	return w
}

func (w *World) anchors() []*Node {
	return slices.DeleteFunc(slices.Clone(w.nodes), func(n *Node) bool { return !n.anchor })
}

// joinAt starts a newcomer whose endpoint is an IP address.
func joinAt(w *World, endpoint string) *Node {
	n := w.addNode(quorum.NewSecret(w.dice.seed()), endpoint, w.pool.NewMemory())
	n.Start()
	return n
}

func (n *Node) admission() call.Admission {
	status, _ := n.Status()
	return status.Admission
}

// listing returns a node as its own section lists it.
func (n *Node) listing() (chain.Node, bool) {
	status, _ := n.Status()
	return status.Census.Find(n.Contact.Key)
}

func awaitPlace(w *World, n *Node, limit time.Duration) chain.Node {
	w.Await("a place", limit, func() bool { return placed(n) })
	node, _ := n.listing()
	return node
}

func awaitEviction(w *World, at chain.Node) {
	w.Await("an eviction", 2*time.Minute, func() bool { return !w.lists(at) })
}

// lists reports whether any honest member of the section at a node's address lists that node.
func (w *World) lists(node chain.Node) bool {
	return slices.ContainsFunc(w.Members(node.Address), func(n *Node) bool {
		status, _ := n.Status()
		_, listed := status.Census.Find(node.Key)
		return listed && n.Contact.Key != node.Key
	})
}

func samePlace(a, b chain.Node) bool {
	return a.Address.Prefix(chain.MaxDepth) == b.Address.Prefix(chain.MaxDepth) && a.Expires.Equal(b.Expires) && !a.Expires.IsZero()
}

func TestAVolunteerIsToldTrulyHowLongItsTicketTakes(t *testing.T) {
	t.Parallel()
	w := ticketed(ticket.DefaultLimits(), Section{Prefix("*"), 6})
	n, start := w.Join(), w.now
	for range 3 {
		w.Run(time.Hour)
		w.Kill(n, w.anchors()[0], w.anchors()[1]).Heal() // which must cost none of the hours so far
		w.Run(10 * time.Minute)
		status, _ := n.Status()
		left := 4*time.Hour - (w.now - start)
		if a := status.Admission; status.Stage != call.Applying || a.Awaits != call.AwaitsTime || (a.Wait-left).Abs() > 20*time.Minute {
			t.Errorf("with %v left it is %s, and says %+v", left, status.Stage, a)
		}
	}
	node := awaitPlace(w, n, time.Hour)
	if took := w.now - start; took < 4*time.Hour || node.Expires.Sub(w.Now()).Round(time.Hour) != 7*24*time.Hour {
		t.Errorf("after %v it is listed until %v", took, node.Expires)
	}
	// It has displaced a founder, which can come back only with a ticket of its own. That is due within a few minutes.
	w.Await("the founders' tickets", 20*time.Minute, func() bool {
		return !slices.ContainsFunc(w.Nodes(), func(n *Node) bool { return n.admission().Expires.IsZero() })
	})
	mustPass(w, t)
}

func TestAVolunteerSeesWhatItIsWaitingFor(t *testing.T) {
	t.Parallel()
	w := ticketed(quick, Section{Prefix("*"), 7})
	sees := func(n *Node, want call.Awaited, least, most time.Duration) {
		t.Helper()
		if a := n.admission(); a.Awaits != want || a.Wait < least || a.Wait > most {
			t.Errorf("it says %+v, and not that it awaits %q", a, want)
		}
	}
	v6, closed := joinAt(w, "[2001:db8::1]:1"), joinAt(w, "198.51.100.9:1")
	delete(w.fabric.listeners, closed.Contact.Endpoint)
	down := w.Kill(w.anchors()[:2]...)
	var household []*Node
	for port := range quick.Slots + 1 {
		household = append(household, joinAt(w, fmt.Sprint("198.51.100.1:", port+1)))
	}
	w.Run(2 * quick.DialBack)
	sees(v6, call.AwaitsIPv4, 0, 0)
	sees(household[0], call.AwaitsAnchors, 0, 0)
	down.Heal()
	w.Run(30 * time.Second)
	sees(closed, call.AwaitsDial, 0, 0)
	sees(household[0], call.AwaitsTime, time.Minute, quick.DialBack)
	// They may race for a slot, and whoever loses waits until its claim is stale.
	w.Run(2*quick.DialBack + 2*w.Network.Params.Skew)
	if household = slices.DeleteFunc(household, placed); len(household) != 1 {
		t.Fatalf("%d nodes of the household have no place", len(household))
	}
	sees(household[0], call.AwaitsSlot, quick.Lifetime-time.Hour, quick.Lifetime+time.Hour)
	for _, n := range []*Node{v6, closed, household[0]} {
		n.Crash()
	}
	mustPass(w, t)
}

func TestOneHostileAnchorOfFourStopsNoJoin(t *testing.T) {
	t.Parallel()
	dialled := func(spoil func(*peer.Dialled)) func(peer.Message) bool {
		return func(m peer.Message) bool {
			if d, ok := m.(*peer.Dialled); ok {
				spoil(d)
			}
			return false
		}
	}
	for name, mute := range map[string]func(peer.Message) bool{
		"it is silent": func(m peer.Message) bool {
			_, dialled := m.(*peer.Dialled)
			_, drawn := m.(*peer.Drawn)
			return dialled || drawn
		},
		"it says that every slot is free now": dialled(func(d *peer.Dialled) { clear(d.Waits) }),
		"it says that every slot is taken": dialled(func(d *peer.Dialled) {
			d.Waits = slices.Repeat([]peer.Wait{peer.Wait(quick.Lifetime)}, len(d.Waits))
		}),
		"its signatures are false": dialled(func(d *peer.Dialled) { d.Signature[0]++ }),
		"it signs another claim": dialled(func(d *peer.Dialled) {
			if d.Claim != nil {
				d.Claim.Slot = 1 - d.Claim.Slot
			}
		}),
		"its proofs are false": func(m peer.Message) bool {
			if d, ok := m.(*peer.Drawn); ok {
				for i := range d.Proofs {
					d.Proofs[i][40]++
				}
			}
			return false
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := ticketed(quick, Section{Prefix("*"), 7})
			newMole(w, w.anchors()[0]).mute = mute
			newcomers := []*Node{w.Join(), w.Join(), w.Join(), w.Join(), w.Join()}
			w.Await("the newcomers' tickets", quick.DialBack+10*time.Second, func() bool {
				return !slices.ContainsFunc(newcomers, func(n *Node) bool { return n.admission().Expires.IsZero() })
			})
			for _, n := range newcomers {
				awaitPlace(w, n, time.Minute)
			}
			mustPass(w, t)
		})
	}
}

// Three anchors sign, and lose power at that moment. If they forgot, a second node could have the slot too.
func TestAnAnchorRemembersEverySlotThatItHasSignedFor(t *testing.T) {
	t.Parallel()
	limits := quick
	limits.Slots = 1
	w := ticketed(limits, Section{Prefix("*"), 7})
	for _, anchor := range w.anchors() {
		anchor.drag = time.Second
	}
	first := joinAt(w, "198.51.100.1:1")
	for range 5000 {
		if w.Run(50 * time.Millisecond); !first.admission().Expires.IsZero() {
			break
		}
	}
	for _, anchor := range w.anchors() {
		anchor.drag = 0
		anchor.disk.fallBack(anchor.disk.synced)
	}
	off := w.PowerOff(w.anchors()...)
	w.anchors()[0].Wipe() // and one may forget
	off.Heal()
	second := joinAt(w, "198.51.100.1:2")
	if w.Run(2 * limits.DialBack); !placed(first) || second.admission().Awaits != call.AwaitsSlot {
		t.Errorf("the first has %+v, and the second %+v", first.admission(), second.admission())
	}
	second.Crash()
	mustPass(w, t)
}

func TestANodeReturnsToItsPlaceWithTheSameTicket(t *testing.T) {
	t.Parallel()
	w := ticketed(quick, Section{Prefix("0"), 7}, Section{Prefix("1"), 7})
	w.Load(4, 1, 25*time.Minute)
	n := w.Join()
	at := awaitPlace(w, n, quick.DialBack+time.Minute)
	returns := func(after string, limit time.Duration) {
		t.Helper()
		w.Await("its return after "+after, limit, func() bool { return w.lists(at) })
		again := awaitPlace(w, n, time.Minute)
		if !samePlace(at, again) {
			t.Fatalf("after %s it is %+v, and not %+v; %v", after, again, at, w.violation)
		}
		// It may have signed a notice before it went, which anyone could have kept.
		notice := &peer.Leave{Node: n.Contact.Key}
		notice.Signature = w.Network.Sign(n.secret, notice.Digest(w.Network, at.Address))
		for _, member := range w.Members(at.Address) {
			w.nodes[0].send(core.Send{To: member.Contact, Data: peer.Encode(notice)})
		}
		if w.Run(30 * time.Second); !w.lists(at) {
			t.Fatalf("after %s, its old notice has taken its place away again", after)
		}
		at = again
	}
	for range 2 {
		cut := w.Partition(n)
		awaitEviction(w, at)
		cut.Heal()
		returns("an eviction", 30*time.Second)
	}

	off := w.PowerOff(n)
	awaitEviction(w, at)
	n.Wipe()
	off.Heal()
	returns("the loss of its disk", 30*time.Second)

	n.Leave()
	w.Await("its leaving", 2*time.Minute, func() bool { return !n.Up() })
	n.leaving, n.left = false, false
	n.Start()
	if w.Run(admission.Rest - 3*time.Minute); w.lists(at) {
		t.Error("it has come back without a rest")
	}
	returns("leaving", 4*time.Minute)
	mustPass(w, t)
}

// flout has some nodes flout the rules of admission: they run the honest code, but under a revision of their own, in which the network is open.
func flout(w *World, nodes ...*Node) {
	open := w.draft(func(t *chain.Terms) { t.Admission, t.Retires = nil, t.Expires })
	w.rivals = append(w.rivals, must(w.Network.Revise(&open)))
	honest := w.draft(func(t *chain.Terms) { t.Retires = t.Expires })
	w.Network = must(w.Network.Revise(&honest))
	for _, n := range w.Nodes() {
		r := honest
		if slices.Contains(nodes, n) {
			r = open
		}
		n.input(core.Call{ID: 1 << 62, Request: call.Revise{Revisions: []chain.Revision{r}}})
	}
}

// The captured section lists nodes that have no tickets, and asks to merge. Whoever leads in its sibling may be hostile too.
func TestACapturedSectionSeatsNoInventedNodeByAMerge(t *testing.T) {
	t.Parallel()
	for accomplice := range 5 {
		t.Run(fmt.Sprint("with the member in seat ", accomplice), func(t *testing.T) {
			t.Parallel()
			brief := quick
			brief.Lifetime = Small().Renewal // so that the founders' tickets have run out
			sections := []Section{{Prefix("0"), 5}, {Prefix("1"), 5}}
			w := New(Setup{Seed: 1, Params: Small(), Limits: brief, Latency: 50 * time.Millisecond, Sections: sections})
			healthy := w.anchors()[0].home().Prefix(1)
			captured := w.Members(healthy.Sibling().First())
			flout(w, append(slices.Clone(captured), w.Members(healthy.First())[accomplice])...)
			w.Run(3 * time.Second)
			captured[0].Leave()
			captured[1].Leave()
			w.Await("the merge", 2*time.Minute, func() bool { return len(w.Sections()) == 1 })
			// They go on knocking, and the accomplice goes on proposing them.
			for range 60 {
				w.Run(time.Second)
				if i := slices.IndexFunc(captured, func(n *Node) bool { return w.lists(chain.Node{Contact: n.Contact}) }); i >= 0 {
					t.Fatalf("%v is listed without a ticket", captured[i])
				}
			}
			if w.failed() {
				t.Error(w.violation)
			}
		})
	}
}

func (n *Node) home() address.Address {
	status, _ := n.Status()
	return status.Node.Address
}

// Three of seven are enough to vouch for a newcomer, so the others must check its ticket for themselves.
func TestAHostileThirdAdmitsNobodyWithoutATicketOfItsOwnForThatPlace(t *testing.T) {
	t.Parallel()
	w := ticketed(quick, Section{Prefix("*"), 7})
	z := newMole(w, w.ordinary("*")[0])
	var seen *ticket.Ticket
	z.swallow = func(_ quorum.PublicKey, m peer.Message) bool {
		if join, ok := m.(*peer.Join); ok && seen == nil {
			seen = join.Ticket
		}
		return false
	}
	holder := w.Join()
	at := awaitPlace(w, holder, quick.DialBack+time.Minute)
	w.Run(5 * time.Minute) // in which the first nodes, who have no tickets, displace each other
	holder.Crash()
	awaitEviction(w, at)
	w.Run(time.Minute)
	leader := firstLeader(w, z.key(), 0)
	flout(w, append(slices.DeleteFunc(w.Members(at.Address), func(n *Node) bool { return n == leader })[:2], leader)...)
	invented, knock := z.puppet()
	thief, _ := z.puppet()
	holder.hostile = true
	holder.Start()
	holder.machine = inert{}
	elsewhere := at.Address
	elsewhere[3] ^= 1
	for range 30 {
		knock()
		for n, place := range map[*Node]address.Address{thief: at.Address, holder: elsewhere} {
			join := &peer.Join{Contact: n.Contact, Address: place, Ticket: seen}
			join.Signature = w.Network.Sign(n.secret, join.Digest(w.Network))
			for _, member := range w.Members(place) {
				n.send(core.Send{To: member.Contact, Data: peer.Encode(join)})
			}
		}
		w.Run(2 * time.Second)
		for name, n := range map[string]*Node{"with no ticket": invented, "with another's ticket": thief, "away from its ticket's place": holder} {
			if w.lists(chain.Node{Contact: n.Contact}) {
				t.Fatal("a node is listed", name)
			}
		}
	}
	if w.failed() {
		t.Error(w.violation)
	}
}

// Every seat ends several times over, anchors' too, while sections split and merge, and mail flows.
func TestSeatsEndWithTheirTicketsUnderLoad(t *testing.T) {
	t.Parallel()
	limits := ticket.Limits{Slots: 4, DialBack: time.Minute, Lifetime: 12 * time.Minute}
	w := ticketed(limits, Section{Prefix("0"), 7}, Section{Prefix("1"), 7})
	w.Load(6, 1, 40*time.Minute)
	places := map[address.Prefix]bool{}
	runAMinute := func(counted []*Node) {
		w.Run(time.Minute)
		for _, n := range w.Nodes() {
			if node, ok := n.listing(); ok && !node.Expires.IsZero() && slices.Contains(counted, n) {
				places[node.Address.Prefix(chain.MaxDepth)] = true
			}
		}
	}
	for minute := range 40 {
		if minute < 15 {
			w.Join()
		} else if others := w.ordinary("*"); minute%2 == 0 {
			if len(others) == 0 {
				others = w.ordinary("1") // only anchors are left in the first section
			}
			pick(w.dice, others).Leave()
		} else {
			w.PowerOff(pick(w.dice, w.Nodes())).For(45 * time.Second)
		}
		runAMinute(w.nodes)
	}
	// A seat ends only when a newcomer displaces it, so without newcomers it is chance how many do. With them it is not.
	counted, before := slices.Clone(w.nodes), len(places)
	w.Load(6, 1, 10*time.Minute)
	for range 10 {
		w.Join()
		runAMinute(counted)
	}
	if t.Logf("%d nodes have had %d places by ticket, and then %d", len(counted), before, len(places)); len(places) < max(2*len(counted), before)+5 {
		t.Error("too few seats have ended")
	}
	mustPass(w, t)
}

var (
	days       = flag.Float64("days", 0, "for how long to attack a chosen section")
	attackBits = flag.Int("attack-bits", 7, "the length of the sections' prefixes in that attack; each bit less halves its addresses too")
	attackSeed = flag.Uint64("attack-seed", 1, "the seed of that attack")
)

// An attacker has 16 addresses and a node for each of their slots, none of which leaves. It has six honest members of its chosen
// section cut off until they are evicted, again and again. The sizes, the limits and the churn are the real ones. TestSixteenAddressesNeverHoldAThirdInAYear goes on for longer.
func TestSixteenAddressesAgainstAChosenSection(t *testing.T) {
	if *days == 0 {
		t.Skip("a day takes over an hour of CPU: give -days")
	}
	const each = 26
	sections := 1 << *attackBits
	addresses := sections / 8
	setup := Setup{
		Seed: *attackSeed, Params: chain.DefaultParams(), Limits: ticket.DefaultLimits(), Anchors: 4,
		Latency: 50 * time.Millisecond, Uniform: true, Sync: 2 * time.Millisecond, untimed: true,
	}
	setup.Params.Silence = 10 * time.Minute // or heartbeats would take hours of CPU for each day
	for i := range sections {
		setup.Sections = append(setup.Sections, Section{address.Address{byte(i << (8 - *attackBits))}.Prefix(*attackBits), each})
	}
	w := New(setup)
	target, mine := address.Address(w.dice.seed()), map[*Node]bool{}
	for i := range addresses * setup.Limits.Slots {
		mine[joinAt(w, fmt.Sprintf("198.51.100.%d:%d", i%addresses, 1+i/addresses))] = true
	}
	worst, fewest := 0.0, sections
	honest := func(n *Node) bool { return n != nil && !mine[n] && !n.anchor && n.fit() && !n.leaving }
	churned := func(tenths int) int { return tenths * sections * each * 2 / 1000 }
	for tenth := 1; float64(tenth) <= 240**days && !w.failed(); tenth++ {
		for range churned(tenth) - churned(tenth-1) {
			// Those who go have a place, and as many have been waiting for one since four hours ago.
			if w.Join(); tenth > 40 {
				n := pick(w.dice, w.nodes)
				for !honest(n) || !placed(n) {
					n = pick(w.dice, w.nodes)
				}
				n.Leave()
			}
		}
		victims := slices.DeleteFunc(w.Members(target), func(n *Node) bool { return !honest(n) })
		// The first nodes have no tickets, as founders have none, so they are spared until they have had time to get some.
		if tenth%3 == 0 && tenth > 50 {
			w.Partition(victims[:6]...).For(16 * time.Minute)
		}
		for range 36 {
			w.Run(10 * time.Second)
			key := w.Section(target)
			worst = max(worst, float64(w.ledger.count(key.Key, func(n *Node) bool { return mine[n] }))/float64(len(key.Roster)))
		}
		if fewest = min(fewest, len(w.Sections())); tenth%10 == 0 {
			listed := 0
			for n := range mine {
				if placed(n) {
					listed++
				}
			}
			fmt.Printf("%d h: %d sections, and the attacker has %d places; at most %.0f%% of %v\n", tenth/10, len(w.Sections()), listed, 100*worst, w.Section(target).Ref)
		}
	}
	if w.failed() || 3*worst >= 1 || fewest < sections*3/4 {
		t.Errorf("it held %.0f%%, among at least %d sections; %v", 100*worst, fewest, w.violation)
	}
}

func TestANodeThatLosesItsDiskAfterARevisionGetsItsTicketBack(t *testing.T) {
	t.Parallel()
	w := ticketed(quick, Section{Prefix("0"), 7}, Section{Prefix("1"), 7})
	n := w.Join()
	at := awaitPlace(w, n, quick.DialBack+time.Minute)
	publish(w, n, func(terms *chain.Terms) {
		terms.Retires = w.Now().Add(quick.Lifetime)
		if err := ticket.Deal(terms, quick, w.dice.seed()); err != nil {
			t.Fatal(err)
		}
	})
	awaitRevision(w, time.Minute)
	off := w.PowerOff(n)
	awaitEviction(w, at)
	n.Wipe()
	off.Heal()
	w.Await("its return", 30*time.Second, func() bool { return w.lists(at) })
	if again := awaitPlace(w, n, time.Minute); !samePlace(at, again) {
		t.Errorf("it is %+v, and not %+v", again, at)
	}
	mustPass(w, t)
}

// No handover follows the revision, and nobody restarts.
func TestANewAnchorIssuesTicketsOnceARevisionNamesIt(t *testing.T) {
	t.Parallel()
	w := ticketed(quick, Section{Prefix("0"), 7}, Section{Prefix("1"), 7})
	heir := w.nodes[slices.IndexFunc(w.nodes, func(n *Node) bool { return !n.anchor })]
	name := appoint(w, heir)
	w.Run(time.Minute)
	publish(w, heir, func(terms *chain.Terms) {
		name(terms)
		terms.Retires = w.Now().Add(quick.Lifetime)
		if err := ticket.Deal(terms, quick, w.dice.seed()); err != nil {
			t.Fatal(err)
		}
	})
	awaitRevision(w, time.Minute)
	awaitPlace(w, w.Join(), quick.DialBack+time.Minute)
	mustPass(w, t)
}
