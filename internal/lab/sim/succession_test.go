package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// Every node and application in these tests is started with the founding file, and must learn the rest.

func threeAnchors() *World {
	setup := Setup{Seed: 1, Params: Small(), Anchors: 3, Latency: 50 * time.Millisecond, Sync: 2 * time.Millisecond, Resend: true}
	for _, prefix := range []string{"00", "01", "10", "11"} {
		setup.Sections = append(setup.Sections, Section{Prefix(prefix), 7})
	}
	w := New(setup)
	w.Run(3 * time.Second)
	return w
}

// draft signs the next revision. Unless it is changed, it lasts for a year, and retires the others at once.
func (w *World) draft(change func(*chain.Terms)) chain.Revision {
	r := chain.Revision{Terms: *w.Network.Latest()}
	r.Number, r.Expires, r.Retires = r.Number+1, w.Now().Add(chain.RevisionLifetime), w.Now()
	change(&r.Terms)
	r.Sign(w.Network, w.offline)
	return r
}

// publish hands the next revision to one node.
func publish(w *World, to *Node, change func(*chain.Terms)) {
	r := w.draft(change)
	w.Network = must(w.Network.Revise(&r))
	(&caller{host: w.fleet.clientHosts[0]}).call(to, call.Revise{Revisions: w.Network.Revisions()}, func(call.Event) {})
}

func awaitRevision(w *World, limit time.Duration) {
	w.Await("the revision to reach every node", limit, func() bool {
		return !slices.ContainsFunc(w.Nodes(), func(n *Node) bool {
			status, _ := n.Status()
			return status.Revision.ID(w.Network) != w.Network.LatestID()
		})
	})
}

// appoint gives some nodes anchors' keys, which takes a restart, and returns the change that names them.
func appoint(w *World, nodes ...*Node) func(*chain.Terms) {
	var anchors []chain.Anchor
	for _, n := range nodes {
		n.anchor, n.signer = true, quorum.NewSecret(w.dice.seed())
		w.Kill(n).Heal()
		anchors = append(anchors, chain.Anchor{Signer: n.signer.Public(), Contact: n.Contact})
	}
	return func(t *chain.Terms) { t.Anchors, t.Threshold = anchors, len(anchors)/2+1 }
}

// switchOff ends some anchors, one after another, so that no section loses its quorum.
func switchOff(w *World, anchors []chain.Anchor) {
	for _, anchor := range anchors {
		n := w.byKey[anchor.Key]
		n.anchor = false
		n.Crash()
		w.Run(time.Minute)
	}
}

func placed(n *Node) bool {
	status, _ := n.Status()
	return status.Stage.Ready()
}

// welcome demands that a new node joins, and that a new application gets a receipt.
func (w *World) welcome() {
	n, s := w.Join(), w.NewApp(Prefix("01")).Open(w.NewApp(Prefix("10")))
	s.Send(1, 100)
	w.Await("a new application's receipt", Deadline, func() bool { return s.Pending() == 0 })
	w.Await("a newcomer's place", time.Minute, func() bool { return placed(n) })
}

func TestAnchorsAreReplacedUnderLoadAndFaults(t *testing.T) {
	t.Parallel()
	w := threeAnchors()
	old := w.Network.Latest().Anchors
	w.Load(8, 5, 6*time.Minute)
	fresh := []*Node{w.Join(), w.Join(), w.Join()}
	replace := appoint(w, fresh...)
	w.Await("the new anchors' places", time.Minute, func() bool { return placed(fresh[0]) && placed(fresh[1]) && placed(fresh[2]) })

	// A whole section is cut off when the revision comes, and one node then goes back to a disk without it.
	forgetful := w.ordinary("00")[0]
	forgetful.Backup()
	cut := w.Partition(w.Members(Prefix("11").First())...)
	publish(w, w.ordinary("01")[0], replace)
	w.Run(20 * time.Second)
	cut.Heal()
	awaitRevision(w, Deadline)
	down := w.Kill(forgetful)
	forgetful.RollBack()
	down.Heal()
	awaitRevision(w, Deadline)

	switchOff(w, old)
	w.welcome()
	mustPass(w, t)
}

func TestAnchorsThatWereAllLostAreReplaced(t *testing.T) {
	t.Parallel()
	w := threeAnchors()
	switchOff(w, w.Network.Latest().Anchors)
	w.Run(w.Network.Params.Lifetime) // so that no checkpoint is left
	late := w.Join()
	if w.Run(time.Minute); placed(late) {
		t.Error("a node has joined without the anchors")
	}
	publish(w, w.ordinary("00")[0], appoint(w, w.ordinary("01")[0], w.ordinary("10")[0], w.ordinary("11")[0]))
	w.Await("the waiting node's place", 2*time.Minute, func() bool { return placed(late) })
	w.welcome()
	mustPass(w, t)
}

