package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/quota"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// pausing is a machine whose peers are on hosts of their own. Like the daemon, it reads nothing from a peer while that is paused.
type pausing struct {
	core.Machine
	self   quorum.PublicKey
	lines  []*pausedLine
	paused map[quorum.PublicKey]time.Duration // in all
}

type pausedLine struct {
	from   quorum.PublicKey
	until  time.Time
	frames []core.Frame
	bytes  int
}

func (p *pausing) line(from quorum.PublicKey) (*pausedLine, int) {
	i := slices.IndexFunc(p.lines, func(l *pausedLine) bool { return l.from == from })
	if i < 0 {
		i, p.lines = len(p.lines), append(p.lines, &pausedLine{from: from})
	}
	return p.lines[i], i
}

func (p *pausing) Step(now time.Time, in core.Input) {
	f, remote := in.(core.Frame)
	if !remote || f.From == p.self {
		p.Machine.Step(now, in)
		return
	}
	if l, i := p.line(f.From); l.bytes+len(f.Data) <= core.QueuePeer {
		f.Host = host(i + 1)
		l.frames, l.bytes = append(l.frames, f), l.bytes+len(f.Data)
	}
}

func (p *pausing) Flush(now time.Time) core.Effects {
	for _, l := range p.lines {
		if len(l.frames) > 0 && !l.until.After(now) {
			p.Machine.Step(now, l.frames[0])
			l.frames, l.bytes = l.frames[1:], l.bytes-len(l.frames[0].Data)
		}
	}
	effects := p.Machine.Flush(now)
	for _, pause := range effects.Pauses {
		l, _ := p.line(pause.Peer)
		l.until, p.paused[pause.Peer] = now.Add(pause.For), p.paused[pause.Peer]+pause.For
	}
	for _, l := range p.lines {
		if due := l.until; len(l.frames) > 0 && (effects.WakeAt.IsZero() || due.Before(effects.WakeAt)) {
			if effects.WakeAt = due; due.Before(now) {
				effects.WakeAt = now
			}
		}
	}
	return effects
}

// pauseAll has some nodes obey their pauses, and returns for how long each peer has been paused.
func pauseAll(nodes []*node) map[quorum.PublicKey]time.Duration {
	paused := map[quorum.PublicKey]time.Duration{}
	for _, n := range nodes {
		n.machine = &pausing{Machine: n.machine, self: n.Key, paused: paused}
	}
	return paused
}

// One member gives its fellows parcels whose sources have not signed, and is otherwise silent. They pass those to
// their leader unchecked. The leader must not hold that against them, or it reads nothing more of theirs, votes included.
func TestMembersAreNotPausedForParcelsThatTheyPassOn(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		size, frames int // to each member in a second
		endpoint     string
	}{"control": {seats, 8, ""}, "one member of four": {seats, 8, "x:1"}, "one member of 25": {realSeats, 4, "x:1"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, 0)
			if c.size == realSeats {
				w = newRealNetwork(t, 0, 1)
			}
			w.run(20 * time.Second)
			honest, liar, salt := w.nodes[:c.size-1], w.nodes[c.size-1], uint64(0)
			liar.machine = nil
			paused := pauseAll(honest)
			var ids []call.ID
			for second := range 60 {
				for _, n := range honest {
					for range c.frames {
						var frame []peer.Message
						for range 90 {
							salt++
							parcel := &peer.Parcel{From: chain.Contact{Key: liar.Key, Endpoint: c.endpoint}, Token: salt}
							frame = append(frame, &peer.Packet{Cargo: peer.Cargo{Body: peer.Encode(parcel)}, Salt: salt})
						}
						w.send(liar.Key, n.Key, frame...)
					}
					if second == 29 {
						ids = append(ids, w.post(n))
					}
				}
				w.run(time.Second)
			}
			var total time.Duration
			for _, n := range honest {
				total += paused[n.Key]
			}
			if delivered := having[call.Delivered](w, ids); delivered < len(ids) || total > 0 {
				t.Errorf("in 30 s %d of %d calls were delivered, and honest members have been paused for %v in all", delivered, len(ids), total.Round(time.Second))
			}
		})
	}
}

