package sim

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/checkpoint"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// shortLived makes sections of six whose keys live for ten minutes.
func shortLived(seed uint64, anchors, links int, prefixes ...string) *World {
	setup := Setup{Seed: seed, Params: Small(), Anchors: anchors, Latency: 50 * time.Millisecond, Sync: 2 * time.Millisecond, Links: links, Resend: true}
	setup.Params.Renewal, setup.Params.Lifetime, setup.Params.Grace, setup.Params.Skew = 100*time.Second, 10*time.Minute, 15*time.Second, 5*time.Second
	setup.untimed = true
	for _, prefix := range prefixes {
		setup.Sections = append(setup.Sections, Section{Prefix(prefix), 6})
	}
	w := New(setup)
	w.Run(3 * time.Second)
	return w
}

// falseRenewals has the quorum of an expired key sign so many different successors.
func falseRenewals(w *World, key chain.Trusted, count int) (links []peer.Message) {
	for i := range count {
		link := chain.Link{Statement: chain.Statement{Parent: key.Ref.ID, Birth: chain.Millis(w.Now()), Roots: [2]quorum.Hash{{1, byte(i), byte(i >> 8)}}}}
		for seat, n := range w.ledger.members(key.Key) {
			link.Certificate.Signers = link.Certificate.Signers.With(seat)
			link.Certificate.Signatures = append(link.Certificate.Signatures, w.Network.Sign(n.secret, link.Digest(w.Network)))
		}
		links = append(links, &peer.Linked{Link: link})
	}
	return links
}

// After an outage, whoever kept the expired key of one section floods another, all of whose members are honest.
func TestFalseLinksOfAnotherSectionDoNotKeepASectionFromBeingRevived(t *testing.T) {
	t.Parallel()
	script := func(flooded bool) func(*testing.T) {
		return func(t *testing.T) {
			w := shortLived(1, 1, 1, "0", "1")
			victims, old := w.Members(Prefix("1").First()), w.Section(Prefix("0").First())
			forger, expired := w.ordinary("0")[0], w.Section(Prefix("1").First())
			w.Kill(w.Members(Prefix("0").First())...)
			w.Kill(victims...).For(2 * w.Network.Params.Lifetime)
			w.Run(2*w.Network.Params.Lifetime + 30*time.Second)
			forger.hostile = true
			forger.Start()
			forger.machine = inert{}
			fakes := falseRenewals(w, old, 1100)
			flood := func() {
				for _, n := range victims {
					for frame := range slices.Chunk(fakes, 100) {
						forger.send(core.Send{To: n.Contact, Data: peer.Encode(frame...)})
					}
				}
				w.Run(500 * time.Millisecond)
			}
			signed, tries := 0, 0
			for ; tries < 3 && signed == 0; tries++ {
				if flooded {
					flood()
				}
				signed = w.Revive()
			}
			w.Run(time.Minute)
			if w.Section(Prefix("1").First()).Ref == expired.Ref {
				t.Fatalf("in %d tries the operator could sign %d checkpoints; the nodes are %v; the checks say %v", tries, signed, w.stages(), w.violation)
			}
			for _, n := range victims {
				if !inStage(n, call.Member) || !w.rooted(n, Prefix("1")) || w.failed() {
					t.Errorf("%v does not serve, or lacks a link; the checks say %v", n, w.violation)
				}
			}
		}
	}
	attempt(t, "control", script(false))
	attempt(t, "a flood", script(true))
}

// The members' links are pushed out of their pools after the operator has read them, and before the checkpoint comes.
func TestALinkThatAFloodPushedOutIsNotLost(t *testing.T) {
	t.Parallel()
	w := shortLived(1, 1, 1, "0", "1")
	victims, old := w.Members(Prefix("1").First()), w.Section(Prefix("0").First())
	forger := w.ordinary("0")[0]
	w.Kill(w.Members(Prefix("0").First())...)
	w.Kill(victims...).For(2 * w.Network.Params.Lifetime)
	w.Run(2*w.Network.Params.Lifetime + 30*time.Second)
	forger.hostile = true
	forger.Start()
	forger.machine = inert{}
	fakes := falseRenewals(w, old, 1100)
	if w.Revive() == 0 { // whose calls have yet to arrive
		t.Fatal("the operator could sign nothing")
	}
	for _, n := range victims {
		for frame := range slices.Chunk(fakes, 100) {
			n.input(core.Frame{From: forger.Contact.Key, Data: peer.Encode(frame...)})
		}
	}
	w.Run(time.Minute)
	for _, n := range victims {
		if !inStage(n, call.Member) || !w.rooted(n, Prefix("1")) || w.failed() {
			t.Errorf("%v does not serve, or lacks a link; the nodes are %v; the checks say %v", n, w.stages(), w.violation)
		}
	}
}

