package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/rescue/survey"
)

func (s *stricken) anchors() []*Node {
	return slices.DeleteFunc(s.Nodes(), func(n *Node) bool { return !n.anchor })
}

// The operators' word is true when they give it, but the key is still live then, and may yet get a successor.
func TestAnEarlyOrderForksNoKey(t *testing.T) {
	t.Parallel()
	// The absent return just before their key expires. Some clocks are fast, within the skew.
	for _, left := range []time.Duration{-3 * time.Second, 6 * time.Second, 8 * time.Second} {
		attempt(t, fmt.Sprint("TheAbsentReturnAtTheLastMoment/", left), func(t *testing.T) {
			s := smallStricken(t)
			victim := s.victim()
			members := s.ordinary(victim)
			outage := s.PowerOff(members[:3]...)
			s.staysStopped(2 * time.Minute)
			key, signed := s.key(victim), s.order(map[survey.Cause]int{survey.NoQuorum: 1})
			signed.Deliver()
			for _, n := range append(s.anchors(), members[3]) {
				n.Skew(4 * time.Second)
			}
			s.Run(key.Expiry(s.Network).Sub(s.Now()) - left)
			s.enemy.forked = append(s.enemy.forked, key.Ref) // A rival may be certified, but no node may accept one.
			outage.Heal()
			s.Run(left.Abs())
			entry := signed.Entries[0]
			interim := must(entry.Next.Apply(s.Network, key.Key))[0].Ref(s.Network)
			petition := &peer.Petition{Entry: entry, Next: *entry.Next, For: interim}
			if votes := s.votesFor(members[3].Contact.Key, petition); votes > 0 {
				t.Errorf("%d anchors found the section again on one survivor's word", votes)
			}
			if s.Run(2 * time.Minute); s.failed() {
				t.Fatal(s.violation)
			}
			s.Order().Deliver()
			s.exchange(3 * time.Minute)
			s.finish()
		})
	}
	// Five of seven could make a key without the two, so the two cannot vouch for the time after the drafting.
	attempt(t, "TooFewSurviveToVouch", func(t *testing.T) {
		s := smallStricken(t)
		victim := s.victim()
		crashAll(s.ordinary(victim)[:5])
		s.staysStopped(2 * time.Minute)
		key, early := s.key(victim), s.order(map[survey.Cause]int{survey.NoQuorum: 1})
		draft := early.Findings[0].Draft(s.Network, s.Now(), nil)
		for _, anchor := range s.anchors() {
			if err := draft.Sign(s.Network, anchor.signer); err != nil {
				t.Fatal(err)
			}
		}
		entry, _ := draft.Entry(s.Network)
		early.Entries = append(early.Entries, entry)
		early.Deliver()
		if s.staysStopped(s.Network.Params.Lifetime + 2*time.Minute); s.key(victim).Ref != key.Ref {
			t.Fatal("an order from before the expiry has refounded the section")
		}
		s.Order().Deliver()
		s.exchange(3 * time.Minute)
		s.finish()
	})
	attempt(t, "ADraftStartsAfreshOnceItsKeyHasExpired", func(t *testing.T) {
		s := smallStricken(t)
		crashAll(s.ordinary(s.victim())[:3])
		s.staysStopped(2 * time.Minute)
		draft := func(earlier *survey.Draft) *survey.Draft {
			return s.order(map[survey.Cause]int{survey.NoQuorum: 1}).Findings[0].Draft(s.Network, s.Now(), earlier)
		}
		early := draft(nil)
		if s.Run(time.Minute); draft(early) != early {
			t.Error("the next operator does not sign the same draft")
		}
		if s.Run(10 * time.Minute); draft(early).Terms.RefoundsEarly(s.Network) {
			t.Error("a second order would wait for the survivors as the first did")
		}
	})
	// The section heals and goes on unseen by the anchors. Its old members then keep their secrets, as they may.
	attempt(t, "AnOldQuorumUsesAnOrderThatHasDoneItsWork", func(t *testing.T) {
		s := smallStricken(t)
		victim := s.victim()
		members := s.ordinary(victim)
		crashAll(members[:2])
		s.Kill(members[2:]...).For(time.Second)
		s.staysStopped(time.Minute)
		key, signed := s.key(victim), s.order(map[survey.Cause]int{survey.Waiting: 1})
		var away []*Outage
		for _, anchor := range s.anchors() {
			if !key.Roster.Has(anchor.Contact.Key) {
				away = append(away, s.PowerOff(anchor))
				s.Run(time.Minute) // in which its section evicts it
			}
		}
		signed.Deliver()
		s.exchange(time.Minute)
		s.Run(11 * time.Minute)
		for _, outage := range away {
			outage.Heal()
		}
		s.Run(10 * time.Millisecond)
		if votes := s.votes(signed.Entries[0], key, s.forge(key, 1)[0]); votes > 0 {
			t.Errorf("%d anchors sign for a second successor", votes)
		}
	})
}
