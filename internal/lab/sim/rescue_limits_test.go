package sim

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/rescue/order"
	"github.com/lanternet/lanternet/internal/protocol/rescue/survey"
	"github.com/lanternet/lanternet/quorum"
)

func smallStricken(t *testing.T) *stricken { return newStricken(t, Small(), 7, "00", "01", "10", "11") }

// victim returns a section that has at most one anchor.
func (s *stricken) victim() string {
	fit := func(key chain.Trusted) bool { return len(s.ordinary(key.Prefix.String())) >= 6 }
	return s.Sections()[slices.IndexFunc(s.Sections(), fit)].Prefix.String()
}

func (s *stricken) key(prefix string) chain.Trusted { return s.Section(Prefix(prefix).First()) }

// expire switches some nodes off until their key has expired, and on again.
func (s *stricken) expire(nodes ...*Node) {
	s.PowerOff(nodes...).For(11 * time.Minute)
	s.Run(11 * time.Minute)
	s.staysStopped(time.Minute)
}

// votes shows every anchor a petition for a link's child, and returns how many sign.
func (s *stricken) votes(entry order.Entry, parent chain.Trusted, link chain.Link) int {
	child := must(link.Apply(s.Network, parent.Key))[0].Ref(s.Network)
	petition := &peer.Petition{Entry: entry, Next: link.Statement, For: child}
	petition.Proof.Links = []chain.Link{link}
	return s.votesFor(parent.Roster[0], petition)
}

func (s *stricken) votesFor(from quorum.PublicKey, petition *peer.Petition) (count int) {
	for _, anchor := range slices.DeleteFunc(s.Nodes(), func(n *Node) bool { return !n.anchor || !n.Up() }) {
		anchor.disk.settled()
		effects, _ := anchor.compute([]core.Input{core.Frame{From: from, Data: peer.Encode(petition)}})
		for _, send := range effects.Sends {
			for _, m := range must(peer.Decode(send.Data)) {
				if vote, ok := m.(*peer.AnchorVote); ok && vote.For == petition.For.ID {
					count++
				}
			}
		}
	}
	return count
}

func (s *stricken) forge(key chain.Trusted, count int) (links []chain.Link) {
	s.enemy.forked = append(s.enemy.forked, key.Ref)
	for _, m := range falseRenewals(s.World, key, count) {
		links = append(links, m.(*peer.Linked).Link)
	}
	return links
}

