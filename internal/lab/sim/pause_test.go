package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/agreement"
	"github.com/lanternet/lanternet/internal/call"
	"github.com/lanternet/lanternet/internal/peer"
	"github.com/lanternet/lanternet/internal/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

const pauseRoundTrip = 100 * time.Millisecond

// BenchmarkHandoverPause reports the longest time for which no key of the first address has a quorum that signs.
// Sections have the real size, each node has one core, and every frame takes the same time.
func BenchmarkHandoverPause(b *testing.B) {
	type scenario struct {
		name     string
		sections []Section
		streams  int
		begin    func(w *World)
	}
	whole := []Section{{Prefix("*"), 26}}
	halves := []Section{{Prefix("0"), 25}, {Prefix("1"), 25}}
	shrink := func(prefix string) func(*World) {
		return func(w *World) {
			for _, n := range w.ordinary(prefix)[:6] {
				n.Leave()
			}
		}
	}
	leave := func(w *World) { w.followers()[0].Leave() }
	for _, s := range []scenario{
		{"100 streams", whole, 100, leave},
		{"100,000 streams", whole, 100_000, leave},
		{"a newcomer, 100 streams", whole, 100, func(w *World) { w.Join() }},
		{"a newcomer, 10,000 streams", whole, 10_000, func(w *World) { w.Join() }},
		{"one bad leader", whole, 100, func(w *World) { w.stallLeaders(1); leave(w) }},
		{"two bad leaders", whole, 100, func(w *World) { w.stallLeaders(2); leave(w) }},
		{"four bad leaders", whole, 100, func(w *World) { w.stallLeaders(4); leave(w) }},
		{"junk, 16 messages each", whole, 100, func(w *World) { w.plantJunk(16); leave(w) }},
		{"junk, 256 messages each", whole, 100, func(w *World) { w.plantJunk(256); leave(w) }},
		{"the side that yields", halves, 100, shrink("0")},
		{"the side that yields, 10,000 streams", halves, 10_000, shrink("0")},
		{"the side that absorbs", halves, 100, shrink("1")},
	} {
		b.Run(s.name, func(b *testing.B) {
			var worst time.Duration
			for seed := uint64(1); b.Loop(); seed++ {
				w := New(Setup{
					Seed: seed, Params: Full(), Sections: s.sections, Anchors: 1,
					Latency: pauseRoundTrip / 2, Uniform: true, Sync: 2 * time.Millisecond, Hosts: Hosts{Cores: 1},
				})
				probe := w.fill(s.streams)
				for at := time.Duration(0); at < time.Minute; at += pauseRoundTrip / 2 {
					w.After(at, func() { probe.Send(1, 0) })
				}
				s.begin(w)
				worst = max(worst, w.longestPause(time.Minute))
				if w.failed() || worst == 0 || len(w.Sections()) > 1 {
					b.Fatalf("the pause was %v, there are %d sections, and the checks say %v", worst, len(w.Sections()), w.violation)
				}
			}
			b.ReportMetric(float64(worst)/float64(pauseRoundTrip), "round-trips")
			b.ReportMetric(0, "ns/op")
		})
	}
}

// BenchmarkPauseUnderJunk is BenchmarkHandoverPause with lines of a limited speed, in seconds.
// The junk is in place when the handover begins, and a pause of 120 s is one that was still going on.
func BenchmarkPauseUnderJunk(b *testing.B) {
	for _, mbit := range []int{100, 1000} {
		for _, s := range []struct {
			name  string
			place func(w *World)
		}{
			{"none", func(*World) {}},
			{"one member, 1,024 messages each", func(w *World) { w.placeJunk(1, 1024, 0) }},
			{"a third, 64 messages each", func(w *World) { w.placeJunk(8, 64, 0) }},
			{"a third, one large message each", func(w *World) { w.placeJunk(8, 1, 64<<10) }},
			{"a third, 1,024 messages each", func(w *World) { w.placeJunk(8, 1024, 0) }},
			{"one member, 32 large messages each", func(w *World) { w.placeJunk(1, 32, 64<<10) }},
			{"a third, 8 large messages each", func(w *World) { w.placeJunk(8, 8, 64<<10) }},
			{"certified, 16 MiB", func(w *World) { w.leaveBehind(256) }},
			{"certified, 64 MiB", func(w *World) { w.leaveBehind(1024) }},
		} {
			b.Run(fmt.Sprint(mbit, " Mbit/", s.name), func(b *testing.B) {
				var worst time.Duration
				for seed := uint64(1); b.Loop(); seed++ {
					w := New(Setup{
						Seed: seed, Params: Full(), Sections: []Section{{Prefix("*"), 26}}, Anchors: 1, Uplink: mbit * 1e6 / 8,
						Latency: pauseRoundTrip / 2, Uniform: true, Sync: 2 * time.Millisecond, Hosts: Hosts{Cores: 1}, untimed: true,
					})
					w.fill(100)
					leaver := w.followers()[0]
					s.place(w)
					leaver.Leave()
					if worst = max(worst, w.longestPause(2*time.Minute)); w.failed() {
						b.Fatal(w.violation)
					}
				}
				b.ReportMetric(worst.Seconds(), "seconds")
				b.ReportMetric(0, "ns/op")
			})
		}
	}
}

