package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/attack"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// In these tests a hostile member is the source of a copy. It then goes, and the other three must all be fit to go on.

// mustGoOn demands that some nodes are serving under a later key than one, and take a message.
func (w *network) mustGoOn(nodes []*node, generation uint64) {
	w.Helper()
	for _, n := range nodes {
		if status := w.status(n); status.Stage != call.Member || status.Ref.Generation <= generation {
			w.Errorf("%s is %s at %v", n.Endpoint, status.Stage, status.Ref)
		}
	}
	s := w.writer(0xff)
	id := w.call(nodes[0], call.Send{Messages: s.write(1, 1)})
	if w.run(30 * time.Second); w.outcome(id) != nil {
		w.Errorf("a message is not delivered: %v", w.outcome(id))
	}
}

// A member that had a fork or a mark, and not its evidence, could never have its report copied.
func TestASourceCannotHaveItsEvidenceSweptBeforeItsBodiesCome(t *testing.T) {
	t.Parallel()
	// The first sweep is due after about five minutes, so one of the delays spans it. The first case has none.
	const first = 200 * time.Second
	for start := first; start < 400*time.Second; start += 10 * time.Second {
		for name, mark := range map[string]stream.Summary{
			"a fork": {Forked: true}, "an inbox": {Box: mail.Inbox}, "a certified outbox": {},
		} {
			t.Run(fmt.Sprint(name, " at ", start), func(t *testing.T) {
				t.Parallel()
				w := newNetwork(t, 0)
				w.run(start)
				w.holdBackBodies(mark.Box, mark.Forked, min(2*(start-first), 20*time.Second))
			})
		}
	}
}

// holdBackBodies has a source show a forked outbox, a certified one or an inbox with its evidence, and give the message only after a delay.
func (w *network) holdBackBodies(box mail.Box, forked bool, delay time.Duration) {
	victim, hostile := w.nodes[1], w.nodes[3]
	s, cheat := w.writer(0), w.writer(0)
	messages := s.write(1, 1)
	evidence := stream.Evidence{Rivals: mail.Headers(slices.Concat(messages, cheat.write(1, 2))...)}
	summary := stream.Summary{Box: box, Stream: s.stream, Head: s.at, Forked: forked}
	if box == mail.Inbox {
		evidence = stream.Evidence{Attestation: w.attest(mail.Outbox, &s)}
	} else if !forked {
		evidence, summary.Certified = stream.Evidence{Certificate: w.attest(mail.Outbox, &s)}, s.at
	}
	facade, opens, shown := attack.NewFacade(hostile.store), w.now.Add(delay), false
	facade.Add(&stream.Record{Summary: summary}, stream.Update{Messages: messages, Evidence: evidence})
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		if from == victim && to == hostile.Key {
			facade.Hear(m)
		}
		// The end would be too late to look, since the receipt does away with the mark.
		if e := stream.Open(w.Network, victim.store).Get(box, s.stream); e.Certified.Number > 0 && e.Certificate == nil {
			w.Fatal("the victim has stored the certified mark without its evidence")
		}
		if from != hostile || to != victim.Key || facade.Dress(w.Network, hostile.secret, m) != "fetched" || !w.now.Before(opens) {
			return true
		}
		first := !shown
		m.(*peer.Fetched).Pieces[0].Messages, shown = nil, true
		return first
	}
	// A proposal that the victim cannot follow has it compare itself with others.
	behind := peer.Item{Update: stream.Update{Box: mail.Inbox, Stream: s.stream}, Position: s.at}
	before := w.status(victim).Ref
	w.tell(victim, hostile.Key, &peer.Propose{Key: before, Items: []peer.Item{behind}})
	w.run(30 * time.Second)
	e := stream.Open(w.Network, victim.store).Get(box, s.stream)
	if copied := e.Forked || e.Head == s.at; !copied && delay == 0 {
		w.Fatal("the victim has not copied the record, so the attack would prove nothing")
	} else if copied && e.Attestation == nil && e.Certificate == nil && len(e.Rivals) == 0 {
		w.Error("the victim has stored the record without its evidence")
	}
	hostile.machine = nil
	w.run(3 * time.Minute)
	w.mustGoOn(w.nodes[:3], before.Generation)
}

// The message below the release is genuine, and the page leads down to it, but the root does not name it.
func TestASourceCannotEndAnAdoptionWithAPageThatIsTooLong(t *testing.T) {
	t.Parallel()
	for name, length := range map[string]int{"the right page": 1, "one more message": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newClosing(t)
			s := c.writer(1)
			messages := s.write(1, 1)
			ack := mail.NewAck(c.Network, application("recipient", 3), s.stream, s.at)
			messages = append(messages, s.write(1, 1)...)
			evidence := stream.Evidence{Attestation: c.attest(mail.Outbox, &s), Ack: &ack}
			item := peer.Item{Update: stream.Update{Box: mail.Inbox, Stream: s.stream, Messages: messages, Evidence: evidence}, Position: s.at}
			for _, n := range c.holders {
				c.tell(n, c.leader.Key, &peer.Propose{Key: c.key.Ref, Items: []peer.Item{item}})
			}
			// The victim gets no bodies until it has the new key, and the hostile member's are then the first.
			lied := false
			c.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
				c.unfurnish(to, m)
				answer, ok := m.(*peer.Fetched)
				if !ok || to != c.victim.Key || lied {
					return !is[*peer.Propose](m) || lied
				}
				i := slices.IndexFunc(answer.Pieces, func(p peer.Piece) bool { return p.Slot == item.Slot() })
				if lied = i >= 0 && from == c.leader && c.status(c.victim).Ref != c.key.Ref; lied {
					answer.Pieces[i].Messages = []mail.Message{messages[1], messages[0]}[:length]
				} else {
					answer.Pieces = nil
				}
				return true
			}
			c.turn(c.leader, core.Leave{})
			if c.run(30 * time.Second); !lied {
				t.Fatal("the hostile member was never asked, so the attack would prove nothing")
			}
			c.leader.machine = nil
			c.run(3 * time.Minute)
			c.mustGoOn(c.honest(), c.key.Generation)
		})
	}
}

