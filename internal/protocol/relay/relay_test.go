package relay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/atlas/atlastest"
	"github.com/lanternet/lanternet/internal/protocol/leader"
	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/relay"
	"github.com/lanternet/lanternet/quorum"
)

const seats = 12

// From the first of four sections, the last is two hops away, by either of the others.
var (
	near, far = address.Address{0x80}, address.Address{0xff}
	stranger  = quorum.PublicKey{1}
)

// bench is one relay, in the first section.
type bench struct {
	*testing.T
	atlastest.Node
	relay   *relay.Relay
	leaders *leader.Leaders
	nodes   []atlastest.Node
}

func newBench(t *testing.T) *bench {
	t.Parallel()
	nodes := atlastest.Nodes(t, 2, seats)
	return benchAt(t, nodes, 0)
}

func benchAt(t *testing.T, nodes []atlastest.Node, i int) *bench {
	b := &bench{T: t, Node: nodes[i], leaders: leader.New(nodes[i].Env, nodes[i].Atlas), nodes: nodes}
	b.relay = relay.New(b.Env, b.Atlas, b.leaders)
	return b
}

// packets returns the packets that the relay has sent, but for probes, and to whom.
func (b *bench) packets() (packets []*peer.Packet, to []quorum.PublicKey) {
	for _, sent := range b.Flush(b.T) {
		if packet, ok := sent.Message.(*peer.Packet); ok && len(packet.Body) > 0 {
			packets, to = append(packets, packet), append(to, sent.To)
		}
	}
	return packets, to
}

// ask sends a question as some attempt, and returns the packets that it went as, and to whom.
func (b *bench) ask(place address.Address, attempt int, answered func(*peer.Answer)) ([]*peer.Packet, []quorum.PublicKey) {
	b.relay.Send(place, &peer.Ask{}, attempt, answered)
	return b.packets()
}

func ignore(*peer.Answer) {}

func (b *bench) index(key quorum.PublicKey) int {
	return slices.IndexFunc(b.nodes, func(n atlastest.Node) bool { return n.Self.Key == key })
}

func (b *bench) answerTo(packet *peer.Packet, body byte) *peer.Answer {
	return &peer.Answer{Packet: packet.ID(b.Net), Cargo: peer.Cargo{Body: []byte{body}}}
}

func TestAPacketIsRelayedOnceAndConfirmedEachTime(t *testing.T) {
	b := newBench(t)
	for copies, want := range []int{2, 0, 0} {
		b.relay.Packet(stranger, &peer.Packet{Cargo: peer.Cargo{Body: []byte{1}}, To: far, Confirm: true})
		sent := b.Flush(t)
		if _, confirmed := sent[0].Message.(*peer.Confirm); !confirmed || len(sent)-1 != want {
			t.Errorf("copy %d set off %v", copies, sent)
		}
	}
}

func TestAPacketThatHasUsedUpItsHopsIsDropped(t *testing.T) {
	b := newBench(t)
	b.relay.Packet(stranger, &peer.Packet{Cargo: peer.Cargo{Body: []byte{1}}, To: far, Hops: peer.MaxHops})
	if packets, _ := b.packets(); len(packets) > 0 {
		t.Errorf("it went on with %d hops", packets[0].Hops)
	}
}

func TestAnAnswerRetracesThePathOnceAndOnlyFromTheNextHop(t *testing.T) {
	b := newBench(t)
	b.relay.Packet(stranger, &peer.Packet{Cargo: peer.Cargo{Body: []byte{1}}, To: far})
	packets, to := b.packets()
	for i, step := range []struct {
		from quorum.PublicKey
		want int
	}{{b.nodes[1].Self.Key, 0}, {to[0], 1}, {to[0], 0}} {
		b.relay.Answer(step.from, b.answerTo(packets[0], byte(i)))
		if sent := b.Flush(t); len(sent) != step.want || len(sent) > 0 && sent[0].To != stranger {
			t.Errorf("answer %d set off %v", i, sent)
		}
	}
}

func TestTheWayBackLastsLongerOnlyWhileTheRelayLags(t *testing.T) {
	t.Parallel()
	for lag, want := range map[time.Duration]int{0: 0, time.Second: 1} {
		b := benchAt(t, atlastest.Nodes(t, 2, seats), 0)
		b.relay.Packet(stranger, &peer.Packet{Cargo: peer.Cargo{Body: []byte{1}}, To: far})
		packets, to := b.packets()
		for range 300 {
			b.Now = b.Now.Add(100 * time.Millisecond)
			b.Gauge.Waited(b.Now, lag)
		}
		b.ask(near, 0, ignore) // a new packet expires the old ones
		b.relay.Answer(to[0], b.answerTo(packets[0], 0))
		if sent := b.Flush(t); len(sent) != want {
			t.Errorf("with a lag of %v, an answer after 30 s set off %v", lag, sent)
		}
	}
}

func TestLaterAttemptsGoToMoreNodesAndAllRelaysDrawTheSameOnes(t *testing.T) {
	b := newBench(t)
	other := benchAt(t, b.nodes, 1)
	for attempt, width := range map[int]int{1: 3, 2: 6, 3: 11, 4: 3} {
		_, mine := b.ask(near, attempt, ignore)
		if _, theirs := other.ask(near, attempt, ignore); len(mine) != width || !slices.Equal(mine, theirs) {
			t.Errorf("attempt %d went to %d nodes, and another relay's to the same: %v", attempt, len(mine), slices.Equal(mine, theirs))
		}
	}
}

