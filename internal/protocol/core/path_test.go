package core_test

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Every parcel and every offer is passed to the destination's leader, which so learns its token.
// This one records nothing, and greets the source again and again under keys that it makes up.
func TestALeaderCannotUseUpTheGreetingsForAnOffer(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1).warm()
	leader := w.nodes[seats]
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		packet, ok := m.(*peer.Packet)
		if !ok || to != leader.Key {
			return true
		}
		w.send(leader.Key, from.Key, &peer.Confirm{Leader: leader.Key})
		parcel, ok := peer.DecodeAs[*peer.Parcel](packet.Body)
		for i := 0; ok && i < 8; i++ {
			w.send(leader.Key, parcel.From.Key, &peer.Greeting{Token: parcel.Token, After: uint64(100 + i)})
			w.send(secret("puppet", i).Public(), parcel.From.Key, &peer.Greeting{Token: parcel.Token, After: 100})
		}
		return !ok
	}
	s := w.writer(0)
	id := w.call(w.nodes[0], call.Send{Messages: s.write(1, 1)})
	if w.run(5 * time.Second); w.outcome(id) != nil {
		t.Errorf("after 5 s: %v", w.outcome(id))
	}
}

// A member forwards first messages that nobody has signed to each of the others.
func TestAMemberCannotUseUpTheRationOfNewStreams(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0)
	liar, junk := w.nodes[seats-1], w.writer(0)
	message := junk.write(1, 1)[0]
	message.Signature[63] = 255
	for i, n := range w.nodes[:seats-1] {
		for range 101 {
			w.tell(n, liar.Key, slices.Repeat([]peer.Message{&peer.Forward{Messages: []mail.Message{message}}}, 100)...)
		}
		s := w.writer(byte(1 + i))
		id := w.call(n, call.Send{Messages: s.write(1, 1)})
		if w.run(0); w.outcome(id) != nil {
			t.Errorf("an honest sender got: %v", w.outcome(id))
		}
	}
}

// Two strangers send the smallest parcels, each with the longest path. Not parallel, since it weighs the heap.
func TestParcelsWithoutCertificatesTakeBoundedMemory(t *testing.T) {
	w := newNetwork(t, 0)
	s, strangers, before := w.writer(0), []quorum.PublicKey{secret("one").Public(), secret("two").Public()}, heap()
	for i := range uint64(10_000) {
		parcel := &peer.Parcel{From: chain.Contact{Key: strangers[i%2]}, Token: i, Stream: s.stream}
		w.tell(w.nodes[0], strangers[i%2], &peer.Packet{
			Cargo: peer.Cargo{Body: peer.Encode(parcel)}, To: s.stream.Recipient, Path: make([]peer.Hop, peer.MaxHops),
		})
		w.flying = nil
	}
	if grown := heap() - before; grown > 24<<20 {
		t.Errorf("the node keeps %d MiB for them", grown>>20)
	}
	runtime.KeepAlive(w)
}

// A section signs a receipt for any position that it holds. So whoever keeps back the one for a whole run can
// give out one for each message in turn, each just in time. This plays such a one until a run has had its last.
func (w *network) drip(s writer, run []mail.Message, every time.Duration, to []*node, done func() bool) (took time.Duration) {
	for i := 0; i < len(run) && !done(); i++ {
		s.at = run[i].Position(w.Network)
		for _, n := range to {
			w.send(secret("stranger").Public(), n.Key, &peer.Release{Update: stream.Update{Stream: s.stream, Evidence: stream.Evidence{Attestation: w.attest(mail.Inbox, &s)}}})
		}
		w.run(every)
		took += every
	}
	return took
}

// The destination's leader has the run recorded, and keeps the receipt. The run fills its source's window.
func TestATrickleOfReceiptsPutsOffNoOffer(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1).warm()
	w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
		return from != w.nodes[seats] || !is[*peer.Receipt](m)
	}
	s := w.writer(0)
	run := s.write(100, 1)
	id := w.call(w.nodes[0], call.Send{Messages: run})
	if took := w.drip(s, run, 900*time.Millisecond, w.nodes[:seats], func() bool { return w.outcome(id) == nil }); took > 5*time.Second {
		t.Errorf("the run took %v", took)
	}
}

// The source's coordinator has a run accepted and recorded, and lets out one receipt at a time.
func TestATrickleOfReceiptsPutsOffNoTurn(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1).warm()
	s, honest := w.writer(0), w.nodes[1:seats]
	run := s.write(100, 1)
	for _, n := range honest {
		w.tell(n, w.nodes[0].Key, &peer.Propose{Key: w.status(n).Ref, Items: []peer.Item{{Update: stream.Update{Stream: s.stream, Messages: run}, Position: s.at}}})
	}
	stranger := secret("stranger").Public()
	w.send(stranger, w.nodes[seats].Key, certified(stranger, 1, peer.Parcel{Messages: run}, *w.attest(mail.Outbox, &s))...)
	if took := w.drip(s, run, 4*time.Second, honest, func() bool { return w.status(honest[0]).Held == 0 }); took > 30*time.Second {
		t.Errorf("the run took %v", took)
	}
}

