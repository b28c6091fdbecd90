package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/genesis"
	"github.com/lanternet/lanternet/internal/lab/attack"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/table"
	"github.com/lanternet/lanternet/quorum"
)

// leapLinks is how far the last section is behind on the first.
const leapLinks = 100

// leapNetwork is staleNetwork with three anchors, of which none is in either of those two sections.
func leapNetwork(t *testing.T) (w *network, stale, anchors []*node, far chain.Trusted) {
	w = newAlteredNetwork(t, 2, func(config *genesis.Config) {
		config.Links = leapLinks
		for i := range config.Nodes {
			config.Nodes[i].Anchor, config.Nodes[i].Stale = i >= seats && i < seats+3, i >= 3*seats
		}
	})
	key := w.genesis.Sections[0].Key
	return w, w.nodes[3*seats:], w.nodes[seats : seats+3], chain.Trusted{Key: key, Ref: key.Ref(w.Network)}
}

// tookIn fails unless each of some members has a key in its table, after taking in about so many links.
func (w *network) tookIn(members []*node, key chain.Trusted, links uint64) {
	w.Helper()
	for _, n := range members {
		if got := w.status(n).Counters.Links; got < links || got > links+table.MaxLinks || !w.reopen(n).Table.Holds(key.Entry()) {
			w.Errorf("%s took in %d links, or lacks the certificate", n.Endpoint, got)
		}
	}
}

// askLeap has a stranger ask a member of the first section for a leap, and returns the answers so far.
func (w *network) askLeap(member *node, stranger quorum.PublicKey) []*peer.Tell {
	former := w.genesis.Sections[0].Former()
	known := chain.Known{Scope: former.Prefix, Heads: []chain.Ref{former.Ref(w.Network)}}
	return only[*peer.Tell](w.tell(member, stranger, &peer.Ask{Address: member.Address, Known: known, Leap: true, Long: true}))
}

// walking has a stale section walk the first section's chain, whose members have already given up on the anchors.
func (w *network) walking() *network {
	w.wordless = true
	for _, i := range w.genesis.Sections[0].Nodes {
		w.askLeap(w.nodes[i], secret("stranger").Public())
		w.turn(w.nodes[i], core.Lost{Peer: w.nodes[0].Key})
	}
	return w
}