func TestARivalRevisionThatOneNodeIsShownIsReportedByAll(t *testing.T) {
	t.Parallel()
	w := threeAnchors()
	rival := w.draft(func(t *chain.Terms) { t.Admission = []byte("other") })
	w.rivals = append(w.rivals, must(w.Network.Revise(&rival)))
	publish(w, w.ordinary("00")[0], func(*chain.Terms) {})
	awaitRevision(w, Deadline)
	shown := w.ordinary("11")[0]
	(&caller{host: w.fleet.clientHosts[0]}).call(shown, call.Revise{Revisions: []chain.Revision{rival}}, func(call.Event) {})
	w.Run(Deadline)
	if status, _ := shown.Status(); len(status.RivalRevisions) != 1 {
		t.Fatal("the node that was shown the rival does not report it")
	}
	for _, other := range w.nodes {
		if status, _ := other.Status(); len(status.RivalRevisions) == 0 {
			t.Fatal("another node has not heard of the rival")
		}
	}
}

func TestARivalRevisionIsReportedAndFreezesNothing(t *testing.T) {
	t.Parallel()
	w := threeAnchors()
	w.Load(8, 5, 2*time.Minute)
	misled := w.Members(Prefix("11").First())
	cut, rival := w.Partition(misled...), w.draft(func(t *chain.Terms) { t.Admission = []byte("other") })
	w.rivals = append(w.rivals, must(w.Network.Revise(&rival)))
	for _, n := range misled {
		(&caller{host: w.fleet.clientHosts[0]}).call(n, call.Revise{Revisions: []chain.Revision{rival}}, func(call.Event) {})
	}
	publish(w, w.ordinary("00")[0], func(*chain.Terms) {})
	w.Run(20 * time.Second)
	cut.Heal()
	w.Run(Deadline)
	for _, n := range misled {
		if status, _ := n.Status(); status.Revision.ID(w.Network) != rival.ID(w.Network) || len(status.RivalRevisions) != 1 {
			t.Errorf("%v has not kept the revision that came first, and reported the other", n)
		}
	}
	publish(w, w.ordinary("00")[0], func(*chain.Terms) {})
	awaitRevision(w, Deadline)
	w.welcome()
	mustPass(w, t)
}

// A node that was evicted a moment ago has a live key, so nothing else keeps it out.
func TestNobodyJoinsUnderARevisionThatForbidsIt(t *testing.T) {
	t.Parallel()
	for name, forbid := range map[string]func(*chain.Terms){
		"expired":             func(t *chain.Terms) { t.Expires = t.Retires.Add(time.Minute) },
		"a later wire format": func(t *chain.Terms) { t.LeastWire = wire.Version + 1 },
	} {
		t.Run(name, func(t *testing.T) {
			w := threeAnchors()
			w.Load(8, 2, 4*time.Minute)
			for _, a := range w.apps {
				a.Connect(func(error) {}) // since no client can start under an expired file
			}
			w.Run(Deadline)
			n := w.ordinary("10")[0]
			publish(w, n, forbid)
			awaitRevision(w, Deadline)
			down := w.Kill(n)
			w.Run(time.Minute)
			down.Heal()
			if w.Run(2 * time.Minute); placed(n) {
				t.Error("a node has joined")
			}
			publish(w, w.ordinary("00")[0], func(t *chain.Terms) { t.LeastWire = wire.Version })
			w.Await("its place", 3*time.Minute, func() bool { return placed(n) })
			mustPass(w, t)
		})
	}
}

func TestANetworkIsRevivedAfterItsFileHasExpired(t *testing.T) {
	t.Parallel()
	w := threeAnchors()
	s := w.NewApp(Prefix("00")).Open(w.NewApp(Prefix("11")))
	s.Send(10, 100)
	w.Await("the receipts", Deadline, func() bool { return s.Pending() == 0 })
	off := w.PowerOff(w.Nodes()...)
	w.Run(2 * w.Network.Params.Lifetime)
	w.epoch = w.epoch.AddDate(0, 0, 400) // every clock moves on, without 35 million audits
	off.Heal()
	w.Run(time.Minute)
	w.Revive()
	if w.Run(time.Minute); slices.ContainsFunc(w.Nodes(), placed) {
		t.Error("the anchors of an expired revision have revived a section")
	}
	publish(w, w.nodes[0], func(*chain.Terms) {})
	awaitRevision(w, time.Minute)
	w.Revive()
	w.Run(5 * time.Second)
	w.welcome()
	mustPass(w, t)
}
