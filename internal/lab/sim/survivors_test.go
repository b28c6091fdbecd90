package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/attack"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/clientcore"
)

// These scenarios take a section's quorum for good, at each point at which that matters. Its mail must stay readable.

func crashAll(nodes []*Node) {
	for _, n := range nodes {
		n.Crash()
	}
}

// catch runs in short steps until something holds, so as to act before the next frame arrives.
func (w *World) catch(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for end := w.now + 3*time.Minute; !holds(); w.Run(time.Millisecond) {
		if w.now > end || w.failed() {
			t.Fatalf("never saw %s: %v", what, w.violation)
		}
	}
}

func inStage(n *Node, stage call.Stage) bool {
	status, _ := n.Status()
	return status.Stage == stage
}

// yielded reports whether the newest key at the start of a prefix has a link, which only a yield leaves so.
func (w *World) yielded(prefix string) bool {
	_, linked := w.ledger.successor[w.Section(Prefix(prefix).First()).Ref.ID]
	return linked
}

// losses are the ways to lose a quorum. Each returns a stream of 50 delivered messages to that section.
var losses = map[string]func(*testing.T) (*World, *Stream){
	"twelve gone": func(*testing.T) (*World, *Stream) {
		w, s := sectionsOf25(1, 50, "0", "1", "0", "1")
		crashAll(w.ordinary("1")[:12])
		return w, s
	},
	"five left": func(*testing.T) (*World, *Stream) {
		w, s := sectionsOf25(2, 50, "0", "1", "0", "1")
		crashAll(w.ordinary("1")[:20])
		return w, s
	},
	"five of thirteen hold it": func(*testing.T) (*World, *Stream) {
		w, s := sectionsOf25(3, 0, "0", "1", "0", "1")
		members := w.ordinary("1")
		w.Partition(members[12:20]...)
		s.Send(50, 100)
		w.Await("the receipts", Deadline, func() bool { return s.Pending() == 0 })
		crashAll(members[:12])
		return w, s
	},
	"sealed": func(t *testing.T) (*World, *Stream) {
		w, s := sectionsOf25(4, 50, "0", "1", "0", "1")
		members := w.ordinary("1")
		members[20].Leave()
		w.catch(t, "the seal", func() bool {
			return !slices.ContainsFunc(members[12:20], func(n *Node) bool { return !inStage(n, call.Sealed) })
		})
		crashAll(members[:12])
		return w, s
	},
	"linked": func(t *testing.T) (*World, *Stream) {
		w, s := sectionsOf25(5, 50, "0", "1", "0", "1")
		members, old := w.ordinary("1"), w.Section(s.to.Address).Ref
		members[20].Leave()
		w.catch(t, "the link", func() bool { return w.Section(s.to.Address).Ref != old })
		// The member that made the link stays, and so the others learn of it.
		members = slices.DeleteFunc(members, func(n *Node) bool { status, _ := n.Status(); return status.Ref != old })
		crashAll(members[:12])
		return w, s
	},
	"split but not adopted": func(t *testing.T) (*World, *Stream) {
		w, s := sectionsOf25(6, 50, "0", "10", "0", "1")
		for i := range 44 {
			w.JoinUnder(Prefix("1").Child(i % 2))
		}
		w.catch(t, "the split", func() bool { return w.Section(s.to.Address).Prefix.Len() == 2 })
		// Its reserves go too, so that only the other half holds the mail, and so does the anchor, which every client would ask.
		crashAll(slices.DeleteFunc(w.Nodes(), func(n *Node) bool {
			status, _ := n.Status()
			return !n.anchor && !Prefix("10").Contains(status.Node.Address)
		}))
		w.Run(time.Second) // for the other half to learn of the link
		return w, s
	},
	"yielded to a sibling that died": func(t *testing.T) (*World, *Stream) {
		w, s := sectionsOf25(7, 50, "1", "0", "0", "1")
		for _, n := range w.ordinary("0")[:6] {
			n.Leave()
		}
		w.catch(t, "the yield", func() bool { return w.yielded("0") })
		crashAll(w.ordinary("1")[:12])
		return w, s
	},
}

