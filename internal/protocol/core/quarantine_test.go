package core_test

import (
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

// quarantine is a network in which only the last member of the recipient's section has some mail, under a key that has expired.
type quarantine struct {
	*network
	home, far, honest []*node
}

// newQuarantine stops a network, lets a function prepare the disks, and revives it. Until w.pass is cleared, no question reaches the source.
func newQuarantine(t *testing.T, prepare func(*quarantine)) *quarantine {
	w := &quarantine{network: newNetwork(t, 1)}
	w.home, w.far, w.honest = w.nodes[:seats], w.nodes[seats:], w.nodes[seats:2*seats-1]
	w.run(10 * time.Second)
	stop(w.nodes)
	prepare(w)
	w.run(7 * time.Hour)
	w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
		return !is[*peer.Disowned](m) && !is[*peer.Recertified](m) && (from != w.far[0] || !is[*peer.Report](m))
	}
	for _, n := range w.nodes {
		w.start(n)
	}
	w.run(2 * time.Minute)
	w.reviveAll()
	return w
}

// drain returns how many letters a member serves, and whether it says that those are all.
func (w *network) drain(member *node) (letters int, complete bool) {
	letters, end := w.drainToEnd(member)
	return letters, end != nil && len(end.Withheld) == 0
}

// drainToEnd returns how many letters a member serves, and what it says after those, if anything.
func (w *network) drainToEnd(member *node) (letters int, end *call.CaughtUp) {
	id := w.call(member, call.Read{Pass: mail.NewPass(w.Network, application("recipient", 3), member.Key, w.now)})
	for range 10 {
		w.run(3 * time.Second)
		for _, event := range w.events[id] {
			if m, ok := event.(call.Mail); ok {
				for _, run := range m.Runs {
					letters += len(run.Messages)
				}
			}
			if caughtUp, ok := event.(call.CaughtUp); ok {
				end = &caughtUp
			}
		}
		delete(w.events, id)
		w.turn(member, core.Call{ID: id, Request: call.More{}})
	}
	return letters, end
}

func (w *quarantine) expect(when string, letters int, complete bool) {
	w.Helper()
	for _, n := range w.honest {
		if got, all := w.drain(n); got != letters || all != complete {
			w.Fatalf("%s, a reader gets %d letters (and is told that those are all: %v)", when, got, all)
		}
	}
}

// renew has every section close its key.
func (w *quarantine) renew() {
	before := w.status(w.far[0]).Ref
	stop(w.nodes)
	w.run(2 * time.Hour)
	for _, n := range w.nodes {
		w.start(n)
	}
	if w.run(2 * time.Minute); w.status(w.far[0]).Ref == before {
		w.Fatal("there was no handover")
	}
}

// forgerSendsNothing leaves the forger its expired key alone. Whoever has signed messages can have them delivered by sending them.
func forgerSendsNothing(w *quarantine) func(*node, quorum.PublicKey, peer.Message) bool {
	return func(from *node, _ quorum.PublicKey, m peer.Message) bool {
		return from != w.far[seats-1] || !is[*peer.Resend](m)
	}
}

// One report has three messages. The source has had a receipt for some of them, and has never seen the rest, until the sender signs another.
func TestMailInDoubtWaitsForItsSource(t *testing.T) {
	t.Parallel()
	for name, genuine := range map[string]int{"forged": 0, "partly forged": 2, "genuine": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var honest writer
			w := newQuarantine(t, func(w *quarantine) {
				s := w.writer(0)
				honest = s
				var messages []mail.Message
				for range 3 {
					if messages = append(messages, s.write(1, 1)...); len(messages) != genuine {
						continue
					}
					honest = s
					for _, n := range w.home {
						_, _ = stream.Open(w.Network, n.store).Apply(&stream.Update{Stream: s.stream, Evidence: stream.Evidence{Attestation: w.attest(mail.Inbox, &s)}}, s.at)
					}
				}
				w.record(w.far[seats-1:], &s, messages)
			})
			w.expect("before the source answers", 0, false)
			w.renew()
			w.expect("after another handover", 0, false)
			w.pass = forgerSendsNothing(w)
			w.run(time.Minute)
			w.expect("after it has answered", genuine, genuine == 3)
			w.call(w.home[0], call.Send{Messages: honest.write(1, 2)})
			w.run(2 * time.Minute)
			w.expect("after the next message", genuine+1, true)
			w.renew()
			w.expect("in the end", genuine+1, true)
		})
	}
}