// A section is switched off, and comes back so long before its key expires. Its mail must come by itself, or else after one checkpoint, however late that is.
func TestASectionThatReturnsAsItsKeyExpiresLosesNoMail(t *testing.T) {
	t.Parallel()
	for _, spare := range []time.Duration{60_000, 10_000, 5_000, 3_000, 2_000, 1_500, 1_000, 700, 500, 300, 0} {
		spare *= time.Millisecond
		attempt(t, fmt.Sprint(spare), func(t *testing.T) {
			w := shortLived(1, 1, 1, "00", "01", "10", "11")
			_, far := w.anchor()
			a, b := w.NewApp(far), w.NewApp(far.Sibling())
			out, in := a.Open(b), b.Open(a)
			in.Send(1, 100)
			out.Send(1, 100)
			w.Run(5 * time.Second)
			key := w.Section(far.First())
			off := w.PowerOff(w.Members(far.First())...)
			in.Send(1, 100)
			w.Run(key.Expiry(w.Network).Sub(w.Now()) - spare)
			off.Heal()
			out.Send(1, 100)
			arrived := func() bool { return in.Pending()+out.Pending() == 0 }
			began := w.now
			if w.runUntil(20*time.Minute, arrived) {
				t.Log("it healed by itself in", (w.now - began).Round(time.Second), w.violation)
				return
			}
			renewed := w.Section(far.First()).Ref != key.Ref
			for range 2 {
				w.Revive()
				w.Run(15 * time.Second)
			}
			if t.Log("it needed a checkpoint; it had renewed its key:", renewed); !w.runUntil(2*time.Minute, arrived) || w.failed() {
				t.Errorf("a checkpoint did not help; the nodes are %v; the checks say %v", w.stages(), w.violation)
			}
		})
	}
}

func anchorNodes(w *World) []*Node {
	return slices.DeleteFunc(slices.Clone(w.nodes), func(n *Node) bool { return !n.anchor })
}

// startsNewClient reports whether a client that has only the network file gets a receipt.
func startsNewClient(w *World) bool {
	s := w.NewApp(Prefix("01")).Open(w.NewApp(Prefix("10")))
	s.Send(1, 100)
	return w.runUntil(time.Minute, func() bool { return s.Pending() == 0 }) && !w.failed()
}

// Some of three anchors are away, and come back with the disks that they had, with old ones, or with none.
// If too few are left to sign, the operator may run `lanternet checkpoint` once, naming every node.
func TestAnchorsThatComeBackSignAgain(t *testing.T) {
	t.Parallel()
	for _, disk := range []string{"same", "old", "empty"} {
		for _, away := range []time.Duration{10 * time.Second, 25 * time.Minute} {
			for count := 1; count <= 3; count += 2 {
				attempt(t, fmt.Sprint(count, " for ", away, " with disk ", disk), func(t *testing.T) {
					var prefixes []string
					for i := range 16 {
						prefixes = append(prefixes, fmt.Sprintf("%04b", i))
					}
					w := shortLived(2, 3, 300, prefixes...)
					anchors := anchorNodes(w)[:count]
					for _, n := range anchors {
						n.Backup()
					}
					if disk == "old" {
						w.Run(12 * time.Minute)
					}
					off := w.Kill(anchors...)
					w.Run(away)
					for _, n := range anchors {
						switch disk {
						case "old":
							n.RollBack()
						case "empty":
							n.Wipe()
						}
					}
					off.Heal()
					back := func() bool { return !slices.ContainsFunc(anchors, func(n *Node) bool { return !placed(n) }) }
					runs := 0
					for ; !w.runUntil(3*time.Minute, back) && runs < 5; runs++ {
						w.Revive()
					}
					t.Log("runs of the command:", runs)
					if allowed := count / 2; runs > allowed || !back() || !startsNewClient(w) {
						t.Errorf("after %d runs of the command the anchors are back: %v; the checks say %v", runs, back(), w.violation)
					}
				})
			}
		}
	}
}