// poisoner is the last member of a network's only section, which from now on neither votes nor declines.
// With it silent, one objection leaves a round neither won nor lost.
type poisoner struct {
	*network
	key     chain.Ref
	liar    *node
	streams int
}

func newPoisoner(t *testing.T) *poisoner {
	w := newNetwork(t, 0).warm()
	p := &poisoner{network: w, key: w.status(w.nodes[0]).Ref, liar: w.nodes[seats-1]}
	w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
		return from != p.liar || !is[*peer.Vote](m) && !is[*peer.Decline](m)
	}
	return p
}

// forward gives a member the run of a new stream, and returns two versions of its first message.
func (p *poisoner) forward(to *node, length int) (first, rival mail.Message) {
	p.streams++
	s := p.between(secret("attacker"), secret("attacker"), p.streams)
	twin := *s
	run := s.write(length, 1)
	p.send(p.liar.Key, to.Key, &peer.Forward{Messages: run, Host: uint64(p.streams)})
	return run[0], twin.write(1, 2)[0]
}

// plant has a member take an update before anything that is on its way.
func (p *poisoner) plant(at *node, u stream.Update) {
	p.tell(at, p.liar.Key, &peer.Propose{Key: p.key, Items: []peer.Item{{Update: u, Position: mail.Position{Number: 1}}}})
}

// Each member is forwarded runs for which another will not sign.
func TestPoisonedStreamsHoldUpNoOtherMail(t *testing.T) {
	t.Parallel()
	for name, poison := range map[string]func(p *poisoner, rival mail.Message) stream.Update{
		"it has a rival": func(_ *poisoner, rival mail.Message) stream.Update {
			return stream.Update{Stream: rival.Stream, Messages: []mail.Message{rival}}
		},
		"it alone has a later receipt": func(p *poisoner, rival mail.Message) stream.Update {
			receipt := p.attest(mail.Inbox, &writer{stream: rival.Stream, at: mail.Position{Number: 300}})
			return stream.Update{Stream: rival.Stream, Evidence: stream.Evidence{Attestation: receipt}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPoisoner(t)
			honest := p.nodes[:seats-1]
			for tick := range 6 {
				for i := range 4 * len(honest) {
					_, rival := p.forward(honest[i%len(honest)], 50)
					p.plant(honest[(i+1)%len(honest)], poison(p, rival))
				}
				p.run(0)
				id := p.call(honest[tick%len(honest)], call.Send{Messages: p.between(secret("alice"), secret("bob"), tick).write(1, 1)})
				if p.run(time.Second / 2); p.outcome(id) != nil {
					t.Fatalf("in half a second an honest sender got: %v", p.outcome(id))
				}
			}
		})
	}
}

// The attacker has many streams in one batch, and shows a voter that one of them has forked each time that the batch is proposed.
func TestABatchCannotBeSpoiltOneItemAtATime(t *testing.T) {
	t.Parallel()
	p := newPoisoner(t)
	leader, voter, rivals := p.nodes[0], p.nodes[1], map[mail.Stream][]mail.Message{}
	for range 40 {
		first, rival := p.forward(leader, 1)
		rivals[first.Stream] = []mail.Message{first, rival}
	}
	honest, silence, spoilt := p.writer(0), p.pass, 0
	p.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		proposal, ok := m.(*peer.Propose)
		if !ok || from != leader || to != voter.Key || !slices.ContainsFunc(proposal.Items, func(item peer.Item) bool { return item.Stream == honest.stream }) {
			return silence(from, to, m)
		}
		if i := slices.IndexFunc(proposal.Items, func(item peer.Item) bool { return item.Box == mail.Outbox && rivals[item.Stream] != nil }); i >= 0 {
			s := proposal.Items[i].Stream
			p.plant(voter, stream.Update{Stream: s, Evidence: stream.Evidence{Rivals: mail.Headers(rivals[s]...)}})
			spoilt++
		}
		return true
	}
	p.calls++
	id, inputs := p.calls, []core.Input{core.Call{ID: p.calls, Request: call.Send{Messages: honest.write(1, 1)}}}
	for _, f := range p.flying {
		inputs = append(inputs, core.Frame{From: f.from, Data: f.data})
	}
	p.flying = nil
	p.turn(leader, inputs...)
	if p.run(time.Second / 2); p.outcome(id) != nil || spoilt == 0 || spoilt > 6 {
		t.Errorf("the honest message's round was spoilt %d times, and it got: %v", spoilt, p.outcome(id))
	}
}

