package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/genesis"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// mailingNetwork has four sections, of which the first has just sent mail to the last. The anchor is in the second.
func mailingNetwork(t *testing.T) (w *network, source, destination []*node) {
	w = newAlteredNetwork(t, 2, func(config *genesis.Config) {
		config.Nodes[0].Anchor, config.Nodes[seats].Anchor = false, true
		config.Params.MinSeats = seats - 2
	})
	return w.warm(), w.nodes[:seats], w.nodes[3*seats : 4*seats]
}

// changeKey has a section's last member leave, and returns the section's new key.
func (w *network) changeKey(section []*node) chain.Ref {
	w.Helper()
	old := w.status(section[0]).Ref
	w.turn(section[len(section)-1], core.Leave{})
	if w.run(10 * time.Second); w.status(section[0]).Ref == old {
		w.Fatal("no handover")
	}
	return w.status(section[0]).Ref
}

// asksFor reports whether a message is a question about a key, direct or routed.
func asksFor(m peer.Message, key chain.Ref) bool {
	ask, ok := m.(*peer.Ask)
	if packet, routed := m.(*peer.Packet); routed {
		ask, ok = peer.DecodeAs[*peer.Ask](packet.Body)
	}
	return ok && key.Prefix.Contains(ask.Address)
}

func TestAnchorsWord(t *testing.T) {
	t.Parallel()
	t.Run("MailUnderNewKeysWaitsForNoQuestion", func(t *testing.T) {
		t.Parallel()
		w, source, destination := mailingNetwork(t)
		ours, theirs := w.changeKey(source), w.changeKey(destination)
		w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
			if slices.Contains(source, from) && asksFor(m, theirs) || slices.Contains(destination, from) && asksFor(m, ours) {
				t.Error("a member has asked for the other end's key")
			}
			return true
		}
		s := w.writer(0)
		client := w.clientAt(mail.AddressOf(s.stream.Sender), false)
		send := w.call(source[0], call.Send{Messages: s.write(1, 1), Known: client.Known(theirs.Prefix)})
		if w.run(time.Second); w.outcome(send) != nil {
			t.Fatal(w.outcome(send))
		}
		// The client lacks its own section's new key too, so no trail could convince it.
		receipt := w.events[send][len(w.events[send])-1].(call.Delivered)
		if _, err := client.Add(w.now, &receipt.Proof); err != nil || len(receipt.Proof.Trail) > 0 {
			t.Errorf("the receipt's proof has %d vouches, and the verdict %v", len(receipt.Proof.Trail), err)
		}
		if err := receipt.Attestation.Verify(w.Network, client, w.now); err != nil {
			t.Error(err)
		}
	})
	t.Run("MailUnderNewKeysNeedsNoAnchor", func(t *testing.T) {
		t.Parallel()
		w, source, destination := mailingNetwork(t)
		w.wordless = true
		w.changeKey(source)
		w.changeKey(destination)
		s := w.writer(0)
		send := w.call(source[0], call.Send{Messages: s.write(1, 1)})
		if w.run(time.Second); w.outcome(send) != nil {
			t.Error(w.outcome(send))
		}
	})
	t.Run("IsNotAskedForByMembersThatTakeOver", func(t *testing.T) {
		t.Parallel()
		w, source, _ := mailingNetwork(t)
		askers, senders := map[*node]bool{}, map[*node]bool{}
		w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
			if slices.Contains(source, from) && is[*peer.AskInclusion](m) {
				askers[from] = true
			}
			if is[*peer.Certified](m) {
				senders[from] = true
			}
			return !is[*peer.Receipt](m) && !is[*peer.Included](m)
		}
		w.changeKey(source)
		s := w.writer(0)
		w.call(source[0], call.Send{Messages: s.write(1, 1)})
		if w.run(15 * time.Second); len(askers) >= len(senders) {
			t.Errorf("of %d members that have sent the certificate, %d have asked", len(senders), len(askers))
		}
	})
	t.Run("StaysRecentWhileMailFlows", func(t *testing.T) {
		t.Parallel()
		w, source, _ := mailingNetwork(t)
		var latest chain.Inclusion
		w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
			if shared, ok := m.(*peer.Inclusions); ok && slices.Contains(source, from) {
				latest = shared.Inclusions[0]
			}
			return true
		}
		w.changeKey(source)
		s := w.writer(0)
		for range 40 {
			w.call(source[0], call.Send{Messages: s.write(1, 1)})
			if w.run(5 * time.Second); !latest.Recent(w.Network, w.now) {
				t.Fatalf("the section's root is %v old", w.now.Sub(latest.Time))
			}
		}
	})
	// Former members keep a key's link, and ask the anchor for its root for as long as that signs any. They show the last
	// to a section that has missed both that key and the next.
	for name, after := range map[string]time.Duration{"CountsWithinTheGrace": time.Minute, "DoesNotCountAfterTheGrace": 2 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, source, destination := mailingNetwork(t)
			key, stranger := w.changeKey(source), secret("stranger").Public()
			var kept *peer.Certified
			w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
				certified, ok := m.(*peer.Certified)
				if ok && kept == nil {
					kept = certified
				}
				if included, ok := m.(*peer.Included); ok && to == stranger && included.Inclusion != nil {
					kept.Word.Inclusions = []chain.Inclusion{*included.Inclusion}
				}
				return !ok && (!slices.Contains(destination, from) || !asksFor(m, key))
			}
			s := w.writer(0)
			w.call(source[0], call.Send{Messages: s.write(1, 1)})
			if w.run(3 * time.Minute); kept == nil || kept.Word == nil {
				t.Fatal("the certificate came without the anchors' word")
			}
			w.turn(source[len(source)-2], core.Leave{})
			for w.status(source[0]).Ref == key || w.now.Before(w.status(source[0]).Key.Birth.Add(after)) {
				w.tell(w.nodes[seats], stranger, &peer.AskInclusion{For: key})
				w.run(time.Second)
			}
			replay := certified(stranger, 1, peer.Parcel{}, kept.Attestation)
			replay[1] = &peer.Certified{Token: 1, Attestation: kept.Attestation, Links: kept.Links, Word: kept.Word}
			w.tell(destination[0], stranger, replay...)
			if _, taken := w.reopen(destination[0]).Lookup(key.ID); taken != (after < w.Params.Grace) {
				t.Errorf("after %v it has taken the key: %v", after, taken)
			}
		})
	}
}

