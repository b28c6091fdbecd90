package core_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/genesis"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// These tests are of mail that hostile members, or a dark section, could keep out although a quorum is up and connected.

// hostileRound has some members vote for a position of an outbox, and returns the certificate that their votes and the coordinator's make.
func (w *network) hostileRound(coordinator *node, voters []*node, u stream.Update, at mail.Position) *mail.Attestation {
	w.Helper()
	status := w.status(voters[0])
	item := peer.Item{Update: u, Position: at, Kept: u.Certificate != nil}
	m, a := w.attempt(status.Ref, len(status.Key.Roster), item)
	tally := w.NewTally(status.Key.Roster, a.Digest(w.Network))
	tally.Add(coordinator.Key, w.Sign(coordinator.secret, a.Digest(w.Network)))
	for _, n := range voters {
		for _, vote := range only[*peer.Vote](w.tell(n, coordinator.Key, m)) {
			tally.Add(n.Key, vote.Signature)
		}
	}
	var ok bool
	if a.Certificate, ok = tally.Certificate(status.Key.Roster.Quorum()); !ok {
		w.Fatal("the members did not vote")
	}
	return a
}

// hostileAcceptance runs both rounds that it takes to tell a client that some messages are accepted.
func (w *network) hostileAcceptance(coordinator *node, voters []*node, u stream.Update, at mail.Position) {
	w.Helper()
	u.Certificate = w.hostileRound(coordinator, voters, u, at)
	w.hostileRound(coordinator, voters, u, at)
}

// hostileCarry has the first message of a stream recorded at its destination, and returns the receipt, which only the carrier gets.
func (w *network) hostileCarry(carrier, destination *node, first []mail.Message, certificate *mail.Attestation) *mail.Attestation {
	w.Helper()
	pass := w.pass
	receipts := record[*peer.Receipt](w, destination)
	w.send(carrier.Key, destination.Key, certified(carrier.Key, uint64(first[0].Stream.Nonce[0])+1, peer.Parcel{Messages: first}, *certificate)...)
	w.run(0)
	if w.pass = pass; len(*receipts) == 0 {
		w.Fatal("the destination gave no receipt")
	}
	return &(*receipts)[0].Attestation
}

// One member has a long stream of its own certified by a bare quorum. As a handover begins it forwards all of the stream to
// the other members, with the certificate, so that their outboxes hold more than a record may. Then it falls silent.
func TestOneMemberCannotMakeTheOthersReportsUnreadable(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ size, length int }{
		"control": {seats, stream.MaxRun}, "one message more": {seats, stream.MaxRun + 1}, "one member of 25": {realSeats, stream.MaxRun + 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, 1)
			if c.size == realSeats {
				w = newRealNetwork(t, 1, 1)
			}
			status, s := w.status(w.nodes[0]), w.writer(0)
			honest, liar, before := w.nodes[:c.size-1], w.nodes[c.size-1], status.Ref
			victims, voters := honest[:c.size-status.Key.Roster.Quorum()], honest[c.size-status.Key.Roster.Quorum():]
			liar.machine = nil
			run := s.write(1, 1)
			receipt := w.hostileCarry(liar, w.nodes[c.size], run, w.hostileRound(liar, voters, stream.Update{Stream: s.stream, Messages: run}, s.at))
			run = append(run, s.write(c.length-1, 1)...)
			certificate := w.hostileRound(liar, voters, stream.Update{Stream: s.stream, Messages: run[1:], Evidence: stream.Evidence{Attestation: receipt}}, s.at)

			notice := &peer.Leave{Node: liar.Key}
			notice.Signature = w.Sign(liar.secret, notice.Digest(w.Network, liar.Address))
			var readies []peer.Ready
			for _, n := range honest {
				w.tell(n, liar.Key, notice)
				ready := peer.Ready{Node: n.Key} // as each gives it once the copying before the seal has had its time
				ready.Signature = w.Sign(n.secret, ready.Digest(w.Network, before.ID))
				readies = append(readies, ready)
			}
			var frame []peer.Message
			for part := range slices.Chunk(run, mail.Window) {
				frame = append(frame, &peer.Forward{Messages: part})
			}
			for _, n := range victims {
				w.tell(n, liar.Key, append(frame, &peer.Accepted{Attestation: *certificate}, &peer.Close{Key: before, Readies: readies})...)
			}
			w.run(5 * time.Minute)
			for _, n := range honest {
				w.start(n)
			}
			w.run(5 * time.Minute)
			id := w.post(voters[0])
			if w.run(30 * time.Second); w.status(voters[0]).Ref == before || w.outcome(id) != nil {
				t.Errorf("ten minutes and a restart later the section has gone from %v to %v, and an honest sender gets: %v", before, w.status(voters[0]).Ref, w.outcome(id))
			}
		})
	}
}

