package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/rescue/survey"
	"github.com/lanternet/lanternet/mail"
)

// Only the lost members hold some mail, and its senders wait for the receipts of later mail.
func TestARefoundedSectionGivesNoStreamUpWhileMailMayBeHandedIn(t *testing.T) {
	t.Parallel()
	s := smallStricken(t)
	victim := s.victim()
	lost := s.ordinary(victim)[:5]
	survivors := slices.DeleteFunc(s.ledger.members(s.key(victim).Key), func(n *Node) bool { return slices.Contains(lost, n) })
	away := s.Partition(survivors...)
	s.exchange(Deadline)
	outage := s.PowerOff(lost...)
	s.Kill(survivors...).For(time.Minute)
	away.For(time.Minute)
	s.Run(11 * time.Minute)
	s.order(map[survey.Cause]int{survey.NoQuorum: 1}).Deliver()
	s.Await("a live key", 3*time.Minute, func() bool { return s.key(victim).Live(s.Network, s.Now()) })
	s.post.attesters = nil // The survivors sign without that mail, as the order allows. The last checks still demand it.
	// A sender in that section would find its own outbox short, and rightly report that.
	fromVictim := func(stream *Stream) bool { return Prefix(victim).Contains(stream.name.Owner(mail.Outbox)) }
	s.streams = slices.DeleteFunc(s.streams, fromVictim)
	s.staysStopped(5 * time.Minute)
	outage.Heal()
	s.Await("all mail", 5*time.Minute, func() bool {
		return !slices.ContainsFunc(s.post.letters, func(l *letter) bool { return !s.holdings.recorded(l) })
	})
	s.exchange(Deadline)
	s.finish()
}
