package sim

import (
	"fmt"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// movers is four sections, of which the one at home has no anchor. A client there writes to the one that is two hops away.
type movers struct {
	*World
	*testing.T
	home, away address.Prefix
	members    []*Node
	key        chain.Trusted // of home, at first
	out, in    *Stream
}

func newMovers(t *testing.T, params chain.Params, size int) *movers {
	t.Parallel()
	setup := Setup{Seed: 1, Params: params, Anchors: 1, Latency: 50 * time.Millisecond, Sync: 2 * time.Millisecond, Resend: true}
	for _, prefix := range []string{"00", "01", "10", "11"} {
		setup.Sections = append(setup.Sections, Section{Prefix(prefix), size})
	}
	m := &movers{World: New(setup), T: t, home: Prefix("11"), away: Prefix("00")}
	if len(m.ordinary("11")) < size {
		m.home, m.away = m.away, m.home
	}
	m.members, m.key = m.Members(m.home.First()), m.Section(m.home.First())
	near, far := m.app(m.home), m.app(m.away)
	m.out, m.in = near.Open(far), far.Open(near)
	m.chat(5 * time.Second)
	return m
}

// app knows its section as it was formed, and no other node but the anchor.
func (m *movers) app(under address.Prefix) *App {
	return m.settledApp(m.NewApp(under).identity.Secret, m.fabric.newPlace())
}

func (m *movers) chat(span time.Duration) {
	for range span / (500 * time.Millisecond) {
		m.out.Send(1, 100)
		m.in.Send(1, 100)
		m.World.Run(500 * time.Millisecond)
	}
}

func (n *Node) moveOn() { n.Move(fmt.Sprintf("n%d:%d", n.index, len(n.former)+2)) }

// signed makes a move for a node, with some key.
func (m *movers) signed(n *Node, to string, number uint64, by *quorum.Secret) chain.Move {
	status, _ := n.Status()
	listed, _ := status.Census.Find(n.Contact.Key)
	move := chain.Move{Listed: listed, Endpoint: to, API: to, Number: number}
	move.Signature = m.Network.Sign(by, move.Digest(m.Network))
	return move
}

// show gives a move to every node, as if from one of them.
func (m *movers) show(from *Node, move chain.Move) {
	for _, n := range m.Nodes() {
		n.input(core.Frame{From: from.Contact.Key, Data: peer.Encode(&peer.Moved{Moves: []chain.Move{move}})})
	}
}

// misled names a node of home or of a neighbour that looks for a member of home where it is not.
func (m *movers) misled() string {
	status, _ := m.members[0].Status()
	for _, n := range m.Nodes() {
		if own, _ := n.Status(); n.hostile || own.Ref.Prefix == m.away {
			continue
		}
		for _, member := range m.members {
			listed, _ := status.Census.Find(member.Contact.Key)
			var move chain.Move
			if kv.Load(n.disk, kv.Key(kv.Moves, listed.Key[:]), &move) {
				listed.Contact = move.Contact()
			}
			if listed.Contact != member.Contact {
				return fmt.Sprintf("%v looks for %v at %s", n, member, listed.Endpoint)
			}
		}
	}
	return ""
}

// found demands that all find the members within some time, under load.
func (m *movers) found(within time.Duration) {
	m.Helper()
	for end := m.now + within; m.misled() != ""; m.chat(time.Second) {
		if m.now >= end || m.failed() {
			m.Fatalf("after %v, %s (%v)", within, m.misled(), m.violation)
		}
	}
}

// relisted waits for the next handover, and demands that its census has every member where it is.
func (m *movers) relisted() {
	m.Helper()
	key := m.Section(m.home.First()).Ref
	m.Await("a handover", 2*m.Network.Params.Renewal, func() bool { return m.Section(m.home.First()).Ref != key })
	m.chat(10 * time.Second)
	for _, n := range m.Nodes() {
		n.disk.Scan(kv.Key(kv.Moves), kv.Beyond(kv.Key(kv.Moves)), func(_, _ []byte) bool {
			m.Errorf("%v still holds a move after the handover", n)
			return false
		})
	}
	m.found(0)
}

// end demands that the seats are as they were, and that all the promises have been kept.
func (m *movers) end() {
	m.Helper()
	m.chat(2 * m.Network.Params.Silence)
	if now := m.Section(m.home.First()); !slices.Equal(now.Roster, m.key.Roster) {
		m.Errorf("the roster has changed, at %v", now.Ref)
	}
	if result := m.Finish(); !result.Passed() {
		m.Error(result.Violation, result.Raised)
	}
	m.Logf("%s: the slowest acceptances took %v outwards, and %v inwards", m.Name(), m.out.Slowest(), m.in.Slowest())
}

// exchanges counts the frames about moves in five minutes.
func (m *movers) exchanges() (count int) {
	m.traffic = &traffic{since: m.now}
	m.World.Run(5 * time.Minute)
	for _, second := range m.traffic.seconds {
		count += second[reflect.TypeFor[peer.Moved]().Name()]
	}
	m.traffic = nil
	return count
}

func TestEveryMemberMovesInTurnAndKeepsItsSeat(t *testing.T) {
	params := Full()
	params.Renewal = 20 * time.Minute
	m := newMovers(t, params, 25)
	m.relisted() // so that no renewal is due for a while
	m.key = m.Section(m.home.First())
	if count := m.exchanges(); count > 0 {
		t.Errorf("%d exchanges before anybody has moved", count)
	}
	for i, n := range m.members {
		switch i % 3 {
		case 0:
			m.Kill(n).For(time.Second)
		case 1:
			m.PowerOff(n).For(time.Second)
		}
		n.moveOn()
		m.chat(2 * time.Second)
		m.found(0)
	}
	if count := m.exchanges(); count > 0 || m.Section(m.home.First()).Ref != m.key.Ref {
		t.Errorf("%d exchanges once all is known, and the key is %v", count, m.Section(m.home.First()).Ref)
	}

	m.relisted()
	m.end()
}

func TestManyMoveAtOnce(t *testing.T) {
	for name, move := range map[string]func(*movers){
		"a whole section": func(m *movers) {
			for _, n := range m.members {
				n.moveOn()
			}
			m.found(time.Second)
		},
		"all but the anchor, while switched off": func(m *movers) {
			nodes := slices.DeleteFunc(m.Nodes(), (*Node).Anchor)
			off := m.PowerOff(nodes...)
			for _, n := range nodes {
				n.moveOn()
			}
			off.Heal()
			m.found(Deadline)
		},
		"a whole section, and nobody hears the announcements": func(m *movers) {
			storm := m.Storm(Weather{Loss: 1})
			for _, n := range m.members {
				n.moveOn()
			}
			m.chat(2 * time.Second)
			storm.Heal()
			m.found(5 * time.Second)
		},
		"a whole section, and only the anchor hears": func(m *movers) {
			cut := m.OneWay(false, slices.DeleteFunc(m.Nodes(), func(n *Node) bool { return n.anchor || slices.Contains(m.members, n) })...)
			for _, n := range m.members {
				n.moveOn()
			}
			m.chat(2 * time.Second)
			cut.Heal()
			m.found(Deadline)
		},
		"and then one more, which was off meanwhile": func(m *movers) {
			off := m.PowerOff(m.members[0])
			for _, n := range m.members[:8] {
				n.moveOn()
			}
			m.chat(time.Second)
			off.Heal()
			m.found(time.Second)
		},
		"while a member and a neighbour are away": func(m *movers) {
			off := m.PowerOff(m.members[0], m.ordinary(m.home.Sibling().String())[0])
			for _, n := range m.members[1:] {
				n.moveOn()
			}
			m.chat(5 * time.Second)
			off.Heal()
			m.found(Deadline)
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMovers(t, Full(), 25)
			move(m)
			m.end()
		})
	}
}