// wide asks 100 questions as second attempts, and returns how many went as such.
func (b *bench) wide(answers bool) (count int) {
	for range 100 {
		packets, to := b.ask(near, 1, ignore)
		if packets[0].Attempt > 0 {
			count++
		}
		if answers {
			b.relay.Answer(to[0], b.answerTo(packets[0], 0))
		}
	}
	return count
}

// The first three show that the section does not answer, and it then has a credit of its own.
func TestWidePacketsThatGetNoAnswersRunOutOfCredit(t *testing.T) {
	b := newBench(t)
	burst := b.wide(false)
	b.Now = b.Now.Add(10 * time.Second)
	if later := b.wide(false); burst != 3+6 || later != 2 {
		t.Errorf("%d packets went wide, and %d more after 10 s", burst, later)
	}
	if packets, _ := b.ask(far, 1, ignore); packets[0].Attempt == 0 {
		t.Error("there is none left for other sections")
	}
}

func TestWhileTheSectionIsBusyOnlyOnePacketGoesWide(t *testing.T) {
	b := newBench(t)
	for range 100 {
		b.Gauge.Waited(b.Now, 2*load.Busy)
	}
	if got := b.wide(false); got != 1 {
		t.Errorf("%d packets went wide", got)
	}
}

func TestAWidePacketIsChargedByItsWidth(t *testing.T) {
	b, widest := newBench(t), 0
	for range 10 {
		if packets, _ := b.ask(near, 3, ignore); packets[0].Attempt > 0 {
			widest++
		}
	}
	if widest != 3+2 { // from each of the two budgets
		t.Errorf("%d packets went to eleven nodes at each hop", widest)
	}
}

func TestAnswersPayForWidePackets(t *testing.T) {
	if got := newBench(t).wide(true); got != 100 {
		t.Errorf("%d of 100 packets went wide", got)
	}
}

func TestADarkNeighbourIsGoneRound(t *testing.T) {
	b := newBench(t)
	var sections []int
	for range 3 {
		_, to := b.ask(far, 0, ignore)
		sections, b.Now = append(sections, b.index(to[0])/seats), b.Now.Add(2*time.Second)
	}
	if !slices.Equal(sections, []int{2, 2, 1}) {
		t.Errorf("with nothing confirmed, the packets went by sections %v", sections)
	}
}

// owing returns a hop that has confirmed a packet, long enough ago to be asked again.
func (b *bench) owing() quorum.PublicKey {
	_, to := b.ask(near, 0, ignore)
	b.leaders.Confirmed(to[0], &peer.Confirm{Leader: to[0]})
	b.Now = b.Now.Add(2 * time.Second)
	return to[0]
}

// detours returns how many packets the relay sends again after some time.
func (b *bench) detours(after time.Duration) int {
	b.Now = b.Now.Add(after)
	packets, _ := b.packets()
	salts := map[uint64]bool{}
	for _, packet := range packets {
		salts[packet.Salt] = true
	}
	return len(salts)
}

func (b *bench) take(count, size int) {
	for range count {
		b.relay.Packet(stranger, &peer.Packet{Cargo: peer.Cargo{Body: make([]byte, size)}, To: near, Salt: b.Rand.Uint64()})
	}
	b.packets()
}

func TestWhatAHopWasGivenSinceItWasAskedGoesAnotherWayUnlessItConfirms(t *testing.T) {
	b := newBench(t)
	hop := b.owing()
	b.take(3, 1)
	b.leaders.Confirmed(hop, &peer.Confirm{Leader: hop})
	b.relay.Review(hop)
	confirmed := b.detours(2 * time.Second)
	b.take(3, 1)
	unconfirmed := b.detours(time.Second / 4)
	if b.take(3, 1); confirmed != 0 || unconfirmed != 3 || b.detours(2*time.Second) != 0 {
		t.Errorf("%d packets went again though confirmed, and %d of 3 that were not, or some after the hop was known to be suspected", confirmed, unconfirmed)
	}
}

func TestARelayHoldsAMebibyteForItsHops(t *testing.T) {
	b := newBench(t)
	b.owing()
	if b.take(100, 100<<10); b.detours(time.Second) != 10 {
		t.Error("it did not send 10 packets of 100 KiB again")
	}
}

func TestARelayThatWasPausedSendsNoOldPacketAgain(t *testing.T) {
	b := newBench(t)
	b.owing()
	if b.take(1, 1); b.detours(4*time.Second) > 0 {
		t.Error("the packet went again")
	}
}

func TestJunkCannotCrowdOutTheAnswersToTheWidestPackets(t *testing.T) {
	b := newBench(t)
	var answers []*peer.Answer
	packets, to := b.ask(near, relay.FirstGuarded, func(a *peer.Answer) { answers = append(answers, a) })
	for junk := range byte(50) {
		b.relay.Answer(to[0], b.answerTo(packets[0], junk))
	}
	member := benchAt(t, b.nodes, b.index(to[1]))
	member.relay.Arrive = func(a *relay.Arrival) {
		a.Answer(&peer.Tell{ID: 1}, nil)
		a.Answer(&peer.Tell{ID: 2}, nil)
	}
	member.relay.Packet(b.Self.Key, packets[1])
	for _, sent := range member.Flush(t) {
		b.relay.Answer(to[1], sent.Message.(*peer.Answer))
	}
	if len(answers) != 1 || answers[0].Author == nil || answers[0].Author.Node != to[1] {
		t.Errorf("%d answers were taken, and not the member's first alone", len(answers))
	}
}