// The source has lost the tree that it named, in a power cut, and the member needs that very source for its quorum (seed 6063).
func TestAMemberAsksAgainWhenASourceHasLostTheTreeThatItNamed(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0)
	victim, lost := w.nodes[1], false
	w.nodes[3].machine = nil
	w.pass = func(_ *node, to quorum.PublicKey, m peer.Message) bool {
		if contents, ok := m.(*peer.Contents); ok && to == victim.Key && !lost {
			contents.Root, lost = quorum.Hash{1}, true
		}
		return true
	}
	w.start(victim)
	if w.run(15 * time.Second); w.status(victim).Stage != call.Member || !lost {
		t.Errorf("the member is %s", w.status(victim).Stage)
	}
}

// Each answer comes after its question has been repeated, so the answer to the repetition brings nothing new.
func TestASlowSourceIsNotTakenForOneThatDoesNotDeliver(t *testing.T) {
	t.Parallel()
	const tick, delay = 100 * time.Millisecond, 1500 * time.Millisecond
	w := newNetwork(t, 0)
	victim, s := w.nodes[1], w.writer(1)
	victim.machine = nil
	for range 8 {
		w.call(w.nodes[0], call.Send{Messages: s.write(8, mail.MaxPayload)})
		w.run(time.Second)
	}
	w.nodes[3].machine = nil
	late, restarts := map[time.Time][]frame{}, map[quorum.PublicKey]int{}
	began := w.now
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		if is[*peer.Contents](m) && to == victim.Key {
			restarts[from.Key]++
		}
		if !is[*peer.Fetched](m) || to != victim.Key {
			return true
		}
		due := began.Add(w.now.Add(delay).Sub(began).Truncate(tick))
		late[due] = append(late[due], frame{from.Key, to, peer.Encode(m)})
		return false
	}
	for w.start(victim); w.status(victim).Stage != call.Member && w.now.Sub(began) < time.Minute; w.run(tick) {
		w.flying = append(w.flying, late[w.now]...)
	}
	if w.status(victim).Stage != call.Member || restarts[w.nodes[0].Key] != 1 {
		t.Errorf("the member is %s, having begun to copy a source %d times", w.status(victim).Stage, restarts[w.nodes[0].Key])
	}
}

// A source shows an inbox with its certificate, and holds back the bodies.
func TestASourceCannotHaveACertificateSweptBeforeItsBodiesCome(t *testing.T) {
	t.Parallel()
	// The first sweep is due after about five minutes, so one of the delays spans it. The first case has none.
	const first = 200 * time.Second
	for start := first; start < 400*time.Second; start += 10 * time.Second {
		delay := min(2*(start-first), 20*time.Second)
		t.Run(start.String(), func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, 0)
			victim, hostile := w.nodes[1], w.nodes[3]
			w.run(start)

			s := w.writer(0)
			shown := stream.Update{Messages: s.write(1, 1), Evidence: stream.Evidence{Attestation: w.attest(mail.Outbox, &s)}}
			facade, opens, answered := attack.NewFacade(hostile.store), w.now.Add(delay), false
			facade.Add(&stream.Record{Summary: stream.Summary{Box: mail.Inbox, Stream: s.stream, Head: s.at}}, shown)
			w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
				if from == victim && to == hostile.Key {
					facade.Hear(m)
				}
				if from != hostile || to != victim.Key || facade.Dress(w.Network, hostile.secret, m) != "fetched" || !w.now.Before(opens) {
					return true
				}
				first := !answered
				m.(*peer.Fetched).Pieces[0].Messages, answered = nil, true
				return first
			}
			// A proposal that the victim cannot follow has it compare itself with others.
			behind := peer.Item{Update: stream.Update{Box: mail.Inbox, Stream: s.stream}, Position: s.at}
			w.tell(victim, hostile.Key, &peer.Propose{Key: w.status(victim).Ref, Items: []peer.Item{behind}})
			w.run(30 * time.Second)
			switch e := stream.Open(w.Network, victim.store).Get(mail.Inbox, s.stream); {
			case e.Head != s.at && delay == 0:
				t.Fatal("the victim has not copied the inbox, so the attack would prove nothing")
			case e.Head == s.at && e.Attestation == nil:
				t.Fatal("the victim holds a mark without its evidence")
			}
		})
	}
}