func TestNodesMoveWhileTheirSectionTakesANewcomerAndMerges(t *testing.T) {
	m := newMovers(t, Small(), 5)
	// Some node moves twice a second, so that moves meet every step of the handovers.
	restless := func(what string, done func() bool) {
		t.Helper()
		for end := m.now + 5*time.Minute; !done(); m.chat(500 * time.Millisecond) {
			if m.now > end || m.failed() {
				t.Fatalf("never saw %s: %v", what, m.violation)
			}
			if n := pick(m.dice, m.Nodes()); !n.anchor {
				n.moveOn()
			}
		}
	}
	for _, n := range m.members {
		n.moveOn()
	}
	newcomer := m.JoinUnder(m.home)
	restless("the newcomer seated", func() bool { return inStage(newcomer, call.Member) })
	for _, n := range m.members[:3] {
		n.Leave()
	}
	restless("the merge", func() bool { return m.Section(m.home.First()).Prefix != m.home })
	if result := m.Finish(); !result.Passed() {
		t.Error(result.Violation, result.Raised)
	}
}

func TestAMoverComesBackWithAnOldDisk(t *testing.T) {
	for name, endpoint := range map[string]func(*Node) string{
		"where it is listed": func(n *Node) string { return n.former[0].Endpoint }, // so it sees no reason to sign anything
		"somewhere new":      func(*Node) string { return "new:1" },
	} {
		t.Run(name, func(t *testing.T) {
			m := newMovers(t, Small(), 7)
			n := m.members[1]
			n.Backup()
			n.Skew(4 * time.Minute) // so that its later numbers are lower
			m.chat(time.Second)
			n.moveOn()
			m.found(time.Second)

			off := m.Kill(n)
			n.RollBack()
			n.Skew(0)
			n.Move(endpoint(n))
			off.Heal()
			m.found(15 * time.Second)
			m.end()
		})
	}
}