func TestLeap(t *testing.T) {
	t.Parallel()
	t.Run("NeedsMostAnchors", func(t *testing.T) {
		for down, links := range []uint64{1, 1, leapLinks, leapLinks} {
			w, stale, anchors, far := leapNetwork(t)
			w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
				return !is[*peer.Included](m) || !slices.Contains(anchors[:down], from)
			}
			w.deliver(0)
			w.tookIn(stale, far, links)
		}
	})
	t.Run("AnAnchorsWalkCostsItsSectionNone", func(t *testing.T) {
		w := newAlteredNetwork(t, 2, func(config *genesis.Config) {
			config.Links = leapLinks
			for i := range config.Nodes {
				config.Nodes[i].Anchor, config.Nodes[i].Stale = i == seats || i == seats+1 || i == 3*seats, i >= 3*seats
			}
		})
		key := w.genesis.Sections[0].Key
		w.call(w.nodes[3*seats], call.Prove{Address: key.Prefix.First(), Table: true, Start: true})
		w.run(2 * time.Second)
		w.tookIn(w.nodes[3*seats+1:], chain.Trusted{Key: key, Ref: key.Ref(w.Network)}, 1)
	})
	t.Run("NeedsATrail", func(t *testing.T) {
		w, stale, _, far := leapNetwork(t)
		leaps := 0
		w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
			answer, ok := m.(*peer.Answer)
			if !ok || !among(stale, to) {
				return true
			}
			if tell, ok := peer.DecodeAs[*peer.Tell](answer.Body); ok && tell.Leap != nil {
				leaps, answer.Trail = leaps+1, nil
				return true
			}
			return false
		}
		w.call(stale[0], call.Prove{Address: far.Prefix.First(), Table: true, Start: true})
		if w.run(2 * time.Second); leaps == 0 || w.reopen(stale[0]).Counts(far.Ref) {
			t.Errorf("it has taken one of %d leaps", leaps)
		}
	})
	t.Run("NobodyWaitsForAnchorsThatAreDown", func(t *testing.T) {
		w, _, anchors, _ := leapNetwork(t)
		member, stranger, links := w.nodes[0], secret("stranger").Public(), 0
		stop(anchors)
		w.pass = func(_ *node, to quorum.PublicKey, m peer.Message) bool {
			if tell, ok := m.(*peer.Tell); ok && to == stranger {
				links += len(tell.Links())
			}
			return true
		}
		w.askLeap(member, stranger)
		if w.turn(member, core.Lost{Peer: anchors[0].Key}, core.Lost{Peer: anchors[1].Key}); links != leapLinks {
			t.Errorf("it has sent %d links, though it cannot reach most anchors", links)
		}
		if w.run(time.Minute); len(w.askLeap(member, stranger)) != 1 {
			t.Error("it waits for them again")
		}
		for _, anchor := range anchors {
			w.start(anchor)
		}
		w.run(time.Minute)
		w.askLeap(member, stranger)
		w.run(time.Second)
		if tells := w.askLeap(member, stranger); len(tells) != 1 || tells[0].Leap == nil {
			t.Error("it offers no leap once they are back")
		}
	})
	t.Run("TheAnchorsLoadDoesNotGrowWithTheAskers", func(t *testing.T) {
		w, _, anchors, _ := leapNetwork(t)
		questions, leaps, roots := 0, 0, map[quorum.Signature]bool{}
		w.pass = func(_ *node, to quorum.PublicKey, m peer.Message) bool {
			switch m := m.(type) {
			case *peer.AskInclusion:
				questions++
			case *peer.Included:
				roots[m.Inclusion.Signature] = true
			case *peer.Tell:
				if m.Leap != nil && !among(w.nodes, to) && m.Leap.Inclusions[0].Current(w.Network, w.now) {
					leaps++
				}
			}
			return true
		}
		const askers, spell = 360, 12 * time.Minute
		for i := range askers {
			w.askLeap(w.nodes[i%seats], secret("stranger", i).Public())
			w.run(spell / askers)
		}
		if most := len(anchors) * int(spell/(2*time.Minute)); leaps != askers || questions > most || len(roots) > most {
			t.Errorf("%d leaps took %d questions and %d signatures", leaps, questions, len(roots))
		}
	})
	t.Run("AFellowCannotPlantARoot", func(t *testing.T) {
		w, _, _, far := leapNetwork(t)
		member, stranger := w.nodes[0], secret("stranger").Public()
		w.askLeap(member, stranger)
		w.run(time.Second)
		planted := w.askLeap(member, stranger)[0].Leap.Inclusions
		for i := range planted {
			planted[i].Time = w.now
		}
		w.tell(member, w.nodes[1].Key, &peer.Inclusions{For: far.Ref, Inclusions: planted})
		for _, inclusion := range w.askLeap(member, stranger)[0].Leap.Inclusions {
			if !inclusion.Includes(w.Network, far.Ref) {
				t.Error("it passes on a false root")
			}
		}
	})
	t.Run("NoMemberFetchesTheLinksForAFellowThatWouldLeap", func(t *testing.T) {
		w, stale, _, far := leapNetwork(t)
		w.deliver(0)
		w.start(stale[0]) // It keeps the key, and forgets its leap.
		w.run(3 * time.Second)
		former := w.genesis.Sections[0].Former().Ref(w.Network)
		known := chain.Known{Scope: former.Prefix, Heads: []chain.Ref{former}}
		w.tell(stale[0], stale[1].Key, &peer.Ask{Address: far.Prefix.First(), Known: known, Leap: true, Forward: true})
		w.run(5 * time.Second)
		if _, leapt := w.reopen(stale[0]).Leapt(far.Ref); !leapt {
			t.Error("it has fetched the links")
		}
	})
	t.Run("AnAnchorWalks", func(t *testing.T) {
		const anchor = 3 * seats
		w := newAlteredNetwork(t, 2, func(config *genesis.Config) {
			config.Links = leapLinks
			config.Nodes[1].Anchor, config.Nodes[anchor].Anchor, config.Nodes[anchor].Stale = true, true, true
		})
		key := w.genesis.Sections[0].Key.Ref(w.Network)
		if got := w.status(w.nodes[anchor]).Counters.Links; got < leapLinks || !w.reopen(w.nodes[anchor]).Counts(key) {
			t.Fatalf("after its start it has taken in %d links, or lacks the key", got)
		}
		w.nodes[1].machine = nil
		w.askLeap(w.nodes[2], secret("stranger").Public())
		w.run(time.Second)
		if tells := w.askLeap(w.nodes[2], secret("stranger").Public()); len(tells) != 1 || tells[0].Leap == nil {
			t.Error("its word does not cover the links that it has walked")
		}
	})
}