// No mail passes, so nothing else has a section ask the anchors.
func TestAnIdleSectionKeepsACheckpointForItsAnchor(t *testing.T) {
	t.Parallel()
	w := newAlteredNetwork(t, 1, func(config *genesis.Config) {
		config.Links, config.Nodes[seats].Anchor = 12, true
	})
	key := w.changeKey(w.nodes[:seats])
	if w.reopen(w.nodes[1]).CheckpointFor(key) == nil {
		t.Error("the anchor's peer has no checkpoint")
	}
}

func TestAnAnchorFetchesAKeyThatIsNotAnnounced(t *testing.T) {
	t.Parallel()
	w := newAlteredNetwork(t, 2, func(config *genesis.Config) { config.Params.Renewal = 5 * time.Minute })
	w.pass = dropping[*peer.Announce]()
	far := w.status(w.nodes[3*seats]).Ref
	w.run(w.Params.Renewal + 2*w.Params.Grace)
	if w.reopen(w.nodes[0]).Head(far.Prefix.First()).Generation <= far.Generation {
		t.Error("the anchor still holds the first key")
	}
}

// The members hold the last link of each distant section, with no trail, and their table has the key before that.
func TestAProofThatAMemberLacks(t *testing.T) {
	t.Parallel()
	t.Run("IsFetchedOnceForItsPeers", func(t *testing.T) {
		t.Parallel()
		w := newAgedNetwork(t, 2, 12, 3*seats+1)
		stale, source := w.nodes[3*seats+1], w.status(w.nodes[0]).Ref
		w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
			if from == stale && is[*peer.Packet](m) && asksFor(m, source) {
				t.Error("the peer has routed a question of its own")
			}
			return true
		}
		if !w.warm().reopen(stale).Counts(source) {
			t.Error("the peer lacks the key")
		}
	})
	t.Run("ComesOnceWithMail", func(t *testing.T) {
		t.Parallel()
		w := newAlteredNetwork(t, 2, func(config *genesis.Config) {
			config.Links, config.Nodes[0].Anchor, config.Nodes[seats].Anchor = 12, false, true
			config.Nodes[2].Stale, config.Nodes[3*seats+2].Stale = true, true
		})
		ours, theirs := w.status(w.nodes[0]).Ref, w.status(w.nodes[3*seats]).Ref
		source, destination, words := w.nodes[:seats], w.nodes[3*seats:], 0
		for _, n := range slices.Concat(source, destination) { // Other mail would have brought each its own checkpoint.
			w.call(n, call.Prove{Address: n.Address, Checkpoint: true, Start: true})
		}
		w.run(time.Second)
		w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
			if certified, ok := m.(*peer.Certified); ok && certified.Word != nil {
				words++
			}
			across := asksFor(m, ours) && among(destination, from.Key) || asksFor(m, theirs) && among(source, from.Key)
			if across && is[*peer.Packet](m) {
				t.Error("a member has routed a question")
			}
			return true
		}
		if w.warm(); words != 1 || !w.reopen(destination[2]).Counts(ours) || !w.reopen(source[2]).Counts(theirs) {
			t.Errorf("%d checkpoints have come, or a stale member lacks the key", words)
		}
	})
	for name, dark := range map[string]bool{"IsFetchedForAStaleClientsFirstAnswer": false, "HoldsThatAnswerOnlyBriefly": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newAgedNetwork(t, 2, 12)
			member, far := w.nodes[1], w.status(w.nodes[3*seats]).Ref
			if dark {
				stop(w.nodes[3*seats:])
			}
			client := w.clientAt(member.Address, true)
			id := w.call(member, call.Prove{Address: far.Prefix.First(), Known: client.Known(far.Prefix), Table: true, Start: true})
			w.run(2 * time.Second)
			proved := w.events[id][0].(call.Proved)
			if _, err := client.Add(w.now, &proved.Proof); err != nil || (proved.Key == far) == dark {
				t.Errorf("it proves key %v of %v, with the verdict %v", proved.Key, far, err)
			}
			if w.run(time.Minute); len(w.events[id]) != 1 {
				t.Errorf("it has answered %d times", len(w.events[id]))
			}
		})
	}
}