// A neighbour answers some packets with trails of empty vouches. Its own frame is padded, so that it can be read.
func TestARelayMakesNoFrameThatCannotBeRead(t *testing.T) {
	t.Parallel()
	for name, vouches := range map[string]int{"control": 0, "empty vouches": chain.MaxDepth} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, 1).warm()
			frame := []peer.Message{&peer.Answer{Cargo: peer.Cargo{Body: make([]byte, 256<<10)}}}
			var next quorum.PublicKey
			for salt := range uint64(200) {
				packet := &peer.Packet{Cargo: peer.Cargo{Body: []byte{1}}, To: w.nodes[seats].Address, Salt: salt}
				for _, send := range w.turn(w.nodes[0], core.Frame{From: w.nodes[1].Key, Data: peer.Encode(packet)}).Sends {
					next = send.To.Key
				}
				frame = append(frame, &peer.Answer{Packet: packet.ID(w.Network), Trail: make([]chain.Vouch, vouches)})
			}
			sends := w.turn(w.nodes[0], core.Frame{From: next, Data: peer.Encode(frame...)}).Sends
			if len(sends) == 0 {
				t.Fatal("the relay passes no answer on")
			}
			for _, send := range sends {
				if _, err := peer.Decode(send.Data); err != nil {
					t.Errorf("an honest relay sends a frame of %d bytes, of which the next hop says: %v", len(send.Data), err)
				}
			}
		})
	}
}

func TestALargePacketDoesNotGoWide(t *testing.T) {
	t.Parallel()
	w := newRealNetwork(t, 3, 1)
	const size = 1 << 20
	copies := 0
	w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool {
		if packet, ok := m.(*peer.Packet); ok && len(packet.Body) == size {
			copies++
		}
		return true
	}
	w.send(w.nodes[1].Key, w.nodes[0].Key, &peer.Packet{Cargo: peer.Cargo{Body: make([]byte, size)}, To: address.Address{255}, Attempt: 3})
	if w.run(time.Second); copies > 10 {
		t.Errorf("honest nodes sent %d copies of it over three hops", copies)
	}
}

// Whoever has a node dial a key at an endpoint of their own can pass the handshake on, and then swallow all that the two say to each other.
func TestStrangerCannotSayWhereAnotherNodeListens(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 2)
	n := w.nodes[len(w.nodes)-1]
	for name, other := range map[string]*node{"a distant node": w.nodes[0], "a neighbour": w.nodes[2*seats], "a fellow member": w.nodes[3*seats]} {
		parcel := &peer.Parcel{From: chain.Contact{Key: other.Key, Endpoint: "middleman:1"}}
		parcel.Stream.Recipient = n.Address
		packet := &peer.Packet{Cargo: peer.Cargo{Body: peer.Encode(parcel)}, To: n.Address, Passed: true}
		for _, send := range w.turn(n, core.Frame{From: secret("stranger").Public(), Data: peer.Encode(packet)}).Sends {
			if send.To == parcel.From {
				t.Errorf("it dials %s at %s", name, send.To.Endpoint)
			}
		}
	}
}

// An inquiry costs its destination a signature, and any member can have another pass one on.
func TestRelaysAreNotPausedForInquiriesThatTheyPassOn(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1).warm()
	relay, liar, s := w.nodes[0], w.nodes[seats-1], w.writer(0)
	paused := pauseAll(w.nodes[seats:])
	var frame []peer.Message
	for salt := range uint64(1000) {
		inquiry := &peer.Inquiry{Stream: s.stream, Token: salt}
		frame = append(frame, &peer.Packet{Cargo: peer.Cargo{Body: peer.Encode(inquiry)}, To: s.stream.Recipient, Salt: salt})
	}
	w.send(liar.Key, relay.Key, frame...)
	if w.run(time.Second); paused[relay.Key] > 0 {
		t.Errorf("the honest relay has been paused for %v", paused[relay.Key])
	}
}