// The forger is never told to drop its mail, so it offers that at each sync and reports it at each handover. The true message is shorter.
func TestMailThatWasDisownedDoesNotComeBack(t *testing.T) {
	t.Parallel()
	w := newQuarantine(t, func(w *quarantine) {
		rival := w.writer(0)
		w.record(w.far[seats-1:], &rival, rival.write(3, 2))
	})
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		return (to != w.far[seats-1].Key || !is[*peer.Disowned](m)) && (from != w.far[0] || !is[*peer.Report](m))
	}
	s := w.writer(0)
	w.call(w.home[0], call.Send{Messages: s.write(1, 1)})
	w.run(2 * time.Minute)
	for range 60 {
		if w.run(5 * time.Second); w.recordedAt(w.honest, &s) < len(w.honest) {
			t.Fatal("the forged mail is back")
		}
	}
	w.expect("after the true message", 1, true)
	w.renew()
	w.expect("after a handover", 1, true)
}

// The mail has its receipt, and as many of the source's members as are short of a quorum say that they hold a rival.
func TestOnlyAQuorumDisownsMail(t *testing.T) {
	t.Parallel()
	var s writer
	w := newQuarantine(t, func(w *quarantine) { s = w.heldByOne(w.home, w.far[seats-1]) })
	victim, lie := w.far[0], &peer.Disowned{Key: w.status(w.home[0]).Ref, Stream: s.stream, Position: s.at, Held: mail.Position{Number: 1}}
	w.pass = losing[*peer.Recertified]
	for range 10 {
		for _, liar := range slices.Concat(w.home[:w.status(w.home[0]).Key.Roster.Quorum()-1], w.far[1:]) {
			w.send(liar.Key, victim.Key, lie)
		}
		if w.run(3 * time.Second); w.box(victim, mail.Inbox, &s).Head != s.at {
			t.Fatal("it has dropped the mail")
		}
	}
}

// The leader itself forges the certificate.
func TestAMemberVotesForMailInDoubtOnlyAsHearsay(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		off        time.Duration
		unverified bool
		verified   int
		votes      bool
	}{
		"control, the key is live": {0, false, 0, true}, "as hearsay": {7 * time.Hour, true, 0, true},
		"as certified": {7 * time.Hour, false, 0, false}, "partly as certified": {7 * time.Hour, true, 1, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newClosing(t)
			w.seal()
			s := w.writer(0)
			messages := s.write(2, 1)
			record := &stream.Record{Summary: stream.Summary{Box: mail.Inbox, Stream: s.stream, Head: s.at, Unverified: c.unverified, Verified: messages[c.verified].After}}
			f := attack.NewFacade(w.victim.store)
			f.Add(&stream.Record{Summary: stream.Summary{Stream: s.stream, Head: w.item.Position}}, w.item.Update)
			f.Add(record, stream.Update{Messages: messages, Evidence: stream.Evidence{Attestation: w.attest(mail.Outbox, &s)}})
			if votes := w.votesAfter(c.off, f, 1); votes != c.votes {
				t.Errorf("it votes: %v", votes)
			}
		})
	}
}