// The leader is shown the certificate for a stream's first message, whose destination is down, and is then forwarded a poisoned run.
func TestARoundThatFailsLeavesNothingInTheWindow(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1).warm()
	stop(w.nodes[seats:])
	leader, liar, s := w.nodes[0], w.nodes[seats-1], w.writer(0)
	twin := s
	rivals := stream.Update{Stream: s.stream, Messages: twin.write(2, 2)}
	first := s.write(1, 2)
	w.tell(leader, liar.Key, &peer.Propose{Key: w.status(leader).Ref, Items: []peer.Item{{Update: stream.Update{Stream: s.stream, Messages: first}, Position: s.at}}})
	w.tell(leader, liar.Key, &peer.Forward{Messages: first}, &peer.Accepted{Attestation: *w.attest(mail.Outbox, &s)})
	for _, n := range w.nodes[1:3] {
		w.tell(n, liar.Key, &peer.Propose{Key: w.status(n).Ref, Items: []peer.Item{{Update: rivals, Position: twin.at}}})
	}
	w.send(liar.Key, leader.Key, &peer.Forward{Messages: s.write(200, 1)})
	w.run(10 * time.Second)
	id := w.call(leader, call.Send{Messages: w.between(application("alice", 0), application("bob", 1), 0).write(1, 1)})
	if w.run(30 * time.Second); w.outcome(id) != nil {
		t.Errorf("mail within the section got: %v", w.outcome(id))
	}
}

// A run is too long to go direct, and its parcel is lost. Then its sender forks the stream, so no part of it can be certified by itself.
func TestAForkedRunThatCannotBeOfferedOpensNoBreaker(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1).warm()
	w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool { return !is[*peer.Packet](m) }
	leader, s, twin := w.nodes[0], w.writer(0), w.writer(0)
	run := s.write(200, 8<<10)
	w.call(leader, call.Send{Messages: run})
	w.run(0)
	fork := stream.Update{Stream: s.stream, Evidence: stream.Evidence{Rivals: mail.Headers(run[0], twin.write(1, 1)[0])}}
	for _, n := range w.nodes[:seats] {
		w.tell(n, w.nodes[seats-1].Key, &peer.Propose{Key: w.status(leader).Ref, Items: []peer.Item{{Update: fork, Position: s.at}}})
	}
	w.pass = nil
	w.run(10 * time.Second)
	honest := w.writer(1)
	id := w.call(leader, call.Send{Messages: honest.write(1, 1)})
	if w.run(30 * time.Second); w.outcome(id) != nil {
		t.Errorf("other mail for that section got: %v", w.outcome(id))
	}
}

// The leader is busy, and a member brings it long runs, while 20 honest streams wait there.
func TestAMemberWithLongRunsLeavesOthersTheirShareOfTheWindow(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"made-up addresses", "resends of what it has planted", "planting on what waits"} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, 0).warm()
			w.delays = func(*node, quorum.PublicKey) []time.Duration { return []time.Duration{50 * time.Millisecond} }
			leader, liar, attacker := w.nodes[0], w.nodes[seats-1], secret("attacker")
			w.runBusy(leader, time.Second)
			var ids []call.ID
			for i := range 30 {
				s := w.between(attacker, attacker, i)
				run := s.write(100, 1)
				plant := func() {
					w.tell(leader, liar.Key, &peer.Propose{Key: w.status(leader).Ref, Items: []peer.Item{{Update: stream.Update{Stream: s.stream, Messages: run}, Position: s.at}}})
				}
				switch way {
				case "made-up addresses":
					w.tell(leader, liar.Key, &peer.Forward{Messages: run, Host: uint64(1 + i)})
				case "resends of what it has planted":
					plant()
					w.turn(leader, core.Call{ID: call.ID(1000 + i), Host: host(1), Request: call.Send{Messages: run[99:]}})
				case "planting on what waits":
					w.tell(leader, liar.Key, &peer.Forward{Messages: run[:1]})
					plant()
				}
				if i == 0 {
					ids = w.burst(leader, 20, 0)
				}
				w.runBusy(leader, time.Second)
			}
			if got := having[call.Accepted](w, ids); got < len(ids) {
				t.Errorf("in 30 s, %d of %d honest streams were accepted", got, len(ids))
			}
		})
	}
}

// A stream has had its turn with one message. While that is on its way, a member proposes many more to the leader alone.
func TestWhatIsPlantedOnACarriedStreamFillsNoWindow(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1).warm()
	w.down(1)
	leader, liar, s := w.nodes[0], w.nodes[seats-1], w.writer(0)
	run := s.write(200, 1)
	w.tell(leader, liar.Key, &peer.Forward{Messages: run[:1]})
	w.run(0)
	w.tell(leader, liar.Key, &peer.Propose{Key: w.status(leader).Ref, Items: []peer.Item{{Update: stream.Update{Stream: s.stream, Messages: run}, Position: s.at}}})
	id := w.burst(leader, 1, 0)[0]
	if w.run(timeout / 2); w.outcome(id) != nil {
		t.Errorf("mail within the section got: %v", w.outcome(id))
	}
}
