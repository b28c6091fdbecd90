package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/ticket"
	"github.com/lanternet/lanternet/quorum"
)

// redeal publishes other limits through a node. Earlier tickets stay good.
func redeal(t *testing.T, w *World, through *Node, limits ticket.Limits) {
	publish(w, through, func(terms *chain.Terms) {
		terms.Retires = w.Now().Add(limits.Lifetime)
		if err := ticket.Deal(terms, limits, w.dice.seed()); err != nil {
			t.Fatal(err)
		}
	})
	awaitRevision(w, time.Minute)
}

func TestAClaimThatTooFewSignCostsNoSlot(t *testing.T) {
	t.Parallel()
	limits := quick
	limits.Slots = 1
	for name, outdate := range map[string]func(*testing.T, *World){
		"it goes stale":    func(_ *testing.T, w *World) { w.Run(3 * (limits.DialBack + w.Network.Params.Skew)) },
		"a revision comes": func(t *testing.T, w *World) { redeal(t, w, w.anchors()[0], limits) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := ticketed(limits, Section{Prefix("*"), 7})
			n, deaf, claimed := w.Join(), true, false
			for _, anchor := range w.anchors()[2:] {
				newMole(w, anchor).swallow = func(from quorum.PublicKey, m peer.Message) bool {
					apply, ok := m.(*peer.Apply)
					claims := ok && apply.Claim != nil && from == n.Contact.Key
					claimed = claimed || claims
					return claims && deaf
				}
			}
			w.Await("a claim", 2*limits.DialBack, func() bool { return claimed })
			w.Run(time.Second)
			outdate(t, w)
			deaf = false
			awaitPlace(w, n, 2*(limits.DialBack+w.Network.Params.Skew))
			mustPass(w, t)
		})
	}
}

func TestARevisionSpreadsFromANodeThatWaitsForItsTicket(t *testing.T) {
	t.Parallel()
	w := ticketed(quick, Section{Prefix("0"), 7}, Section{Prefix("1"), 7})
	n := w.Join()
	w.Run(10 * time.Second)
	redeal(t, w, n, quick)
	awaitPlace(w, n, quick.DialBack+time.Minute)
	undialable := joinAt(w, "[2001:db8::1]:1") // so it does not even apply
	w.Run(10 * time.Second)
	redeal(t, w, undialable, quick)
	undialable.Crash()
	mustPass(w, t)
}

func TestANodeGetsItsTicketBackAtANewAddress(t *testing.T) {
	t.Parallel()
	w := ticketed(quick, Section{Prefix("0"), 7}, Section{Prefix("1"), 7})
	n := w.Join()
	at := awaitPlace(w, n, quick.DialBack+time.Minute)
	off := w.PowerOff(n)
	awaitEviction(w, at)
	n.Wipe()
	n.Move("198.51.100.1:1")
	off.Heal()
	if again := awaitPlace(w, n, time.Minute); !samePlace(at, again) {
		t.Errorf("it is %+v, and not %+v", again, at)
	}
	mustPass(w, t)
}

// The first nodes have no tickets at first, and then tickets for other places than their seats.
func TestANodeGetsItsSeatBackAtANewAddress(t *testing.T) {
	t.Parallel()
	for name, limits := range map[string]ticket.Limits{"without a ticket": ticket.DefaultLimits(), "with one": quick} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var sections []Section
			for i := range 8 {
				sections = append(sections, Section{Prefix(fmt.Sprintf("%03b", i)), 5})
			}
			w := ticketed(limits, sections...)
			w.Run(quick.DialBack + time.Minute)
			for i := range sections {
				n := w.ordinary(fmt.Sprintf("%03b", i))[0]
				at, _ := n.listing()
				off := w.PowerOff(n)
				n.Wipe()
				n.Move(fmt.Sprintf("198.51.100.%d:1", i+1))
				off.Heal()
				w.Run(time.Minute)
				if again, _ := n.listing(); again.Address != at.Address {
					t.Fatalf("it is %+v, and not %+v", again, at)
				}
			}
			mustPass(w, t)
		})
	}
}