// The sender has closed its stream with two messages for one number, so its section knows of no rival beyond the last certificate that it kept.
func TestForgedMailOfAForkedStreamHoldsUpNoDrain(t *testing.T) {
	t.Parallel()
	for name, accepted := range map[string]int{"it is the rival of accepted mail": 1, "it is nobody's rival": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newQuarantine(t, func(w *quarantine) {
				s, rival := w.writer(0), w.writer(0)
				first, forged := s.write(1, 1), rival.write(2, 2)
				for _, n := range w.home {
					ledger := stream.Open(w.Network, n.store)
					_, _ = ledger.Apply(&stream.Update{Stream: s.stream, Messages: first[:accepted]}, mail.Position{})
					ledger.Certify(w.attest(mail.Outbox, &s))
					_, _ = ledger.Apply(&stream.Update{Stream: s.stream, Evidence: stream.Evidence{Rivals: mail.Headers(first[0], forged[0])}}, mail.Position{})
				}
				w.record(w.far[seats-1:], &rival, forged)
			})
			w.pass = nil
			if w.run(3 * time.Minute); accepted > 0 {
				w.expect("in the end", accepted, true)
				return
			}
			w.call(w.home[0], call.Send{Messages: new(w.writer(1)).write(1, 1)})
			w.run(5 * time.Second)
			for _, n := range w.honest {
				switch letters, end := w.drainToEnd(n); {
				case letters != 1:
					t.Errorf("a reader gets %d letters, of which one is genuine", letters)
				case end == nil:
					t.Error("the drain never ends")
				case !slices.Equal(end.Withheld, []mail.Stream{w.writer(0).stream}):
					t.Errorf("the drain ends, and names %d streams", len(end.Withheld))
				}
			}
		})
	}
}

// The hostile member has been handed some messages, and has proposed them to nobody. It reports a receipt under the expired key. The recipient's
// section is down after the revival. A promise of the first message, or of one that follows it, might never be kept, since no section has the first.
func TestNothingIsAcceptedOnAReceiptInDoubt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		genuine, holds bool
		invented       uint64 // the number of a position that nobody has signed
	}{
		"forged":                      {},
		"genuine":                     {genuine: true},
		"forged, with a message held": {holds: true},
		"for an invented hash":        {invented: 1},
		"for one far ahead":           {invented: 1000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var s writer
			var messages []mail.Message
			w := newQuarantine(t, func(w *quarantine) {
				s = w.writer(0)
				if messages = s.write(1, 1); c.genuine {
					w.record(w.far, &s, messages)
				}
				claimed := s
				if c.invented > 0 {
					claimed.at = mail.Position{Number: c.invented, Hash: quorum.Hash{1}}
				}
				report := stream.Update{Stream: s.stream, Evidence: stream.Evidence{Attestation: w.attest(mail.Inbox, &claimed)}}
				if messages = append(messages, s.write(1, 1)...); c.holds {
					report.Messages = messages[1:]
				}
				_, _ = stream.Open(w.Network, w.home[seats-1].store).Apply(&report, claimed.at)
			})
			w.renew()
			if w.pass = losing[*peer.Certified]; w.box(w.home[0], mail.Outbox, &s).Doubt != stream.Unconfirmed {
				t.Fatal("the root knows nothing of the receipt")
			}
			again, second := w.call(w.home[0], call.Send{Messages: messages[:1]}), w.call(w.home[0], call.Send{Messages: messages[1:]})
			if w.run(time.Minute); w.promised(again) || w.promised(second) {
				t.Fatal("a message is accepted on the word of an expired key")
			}
			w.pass = nil
			if w.run(30 * time.Second); w.outcome(again) != nil || w.outcome(second) != nil || w.recordedAt(w.far, &s) < 3 {
				t.Fatalf("the stream gets no more receipts: %v, %v", w.outcome(again), w.outcome(second))
			}
			w.pass = losing[*peer.Certified]
			third := w.call(w.home[0], call.Send{Messages: s.write(1, 1)})
			if w.run(time.Minute); !w.promised(third) {
				t.Fatalf("once the recipient's section has answered, the sender is told %v", w.events[third])
			}
		})
	}
}