func TestRescue(t *testing.T) {
	t.Parallel()
	attempt(t, "HealthyNetworkNeedsNone", func(t *testing.T) {
		s := smallStricken(t)
		s.ordinary(s.victim())[0].Crash()
		for range 20 {
			s.Run(7 * time.Second)
			s.order(nil)
		}
	})
	attempt(t, "LostMembersReturn", func(t *testing.T) {
		s := smallStricken(t)
		victim := s.victim()
		outage := s.PowerOff(s.ordinary(victim)[:4]...)
		s.staysStopped(11 * time.Minute)
		s.order(map[survey.Cause]int{survey.NoQuorum: 1}).Deliver()
		s.exchange(3 * time.Minute)
		outage.Heal()
		s.finish()
		s.Run(s.key(victim).HandInEnds(s.Network).Sub(s.Now()))
		s.exchange(Deadline)
		s.finish()
	})
	// The survivors were off while the others gave receipts, so only the lost members hold that mail.
	handIn := func(t *testing.T, read bool) {
		s := smallStricken(t)
		// If both ends have forgotten mail that was read, its sender is told of a rollback before more is accepted.
		s.streams = slices.DeleteFunc(s.streams, func(stream *Stream) bool { return read && stream.from == stream.to })
		victim := s.victim()
		lost := s.ordinary(victim)[:5]
		isLost := func(n *Node) bool { return slices.Contains(lost, n) }
		survivors := slices.DeleteFunc(s.ledger.members(s.key(victim).Key), isLost)
		away := s.Partition(survivors...)
		s.exchange(Deadline)
		for _, app := range s.apps {
			if read {
				done := false
				app.startReading(&reading{acknowledges: 1, done: func(error) { done = true }}, true)
				s.Await("the drain", time.Minute, func() bool { return done })
				s.Run(5 * time.Second)
			}
		}
		outage := s.PowerOff(lost...)
		s.Kill(survivors...).For(time.Minute)
		away.For(time.Minute)
		s.Run(11 * time.Minute)
		s.order(map[survey.Cause]int{survey.NoQuorum: 1}).Deliver()
		s.Await("a live key", 3*time.Minute, func() bool { return s.key(victim).Live(s.Network, s.Now()) })
		s.Run(time.Minute)
		if !slices.ContainsFunc(s.post.letters, func(l *letter) bool { return !s.holdings.recorded(l) }) {
			t.Fatal("the survivors lack no mail")
		}
		outage.Heal()
		s.Run(3 * time.Minute)
		s.exchange(Deadline)
		s.finish()
	}
	attempt(t, "LostMembersHandInMail", func(t *testing.T) { handIn(t, false) })
	attempt(t, "LostMembersHandInWhatWasRead", func(t *testing.T) { handIn(t, true) })
	attempt(t, "OneSurvivorAndNewcomers", func(t *testing.T) {
		s := smallStricken(t)
		victim := s.victim()
		s.JoinUnder(Prefix(victim))
		s.JoinUnder(Prefix(victim))
		s.Run(time.Minute)
		crashAll(s.ordinary(victim)[:6])
		s.staysStopped(11 * time.Minute)
		s.order(map[survey.Cause]int{survey.NoQuorum: 1}).Deliver()
		s.exchange(3 * time.Minute)
		s.finish()
	})
	attempt(t, "AllDisksAreOlderThanTheKey", func(t *testing.T) {
		s := smallStricken(t)
		victim := s.victim()
		members, before := s.ledger.members(s.key(victim).Key), s.key(victim).Ref
		for _, n := range members {
			n.Backup()
		}
		for _, app := range s.apps {
			app.startReading(&reading{acknowledges: 1, done: func(error) {}}, true) // so that the next root is new
		}
		s.Await("a renewal", 2*time.Minute, func() bool { return s.key(victim).Ref != before })
		s.Run(10 * time.Second)
		s.Kill(members...).For(time.Second)
		for _, n := range members {
			n.RollBack()
		}
		s.staysStopped(2 * time.Minute)
		s.order(map[survey.Cause]int{survey.StateLost: 1}).Deliver()
		s.exchange(11 * time.Minute)
		s.finish()
	})
	// Power fails everywhere when the first node has a link, and the others have yet to hear of it.
	for kind := chain.Change; kind <= chain.Absorb; kind++ {
		attempt(t, fmt.Sprint("DuringAHandover/", kind), func(t *testing.T) {
			s := newStricken(t, Small(), 5, "00", "01", "1")
			for i := 0; i < 5 && kind <= chain.Split; i++ {
				s.JoinUnder(Prefix("10"))
				s.JoinUnder(Prefix("11"))
			}
			for i := 0; i < 2 && kind > chain.Split; i++ {
				s.ordinary("00")[i].Leave()
			}
			made := func(link *chain.Link) bool { return link.Kind == kind }
			for end := s.now + time.Minute; !slices.ContainsFunc(s.ledger.links, made); s.Run(time.Millisecond) {
				if s.now > end || s.failed() {
					t.Fatal("no such link is made")
				}
			}
			s.send()
			s.expire(s.Nodes()...)
			s.Order().Deliver()
			s.exchange(3 * time.Minute)
			s.finish()
		})
	}
	// The anchors are cut off while the sections go on, so each holds only expired keys.
	attempt(t, "AllAnchorsWereAway", func(t *testing.T) {
		s := smallStricken(t)
		var outages []*Outage
		for _, anchor := range slices.DeleteFunc(s.Nodes(), func(n *Node) bool { return !n.anchor }) {
			outages = append(outages, s.PowerOff(anchor))
			s.Run(time.Minute)
		}
		s.Run(11 * time.Minute)
		for _, outage := range outages {
			outage.Heal()
		}
		s.Run(time.Minute)
		s.order(map[survey.Cause]int{survey.Untrusted: 4}).Deliver()
		s.Run(time.Minute)
		s.order(nil)
		s.finish()
	})
	// The operators are wrong: a quorum was only cut off, and has made keys of its own.
	attempt(t, "RivalBranchIsRefusedAndReported", func(t *testing.T) {
		s := smallStricken(t)
		victim := s.victim()
		hidden := s.ordinary(victim)[:5]
		for _, n := range hidden {
			n.hostile = true // so that the checks leave their branch out
		}
		for _, app := range s.apps {
			app.Away() // An application would reach both sides.
		}
		cut := s.Partition(hidden...)
		s.Run(11 * time.Minute)
		s.order(map[survey.Cause]int{survey.NoQuorum: 1}, hidden...).Deliver()
		s.Await("a live key", 3*time.Minute, func() bool { return s.key(victim).Live(s.Network, s.Now()) })
		cut.Heal()
		s.Run(2 * time.Minute)
		reports := 0
		for _, n := range slices.DeleteFunc(s.Nodes(), (*Node).Hostile) {
			status, _ := n.Status()
			reports += len(status.Forks)
			if !status.Stage.Ready() || s.failed() {
				t.Fatalf("%v is %s; the checks say %v", n, status.Stage, s.violation)
			}
		}
		if reports == 0 {
			t.Error("no node reports the rival branch")
		}
	})
	attempt(t, "FalseOrLapsedOrderDoesNothing", func(t *testing.T) {
		s := smallStricken(t)
		members := s.ordinary(s.victim())
		s.expire(members...)
		signed := s.order(map[survey.Cause]int{survey.Expired: 1})
		altered, short := signed.Entries[0], signed.Entries[0]
		altered.Absent = 1
		short.Signed.Certificate.Signers = 3
		short.Signed.Certificate.Signatures = short.Signed.Certificate.Signatures[:2]
		for _, entry := range []order.Entry{altered, short} {
			if (apis{w: s.World}).Rescue(context.Background(), members[0].Contact.API, []order.Entry{entry}) == nil {
				t.Error("a member took an entry that too few anchors have signed")
			}
		}
		s.Run(signed.Entries[0].Until(s.Network).Sub(s.Now()))
		if taken := signed.Deliver()[0].Taken; taken > 0 {
			t.Errorf("%d members took an order that had lapsed", taken)
		}
		s.staysStopped(time.Minute)
		// By now the key on which the members have agreed has expired too.
		s.order(map[survey.Cause]int{survey.Expired: 1}).Deliver()
		s.exchange(3 * time.Minute)
		s.finish()
	})
	attempt(t, "OldQuorumGetsNoVoteAgainstTheNamedSuccessor", func(t *testing.T) {
		for lost, cause := range map[int]survey.Cause{0: survey.Expired, 3: survey.NoQuorum} {
			s := smallStricken(t)
			victim := s.victim()
			older := s.key(victim)
			s.Await("a renewal", 2*time.Minute, func() bool { return s.key(victim).Ref != older.Ref })
			s.Run(10 * time.Second)
			members, last := s.ordinary(victim), s.key(victim)
			crashAll(members[:lost])
			s.expire(members[lost:]...)
			signed := s.order(map[survey.Cause]int{cause: 1})
			for _, key := range []chain.Trusted{older, last} {
				if votes := s.votes(signed.Entries[0], key, s.forge(key, 1)[0]); votes > 0 {
					t.Errorf("%d anchors signed for a false successor of %v", votes, key.Ref)
				}
			}
			signed.Deliver()
			s.exchange(3 * time.Minute)
			s.finish()
			if status, _ := s.nodes[slices.IndexFunc(s.nodes, (*Node).Anchor)].Status(); len(status.Forks) == 0 {
				t.Error("an anchor does not report the rival branch")
			}
		}
	})
	// The members wait for two dead ones, so the order cannot name their successor. Then all their secrets are stolen.
	attempt(t, "AnchorsSignForOneSuccessor", func(t *testing.T) {
		s := smallStricken(t)
		victim := s.victim()
		members, last := s.ordinary(victim), s.key(victim)
		crashAll(members[:2])
		s.Kill(members[2:]...).For(time.Second)
		s.staysStopped(11 * time.Minute)
		entry := s.order(map[survey.Cause]int{survey.Expired: 1}).Entries[0]
		s.Run(time.Second)
		fakes := s.forge(last, 3)
		fakes[2].Certificate.Signers, fakes[2].Certificate.Signatures = 15, fakes[2].Certificate.Signatures[:4]
		if votes := s.votes(entry, last, fakes[2]); votes > 0 {
			t.Errorf("%d anchors signed for a link that no quorum has", votes)
		}
		if votes := s.votes(entry, last, fakes[0]); votes != 4 {
			t.Errorf("%d anchors signed for the first link", votes)
		}
		second := s.order(map[survey.Cause]int{survey.Expired: 1}).Entries[0]
		if votes := s.votes(entry, last, fakes[1]) + s.votes(second, last, fakes[1]); votes > 0 {
			t.Errorf("anchors signed %d times for its rival", votes)
		}
	})
}