// One member has one branch of its own stream certified, and forwards another branch to a victim, with that certificate.
// The victim then offers messages that the certificate is not for, and they stay overdue. It does so to each member in turn.
func TestACertificateForAnotherBranchOpensNoBreaker(t *testing.T) {
	t.Parallel()
	for name, shown := range map[string]bool{"control": false, "with the certificate": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, 1).warm()
			honest, liar := w.nodes[:3], w.nodes[3]
			key := w.status(liar).Ref
			w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool { return from != liar || !onMailsWay(m) }
			for i, victim := range honest {
				voters := slices.Delete(slices.Clone(honest), i, i+1)
				s := w.writer(byte(i))
				first := s.write(1, 1)
				twin := s
				certified, rest := s.write(1, 1), twin.write(200, 2)
				certificate := w.hostileRound(liar, voters, stream.Update{Stream: s.stream, Messages: slices.Concat(first, certified)}, s.at)
				fork := stream.Update{Stream: s.stream, Evidence: stream.Evidence{Rivals: mail.Headers(certified[0], rest[0])}}

				w.tell(victim, liar.Key, &peer.Forward{Messages: first})
				w.tell(victim, liar.Key, &peer.Forward{Messages: rest})
				if shown {
					w.tell(victim, liar.Key, &peer.Accepted{Attestation: *certificate})
				}
				w.run(0)
				for _, n := range honest {
					w.tell(n, liar.Key, &peer.Propose{Key: key, Items: []peer.Item{{Update: fork, Position: s.at}}})
				}
			}
			w.pass = nil // from now on all four members run the honest code
			w.run(time.Minute)
			var ids []call.ID
			for _, n := range honest {
				ids = append(ids, w.post(n))
			}
			if w.run(10 * time.Minute); having[call.Delivered](w, ids) != len(ids) {
				t.Errorf("in ten minutes, %d of %d calls for a healthy section were accepted", having[call.Accepted](w, ids), len(ids))
			}
		})
	}
}

// Two members of 25 serve nothing. Whichever of them is given a call says that the other has the better score.
func TestTwoLeadersCannotPassACallToAndFro(t *testing.T) {
	t.Parallel()
	for name, swap := range map[string]bool{"control": false, "they swap scores": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newRealNetwork(t, 0, 1)
			liars, honest := w.nodes[:2], w.nodes[2:]
			w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
				if slices.Contains(liars, from) {
					return !is[*peer.Ping](m) && !is[*peer.Pong](m)
				}
				if !is[*peer.Forward](m) || !among(liars, to) {
					return true
				}
				for _, liar := range liars {
					if score := map[bool]peer.Score{true: 200, false: 1}[liar.Key == to]; swap {
						w.send(liar.Key, from.Key, &peer.Ping{Score: score})
					}
				}
				return false
			}
			var ids []call.ID
			for _, n := range honest {
				ids = append(ids, w.post(n))
			}
			if w.run(5 * time.Minute); having[call.Delivered](w, ids) != len(ids) {
				t.Errorf("on idle machines, in five minutes, %d of %d calls were accepted", having[call.Accepted](w, ids), len(ids))
			}
		})
	}
}

// The leader says that it has no room for any call. The members' frames wait 10 ms, which is a sixth of what counts as busy.
func TestALeaderThatSaysCrowdedCannotRefuseAllMail(t *testing.T) {
	t.Parallel()
	for name, why := range map[string]peer.Delay{"control, it says full": peer.Full, "it says crowded": peer.Crowded} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, 1)
			w.stall(why)
			var ids []call.ID
			for second := range 300 {
				for _, n := range w.nodes[1:seats] {
					n.waited = 2 * load.Calm
					for range 40 {
						w.send(n.Key, n.Key, &peer.Pong{})
					}
					if w.run(0); second%10 == 9 {
						ids = append(ids, w.post(n))
					}
				}
				w.run(time.Second)
			}
			if w.run(5 * time.Second); having[call.Delivered](w, ids) < len(ids)/2 {
				t.Errorf("in five minutes %d of %d calls were served; the last got: %v", having[call.Delivered](w, ids), len(ids), w.outcome(ids[len(ids)-1]))
			}
		})
	}
}