// The forger has been given a whole window of the stream, and holds its last message behind the forged receipt.
// A call with other messages for the same numbers must not get in the way.
func TestAForgedReceiptStopsNoLongStream(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ count, size, perCall int }{
		"large":                   {count: 32, size: 60 << 10, perCall: 32},
		"in several calls":        {count: 32, size: 1, perCall: 5},
		"large, in several calls": {count: 32, size: 60 << 10, perCall: 5},
		"many":                    {count: mail.Window, size: 1, perCall: mail.Window},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var s writer
			var messages []mail.Message
			w := newQuarantine(t, func(w *quarantine) {
				s = w.writer(0)
				messages = s.write(c.count-1, c.size)
				claimed := s
				report := stream.Update{Stream: s.stream, Evidence: stream.Evidence{Attestation: w.attest(mail.Inbox, &claimed)}}
				report.Messages = s.write(1, c.size)
				messages = append(messages, report.Messages...)
				_, _ = stream.Open(w.Network, w.home[seats-1].store).Apply(&report, claimed.at)
			})
			w.renew()
			if w.pass = nil; w.box(w.home[0], mail.Outbox, &s).Released.Number == 0 {
				t.Fatal("the root knows nothing of the receipt")
			}
			rival := w.writer(0)
			w.call(w.home[0], call.Send{Messages: rival.write(5, 2)})
			var last call.ID
			for run := range slices.Chunk(messages, c.perCall) {
				last = w.call(w.home[0], call.Send{Messages: run})
			}
			if w.run(30 * time.Second); w.outcome(last) != nil || w.recordedAt(w.far, &s) < 3 {
				t.Errorf("the stream gets no receipt: %v", w.outcome(last))
			}
		})
	}
}

// The leader itself forges the receipt.
func TestAMemberVotesForAReceiptInDoubtOnlyAsUnconfirmedAndBeforeMail(t *testing.T) {
	t.Parallel()
	for _, unconfirmed := range []bool{true, false} {
		for held := range 2 {
			w := newClosing(t)
			w.seal()
			s, f := w.writer(1), attack.NewFacade(w.victim.store)
			s.write(1, 1)
			f.Add(&stream.Record{Summary: stream.Summary{Stream: w.item.Stream, Head: w.item.Position}}, w.item.Update)
			record := &stream.Record{Summary: stream.Summary{Stream: s.stream, Released: s.at, Doubt: doubtIf(unconfirmed)}}
			update := stream.Update{Evidence: stream.Evidence{Attestation: w.attest(mail.Inbox, &s)}}
			update.Messages = s.write(held, 1)
			record.Head = s.at
			f.Add(record, update)
			if votes := w.votesAfter(7*time.Hour, f, 1); votes != (unconfirmed && held > 0) {
				t.Errorf("unconfirmed %v, before %d messages, it votes: %v", unconfirmed, held, votes)
			}
		}
	}
}

// The leader has a doubt in place of the receipt that the member has. Another receipt could end that doubt too early.
func TestAMemberLetsAStateTakeBackOnlyAReceiptThatHasLapsed(t *testing.T) {
	t.Parallel()
	for _, off := range []time.Duration{0, 7 * time.Hour} {
		w := newClosing(t)
		s := w.writer(0)
		s.at = w.item.Position
		receipt := stream.Update{Stream: s.stream, Evidence: stream.Evidence{Attestation: w.attest(mail.Inbox, &s)}}
		for _, n := range w.holders {
			w.tell(n, w.leader.Key, &peer.Release{Update: receipt})
		}
		w.seal()
		f := attack.NewFacade(w.victim.store)
		f.Add(&stream.Record{Summary: stream.Summary{Stream: s.stream, Doubt: stream.Unconfirmed}}, stream.Update{})
		if votes := w.votesAfter(off, f, 1); votes != (off > 0) {
			t.Errorf("after %v it votes: %v", off, votes)
		}
	}
}

// The source holds a rival of each message of a forged chain, so each member asks about one after another.
// They have come down to different numbers when the answers stop. The forger falls silent, and the key is closed.
func TestAHandoverInTheMidstOfADenialEnds(t *testing.T) {
	t.Parallel()
	w := newQuarantine(t, func(w *quarantine) {
		rival := w.writer(0)
		w.record(w.far[seats-1:], &rival, rival.write(8, 2))
	})
	s, before := w.writer(0), w.status(w.far[0]).Ref
	w.call(w.home[0], call.Send{Messages: s.write(8, 1)})
	w.run(30 * time.Second)
	w.pass = func(_ *node, to quorum.PublicKey, m peer.Message) bool {
		denial, ok := m.(*peer.Disowned)
		return !ok || int(denial.Position.Number) > 2+slices.IndexFunc(w.far, func(n *node) bool { return n.Key == to })
	}
	w.run(time.Minute)
	stop(w.far[seats-1:])
	w.run(3 * time.Minute)
	w.pass = nil
	if w.run(10 * time.Minute); w.status(w.far[0]).Ref == before {
		t.Fatalf("the section is %v under the same key", w.status(w.far[0]).Stage)
	}
	w.expect("in the end", 8, true)
}