// turnHostile has some members that do not lead keep their reports to themselves, so that every other's is needed.
func (w *World) turnHostile(count int) (moles []*mole, honest []*Node) {
	followers := w.followers()
	hostile := followers[len(followers)-count:]
	for _, n := range hostile {
		z := newMole(w, n)
		z.mute = func(m peer.Message) bool { _, ok := m.(*peer.Report); return ok }
		moles = append(moles, z)
	}
	return moles, slices.DeleteFunc(moles[0].fellows(), func(n *Node) bool { return slices.Contains(hostile, n) })
}

// placeJunk has some members give each honest one messages that no other has.
func (w *World) placeJunk(members, messages, size int) {
	moles, honest := w.turnHostile(members)
	for _, z := range moles {
		for _, victim := range honest {
			z.say(victim, z.junk(victim, messages, size))
		}
	}
	w.Run(time.Second)
	for moles[0].node.lineFree > w.now+pauseRoundTrip {
		w.Run(pauseRoundTrip)
	}
}

// leaveBehind has a hostile third see to it that the next eight leaders miss some real mail of 64 KiB. Their
// ignoring it stands in for a coordinator that leaves them out. All of it has receipts, so no allowance counts it.
func (w *World) leaveBehind(messages int) {
	w.turnHostile(8)
	var deaf []*mole
	for _, n := range w.leaders(8) {
		z := newMole(w, n)
		n.hostile = false
		z.swallow = func(_ quorum.PublicKey, m peer.Message) bool {
			switch m.(type) {
			case *peer.Propose, *peer.Forward, *peer.Contents:
				return true
			}
			return false
		}
		deaf = append(deaf, z)
	}
	everyone := w.Section(address.Address{}).Prefix
	var streams []*Stream
	for i := range 8 {
		streams = append(streams, w.NewApp(everyone).Open(w.NewApp(everyone)))
		streams[i].Send(messages/8, mail.MaxPayload-1024)
	}
	w.Await("the receipts", 10*time.Minute, func() bool {
		return !slices.ContainsFunc(streams, func(s *Stream) bool { return s.Pending() > 0 })
	})
	for _, z := range deaf {
		z.swallow = nil
	}
}

// fill delivers one message on each of so many streams within the first section, and returns another stream there.
func (w *World) fill(streams int) *Stream {
	apps := make([]*App, 100)
	for i := range apps {
		apps[i] = w.NewApp(w.Section(address.Address{}).Prefix)
	}
	for i := range streams {
		if apps[i%100].Open(apps[i/100%100]).Send(1, 0); i%100 == 99 {
			w.Run(time.Second / 2)
		}
	}
	w.Drain()
	return apps[0].Open(apps[1])
}

func (w *World) longestPause(span time.Duration) (longest time.Duration) {
	signed := w.now
	for end := w.now + span; w.now < end && !w.failed(); w.Run(pauseRoundTrip / 20) {
		signing := map[chain.Ref]int{}
		for _, n := range w.nodes {
			status, _ := n.Status()
			if status.Stage != call.Member || !status.Ref.Prefix.Contains(address.Address{}) {
				continue
			}
			if signing[status.Ref]++; signing[status.Ref] == status.Key.Roster.Quorum() {
				signed = w.now
			}
		}
		longest = max(longest, w.now-signed)
	}
	return longest
}

// leaders returns those who lead the first rounds under the first section's key.
func (w *World) leaders(rounds int) (nodes []*Node) {
	key := w.Section(address.Address{})
	config := agreement.Config{Generation: key.Generation, Roster: key.Roster}
	for round := range rounds {
		nodes = append(nodes, w.byKey[key.Roster[config.Leader(uint32(round))]])
	}
	return nodes
}

func (w *World) followers() []*Node {
	return w.ordinary(w.Section(address.Address{}).Prefix.String(), w.leaders(8)...)
}

// stallLeaders has the first leaders seal the key, and then propose nothing.
func (w *World) stallLeaders(count int) {
	key := w.Section(address.Address{}).Ref
	for _, n := range w.leaders(count) {
		newMole(w, n).mute = func(m peer.Message) bool {
			ballot, ok := m.(*peer.Ballot)
			return ok && ballot.Key == key && len(ballot.Message.Value) > 0
		}
	}
}

// plantJunk has a third of the members give each of the others its own messages of 1 KB, as soon as
// a handover begins. That is too late for the snapshot. They report nothing, so that all of it must be copied.
func (w *World) plantJunk(messages int) {
	followers := w.followers()
	hostile := followers[len(followers)-8:]
	for _, n := range hostile {
		z := newMole(w, n)
		z.mute = func(m peer.Message) bool { _, ok := m.(*peer.Report); return ok }
		z.swallow = func(_ quorum.PublicKey, m peer.Message) bool {
			if _, ok := m.(*peer.Prepare); ok {
				z.swallow = nil
				for _, victim := range slices.DeleteFunc(z.fellows(), func(n *Node) bool { return slices.Contains(hostile, n) }) {
					z.say(victim, z.junk(victim, messages, 1024))
				}
			}
			return false
		}
	}
}

// junk returns a proposal of one stream that is meant for one member alone.
func (z *mole) junk(victim *Node, messages, size int) *peer.Propose {
	item := peer.Item{Update: stream.Update{Messages: make([]mail.Message, messages)}}
	item.Stream = mail.Stream{Sender: z.sender.Public(), Recipient: address.Address(z.node.Contact.Key)}
	copy(item.Stream.Nonce[:], victim.Contact.Key[:])
	for i := range item.Messages {
		item.Messages[i], item.Position = mail.NewMessage(z.w.Network, z.sender, item.Stream, item.Position, make([]byte, size))
	}
	return &peer.Propose{Key: z.key().Ref, Items: []peer.Item{item}}
}