// reviveNear does what operating.md says for an anchor that was away: it names the anchor, its section and the neighbours of that.
func reviveNear(w *World, anchor *Node) {
	status, _ := anchor.Status()
	home := w.Section(status.Node.Address).Prefix
	reports, nodes := checkpoint.Reports{}, map[string]*Node{}
	var urls []string
	for _, n := range w.Nodes() {
		if s, _ := n.Status(); n == anchor || s.Ref.Prefix == home || s.Ref.Prefix.Neighbours(home) {
			reports[n.Contact.API], nodes[n.Contact.API], urls = s, n, append(urls, n.Contact.API)
		}
	}
	for _, draft := range must(reports.Agreed(urls)) {
		if err := draft.Sign(w.Network, anchor.signer); err != nil {
			panic(err)
		}
		signed, _ := draft.Checkpoint(w.Network)
		for _, url := range reports.Lagging(signed.For) {
			(&caller{host: w.fleet.clientHosts[0]}).call(nodes[url], call.Revive{Checkpoint: signed}, func(call.Event) {})
		}
	}
}

// The only anchor's store is corrupt, and its operator deletes it, and then runs `lanternet checkpoint` as operating.md says.
func TestTheOnlyAnchorComesBackFromAnEmptyDisk(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 6; seed++ {
		attempt(t, fmt.Sprint("seed ", seed), func(t *testing.T) {
			var prefixes []string
			for i := range 16 {
				prefixes = append(prefixes, fmt.Sprintf("%04b", i))
			}
			w := shortLived(seed, 1, 300, prefixes...)
			anchor := anchorNodes(w)[0]
			off := w.Kill(anchor)
			anchor.Wipe()
			w.Run(time.Minute)
			off.Heal()
			runs := 0
			for ; !w.runUntil(time.Minute, func() bool { return placed(anchor) }) && runs < 4; runs++ {
				status, _ := anchor.Status()
				t.Log("it is", status.Stage, "at", status.Node.Address.Prefix(4), "under", status.Ref)
				reviveNear(w, anchor)
			}
			if t.Log("runs of the command:", runs); !placed(anchor) || !startsNewClient(w) {
				t.Errorf("after %d runs of the command the anchor has a place: %v; the checks say %v", runs, placed(anchor), w.violation)
			}
		})
	}
}

// A section of a merge loses its power for seven hours just as it seals the key that is to yield. Its sibling stays up. When it
// is back it yields, and the operator signs a checkpoint for that, as docs/operating.md says. The control is off for one hour.
func TestASiblingAbsorbsAtOnceWhenACheckpointConfirmsTheYield(t *testing.T) {
	t.Parallel()
	script := func(off time.Duration) func(*testing.T) {
		return func(t *testing.T) {
			sections := []Section{{Prefix("0"), 7}, {Prefix("1"), 7}}
			w := New(Setup{Seed: 1, Params: Small(), Sections: sections, Anchors: 1, Latency: 50 * time.Millisecond, Sync: 2 * time.Millisecond, untimed: true})
			asker, absorber := "0", "1"
			if len(w.ordinary(asker)) < 7 {
				asker, absorber = absorber, asker // so that the anchor stays up
			}
			s := w.NewApp(Prefix(absorber)).Open(w.NewApp(Prefix(asker)))
			s.Send(1, 100)
			w.Drain()
			for _, n := range w.ordinary(asker)[:4] {
				n.Leave()
			}
			w.catch(t, "the seal before the yield", func() bool {
				return w.Section(s.from.Address).Absorbs && slices.ContainsFunc(w.Members(s.to.Address), func(n *Node) bool { return inStage(n, call.Sealed) })
			})
			outage := w.PowerOff(w.Members(s.to.Address)...)
			w.Run(off + 5*time.Minute)
			outage.Heal()
			w.Run(time.Minute)
			t.Log("checkpoints signed:", w.Revive())
			s.Send(1, 100)
			began := w.now
			w.runUntil(2*time.Hour, func() bool { return s.Pending() == 0 })
			if took := w.now - began; took > Deadline || w.failed() {
				t.Errorf("mail for the section took %v after the checkpoint; the checks say %v", took, w.violation)
			}
		}
	}
	attempt(t, "control", script(time.Hour))
	attempt(t, "the key has expired", script(7*time.Hour))
}

