package rescue_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/checkpoint"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/atlas/atlastest"
	"github.com/lanternet/lanternet/internal/protocol/delivery/deliverytest"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/register"
	"github.com/lanternet/lanternet/internal/protocol/rescue"
	"github.com/lanternet/lanternet/internal/protocol/rescue/order"
	"github.com/lanternet/lanternet/internal/protocol/timer"
	"github.com/lanternet/lanternet/quorum"
)

// anchor is the network's only one. The section next to its own has lost the last three of its seven members.
type anchor struct {
	*deliverytest.Node
	rescue  *rescue.Rescue
	stopped *atlas.Section
}

func newAnchor(t *testing.T) *anchor {
	own, other := deliverytest.Sections(t, 7)
	a := &anchor{Node: own[0], stopped: other[0].Atlas.Own()}
	a.restart()
	return a
}

func (a *anchor) restart() {
	a.rescue = rescue.New(a.Env, a.Atlas, a.Trust, nil, nil, register.New(a.Env, a.Atlas))
}

// sinceExpiry sets the clock, counting from the expiry of the stopped section's key.
func (a *anchor) sinceExpiry(d time.Duration) { a.Env.Now = a.stopped.Expiry(a.Env.Net).Add(d) }

// order signs an order to found the section again, and returns the petition that its survivors would make.
func (a *anchor) order() *peer.Petition {
	n, key, absent := a.Env.Net, a.stopped, quorum.Seats(0).With(4).With(5).With(6)
	next := chain.Statement{
		Parent: key.Ref.ID, Kind: chain.Refound, Birth: timer.Later(a.Env.Now, key.Expiry(n)), Under: n.LatestID(),
		Children: []chain.Diff{chain.NewDiff(n, key.Roster, order.Survivors(key.Census, absent))},
	}
	terms := order.Terms{Key: *key.Key, Absent: absent, Issued: a.Env.Now, Next: &next}
	draft := checkpoint.Draft{Key: terms.Ref(n), Signatures: map[quorum.PublicKey][]byte{}}
	draft.Sign(n, a.Env.Anchor)
	signed, _ := draft.Checkpoint(n)
	interim, _ := next.Apply(n, key.Key)
	return &peer.Petition{Entry: order.Entry{Terms: terms, Signed: signed}, Next: next, For: interim[0].Ref(n)}
}

// signs reports whether the anchor grants a petition from some seat.
func (a *anchor) signs(seat int, p *peer.Petition) bool {
	a.rescue.Petition(a.stopped.Roster[seat], p)
	return len(atlastest.All[*peer.AnchorVote](a.Run(0))) > 0
}

func TestAnAnchorSignsOnlyForWhatTheOperatorsOrdered(t *testing.T) {
	a := newAnchor(t)
	a.sinceExpiry(time.Hour)
	other := a.order()
	a.sinceExpiry(2 * time.Hour)
	for name, change := range map[string]func(*peer.Petition){
		"an unsigned order": func(p *peer.Petition) { p.Entry.Signed.Certificate = quorum.Certificate{} },
		"another successor": func(p *peer.Petition) { p.Next, p.For = other.Next, other.For },
		"another key":       func(p *peer.Petition) { p.For = other.For },
	} {
		p := a.order()
		change(p)
		if a.signs(0, p) {
			t.Errorf("the anchor signed for %s", name)
		}
	}
	if !a.signs(0, a.order()) {
		t.Error("the anchor did not sign for what was ordered")
	}
}

func TestAnAnchorSignsForOneSuccessorUntilItsOrderEnds(t *testing.T) {
	a := newAnchor(t)
	a.sinceExpiry(time.Hour)
	first := a.order()
	a.signs(0, first)
	a.restart()
	a.sinceExpiry(2 * time.Hour)
	rival := a.order()
	if a.signs(0, rival) || !a.signs(1, first) {
		t.Error("after a restart the anchor does not keep to its vote")
	}
	a.Env.Now = first.Entry.Until(a.Env.Net)
	if !a.signs(0, rival) {
		t.Error("a vote binds the anchor after its order has ended")
	}
}

func TestAnEarlyRefoundingNeedsTheExpiryAndAQuorumOfSurvivors(t *testing.T) {
	a := newAnchor(t)
	p := a.order()
	for seat := range 4 {
		if a.signs(seat, p) {
			t.Fatal("the anchor signed while the key was live")
		}
	}
	a.sinceExpiry(time.Hour)
	for _, seat := range []int{0, 0, 6, 1} { // Seat 6 is absent.
		if a.signs(seat, p) {
			t.Fatal("the anchor signed for at most two of the four survivors")
		}
	}
	if !a.signs(2, p) {
		t.Error("the anchor did not sign for three of the four survivors")
	}
}
