package term_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/protocol/term"
	"github.com/lanternet/lanternet/internal/protocol/term/termtest"
	"github.com/lanternet/lanternet/quorum"
)

func TestAStandingSurvivesARestartButLeavingDoesNot(t *testing.T) {
	n := termtest.Nodes(t, 0, 4)[0]
	s := n.Standing
	s.Requested, s.Frozen, s.RolledBack, s.Newest, s.Leaving = true, &quorum.Hash{7}, true, n.Term.Ref, true
	s.Save()
	loaded := term.LoadStanding(n.Env, n.Atlas)
	if !loaded.Requested || *loaded.Frozen != *s.Frozen || !loaded.RolledBack || loaded.Newest != s.Newest {
		t.Errorf("a seal or a rollback is forgotten: %+v", loaded)
	}
	if loaded.Leaving || loaded.HasDrawn() {
		t.Errorf("it is leaving, or has drawn its address: %+v", loaded)
	}
	s.Adopt(chain.Ref{Generation: 9})
	if loaded := term.LoadStanding(n.Env, n.Atlas); loaded.Requested || loaded.Frozen != nil {
		t.Error("the next key starts out sealed")
	}
}

func TestAKeyIsHeldUntilALaterOneCoversItsPrefix(t *testing.T) {
	s := termtest.Nodes(t, 0, 4)[0].Standing
	for i, step := range []struct {
		prefix string
		held   int
	}{{"*", 1}, {"0", 2}, {"0", 2}, {"01", 3}, {"0", 2}, {"*", 1}} {
		key := chain.Ref{Prefix: chaintest.Prefix(step.prefix), Generation: uint64(100 + i)}
		s.Hold(key)
		if len(s.Held) != step.held || s.Held[step.held-1] != key {
			t.Fatalf("after %v it holds %v", key, s.Held)
		}
	}
}

func TestVotesCountOnlyUnderTheirOwnKey(t *testing.T) {
	nodes := termtest.Nodes(t, 0, 4)
	_, leading := nodes[0].Term.Agreement.Round()
	n := nodes[leading]
	votes := n.Term.LoadVotes(func(time.Time, []byte) bool { return true })
	votes.Wake(n.Env.Now)
	votes.Propose(n.Env.Now, []byte("value"))
	n.Term.SaveVotes(votes.Flush(n.Env.Now).Record)
	if !n.Term.LoadVotes(nil).Active() {
		t.Fatal("a restart would lose the member's vote")
	}
	next := n.Term.Section
	next.Ref.ID[0]++
	if last := n.Term.Begin(next); !last.Synced() || n.Term.Synced() || n.Term.Votes().Active() {
		t.Error("the next term starts with the last one's phase or votes")
	}
}

func TestAPeersRecordLastsForAsLongAsItIsListed(t *testing.T) {
	peers, records := termtest.Nodes(t, 0, 4)[0].Term.Peers(), term.PerPeer[int]{}
	records.Follow(peers[:2])
	*records[peers[0].Key], *records[peers[1].Key] = 1, 2
	added, removed := records.Follow(peers[1:])
	if !slices.Equal(added, []quorum.PublicKey{peers[2].Key}) || len(removed) != 1 || *removed[peers[0].Key] != 1 {
		t.Errorf("added %v, and removed %v", added, removed)
	}
	records.Follow(peers)
	if *records[peers[0].Key] != 0 || *records[peers[1].Key] != 2 {
		t.Error("a record has outlasted its listing, or has not lasted")
	}
}
