package sim

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/agreement"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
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
		{"one bad leader", whole, 100, func(w *World) { stallLeaders(w, 1); leave(w) }},
		{"two bad leaders", whole, 100, func(w *World) { stallLeaders(w, 2); leave(w) }},
		{"four bad leaders", whole, 100, func(w *World) { stallLeaders(w, 4); leave(w) }},
		{"junk, 16 messages each", whole, 100, func(w *World) { plantJunk(w, 16); leave(w) }},
		{"junk, 256 messages each", whole, 100, func(w *World) { plantJunk(w, 256); leave(w) }},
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
				worst = max(worst, longestPause(w, time.Minute))
				if w.failed() || worst == 0 || len(w.Sections()) > 1 {
					b.Fatalf("the pause was %v, there are %d sections, and the checks say %v", worst, len(w.Sections()), w.violation)
				}
			}
			b.ReportMetric(float64(worst)/float64(pauseRoundTrip), "round-trips")
			b.ReportMetric(0, "ns/op")
		})
	}
}

// turnHostile has some members that do not lead ask to close the key and then take no part, so that every other is needed.
func turnHostile(w *World, count int) (moles []*mole, honest []*Node) {
	followers := w.followers()
	hostile := followers[len(followers)-count:]
	for _, n := range hostile {
		z := newMole(w, n)
		z.mute = func(m peer.Message) bool {
			switch m.(type) {
			case *peer.Report, *peer.Ballot, *peer.LinkVote:
				return true
			}
			return false
		}
		moles = append(moles, z)
	}
	return moles, slices.DeleteFunc(moles[0].fellows(), func(n *Node) bool { return slices.Contains(hostile, n) })
}

// placeJunk has some members give each honest one messages that no other has.
func placeJunk(w *World, members, messages, size int) { scatterJunk(w, members, 1, messages, size) }

// scatterJunk does that on so many streams.
func scatterJunk(w *World, members, streams, messages, size int) {
	moles, honest := turnHostile(w, members)
	for _, z := range moles {
		for _, victim := range honest {
			for range streams {
				z.say(victim, z.junk(messages, size))
			}
		}
	}
	w.Run(time.Second)
	for moles[0].node.lineFree > w.now+pauseRoundTrip {
		w.Run(pauseRoundTrip)
	}
}

// leaveBehind has a hostile third see to it that the next eight leaders miss some real mail of 64 KiB. Their
// ignoring it stands in for a coordinator that leaves them out. All of it has receipts, so no allowance counts it.
func leaveBehind(w *World, messages int) {
	turnHostile(w, 8)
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
	for range 8 {
		streams = append(streams, w.NewApp(everyone).Open(w.NewApp(everyone)))
	}
	for range messages / 128 {
		for _, s := range streams {
			s.Send(16, mail.MaxPayload-1024)
		}
		w.Await("the receipts", 10*time.Minute, func() bool {
			return !slices.ContainsFunc(streams, func(s *Stream) bool { return s.Pending() > 0 })
		})
	}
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

func longestPause(w *World, span time.Duration) (longest time.Duration) {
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
func stallLeaders(w *World, count int) {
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
func plantJunk(w *World, messages int) {
	followers := w.followers()
	hostile := followers[len(followers)-8:]
	for _, n := range hostile {
		z := newMole(w, n)
		z.mute = func(m peer.Message) bool { _, ok := m.(*peer.Report); return ok }
		z.swallow = func(_ quorum.PublicKey, m peer.Message) bool {
			if _, ok := m.(*peer.Prepare); ok {
				z.swallow = nil
				for _, victim := range slices.DeleteFunc(z.fellows(), func(n *Node) bool { return slices.Contains(hostile, n) }) {
					z.say(victim, z.junk(messages, 1024))
				}
			}
			return false
		}
	}
}

// junk returns a proposal of one stream that is meant for one member alone.
func (z *mole) junk(messages, size int) *peer.Propose {
	item := peer.Item{Update: stream.Update{Messages: make([]mail.Message, messages)}}
	item.Stream = mail.Stream{Sender: z.sender.Public(), Recipient: address.Address(z.node.Contact.Key)}
	z.junked++
	binary.BigEndian.PutUint64(item.Stream.Nonce[:], z.junked)
	for i := range item.Messages {
		item.Messages[i], item.Position = mail.NewMessage(z.w.Network, z.sender, item.Stream, item.Position, make([]byte, size))
	}
	return &peer.Propose{Key: z.key().Ref, Items: []peer.Item{item}}
}