// The leader says that every call must wait, and the members' machines are busy. A call at each of some members is timed by itself.
func TestOneLeaderThatSaysToWaitHoldsNoCallForMinutes(t *testing.T) {
	t.Parallel()
	var slowest time.Duration
	for _, seat := range []int{3, 12, 21} {
		w := newRealNetwork(t, 0, 1)
		liar, member := w.nodes[0], w.nodes[seat]
		w.stall(peer.Full)
		stalled := w.pass
		w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
			return to != liar.Key || stalled(from, to, m)
		}
		w.runBusy(member, 2*time.Second)
		id, since := w.post(member), w.now
		for !has[call.Accepted](w, id) && w.now.Sub(since) < 5*time.Minute {
			w.runBusy(member, time.Second)
		}
		slowest = max(slowest, w.now.Sub(since))
	}
	if slowest > 30*time.Second {
		t.Errorf("the slowest call was accepted after %v", slowest)
	}
}

// Three members of 25 answer one ping each, and that one late. A coordinator takes this for the distance to most of its section.
func TestLateAnswersToPingsHoldUpNoMail(t *testing.T) {
	t.Parallel()
	for name, count := range map[string]int{"control, two members": 2, "three members": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newRealNetwork(t, 0, 1)
			liars, honest := w.nodes[realSeats-count:], w.nodes[:realSeats-count]
			kept := map[[2]quorum.PublicKey]peer.Message{}
			w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
				if slices.Contains(liars, from) && is[*peer.Pong](m) {
					kept[[2]quorum.PublicKey{from.Key, to}] = m
					return false
				}
				return !is[*peer.Forward](m) || !among(liars, to)
			}
			for _, n := range honest {
				w.start(n) // so that they measure the liars, as they would newcomers
			}
			w.run(3 * time.Minute)
			for _, liar := range liars {
				for _, n := range honest {
					w.tell(n, liar.Key, kept[[2]quorum.PublicKey{liar.Key, n.Key}])
				}
			}
			w.run(time.Minute)
			id, took := w.post(honest[0]), 0
			for ; took < 600 && w.outcome(id) != nil; took++ {
				w.run(time.Second)
			}
			if took > 5 {
				t.Errorf("on idle machines the call took %d s", took)
			}
		})
	}
}

// newCombNetwork has the sections 0, 10, 110 and so on, down to two of some depth. Those are the last two.
func newCombNetwork(t testing.TB, depth int) *network {
	params := chain.DefaultParams()
	params.MinSeats, params.SplitSeats, params.MaxSeats, params.Batch = seats-1, seats, seats+1, 0
	w := &network{TB: t, now: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC), events: map[call.ID][]call.Event{}}
	config := genesis.Config{Name: "core", Params: params, Scheme: quorum.Ed25519(), Now: w.now, Links: 1}
	for i := range seats * (depth + 1) {
		ones := ^uint16(0) << (16 - i/seats)
		n := w.add(address.Address{byte(ones >> 8), byte(ones), byte(i)})
		config.Nodes = append(config.Nodes, genesis.Node{Secret: n.secret, Endpoint: n.Endpoint, Address: n.Address, Anchor: i == 0})
	}
	w.found(config)
	return w
}

// A network of 8,000 sections is 13 bits deep. One section is down, and a client sends it two messages. Its sibling is healthy.
func TestADarkSectionBlocksNoMailForItsSibling(t *testing.T) {
	t.Parallel()
	for name, depth := range map[string]int{"control, 6 bits deep": 6, "13 bits deep": 13} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newCombNetwork(t, depth)
			dark, healthy := w.nodes[depth*seats], w.nodes[(depth-1)*seats]
			send := func(n *node, to address.Address, count int) call.ID {
				s := w.writer(byte(w.calls))
				s.stream.Recipient = to
				return w.call(n, call.Send{Messages: s.write(count, 1)})
			}
			id := send(w.nodes[0], healthy.Address, 1)
			if w.run(5 * time.Second); w.outcome(id) != nil {
				t.Fatal("before the outage:", w.outcome(id))
			}
			w.down(depth)
			for _, n := range w.nodes[:seats] {
				send(n, dark.Address, 2)
				w.run(5 * time.Second)
			}
			var ids []call.ID
			for _, n := range w.nodes[:seats] {
				ids = append(ids, send(n, healthy.Address, 1))
			}
			if w.run(5 * time.Minute); having[call.Delivered](w, ids) != len(ids) {
				t.Errorf("in five minutes, %d of %d calls for the healthy section were accepted", having[call.Accepted](w, ids), len(ids))
			}
		})
	}
}

