package trust_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas/atlastest"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/trust"
	"github.com/lanternet/lanternet/quorum"
)

var stranger = quorum.PublicKey{9}

func TestAKeyThatIsHeldIsNotFetched(t *testing.T) {
	ours, theirs := siblings(t)
	ran := false
	ours[1].trust.Await(theirs[0].section(), theirs[0].key(), func() { ran = true })
	if all := ours[1].Flush(t); !ran || len(all) > 0 {
		t.Errorf("ran: %v, having sent %v", ran, all)
	}
}

func TestAllWhoWaitForAKeyShareOneQuestionAndAreNotFooled(t *testing.T) {
	ours, theirs := siblings(t)
	asker, hint := ours[1], theirs[3]
	for range 10 {
		asker.trust.Await(madeUp(hint.section()), hint.key(), func() { t.Error("a made-up key has had a verdict") })
	}
	asks, to := sent[*peer.Ask](t, asker)
	if !slices.Equal(to, []quorum.PublicKey{hint.key()}) {
		t.Fatalf("asked %v, and not just the node that named the key", to)
	}
	asker.trust.Tell(hint.key(), &peer.Tell{ID: asks[0].ID, Key: madeUp(hint.section())})
	if len(asker.Flush(t)) == 0 {
		t.Error("an answer without a proof has ended the fetch")
	}
}

func TestAPollEndsOnlyWithTheAnswerToItsOwnQuestion(t *testing.T) {
	ours, _ := siblings(t)
	asker, server, heard := ours[1], ours[2], 0
	asker.trust.Poll(asker.Atlas.Home(), func() { heard++ })
	asks, _ := sent[*peer.Ask](t, asker)
	server.trust.Server.Ask(asker.key(), asks[0])
	tells, _ := sent[*peer.Tell](t, server)
	unasked := *tells[0]
	unasked.ID++
	asker.trust.Tell(server.key(), &unasked)
	if heard != 0 {
		t.Error("took the answer to a question that it has not asked")
	}
	asker.trust.Tell(server.key(), tells[0])
	asker.trust.Tell(server.key(), tells[0])
	asker.Now = asker.Now.Add(time.Minute)
	if later := asker.Flush(t); heard != 1 || len(later) > 0 {
		t.Errorf("heard %d times, and went on to send %v", heard, later)
	}
}

func TestAVouchTakesAQuorum(t *testing.T) {
	for name, c := range map[string]struct {
		up                        int
		loseShares, made, jointly bool
	}{
		"one short of a quorum":          {up: quorumSeats - 1},
		"a quorum":                       {up: quorumSeats, made: true, jointly: true},
		"a quorum whose shares are lost": {up: quorumSeats, loseShares: true, made: true},
	} {
		t.Run(name, func(t *testing.T) {
			ours, theirs := siblings(t)
			vouchAmong(t, ours[:c.up], func(m peer.Message) bool {
				_, share := m.(*peer.VouchShare)
				return share && c.loseShares
			})
			for seat, m := range ours[:c.up] {
				vouch, made := m.Atlas.Vouch(theirs[0].section().ID)
				if made != c.made || made && vouch.Certificate.Joint != c.jointly {
					t.Errorf("seat %d holds %+v", seat, vouch)
				}
			}
		})
	}
}

func TestAMemberVouchesOnlyForATrustedKeyAndToAMember(t *testing.T) {
	ours, theirs := siblings(t)
	signer, neighbour := ours[1], theirs[0].section()
	for name, c := range map[string]struct {
		asker quorum.PublicKey
		key   chain.Ref
		votes int
	}{
		"a member":                    {ours[2].key(), neighbour, 1},
		"a member of another section": {theirs[2].key(), neighbour, 0},
		"a made-up key":               {ours[2].key(), madeUp(neighbour), 0},
	} {
		signer.trust.Vouches.AskVouch(c.asker, &peer.AskVouch{By: signer.section(), For: c.key})
		if votes, _ := sent[*peer.VouchVote](t, signer); len(votes) != c.votes {
			t.Errorf("%s: %d signatures, want %d", name, len(votes), c.votes)
		}
	}
}

// Two shares under one nonce would give the signer's secret away.
func TestANonceGivesOneShare(t *testing.T) {
	ours, theirs := siblings(t)
	gatherer, neighbour := ours[seats-1], theirs[0].section()
	var signers quorum.Seats
	var commitments []quorum.Commitment
	for seat, key := range gatherer.Atlas.Own().Roster {
		m := ours[slices.IndexFunc(ours, func(m member) bool { return m.key() == key })]
		m.trust.Vouches.AskVouch(gatherer.key(), &peer.AskVouch{By: m.section(), For: neighbour})
		votes, _ := sent[*peer.VouchVote](t, m)
		signers, commitments = signers.With(seat), append(commitments, *votes[0].Commitment)
	}
	plan, _ := gatherer.Net.NewPlan(signers, commitments)
	for _, want := range []int{1, 0} {
		ours[1].trust.Vouches.VouchPlan(gatherer.key(), &peer.VouchPlan{For: neighbour.ID, Plan: plan})
		if shares, _ := sent[*peer.VouchShare](t, ours[1]); len(shares) != want {
			t.Errorf("%d shares, want %d", len(shares), want)
		}
	}
}