// fates are what befalls the survivors afterwards.
var fates = map[string]func(*World, []*Node){
	"running":   func(w *World, _ []*Node) { w.Run(time.Minute) },
	"restarted": func(w *World, nodes []*Node) { w.Kill(nodes...).Heal() },
	"power cut": func(w *World, nodes []*Node) { w.PowerOff(nodes...).Heal() },
	"expired and power cut": func(w *World, nodes []*Node) {
		w.PowerOff(nodes...).For(w.Network.Params.Lifetime + time.Minute)
		w.Run(w.Network.Params.Lifetime + 2*time.Minute)
	},
}

// startAt gives an application a new client, which knows only the network file and one node.
func (a *App) startAt(entrance *Node) {
	from := caller{a.w.fleet.clientHost(), a.w.fabric.newPlace()}
	a.client = a.w.openApp(appConfig{secret: a.identity.Secret, from: from, entrances: []string{entrance.Contact.API}}).client
}

func TestSurvivorsServeTheirMail(t *testing.T) {
	t.Parallel()
	for lossName, lose := range losses {
		for fateName, befall := range fates {
			attempt(t, fmt.Sprint(lossName, ", ", fateName), func(t *testing.T) {
				w, s := lose(t)
				befall(w, w.Nodes())
				senders := w.Members(s.from.Address)
				s.to.startAt(senders[slices.IndexFunc(senders, (*Node).Up)])

				// A reader that does not salvage may get nothing, but must not be told that there is nothing.
				ended := false
				s.to.startReading(&reading{done: func(err error) {
					if ended = true; err == nil && s.Unread() > 0 {
						t.Errorf("a drain was complete with %d messages unread", s.Unread())
					}
				}}, true)
				if w.Run(time.Minute); !ended {
					t.Error("a drain never ended")
				}

				s.to.Salvage = true
				began := w.now
				mustBeReadable(t, w, s, 2*time.Minute)
				t.Logf("%d attested and %d salvaged, in %v; the nodes are %v", s.read, s.salvaged, w.now-began, w.stages())
			})
		}
	}
}

// Nodes name those that lie nearer, so a new client needs no node of the section to start from.
func TestASalvageFindsItsWayAcrossAnExpiredNetwork(t *testing.T) {
	t.Parallel()
	setup := Setup{Seed: 1, Params: Small(), Anchors: 1, Latency: 50 * time.Millisecond, Sync: 2 * time.Millisecond}
	for i := range 16 {
		setup.Sections = append(setup.Sections, Section{Prefix(fmt.Sprintf("%04b", i)), 5})
	}
	w := New(setup)
	s := w.NewApp(Prefix("0")).Open(w.NewApp(Prefix("1111")))
	s.Send(5, 100)
	w.Await("the receipts", Deadline, func() bool { return s.Pending() == 0 })
	fates["expired and power cut"](w, w.Nodes())
	s.to.startAt(w.ordinary("0000")[0])
	s.to.Salvage = true
	mustBeReadable(t, w, s, 2*time.Minute)
}

// It has more streams than a node lists at once, and one that takes several answers.
func TestALargeMailboxIsSalvagedWhole(t *testing.T) {
	t.Parallel()
	w := New(Setup{Seed: 1, Params: Small(), Anchors: 1, Sections: []Section{{Prefix("*"), 7}}, Latency: 50 * time.Millisecond})
	recipient := w.NewApp(Prefix("*"))
	for range 30 {
		sender := w.NewApp(Prefix("*"))
		for range 20 {
			sender.Open(recipient).Send(1, 100)
		}
		w.Run(time.Second)
	}
	recipient.incoming[0].Send(30, 60_000)
	w.Await("the receipts", Deadline, func() bool {
		return !slices.ContainsFunc(recipient.incoming, func(s *Stream) bool { return s.Pending() > 0 })
	})
	crashAll(w.ordinary("*")[:5])
	done := false
	recipient.startReading(&reading{salvage: true, done: func(error) { done = true }}, true)
	w.Await("the end of the drain", time.Minute, func() bool { return done })
	missing := slices.ContainsFunc(recipient.incoming, func(s *Stream) bool { return s.salvaged < s.sent() })
	if missing || w.failed() {
		t.Errorf("some mail is missing: %v; the checks say %v", missing, w.violation)
	}
}

