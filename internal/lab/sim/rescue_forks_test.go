package sim

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/lab/attack"
	"github.com/lanternet/lanternet/internal/protocol/rescue/order"
	"github.com/lanternet/lanternet/internal/protocol/rescue/survey"
)

// lyingAPIs has some members change their answers to a survey.
type lyingAPIs struct {
	apis
	liars []*Node
	lie   func(order.Question, *order.Answer)
}

func (a lyingAPIs) Survey(ctx context.Context, api string, q order.Question) (order.Answer, error) {
	answer, err := a.apis.Survey(ctx, api, q)
	if i := slices.IndexFunc(a.liars, func(n *Node) bool { return n.Contact.API == api }); i >= 0 && err == nil {
		a.lie(q, &answer)
		answer.Signature = a.w.Network.Sign(a.liars[i].secret, answer.Digest(a.w.Network, q.Nonce))
	}
	return answer, err
}

// draftsDespite returns the terms that the operators are asked to sign while some members lie.
func (s *stricken) draftsDespite(liars []*Node, lie func(order.Question, *order.Answer)) (drafts []order.Terms) {
	anchor := s.nodes[slices.IndexFunc(s.nodes, (*Node).Anchor)]
	nodes := lyingAPIs{apis{w: s.World}, liars, lie}
	taken := must(survey.Take(s.t.Context(), s.Network, nodes, anchor.Contact.API))
	findings, _ := taken.Findings(s.t.Context(), s.Now())
	for _, finding := range findings {
		if finding.Rescuable() {
			drafts = append(drafts, finding.Draft(s.Network, s.Now(), nil).Terms)
		}
	}
	return drafts
}

// falseRefounding cuts a key down to some members, with the keys of the first revision's anchors.
// Those certify a refounding for good, also once they have been retired.
func (s *stricken) falseRefounding(key chain.Trusted, census *chain.Census) chain.Link {
	n := s.Network
	link := chain.Link{Statement: chain.Statement{
		Parent: key.Ref.ID, Kind: chain.Refound, Birth: key.Expiry(n), Under: n.First.ID(n),
		Children: []chain.Diff{chain.NewDiff(n, key.Roster, census)},
	}}
	link.Roots[0] = key.Root
	digest := chain.CheckpointDigest(n, must(link.Apply(n, key.Key))[0].Ref(n))
	for seat, signer := range n.First.Signers() {
		i := slices.IndexFunc(s.nodes, func(node *Node) bool { return node.anchor && node.signer.Public() == signer })
		link.Certificate.Signers = link.Certificate.Signers.With(seat)
		link.Certificate.Signatures = append(link.Certificate.Signatures, n.Sign(s.nodes[i].signer, digest))
	}
	return link
}