// Old disks have made a root without mail that has its receipt, and a forger has put a longer rival in its place. The source denies that.
func TestHearsayTakesThePlaceOfNoMailThatAMemberHasWitnessed(t *testing.T) {
	t.Parallel()
	for name, evicted := range map[string]bool{"it stays": false, "it is evicted": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, 1)
			home, far := w.nodes[:seats], w.nodes[seats:]
			w.run(10 * time.Second)
			stop(w.nodes)
			again, rival := w.writer(0), w.writer(0)
			update := stream.Update{Stream: again.stream, Messages: again.write(2, 1)}
			for _, n := range home {
				_, _ = stream.Open(w.Network, n.store).Apply(&update, mail.Position{}) // so that it knows each hash
			}
			s := w.heldByOne(home, far[0])
			w.record(far[seats-1:], &rival, rival.write(3, 2))
			w.run(7 * time.Hour)
			w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
				return unheard(far[0])(from, to, m) && !is[*peer.Recertified](m) && !is[*peer.Disowned](m)
			}
			for _, n := range w.nodes {
				if n != far[0] || !evicted {
					w.start(n)
				}
			}
			w.run(2 * time.Minute)
			if evicted {
				w.nodes = slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n == far[0] })
				w.reviveAll()
				w.run(5 * time.Minute)
				w.nodes = append(w.nodes, far[0])
				w.startUnder(far[0], s.stream.Owner(mail.Outbox).Prefix(1))
			} else {
				w.reviveAll()
			}
			if w.run(10 * time.Minute); !w.box(far[1], mail.Inbox, &s).Unverified {
				t.Fatal("the root does not have the rival")
			}
			w.pass = nil
			if w.run(10 * time.Minute); w.recordedAt(far[1:3], &s) < 2 {
				t.Errorf("%d members hold the mail", w.recordedAt(far[1:3], &s))
			}
		})
	}
}

// The forger shows its mail as certified. A member has the same as unverified when it starts to copy that, and drops it before the answer comes.
func TestMailThatIsDisownedDuringASyncDoesNotComeBackAsCertified(t *testing.T) {
	t.Parallel()
	var rival writer
	w := newQuarantine(t, func(w *quarantine) {
		rival = w.writer(0)
		w.record(w.far[seats-1:], &rival, rival.write(3, 2))
	})
	forger, denials, raced := w.far[seats-1], map[quorum.PublicKey][]frame{}, false
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		if is[*peer.Disowned](m) {
			denials[to] = append(denials[to], frame{from.Key, to, peer.Encode(m)})
			return false
		}
		if is[*peer.Fetch](m) && to == forger.Key && len(denials[from.Key]) > 0 {
			w.flying, denials[from.Key], raced = append(w.flying, denials[from.Key]...), nil, true
		}
		return true
	}
	s, other := w.writer(0), w.writer(1)
	w.call(w.home[0], call.Send{Messages: s.write(1, 1)})
	for i := 0; i < 40 || !raced && i < 400; i++ { // a sync in the background draws its member at random
		w.call(w.home[0], call.Send{Messages: other.write(1, 1)}) // so that there is something to fetch
		w.run(5 * time.Second)
		if slices.ContainsFunc(w.honest, func(n *node) bool { return w.box(n, mail.Inbox, &s).Witnessed() == rival.at }) {
			t.Fatal("a member takes the forged mail for certified")
		}
	}
	if !raced {
		t.Error("nobody has copied from the forger")
	}
}
