package trust_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas/atlastest"
	"github.com/lanternet/lanternet/internal/protocol/directory"
	"github.com/lanternet/lanternet/internal/protocol/leader"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/relay"
	"github.com/lanternet/lanternet/internal/protocol/trust"
	"github.com/lanternet/lanternet/quorum"
)

// A section has so many seats, and so many make a quorum.
const seats, quorumSeats = 7, 5

// member is a node that has no part above this package.
type member struct {
	atlastest.Node
	trust *trust.Trust
}

func newMember(n atlastest.Node) member {
	hops, moves := relay.New(n.Env, n.Atlas, leader.New(n.Env, n.Atlas)), directory.Open(n.Env, n.Atlas, nil)
	return member{n, trust.New(n.Env, n.Atlas, hops, moves, nil)}
}

// siblings returns the members of the two sections of a network. The first of ours is the one anchor.
func siblings(t *testing.T) (ours, theirs []member) {
	var all []member
	for _, n := range atlastest.Nodes(t, 1, seats) {
		all = append(all, newMember(n))
	}
	return all[:seats], all[seats:]
}

func (m member) key() quorum.PublicKey { return m.Self.Key }

func (m member) section() chain.Ref { return m.Atlas.Own().Ref }

// madeUp returns a reference to a successor of a key, which does not exist.
func madeUp(key chain.Ref) chain.Ref {
	return chain.Ref{Prefix: key.Prefix, Generation: key.Generation + 1, ID: quorum.Hash{1}}
}

// sent ends a member's turn, and returns the messages of one kind that it has sent, with their recipients.
func sent[M peer.Message](t *testing.T, from member) (messages []M, to []quorum.PublicKey) {
	t.Helper()
	for _, s := range from.Flush(t) {
		if m, ok := s.Message.(M); ok {
			messages, to = append(messages, m), append(to, s.To)
		}
	}
	return messages, to
}

// vouchAmong lets some members make their section's vouches for a minute, while all other nodes are silent.
func vouchAmong(t *testing.T, members []member, lose func(peer.Message) bool) {
	for _, m := range members {
		m.trust.Changed()
	}
	const step = 50 * time.Millisecond
	for range time.Minute / step {
		for _, from := range members {
			from.Now = from.Now.Add(step)
			for _, s := range from.Flush(t) {
				i := slices.IndexFunc(members, func(m member) bool { return m.key() == s.To })
				if i >= 0 && !lose(s.Message) {
					members[i].takeVouching(from.key(), s.Message)
				}
			}
		}
	}
}

func (m member) takeVouching(from quorum.PublicKey, message peer.Message) {
	switch message := message.(type) {
	case *peer.AskVouch:
		m.trust.Vouches.AskVouch(from, message)
	case *peer.VouchVote:
		m.trust.VouchVote(from, message)
	case *peer.VouchPlan:
		m.trust.Vouches.VouchPlan(from, message)
	case *peer.VouchShare:
		m.trust.Vouches.VouchShare(from, message)
	case *peer.Vouched:
		m.trust.Vouches.Vouched(from, message)
	}
}
