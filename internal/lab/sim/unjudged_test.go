package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// A newcomer's ticket is under a revision of which some members have not heard. They must not take it on
// the others' word, so with over a third of them the newcomer waits. But no link may wait for it, and no mail.
func TestMembersThatCannotJudgeANewcomersTicketDoNotHoldUpALink(t *testing.T) {
	t.Parallel()
	const seats = 7
	for _, blind := range []int{2, 3} {
		attempt(t, fmt.Sprint(blind, " of ", seats), func(t *testing.T) {
			w := ticketed(quick, Section{Prefix("*"), seats})
			ordinary, deaf := w.ordinary("*"), true
			for _, n := range ordinary[:blind] {
				newMole(w, n).swallow = func(_ quorum.PublicKey, m peer.Message) bool {
					_, revised := m.(*peer.Revised)
					return revised && deaf
				}
				n.hostile = false
			}
			publish(w, w.anchors()[0], func(t *chain.Terms) { t.Retires = t.Expires })
			w.Load(2, 1, 10*time.Minute)
			newcomer := w.Join()
			w.Await("its ticket", quick.DialBack+time.Minute, func() bool { return !newcomer.admission().Expires.IsZero() })
			w.Run(5 * time.Minute) // in which both kinds of member lead
			if status, _ := ordinary[0].Status(); status.Revision.ID(w.Network) == w.Network.LatestID() {
				t.Fatal("every member knows the revision, so the test would prove nothing")
			}
			if enough := 3*blind < seats; placed(newcomer) != enough {
				t.Fatalf("the newcomer has a place: %v", placed(newcomer))
			}
			members := w.Members(address.Address{})
			leaver := members[slices.IndexFunc(members, func(n *Node) bool { return !n.anchor })]
			at, _ := leaver.listing()
			leaver.Leave()
			w.Await("a link that lets a member go", Deadline, func() bool { return !w.lists(at) })
			deaf = false
			awaitPlace(w, newcomer, 3*time.Minute)
			mustPass(w, t)
		})
	}
}