// One section is dark. A client gives each member of the other one window of tiny messages for it, and goes. Then somebody writes to a neighbour at home.
func TestOneClientsMailForADarkSectionClosesNoEntrance(t *testing.T) {
	t.Parallel()
	for name, length := range map[string]int{"control, short streams": 8, "a window for each member": mail.Window} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newRealNetwork(t, 1, 1).warm()
			home := w.nodes[:realSeats]
			stop(w.nodes[realSeats:])
			for i, n := range home {
				s := w.writer(byte(i))
				w.call(n, call.Send{Messages: s.write(length, 1)})
				w.run(2 * time.Second)
			}
			w.run(5 * time.Minute)
			var ids []call.ID
			for _, n := range home {
				ids = append(ids, w.burst(n, 1, 0)...)
			}
			if w.run(30 * time.Second); having[call.Delivered](w, ids) != len(ids) {
				t.Errorf("five minutes later, %d of %d members take a message for their own section, and the last says: %v", having[call.Delivered](w, ids), len(ids), w.outcome(ids[len(ids)-1]))
			}
		})
	}
}

// The destination's leader confirms parcels and drops them, so mail gets there by offers. A mailbox fills, and is then emptied.
func TestAMailboxThatWasFullTakesMailAgainThoughParcelsAreLost(t *testing.T) {
	t.Parallel()
	for name, lossy := range map[string]bool{"control": false, "the leader drops parcels": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, 1)
			for _, n := range w.nodes {
				var err error
				config := core.Config{Network: w.Network, Secret: n.secret, Anchor: w.genesis.Anchor(n.Key), Endpoint: n.Endpoint, Entropy: [32]byte(n.Key), MailboxBytes: 10_000}
				if n.machine, err = core.New(config, n.store, w.now); err != nil {
					t.Fatal(err)
				}
				w.turn(n)
			}
			w.run(20 * time.Second)
			leader := w.nodes[seats]
			w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
				if !lossy || to != leader.Key || parcelIn(m) == nil {
					return true
				}
				w.send(leader.Key, from.Key, &peer.Confirm{Leader: leader.Key})
				return false
			}
			s := w.writer(0)
			id := w.call(w.nodes[0], call.Send{Messages: s.write(1, 20_000)})
			if w.run(30 * time.Second); w.outcome(id) != nil {
				t.Fatal(w.outcome(id))
			}
			ack := mail.NewAck(w.Network, application("recipient", 3), s.stream, s.at)
			w.call(w.nodes[seats+1], call.Acknowledge{Acks: []mail.Ack{ack}})
			w.run(10 * time.Second)
			for _, n := range w.nodes[seats:] {
				if held := w.status(n).Bytes; held != 0 {
					t.Fatalf("the mailbox still holds %d bytes", held)
				}
			}
			next := call.Send{Messages: s.write(1, 1)}
			for try := range 60 {
				id = w.call(w.nodes[try%seats], next)
				if w.run(10 * time.Second); !errors.Is(w.outcome(id), mail.ErrMailboxFull) {
					break
				}
			}
			if w.outcome(id) != nil {
				t.Errorf("ten minutes after the mailbox was emptied, a sender is told: %v", w.outcome(id))
			}
		})
	}
}