// A node has signed for an endpoint, and may since have left it to somebody else.
func TestOnlyAnEndpointThatItsNodeHasLatelySignedIsDialled(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 2)
	source, n, s, salt := w.nodes[0], w.nodes[len(w.nodes)-1], w.writer(0), uint64(0)
	header := mail.Headers(s.write(1, 1)...)[0]
	for _, c := range []struct {
		endpoint string
		signer   *quorum.Secret
		age      time.Duration
		dialled  bool
	}{
		{"forged:1", secret("stranger"), 0, false}, {"former:1", source.secret, 2 * time.Hour, false},
		{"postdated:1", source.secret, -24 * time.Hour, false}, {"present:1", source.secret, time.Minute, true},
	} {
		from, signed := chain.Contact{Key: source.Key, Endpoint: c.endpoint}, peer.SignContact(w.Network, c.signer, c.endpoint, w.now.Add(-c.age))
		salt++
		for _, m := range []peer.Message{
			&peer.Parcel{From: from, Signed: signed, Stream: s.stream, Token: salt, Number: 1},
			&peer.Inquiry{From: from, Signed: signed, Stream: s.stream, Header: header},
		} {
			packet := &peer.Packet{Cargo: peer.Cargo{Body: peer.Encode(m)}, To: s.stream.Recipient, Passed: true, Shared: true}
			sends := w.turn(n, core.Frame{From: secret("stranger").Public(), Data: peer.Encode(packet)}).Sends
			if dialled := slices.ContainsFunc(sends, func(send core.Send) bool { return send.To == from }); dialled != c.dialled {
				t.Errorf("for a %T, %s is dialled: %v", m, c.endpoint, dialled)
			}
		}
	}
}

// errDials says where a node has dialled, if that is at some endpoint.
func errDials(sends []core.Send, endpoint string) error {
	if slices.ContainsFunc(sends, func(send core.Send) bool { return send.To.Endpoint == endpoint }) {
		return fmt.Errorf("it dials %s", endpoint)
	}
	return nil
}

// A key costs nothing, and nothing shows that it listens where it says.
func TestAStrangerCannotAimANodesConnections(t *testing.T) {
	t.Parallel()
	w, stranger := newNetwork(t, 0), secret("stranger")
	parcel := &peer.Parcel{From: chain.Contact{Key: stranger.Public(), Endpoint: "victim:1"}, Signed: peer.SignContact(w.Network, stranger, "victim:1", w.now)}
	packet := &peer.Packet{Cargo: peer.Cargo{Body: peer.Encode(parcel)}, Passed: true, Shared: true}
	sends := w.turn(w.nodes[0], core.Frame{From: stranger.Public(), Host: host(1), Data: peer.Encode(packet)}).Sends
	knownbug.Expect(t, "K19", "it dials victim", errDials(sends, "victim:1"))
}

// tapped keeps all that a machine sends.
type tapped struct {
	core.Machine
	sends []core.Send
}

func (m *tapped) Flush(now time.Time) core.Effects {
	effects := m.Machine.Flush(now)
	m.sends = append(m.sends, effects.Sends...)
	return effects
}

// misplace has the last of four sections seat an honest node, and list it at a middleman's endpoint. It says whether the third dials that.
func misplace(t *testing.T, honest int) error {
	w := newNetwork(t, 2)
	c := seizeLastSection(w)
	var taps []*tapped
	for i := 2 * seats; i < 3*seats; i++ {
		if n := w.nodes[i]; i != honest {
			taps = append(taps, &tapped{Machine: n.machine})
			n.machine = taps[len(taps)-1]
		}
	}
	listed := w.nodes[honest].Node
	listed.Endpoint = "middleman:1"
	census := &chain.Census{Members: append(slices.Clone(c.census.Members), listed)}
	if !c.sign(chain.Statement{Kind: chain.Change, Children: []chain.Diff{{Kept: 1<<seats - 1, Added: quorum.Roster{listed.Key}, Census: census.Hash(w.Network)}}}, census) {
		t.Fatal("the link is not valid")
	}
	w.run(time.Minute)
	var sends []core.Send
	for _, tap := range taps {
		sends = append(sends, tap.sends...)
	}
	return errDials(sends, listed.Endpoint)
}

