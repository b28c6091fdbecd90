package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/genesis"
	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// In these tests the first section asks to merge, and then cheats. Its sibling is the second.

func among(nodes []*node, key quorum.PublicKey) bool {
	return slices.ContainsFunc(nodes, func(n *node) bool { return n.Key == key })
}

// mustRest demands that a section makes few links in ten minutes.
func (w *network) mustRest(n *node) {
	w.Helper()
	before := w.status(n).Ref
	w.run(10 * time.Minute)
	if after := w.status(n).Ref; after.Generation > before.Generation+12 {
		w.Errorf("in ten minutes the section went from %v to %v", before, after)
	}
}

// accepted has the first section ask and its sibling accept, and then stops the first section's machines.
// It returns the means to have that section certify successors of its last key.
func (w *network) accepted() (yield func(after time.Duration) *peer.Linked, renewal *peer.Linked) {
	asker, sibling := w.nodes[:seats], w.nodes[seats:2*seats]
	w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
		return !among(asker, from.Key) || !is[*peer.Ballot](m)
	}
	status := w.status(asker[0])
	ask := w.link(asker[0], chain.Statement{Kind: chain.Ask, Birth: w.now, Children: []chain.Diff{chain.NewDiff(w.Network, status.Key.Roster, &status.Census)}})
	for _, n := range w.nodes {
		w.send(asker[0].Key, n.Key, ask)
	}
	if w.run(10 * time.Second); !w.status(sibling[0]).Key.Absorbs {
		w.Fatal("the sibling has not accepted, so the attack would prove nothing")
	}
	half := &chain.Half{Pledges: [2]quorum.Hash{w.status(asker[0]).Key.Pledge, w.status(sibling[0]).Key.Pledge}}
	yield = func(after time.Duration) *peer.Linked {
		return w.link(asker[0], chain.Statement{Kind: chain.Yield, Birth: w.now.Add(after), Half: half})
	}
	return yield, w.link(asker[0], chain.Statement{Birth: w.now})
}

func (w *network) show(nodes []*node, link *peer.Linked) {
	for _, n := range nodes {
		w.tell(n, w.nodes[0].Key, link)
	}
}

func stop(nodes []*node) {
	for _, n := range nodes {
		n.machine = nil
	}
}

func TestACapturedAskerThatYieldsTwiceCausesNoStormOfHandovers(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	yield, _ := w.accepted()
	first, second := yield(0), yield(time.Millisecond)
	stop(w.nodes[:seats])
	w.show(w.nodes[seats:seats+2], first)
	w.show(w.nodes[seats+2:], second)
	w.mustRest(w.nodes[seats])
}