func TestRescueForksNoKey(t *testing.T) {
	t.Parallel()
	attempt(t, "OneLiarWithOldAnchorsKeys", func(t *testing.T) {
		s := smallStricken(t)
		key, members := s.key(s.victim()), s.ordinary(s.victim())
		liar, dead := members[0], members[1]
		dead.Crash()
		question := order.Question{Describe: &key.Ref}
		census := *must(apis{w: s.World}.Survey(t.Context(), liar.Contact.API, question)).Description.Census
		census.Members = slices.DeleteFunc(slices.Clone(census.Members), func(m chain.Node) bool {
			return m.Key != liar.Contact.Key && m.Key != dead.Contact.Key
		})
		link := s.falseRefounding(key, &census)
		interim := must(link.Apply(s.Network, key.Key))[0]
		forged := interim.Ref(s.Network)
		drafts := s.draftsDespite(members[:1], func(q order.Question, a *order.Answer) {
			a.Report.Key, a.Report.Missing = forged, 3
			if q.Describe != nil && *q.Describe == forged {
				steps := []chain.Step{{Parent: *key.Key, Link: link}}
				a.Description = &order.Description{Key: *interim, Census: &census, Steps: steps}
			}
		})
		for _, terms := range drafts {
			t.Errorf("the order would give a section that serves to a key of %d members", len(terms.Key.Roster))
		}
	})
	// The lost members' secrets and the hostile third's make a quorum. The liars are most of the survivors.
	attempt(t, "AThirdWithTheLostMembersSecrets", func(t *testing.T) {
		s := smallStricken(t)
		victim := s.victim()
		members := s.ordinary(victim)
		crashAll(members[:4])
		s.staysStopped(11 * time.Minute)
		link := s.forge(s.key(victim), 1)[0]
		drafts := s.draftsDespite(members[4:6], func(_ order.Question, a *order.Answer) {
			a.Report.Link, a.Report.Decided = &link, link.Digest(s.Network)
		})
		for _, terms := range drafts {
			if !terms.Refounds() {
				t.Errorf("the order would name the liars' link of kind %v", terms.Next.Kind)
			}
		}
	})
	attempt(t, "NoOrderGetsNoVote", func(t *testing.T) {
		s := smallStricken(t)
		victim := s.victim()
		crashAll(s.ordinary(victim)[:3])
		s.staysStopped(11 * time.Minute)
		key := s.key(victim)
		link, genuine := s.forge(key, 1)[0], s.order(map[survey.Cause]int{survey.NoQuorum: 1}).Entries[0]
		open := genuine
		open.Next = nil
		renamed := open
		renamed.Signed.For = open.Ref(s.Network)
		unsigned := renamed
		unsigned.Signed.Certificate = link.Certificate
		for i, entry := range []order.Entry{open, renamed, unsigned} {
			if votes := s.votes(entry, key, link); votes > 0 {
				t.Errorf("false entry %d got %d votes", i, votes)
			}
		}
	})
	// The operators are wrong, but the members are back before their key expires. The order stays in force.
	attempt(t, "AnOrderIsReplayedAfterTheSectionHasHealed", func(t *testing.T) {
		s := smallStricken(t)
		victim := s.victim()
		hidden := s.ordinary(victim)[:3]
		cut := s.Partition(hidden...)
		s.Run(2 * time.Minute)
		signed := s.order(map[survey.Cause]int{survey.NoQuorum: 1}, hidden...)
		signed.Deliver()
		cut.For(time.Minute)
		for range 20 {
			s.Run(time.Minute)
			signed.Deliver()
		}
		if s.exchange(Deadline); !s.key(victim).Refounded.IsZero() {
			t.Error("a section that had healed was founded again")
		}
		s.finish()
	})
	// Neither side of a partition has a quorum, and each gets an order that calls the other absent.
	attempt(t, "TwoOrdersNameOtherSurvivors", func(t *testing.T) {
		s := smallStricken(t)
		victim := s.victim()
		members := s.ordinary(victim)
		first := s.PowerOff(members[:3]...)
		s.staysStopped(11 * time.Minute)
		one := s.order(map[survey.Cause]int{survey.NoQuorum: 1})
		second := s.PowerOff(members[3:6]...)
		first.Heal()
		s.Run(time.Minute)
		other := s.order(map[survey.Cause]int{survey.NoQuorum: 1})
		// Together again, the members may certify a rival, which nodes must report. No node may accept two successors.
		s.enemy.forked = append(s.enemy.forked, s.key(victim).Ref)
		second.Heal()
		s.Run(time.Second)
		one.Deliver()
		other.Deliver()
		s.exchange(3 * time.Minute)
		signedTwice := func(f *chain.Fork) bool {
			return (f.Links[0].Kind == chain.Refound) == (f.Links[1].Kind == chain.Refound)
		}
		for _, n := range s.Nodes() {
			if status, _ := n.Status(); slices.ContainsFunc(status.Forks, signedTwice) {
				t.Errorf("%v has seen the anchors or the members sign for two successors", n)
			}
		}
		s.finish()
	})
	for _, kind := range []attack.Kind{attack.Equivocate, attack.Forge, attack.LieInSync} {
		attempt(t, "AHostileSurvivor/"+string(kind), func(t *testing.T) {
			s := smallStricken(t)
			members := s.ordinary(s.victim())
			s.Attack(kind, members[3])
			crashAll(members[:3])
			s.staysStopped(11 * time.Minute)
			s.Order().Deliver()
			s.exchange(3 * time.Minute)
			s.finish()
		})
	}
}
