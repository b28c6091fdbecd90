package sim

import (
	"slices"
	"testing"
	"time"
)

// A message is accepted while its destination is cut off. Then a minority of the sender's section crashes, and the cut heals.
func TestAcceptedMailLeavesASectionThatHasLostAMinority(t *testing.T) {
	t.Parallel()
	script := func(crashes int, wait time.Duration, restart bool) func(*testing.T) {
		return func(t *testing.T) {
			sections := []Section{{Prefix("0"), 25}, {Prefix("1"), 25}}
			w := New(Setup{Seed: 1, Params: Full(), Sections: sections, Anchors: 1, Latency: 50 * time.Millisecond, Sync: 2 * time.Millisecond, untimed: true})
			s := w.NewApp(Prefix("0")).Open(w.NewApp(Prefix("1")))
			s.Send(1, 100)
			w.Run(15 * time.Second)
			cut := w.Partition(w.Members(s.to.Address)...)
			s.Send(1, 100)
			w.catch(t, "the acceptance", func() bool { return s.promised == 2 })
			w.Run(wait)
			// The leader, which has gathered the certificate, is among them.
			members := w.ordinary("0")
			leads := func(n *Node) bool { status, _ := n.Status(); return status.Leader == n.Contact.Key }
			members = append(slices.DeleteFunc(slices.Clone(members), func(n *Node) bool { return !leads(n) }), slices.DeleteFunc(members, leads)...)
			crashAll(members[:crashes])
			if restart {
				w.PowerOff(w.Members(s.from.Address)...).Heal()
			}
			cut.Heal()
			recorded := func() bool { return w.holdings.recorded(w.post.letters[1]) }
			if !w.runUntil(10*time.Minute, recorded) || w.failed() {
				t.Errorf("after ten minutes the accepted message has not arrived; the nodes are %v; the checks say %v", w.stages(), w.violation)
			}
		}
	}
	attempt(t, "control, eight crash", script(8, 0, false))
	attempt(t, "nine crash at once", script(9, 0, false))
	attempt(t, "control, nine crash after 20 s", script(9, 20*time.Second, false))
	attempt(t, "nine crash after 20 s, and the rest restart", script(9, 20*time.Second, true))
}

// The certificates that the members keep are under a key that has long expired when its section hands over.
func TestAcceptedMailArrivesAfterItsSectionIsRevived(t *testing.T) {
	t.Parallel()
	sections := []Section{{Prefix("0"), 7}, {Prefix("1"), 7}}
	w := New(Setup{Seed: 1, Params: Small(), Sections: sections, Anchors: 1, Latency: 50 * time.Millisecond, Sync: 2 * time.Millisecond, untimed: true})
	s := w.NewApp(Prefix("0")).Open(w.NewApp(Prefix("1")))
	s.Send(1, 100)
	w.Run(5 * time.Second)
	cut := w.Partition(w.Members(s.to.Address)...)
	s.Send(1, 100)
	w.catch(t, "the acceptance", func() bool { return s.promised == 2 })
	off := w.PowerOff(w.Nodes()...)
	w.Run(2 * w.Network.Params.Lifetime)
	cut.Heal()
	off.Heal()
	w.Run(time.Minute)
	w.Revive()
	if !w.runUntil(2*time.Minute, func() bool { return w.holdings.recorded(w.post.letters[1]) }) || w.failed() {
		t.Errorf("the accepted message has not arrived; the nodes are %v; the checks say %v", w.stages(), w.violation)
	}
}