// The asker shows its sibling a yield, and some others a renewal of the same key. Those can never accept the merged key.
// The rest can, whether the report of the fork reaches them before the yield or after it.
// This is beyond the assumptions, but the harm falls on honest sections.
func TestWhomACapturedAskerThatForksCutsOffFromItsSibling(t *testing.T) {
	t.Parallel()
	member := func(w *network) []*node { return w.nodes[seats : seats+1] }
	for name, c := range map[string]struct {
		misled                 func(w *network) []*node
		reportFirst, delivered bool
	}{
		"nobody":                  {func(*network) []*node { return nil }, false, true},
		"a member of the sibling": {member, false, true},
		"a member of the sibling, with the report first": {member, true, true},
		"the other sections":                             {func(w *network) []*node { return w.nodes[2*seats:] }, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, 2)
			sibling := w.nodes[seats : 2*seats]
			yield, renewal := w.accepted()
			link, key := yield(0), w.status(w.nodes[0]).Key
			stop(w.nodes[:seats])
			others, pass := w.nodes[2*seats:], w.pass
			if c.reportFirst {
				fork := &peer.Forked{Fork: chain.Fork{Key: key, Links: [2]chain.Link{link.Link, renewal.Link}}}
				for _, n := range others {
					w.tell(n, sibling[0].Key, fork)
				}
			}
			var reports []frame // which the other sections get a minute late
			w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
				if is[*peer.Forked](m) && among(others, to) {
					reports = append(reports, frame{from.Key, to, peer.Encode(m)})
					return false
				}
				return pass(from, to, m)
			}
			w.show(c.misled(w), renewal)
			w.show(sibling, link)
			w.run(time.Minute)
			w.pass, w.flying = pass, reports
			w.run(9 * time.Minute)
			for _, n := range sibling {
				status := w.status(n)
				if serves := status.Stage == call.Member && status.Ref.Prefix.Len() == 1; serves == slices.Contains(c.misled(w), n) {
					t.Errorf("%s is %s at %v", n.Endpoint, status.Stage, status.Ref)
				}
			}
			sender := application("sender", 2)
			s := writer{net: w.Network, secret: sender, stream: mail.Stream{Sender: sender.Public(), Recipient: mail.AddressOf(application("recipient", 1).Public())}}
			id := w.call(w.nodes[2*seats], call.Send{Messages: s.write(1, 1)})
			w.run(2 * time.Minute)
			if !c.delivered {
				knownbug.Expect(t, "K47", "no answer", w.outcome(id))
			} else if w.outcome(id) != nil {
				t.Errorf("a message from a third section to the sibling, now at %v, ends in %v", w.status(sibling[3]).Ref, w.outcome(id))
			}
		})
	}
}

// The other sections have taken the asker's renewal. The capture then ends, so nobody renews that key.
// If the only anchor is among those who took it, its operator must sign for the merged key.
func TestThoseWhomAForkedAskerCutOffAreHealedOnceItsKeyHasExpired(t *testing.T) {
	t.Parallel()
	for name, anchor := range map[string]int{"the anchor took the yield": seats, "the anchor took the renewal": 2 * seats} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newHastyNetwork(t, anchor)
			yield, renewal := w.accepted()
			link := yield(0)
			stop(w.nodes[:seats])
			w.show(w.nodes[2*seats:], renewal)
			w.show(w.nodes[seats:2*seats], link)
			w.run(w.Params.Lifetime - 2*time.Minute)
			if reach := w.reachSibling(); reach != 0 {
				t.Fatalf("%d sections reach the sibling while the false key is live", reach)
			}
			if w.run(3 * time.Minute); anchor != seats {
				if reach := w.reachSibling(); reach != 0 {
					t.Fatalf("%d sections reach the sibling with no checkpoint", reach)
				}
				key, signer := w.status(w.nodes[seats]).Ref, w.genesis.Anchor(w.nodes[anchor].Key)
				signed := w.certify([]*quorum.Secret{signer}, chain.CheckpointDigest(w.Network, key))
				for _, n := range w.nodes[seats : 2*seats] {
					w.call(n, call.Revive{Checkpoint: chain.Checkpoint{For: key, Under: w.LatestID(), Certificate: signed}})
				}
				w.run(time.Minute)
			}
			if reach := w.reachSibling(); reach != 2 {
				t.Errorf("only %d sections of two reach the sibling afterwards", reach)
			}
		})
	}
}

// A checkpoint deposes no live key, and neighbours follow one on its certificates. So the harm lasts for as long as the asker likes.
func TestAForkedAskerThatGoesOnRenewingKeepsItsSiblingCutOff(t *testing.T) {
	t.Parallel()
	w := newHastyNetwork(t, seats)
	yield, renewal := w.accepted()
	link, key := yield(0), w.status(w.nodes[0]).Key
	stop(w.nodes[:seats])
	w.show(w.nodes[2*seats:], renewal)
	w.show(w.nodes[seats:2*seats], link)
	var secrets []*quorum.Secret
	for _, member := range key.Roster {
		secrets = append(secrets, w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return n.Key == member })].secret)
	}
	for range 8 {
		w.run(w.Params.Renewal)
		next, _ := renewal.Apply(w.Network, &key)
		key = *next[0]
		statement := chain.Statement{Parent: key.ID(w.Network), Birth: chain.Millis(w.now)}
		renewal = &peer.Linked{Link: chain.Link{Statement: statement, Certificate: w.certify(secrets, statement.Digest(w.Network))}}
		w.show(w.nodes[2*seats:], renewal)
	}
	if reach := w.reachSibling(); reach != 0 {
		t.Errorf("%d sections reach the sibling, and docs/security.md says that none does", reach)
	}
	w.mustReportAFork(w.nodes[2*seats:])
}

