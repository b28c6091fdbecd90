package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/peer"
)

// Ten of 30 give notice, and seven others crash during the handover, which is under a third. If the link
// lets all ten go and keeps the seven, 13 are left of 20, and the section never signs again.
func TestAHandoverDoesNotLetLeaversGoAndKeepTheDead(t *testing.T) {
	t.Parallel()
	// Some crash when they have given their Readies, and the rest when the leader has drafted the link and asks for the seal.
	script := func(ready, drafted int) func(*testing.T) {
		return func(t *testing.T) {
			w := New(Setup{Seed: 1, Params: Full(), Sections: []Section{{Prefix("*"), 30}}, Anchors: 1, Latency: 50 * time.Millisecond, Sync: 2 * time.Millisecond, Resend: true})
			s := w.NewApp(address.Prefix{}).Open(w.NewApp(address.Prefix{}))
			w.Run(15 * time.Second)
			leader := firstLeader(w, w.Section(address.Address{}), 0)
			others := w.ordinary("*", leader)
			leavers, early, late := others[:10], others[10:10+ready], others[17:17+drafted]
			crashed := 0
			overhear(w, leader, func(from *Node, m peer.Message) bool {
				if _, ok := m.(*peer.Ready); ok && slices.Contains(early, from) && from.Up() {
					crashed++
					w.After(0, from.Crash)
				}
				return true
			})
			for _, n := range late {
				overhear(w, n, func(_ *Node, m peer.Message) bool {
					_, closes := m.(*peer.Close)
					if closes {
						crashed++
						w.After(0, n.Crash)
					}
					return !closes
				})
			}
			for _, n := range leavers {
				n.Leave()
			}
			w.Run(2 * time.Minute)
			s.Send(1, 100)
			if w.Run(Deadline); crashed != ready+drafted || s.Pending() > 0 || slices.ContainsFunc(leavers, (*Node).Up) || w.failed() {
				t.Errorf("after %d crashes, %d messages have no receipt; the nodes are %v; the checks say %v", crashed, s.Pending(), w.stages(), w.violation)
			}
		}
	}
	attempt(t, "control", script(0, 0))
	attempt(t, "before the draft", script(7, 0))
	attempt(t, "after the draft", script(0, 7))
	attempt(t, "some before and some after", script(5, 2))
}

// sieve shows a test each message that comes to an honest node, and loses those that it does not pass.
type sieve struct {
	core.Machine
	w    *World
	pass func(from *Node, m peer.Message) bool
}

func (s *sieve) Step(now time.Time, in core.Input) {
	if frame, ok := in.(core.Frame); ok {
		messages, _ := peer.Decode(frame.Data)
		messages = slices.DeleteFunc(messages, func(m peer.Message) bool { return !s.pass(s.w.byKey[frame.From], m) })
		if len(messages) == 0 {
			return
		}
		frame.Data = peer.Encode(messages...)
		in = frame
	}
	s.Machine.Step(now, in)
}

func overhear(w *World, n *Node, pass func(from *Node, m peer.Message) bool) {
	n.machine = &sieve{n.machine, w, pass}
}