func TestSalvagedMailIsAttestedOnceTheSectionIsBack(t *testing.T) {
	t.Parallel()
	w, s := sectionsOf25(1, 50, "0", "1", "0", "1")
	outage := w.Kill(w.ordinary("1")[:20]...)
	s.to.startReading(&reading{salvage: true, acknowledges: 1}, false)
	w.Await("the salvage", 2*time.Minute, func() bool { return s.salvaged == 50 })
	w.Run(time.Minute)
	if s.read > 0 {
		t.Fatal("five members attested mail, so the rest would prove nothing")
	}
	outage.Heal()
	w.Await("the same reader to have it attested", time.Minute, func() bool { return s.Unread() == 0 })
	mustRecover(t, w, s)
}

func TestAHostileThirdBringsAboutNoSalvage(t *testing.T) {
	t.Parallel()
	for _, kind := range []attack.Kind{attack.Silent, attack.Forge, attack.Equivocate, attack.SpoilLinks} {
		attempt(t, string(kind), func(t *testing.T) {
			w, s := sectionsOf25(1, 50, "0", "1", "0", "1")
			w.Attack(kind, w.ordinary("1")[:8]...)
			w.JoinUnder(Prefix("1")) // so that there is a handover to hold up
			s.to.Salvage = true
			s.to.Read(false, 3*time.Second)
			w.Run(2 * time.Minute)
			if s.salvaged > 0 || s.Unread() > 0 || w.failed() {
				t.Errorf("%d messages were salvaged and %d attested; the checks say %v", s.salvaged, s.read, w.violation)
			}
		})
	}
}

// drainOnce returns how long a drain takes, and how it ends.
func (a *App) drainOnce() (took time.Duration, verdict error) {
	began := a.w.now
	verdict = errors.New("it never ended")
	a.startReading(&reading{done: func(err error) { verdict, took = err, a.w.now-began }}, true)
	a.w.runUntil(time.Minute, func() bool { return took > 0 })
	return took, verdict
}

// A quorum is up but cut off from each other, each at its seal. None of them can know that no successor has taken mail since.
func TestSealedMembersCannotCompleteADrain(t *testing.T) {
	t.Parallel()
	w, s := sectionsOf25(4, 0, "0", "1", "0", "1")
	members := w.ordinary("1")
	members[20].Leave()
	w.catch(t, "the seal", func() bool {
		return !slices.ContainsFunc(members[:17], func(n *Node) bool { return !inStage(n, call.Sealed) })
	})
	for _, n := range members {
		w.Partition(n)
	}
	s.to.startAt(members[0])
	if _, err := s.to.drainOnce(); !errors.Is(err, clientcore.ErrIncomplete) {
		t.Errorf("the drain ended with: %v; the nodes are %v", err, w.stages())
	}
}

func TestAHostileThirdDoesNotHoldUpADrain(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*World, []*Node){
		"none":    func(*World, []*Node) {},
		"crashed": func(_ *World, third []*Node) { crashAll(third) },
		"silent":  func(w *World, third []*Node) { w.Attack(attack.Silent, third...) },
		"forging": func(w *World, third []*Node) { w.Attack(attack.Forge, third...) },
		"behind":  func(w *World, third []*Node) { w.Partition(third...) },
	} {
		attempt(t, name, func(t *testing.T) {
			w, s := sectionsOf25(1, 0, "0", "1", "0", "1")
			spoil(w, w.ordinary("1")[:8])
			s.Send(50, 100)
			w.Await("the receipts", Deadline, func() bool { return s.Pending() == 0 })
			took, err := s.to.drainOnce()
			if t.Log(took); err != nil || s.Unread() > 0 || took > 10*time.Second {
				t.Errorf("after %v and with %d unread, the drain ended with: %v", took, s.Unread(), err)
			}
		})
	}
}