func TestAMemberSignsNoTableEntryThatItHasNotWalkedTo(t *testing.T) {
	ours, theirs := siblings(t)
	signer := ours[1]
	invented, redated := theirs[0].Atlas.Own().Entry(), theirs[0].Atlas.Own().Entry()
	invented.Ref, redated.Birth = madeUp(invented.Ref), redated.Birth.Add(time.Second)
	for _, entry := range []chain.TableEntry{invented, redated} {
		ask := &peer.AskEntries{By: signer.section(), Entries: []chain.TableEntry{entry}}
		signer.trust.Table.AskEntries(ours[2].key(), ask)
		if votes, _ := sent[*peer.VouchVote](t, signer); len(votes) > 0 {
			t.Errorf("signed for %v", entry)
		}
	}
}

func TestOnlyAnAnchorSignsACheckpointAndOnlyForWhatItKnows(t *testing.T) {
	ours, theirs := siblings(t)
	anchor, key := ours[0], theirs[0].section()
	now, tooFar := anchor.Now, anchor.Net.Params.Skew+time.Second
	between := func(earliest, latest time.Time) peer.AskAnchor {
		return peer.AskAnchor{Bundle: &chain.Bundle{Earliest: earliest, Latest: latest}}
	}
	for name, c := range map[string]struct {
		asked member
		ask   peer.AskAnchor
		votes int
	}{
		"a live key":       {anchor, peer.AskAnchor{For: key}, 1},
		"no anchor":        {ours[1], peer.AskAnchor{For: key}, 0},
		"a made-up key":    {anchor, peer.AskAnchor{For: madeUp(key)}, 0},
		"right clocks":     {anchor, between(now, now), 1},
		"one clock behind": {anchor, between(now.Add(-tooFar), now), 0},
		"one clock ahead":  {anchor, between(now, now.Add(tooFar)), 0},
	} {
		c.asked.trust.Anchor.AskAnchor(ours[2].key(), &c.ask)
		if votes, _ := sent[*peer.AnchorVote](t, c.asked); len(votes) != c.votes {
			t.Errorf("%s: %d signatures, want %d", name, len(votes), c.votes)
		}
	}
}

func TestAStrangerIsNotSentHistory(t *testing.T) {
	ours, theirs := siblings(t)
	for asker, want := range map[quorum.PublicKey]int{ours[2].key(): 1, theirs[2].key(): 1, stranger: 0} {
		ours[1].trust.History.AskHistory(asker, &peer.AskHistory{Key: ours[1].section()})
		if pages, _ := sent[*peer.History](t, ours[1]); len(pages) != want {
			t.Errorf("%v got %d pages, want %d", asker, len(pages), want)
		}
	}
}

func TestAHolderOfHistoryIsNeededUntilAQuorumHoldsIt(t *testing.T) {
	ours, theirs := siblings(t)
	holder := ours[seats-1]
	hello := ours[0].trust.NewHello(false)
	for _, outsider := range theirs {
		holder.trust.Hello(outsider.key(), hello)
	}
	for i, m := range ours[:quorumSeats] {
		if !holder.trust.Needed() {
			t.Fatalf("not needed, though only %d members hold the history", i)
		}
		holder.trust.Hello(m.key(), hello)
		holder.trust.Hello(m.key(), hello)
	}
	if holder.trust.Needed() {
		t.Error("still needed")
	}
}

func TestEachMemberHasARankOfItsOwn(t *testing.T) {
	ours, theirs := siblings(t)
	roster := ours[0].Atlas.Own().Roster
	for _, node := range theirs {
		var ranks []int
		for _, key := range append(slices.Clone(roster), stranger) {
			ranks = append(ranks, trust.Rank(roster, key, node.key()))
		}
		slices.Sort(ranks[:seats])
		if !slices.Equal(ranks, []int{0, 1, 2, 3, 4, 5, 6, seats}) {
			t.Errorf("the members, and then a stranger, rank %v", ranks)
		}
	}
}

// Several members answer each question. If an answer about one key led to a question about it, and news of another came
// between, the questions would multiply without end.
func TestAnAttemptSeeksOneSecondTrailForEachKey(t *testing.T) {
	n := atlastest.Nodes(t, 2, seats)
	asker, far := newMember(n[1]), n[3*seats].Atlas.Own().Ref
	asker.trust.SeekSeconds(far, madeUp(far))
	once, _ := sent[*peer.Packet](t, asker)
	asker.trust.SeekSeconds(far, madeUp(far), far, madeUp(far), far)
	if packets, _ := sent[*peer.Packet](t, asker); len(once) == 0 || len(packets) != len(once) {
		t.Errorf("it has sent %d packets, where two keys take %d", len(packets), len(once))
	}
}

func TestOnlyTheCensusThatItsKeyNamesListsADistantSection(t *testing.T) {
	nodes := atlastest.Nodes(t, 2, seats)
	m, far := newMember(nodes[0]), nodes[len(nodes)-1].Atlas.Own()
	madeUp := &chain.Census{Members: m.Atlas.Own().Members}
	if listed := m.trust.ListCensus(&peer.Tell{Key: far.Ref, Census: madeUp}); len(listed) > 0 {
		t.Errorf("a relay has listed %d members of its choice", len(listed))
	}
	if listed := m.trust.ListCensus(&peer.Tell{Key: far.Ref, Census: far.Census}); len(listed) != seats {
		t.Errorf("the true census lists %d members", len(listed))
	}
}