// A stranger fills a mailbox, and keeps the receipt that says so. The recipient empties it. The stranger then shows
// that receipt to the members of its own section once a second, and somebody else there writes to the recipient.
func TestAnOldReceiptDoesNotKeepAnEmptyMailboxFull(t *testing.T) {
	t.Parallel()
	for name, replays := range map[string]bool{"control": false, "the receipt is shown again": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, 1)
			for _, n := range w.nodes {
				var err error
				config := core.Config{Network: w.Network, Secret: n.secret, Anchor: w.genesis.Anchor(n.Key), Endpoint: n.Endpoint, Entropy: [32]byte(n.Key), MailboxBytes: 10_000}
				if n.machine, err = core.New(config, n.store, w.now); err != nil {
					t.Fatal(err)
				}
				w.turn(n)
			}
			w.run(20 * time.Second)
			s, recipient := w.writer(0), application("recipient", 3)
			id := w.call(w.nodes[0], call.Send{Messages: s.write(1, 20_000)})
			if w.run(10 * time.Second); w.outcome(id) != nil {
				t.Fatal(w.outcome(id))
			}
			receipt := w.events[id][len(w.events[id])-1].(call.Delivered).Attestation
			w.call(w.nodes[seats+1], call.Acknowledge{Acks: []mail.Ack{mail.NewAck(w.Network, recipient, s.stream, s.at)}})
			if w.run(10 * time.Second); !receipt.Full || w.status(w.nodes[seats]).Bytes != 0 {
				t.Fatal("the mailbox was never full, or is not empty")
			}
			release := new(peer.Release)
			release.Stream, release.Attestation = s.stream, &receipt
			letter, refused := call.Send{Messages: w.between(application("another sender", 0), recipient, 1).write(1, 1)}, 0
			for ; refused < 180; refused++ {
				if id = w.call(w.nodes[refused/2%seats], letter); !errors.Is(w.outcome(id), mail.ErrMailboxFull) {
					break
				}
				for range 10 {
					w.run(time.Second)
					for i := 0; replays && i < seats; i++ {
						w.tell(w.nodes[i], secret("stranger").Public(), release)
					}
				}
			}
			if w.run(10 * time.Second); w.outcome(id) != nil || refused > 3 {
				t.Errorf("the mailbox is empty, and a sender that tries every 10 s is told %d times that it is full", refused)
			}
		})
	}
}

// The member's machine is busy, so at first it takes its leader's word.
func TestALeaderThatSaysCrowdedToBusyMembersIsPassedOver(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	member := w.nodes[2]
	w.stallLeader(peer.Crowded)
	var ids []call.ID
	for range 30 {
		w.runBusy(member, 2*time.Second)
		ids = append(ids, w.post(member))
	}
	if w.runBusy(member, 10*time.Second); having[call.Delivered](w, ids) == 0 {
		t.Fatal("in a minute no call was served")
	}
	if last := ids[len(ids)-5:]; having[call.Delivered](w, last) != len(last) {
		t.Errorf("after a minute the leader still has calls refused: %v", w.outcome(last[0]))
	}
}

// For a while every frame takes seconds, as it does on overloaded machines, and the leader times its voters by that.
func TestRoundsArePromptAgainAsSoonAsAnOverloadHasEnded(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1).warm()
	delay := 2 * time.Second
	w.delays = func(*node, quorum.PublicKey) []time.Duration { return []time.Duration{delay} }
	leader := w.nodes[0]
	for range 95 {
		w.post(leader)
		w.run(time.Second)
	}
	delay = 10 * time.Millisecond
	w.run(6 * time.Second)
	for i := range 10 {
		id := w.post(leader)
		if w.run(700 * time.Millisecond); !has[call.Accepted](w, id) {
			t.Errorf("call %d has had no certificate in 700 ms", i)
		}
	}
}

// The member's machine is busy. Its leader says that it is crowded to every call, but for an accomplice's now and then.
func TestALeaderCannotGoOnRefusingCallsByServingAnAccomplice(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	member, accomplice := w.nodes[2], application("accomplice", 0)
	w.stallLeader(peer.Crowded)
	stall := w.pass
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		forward, ok := m.(*peer.Forward)
		return !ok || forward.Messages[0].Stream.Sender == accomplice.Public() || stall(from, to, m)
	}
	var ids []call.ID
	for i := range 45 {
		if w.runBusy(member, 2*time.Second); i%5 == 0 {
			w.call(member, call.Send{Messages: w.between(accomplice, application("bob", 3), i).write(1, 1)})
		}
		ids = append(ids, w.post(member))
	}
	if w.runBusy(member, 10*time.Second); 2*having[call.Delivered](w, ids) < len(ids) {
		t.Errorf("after 100 s, %d of %d calls have been served", having[call.Delivered](w, ids), len(ids))
	}
}