// The section across from the first renews its entry for that one, which others have been asking about too.
func TestTheAnchorsWordSparesTheTrailsThatRenewTheTable(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 2)
	asker, across := w.nodes[seats], w.nodes[3*seats:]
	var word, trails int
	w.pass = func(_ *node, to quorum.PublicKey, m peer.Message) bool {
		tell, direct := m.(*peer.Tell)
		if answer, ok := m.(*peer.Answer); ok {
			if tell, ok = peer.DecodeAs[*peer.Tell](answer.Body); ok {
				tell.Proof.Trail = answer.Trail
			}
		}
		if (direct || tell != nil) && among(across, to) && tell.Key.Prefix.Contains(w.nodes[0].Address) {
			if trails += min(len(tell.Proof.Trail), 1); tell.Proof.Checkpoint != nil {
				word++
			}
		}
		return true
	}
	founded := w.genesis.Sections[0].Key
	renewed := func(n *node) bool {
		entry, _ := w.reopen(n).Table.At(w.nodes[0].Address)
		return entry.Generation > founded.Generation
	}
	for salt := uint64(1); !renewed(across[0]); salt++ {
		ask := &peer.Ask{Address: w.nodes[0].Address, Known: chain.Known{Scope: founded.Prefix}, Word: true}
		for _, n := range w.nodes[:seats] {
			w.send(asker.Key, n.Key, &peer.Packet{Cargo: peer.Cargo{Body: peer.Encode(ask)}, To: ask.Address, Salt: salt, Hops: 1})
		}
		if w.run(30 * time.Second); !founded.Live(w.Network, w.now) {
			t.Fatal("the entry has expired")
		}
	}
	if word < seats-1 || trails > 0 {
		t.Errorf("its members got the anchors' word %d times, and %d trails", word, trails)
	}
}

// The false branch has one link. Its parent is the key that the stale section holds, or the next, or lies half way.
func TestAFalseBranchIsReportedBeforeAndAfterALeap(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		after int // real links
		early bool
	}{{0, true}, {0, false}, {1, true}, {1, false}, {leapLinks / 2, true}, {leapLinks / 2, false}} {
		w, stale, _, far := leapNetwork(t)
		steps := w.genesis.Sections[0].Steps()
		steps = steps[len(steps)-leapLinks:]
		var links []chain.Link
		for _, step := range steps[:c.after] {
			links = append(links, step.Link)
		}
		holder, parent := secret("holder").Public(), &steps[c.after].Parent
		statement := chain.Statement{
			Parent: parent.ID(w.Network), Kind: chain.Change, Birth: w.now, Children: []chain.Diff{{Added: quorum.Roster{holder}}},
		}
		links = append(links, chain.Link{Statement: statement, Certificate: w.certify(w.genesis.Secrets(parent), statement.Digest(w.Network))})
		offer := func() {
			w.send(holder, stale[0].Key, attack.Deposit(chain.Contact{Key: holder}, 1, stale[0].Address, links)...)
			w.run(time.Second)
		}
		if c.early {
			offer()
		}
		w.deliver(0)
		if len(w.reopen(stale[0]).LeapStarts(far.Ref)) == 0 {
			t.Fatalf("%+v: the node has not leapt, so the test would prove nothing", c)
		}
		if !c.early {
			offer()
		}
		w.run(30 * time.Second)
		for _, n := range w.nodes[:seats] {
			if len(w.status(n).Forks) != 1 {
				t.Errorf("%+v: %s has no evidence of the fork", c, n.Endpoint)
			}
		}
		if w.reopen(stale[0]).Head(far.Prefix.First()).Ref != far.Ref {
			t.Errorf("%+v: the node has left the real branch", c)
		}
	}
}

// The anchor has asked on a full machine, where it waits for long, and the answer has come without a trail.
func TestAnAnchorThatLacksOnlyTrailsSoonAsksAgain(t *testing.T) {
	t.Parallel()
	w := newAlteredNetwork(t, 2, func(config *genesis.Config) {
		config.Links = leapLinks
		config.Nodes[0].Anchor, config.Nodes[3*seats].Anchor, config.Nodes[3*seats].Stale = false, true, true
	})
	anchor, far, answers := w.nodes[3*seats], w.status(w.nodes[0]).Ref, 0
	anchor.store = kv.NewMemory()
	if err := core.Settle(w.Network, anchor.store, w.genesis.Settled(3*seats)); err != nil {
		t.Fatal(err)
	}
	w.pass = func(_ *node, to quorum.PublicKey, m peer.Message) bool {
		return to != anchor.Key || !is[*peer.Answer](m)
	}
	w.start(anchor)
	w.runStrained(2*load.Busy, 10*time.Second, anchor)
	w.pass = func(_ *node, to quorum.PublicKey, m peer.Message) bool {
		if answer, ok := m.(*peer.Answer); ok && to == anchor.Key {
			answers, answer.Trail = answers+1, nil
		}
		return true
	}
	for end := w.now.Add(time.Minute); answers == 0 && w.now.Before(end); {
		w.runStrained(2*load.Busy, 100*time.Millisecond, anchor)
	}
	if w.pass = nil; answers == 0 || w.reopen(anchor).Counts(far) {
		t.Fatalf("after %d answers without a trail it has the key: %v", answers, answers > 0)
	}
	if w.runRelieved(4*time.Second, anchor); !w.reopen(anchor).Counts(far) {
		t.Error("it still lacks the key")
	}
}