func TestACapturedSectionCannotSayWhereAFellowMemberListens(t *testing.T) {
	t.Parallel()
	if err := misplace(t, 2*seats+1); err != nil {
		t.Error(err)
	}
}

// checker is the real scheme, and counts the signatures that it checks one by one.
type checker struct {
	quorum.Scheme
	count *int
}

func (c checker) Verify(digest quorum.Hash, keys []quorum.PublicKey, signatures []quorum.Signature) bool {
	*c.count += len(keys)
	return c.Scheme.Verify(digest, keys, signatures)
}

// A member is not paused for what is inside its packets. It fills frame after frame with packets that each cost a check.
func TestAMemberCannotHoldUpTurnsWithJunkInsidePackets(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"parcels", "inquiries"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, 0).warm()
			victim, liar, scheme, checks := w.nodes[0], w.nodes[seats-1], w.Scheme, 0
			from, signed := chain.Contact{Key: liar.Key, Endpoint: "x:1"}, peer.SignContact(w.Network, liar.secret, "y:1", w.now)
			w.Scheme = checker{scheme, &checks}
			for round := range uint64(2) {
				var frame []peer.Message
				for salt := range uint64(8000) {
					var junk peer.Message = &peer.Parcel{From: from, Signed: signed, Token: round<<32 | salt}
					if kind == "inquiries" {
						junk = &peer.Inquiry{From: from, Stream: mail.Stream{Sender: liar.Key}, Header: mail.Header{Signature: signed.Signature}}
					}
					frame = append(frame, &peer.Packet{Cargo: peer.Cargo{Body: peer.Encode(junk)}, Salt: round<<32 | salt})
				}
				w.turn(victim, core.Frame{From: liar.Key, Host: host(1), Data: peer.Encode(frame...)})
			}
			if work := time.Duration(checks) * quota.Signature; work == 0 || work > 100*time.Millisecond {
				t.Errorf("two frames have had %d signatures checked, which takes %v", checks, work)
			}
		})
	}
}

// Each of its moves is genuine and later than the one before, so none is held against it.
func TestAMemberCannotHoldUpATurnWithMoves(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0).warm()
	victim, liar, checks := w.nodes[0], w.nodes[seats-1], 0
	listed := w.status(liar).Node
	var frame []peer.Message
	for i := range uint64(4) {
		m := new(peer.Moved)
		for j := range uint64(peer.MaxMoved) {
			move := chain.Move{Listed: listed, Endpoint: "x:1", Number: 1 + i*peer.MaxMoved + j}
			move.Signature = w.Sign(liar.secret, move.Digest(w.Network))
			m.Moves = append(m.Moves, move)
		}
		frame = append(frame, m)
	}
	w.Scheme = checker{w.Scheme, &checks}
	w.turn(victim, core.Frame{From: liar.Key, Host: host(1), Data: peer.Encode(frame...)})
	if checks == 0 || checks > len(frame) {
		t.Errorf("%d messages have had %d signatures checked, which takes %v", len(frame), checks, time.Duration(checks)*quota.Signature)
	}
}

// If all members have moved at once, nothing but the operator's word says where any of them is.
func TestAMemberDialsAFellowWhereItsSeedSays(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	n, seed := w.nodes[1], chain.Contact{Key: w.nodes[2].Key, Endpoint: "moved:1"}
	w.pass = func(from *node, to quorum.PublicKey, _ peer.Message) bool { return from.Key == to }
	n.Endpoint = "moved:2"
	w.startWith(n, core.Config{Seeds: []chain.Contact{seed}})
	tap := &tapped{Machine: n.machine}
	n.machine = tap
	if w.run(2 * time.Minute); !slices.ContainsFunc(tap.sends, func(send core.Send) bool { return send.To == seed }) {
		t.Error("it has dialled only where its census says")
	}
}