// newHastyNetwork has four sections whose keys live for five minutes.
func newHastyNetwork(t *testing.T, anchor int) *network {
	return newAlteredNetwork(t, 2, func(c *genesis.Config) {
		c.Params.Renewal, c.Params.Lifetime, c.Params.Grace, c.Params.Skew = time.Minute, 5*time.Minute, 20*time.Second, 20*time.Second
		c.Nodes[0].Anchor, c.Nodes[anchor].Anchor = false, true
	})
}

// reachSibling returns how many of the third and fourth sections get a message to the second within 30 s.
func (w *network) reachSibling() int {
	var ids []call.ID
	for section := byte(2); section < 4; section++ {
		sender, recipient := application("sender", section), mail.AddressOf(application("recipient", 1).Public())
		s := w.writer(byte(w.calls))
		s.secret, s.stream.Sender, s.stream.Recipient = sender, sender.Public(), recipient
		ids = append(ids, w.call(w.nodes[section*seats], call.Send{Messages: s.write(1, 1)}))
	}
	w.run(30 * time.Second)
	return len(slices.DeleteFunc(ids, func(id call.ID) bool { return w.outcome(id) != nil }))
}

// The evidence of the fork reaches some nodes before either link does, so they accept neither on its certificate.
func TestThoseWhoHearOfTheAskersForkFirstStillReachItsSibling(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		from, to int // the nodes that are warned
		merges   bool
	}{
		"the other sections":                    {2 * seats, 4 * seats, true},
		"those and a member of the sibling":     {2*seats - 1, 4 * seats, true},
		"those and over a third of the sibling": {2*seats - seats/3 - 1, 4 * seats, false},
		"everybody":                             {seats, 4 * seats, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, 2)
			sibling := w.nodes[seats : 2*seats]
			yield, renewal := w.accepted()
			link := yield(0)
			evidence := &peer.Forked{Fork: chain.Fork{Key: w.status(w.nodes[0]).Key, Links: [2]chain.Link{renewal.Link, link.Link}}}
			stop(w.nodes[:seats])
			for _, n := range w.nodes[c.from:c.to] {
				w.tell(n, w.nodes[0].Key, evidence)
			}
			w.mustReportAFork(w.nodes[c.from:c.to])
			w.show(sibling, link)
			w.run(10 * time.Second)
			for _, n := range sibling {
				if status := w.status(n); status.Stage != call.Member || (status.Ref.Prefix.Len() == 1) != c.merges {
					t.Errorf("%s is %s at %v", n.Endpoint, status.Stage, status.Ref)
				}
			}
			for _, section := range []int{2, 3} {
				sender := application("sender", byte(section))
				s := writer{net: w.Network, secret: sender, stream: mail.Stream{Sender: sender.Public(), Recipient: mail.AddressOf(application("recipient", 1).Public())}}
				id := w.call(w.nodes[section*seats], call.Send{Messages: s.write(1, 1)})
				if w.run(30 * time.Second); w.outcome(id) != nil {
					t.Errorf("a message from section %d to the sibling ends in %v", section, w.outcome(id))
				}
			}
			w.mustReportAFork(w.nodes[seats:])
		})
	}
}

func (w *network) mustReportAFork(nodes []*node) {
	w.Helper()
	for _, n := range nodes {
		if forks := len(w.status(n).Forks); forks != 1 {
			w.Fatalf("%s reports %d forks", n.Endpoint, forks)
		}
	}
}