func TestForgedAndReplayedMovesMisleadNobodyForLong(t *testing.T) {
	params := Small()
	params.Renewal = 5 * time.Minute
	m := newMovers(t, params, 7)
	n, liar := m.members[1], m.members[2]
	liar.hostile = true
	refused := func(what string, move chain.Move) {
		t.Helper()
		m.show(liar, move)
		for range 100 {
			if m.World.Run(time.Millisecond); m.misled() != "" {
				t.Fatalf("after %s, %s", what, m.misled())
			}
		}
	}
	refused("a forgery", m.signed(n, "trap:1", math.MaxInt64, liar.secret))

	first, old := n.Contact.Endpoint, m.signed(n, "old:1", 1, n.secret)
	n.moveOn()
	m.found(time.Second)
	refused("an earlier move", old)
	m.relisted()
	refused("a move from an earlier listing", old)

	// Once the node is listed where it began, that move is good again, and only the node can put it right.
	n.Move(first)
	m.relisted()
	m.show(liar, old)
	m.found(time.Second)
	m.end()
}

// With parcels lost on the way, mail arrives only by offers, which go straight to the endpoints that the source has.
func TestADistantSectionFindsMembersThatHaveMoved(t *testing.T) {
	m := newMovers(t, Small(), 7)
	for _, n := range m.Nodes() {
		if status, _ := n.Status(); status.Ref.Prefix != m.home && status.Ref.Prefix != m.away {
			newMole(m.World, n).swallow = func(_ quorum.PublicKey, message peer.Message) bool {
				packet, ok := message.(*peer.Packet)
				if ok {
					_, ok = peer.DecodeAs[*peer.Parcel](packet.Body)
				}
				return ok
			}
			n.hostile = false
		}
	}
	m.chat(10 * time.Second)
	m.Drain()
	m.World.Run(10 * time.Second)                                                    // for late greetings, which would make connections
	m.PowerOff(m.Nodes()[slices.IndexFunc(m.Nodes(), (*Node).Anchor)]).For(Deadline) // it is told of every move
	for _, n := range m.members {
		n.moveOn()
	}
	m.World.Run(time.Second)
	for _, n := range m.ordinary(m.away.String()) {
		n.Move(n.Contact.Endpoint) // which breaks the connections that movers have made to their seeds
	}
	m.in.Send(1, 100)
	m.Await("the receipt", Deadline-2*time.Second, func() bool { return m.in.Pending() == 0 })
	m.end()
}

// secretive keeps the moves out of its answers to clients.
type secretive struct{ core.Machine }

func (s secretive) Flush(now time.Time) core.Effects {
	effects := s.Machine.Flush(now)
	for i, reply := range effects.Replies {
		if proved, ok := reply.Event.(call.Proved); ok {
			proved.Moves = nil
			effects.Replies[i].Event = proved
		}
	}
	return effects
}

func TestAClientGetsPastAMemberThatKeepsMovesBack(t *testing.T) {
	m := newMovers(t, Small(), 7)
	liar := m.members[0]
	liar.machine, liar.hostile = secretive{liar.machine}, true
	for _, n := range m.members[1:] {
		n.moveOn()
	}
	m.found(time.Second)
	app := m.openApp(appConfig{secret: m.NewApp(m.home).identity.Secret, from: caller{m.fleet.clientHost(), m.fabric.newPlace()}, entrances: []string{liar.Contact.API}})
	app.Read(false, time.Minute) // a drain needs a quorum
	m.Await("the client to find the members", 3*time.Minute, func() bool {
		return !slices.ContainsFunc(m.members, func(n *Node) bool {
			known := app.machine.Member(n.Contact.Key)
			return known == nil || *known != n.Contact
		})
	})
	m.end()
}