func TestAClientsQuestionWaitsForTheVouchForANeighboursKey(t *testing.T) {
	t.Parallel()
	w, source, _ := mailingNetwork(t)
	member, neighbour := source[2], w.nodes[2*seats:3*seats]
	var late []func()
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		if to == member.Key && is[*peer.Vouched](m) {
			late = append(late, func() { w.tell(member, from.Key, m) })
		}
		return to != member.Key || !is[*peer.Vouched](m) && !is[*peer.VouchVote](m)
	}
	key := w.changeKey(neighbour)
	client := w.clientAt(member.Address, false)
	id := w.call(member, call.Prove{Address: key.Prefix.First(), Known: client.Known(key.Prefix)})
	w.run(300 * time.Millisecond)
	late[0]()
	proved := w.events[id][0].(call.Proved)
	if _, err := client.Add(w.now, &proved.Proof); err != nil {
		t.Errorf("the first answer gets the verdict %v", err)
	}
}

// The answers that need a vouch for a new key wait at the leader.
func TestTheLeaderGathersTheVouchForANeighboursKey(t *testing.T) {
	t.Parallel()
	w, source, _ := mailingNetwork(t)
	var leader *node
	var gatherers []*node
	w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
		switch {
		case !slices.Contains(source, from):
		case is[*peer.Propose](m):
			leader = from
		case is[*peer.AskVouch](m) && !slices.Contains(gatherers, from):
			gatherers = append(gatherers, from)
		}
		return true
	}
	s := w.writer(0)
	w.call(source[1], call.Send{Messages: s.write(1, 1)})
	w.run(time.Second)
	w.changeKey(w.nodes[2*seats : 3*seats])
	if !slices.Equal(gatherers, []*node{leader}) {
		t.Errorf("%d members have gathered it, and not just the leader", len(gatherers))
	}
}