// A neighbour has checked a renewal, a flood has pushed it out of its pool, and the checkpoint comes to that node before any other.
// It rightly takes the key, whose link is then on no disk.
func TestACheckpointConfirmsAKeyWhoseLinkWasCheckedAndDropped(t *testing.T) {
	t.Parallel()
	w := shortLived(1, 1, 1, "0", "1")
	members, old, expired := w.Members(Prefix("1").First()), w.Section(Prefix("0").First()), w.Section(Prefix("1").First())
	forger, neighbour := w.ordinary("0")[0], w.ordinary("0")[1]
	w.Kill(w.Members(Prefix("0").First())...)
	w.Kill(members...).For(2 * w.Network.Params.Lifetime)
	w.Run(2*w.Network.Params.Lifetime + 30*time.Second)
	neighbour.Start()
	status, _ := members[0].Status()
	if status.Renewal == nil {
		t.Fatal("no renewal is agreed")
	}
	// It is shown the link as a member would be that is still voting.
	members[0].input(core.Frame{From: members[1].Contact.Key, Data: peer.Encode(&peer.LinkVote{Key: expired.Ref, Again: true})})
	w.Run(time.Second)
	w.Pause(members...)
	neighbour.input(core.Frame{From: forger.Contact.Key, Data: peer.Encode(&peer.Hello{Head: chain.Ref{Prefix: old.Prefix, Generation: old.Generation + 1100}})})
	w.Run(200 * time.Millisecond)
	var link *chain.Link
	for _, shown := range w.ledger.shown {
		if shown.Parent == expired.Ref.ID {
			link = shown
		}
	}
	// The pool spares the first link from each key, so a false one comes first.
	neighbour.input(core.Frame{From: forger.Contact.Key, Data: peer.Encode(falseRenewals(w, expired, 1)...)})
	neighbour.input(core.Frame{From: members[0].Contact.Key, Data: peer.Encode(&peer.Linked{Link: *link})})
	// One long false chain pushes out links, but leaves the marker of where the true one ended.
	var fakes []chain.Link
	for range 1100 {
		fakes = append(fakes, falseRenewals(w, old, 1)[0].(*peer.Linked).Link)
		child := must(fakes[len(fakes)-1].Apply(w.Network, old.Key))[0]
		old = chain.Trusted{Key: child, Ref: child.Ref(w.Network)}
	}
	for _, name := range slices.SortedFunc(maps.Keys(w.onlyNew.questions), func(a, b quorum.Hash) int { return bytes.Compare(a[:], b[:]) }) {
		for page := range slices.Chunk(fakes, chain.PageLinks) {
			if w.onlyNew.questions[name].asker == neighbour {
				tell := &peer.Tell{ID: binary.BigEndian.Uint64(name[:]), Proof: chain.Proof{Links: page}}
				neighbour.input(core.Frame{From: forger.Contact.Key, Data: peer.Encode(tell)})
			}
		}
	}
	draft := chain.Checkpoint{For: *status.Renewal, Under: w.Network.LatestID()}
	signer := w.byKey[w.Network.Latest().Anchors[0].Key].signer
	draft.Certificate.Signers = draft.Certificate.Signers.With(0)
	draft.Certificate.Signatures = []quorum.Signature{w.Network.Sign(signer, chain.CheckpointDigest(w.Network, draft.For))}
	(&caller{host: w.fleet.clientHosts[0]}).call(neighbour, call.Revive{Checkpoint: draft}, func(call.Event) {})
	w.Run(time.Second)
	v := w.archived(neighbour)
	if _, held := v.Successor(expired.Ref.ID); held || v.Head(Prefix("1").First()).Ref != draft.For || w.failed() {
		t.Errorf("it is at %v, and holds the link: %v; the checks say %v", v.Head(Prefix("1").First()).Ref, held, w.violation)
	}
}
