package core_test

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/daemon/api/convert"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/timer"
	"github.com/lanternet/lanternet/quorum"
)

// largestFork has all of an expired key's members sign two splits that seat as many as they can.
func (w *network) largestFork(key *chain.Key, secrets []*quorum.Secret) chain.Fork {
	var crowd quorum.Roster
	for i := range quorum.MaxSeats {
		crowd = append(crowd, quorum.PublicKey{byte(i)})
	}
	fork := chain.Fork{Key: *key}
	for i := range fork.Links {
		s := chain.Statement{Parent: key.ID(w.Network), Kind: chain.Split, Birth: key.Birth, Children: []chain.Diff{{Added: crowd}, {Added: crowd}}}
		s.Roots[0][0] = byte(i)
		fork.Links[i] = chain.Link{Statement: s, Certificate: w.certify(secrets, s.Digest(w.Network))}
	}
	return fork
}

// All of a key's members may be hostile once it has expired. They send one node a fork of each key of the last six weeks.
// Status is what `status`, `doctor`, `chain` and `checkpoint` read, so without it no section can be revived.
func TestForksOfManyExpiredKeysDoNotBreakANodesStatus(t *testing.T) {
	t.Parallel()
	w := newRealNetwork(t, 0, 1060)
	victim, stranger, forks := w.nodes[1], secret("stranger").Public(), 0
	var youngest time.Time
	w.pass = func(*node, quorum.PublicKey, peer.Message) bool { return false } // or it would tell all its fellows and neighbours
	for _, step := range w.genesis.Sections[0].Steps() {
		if !step.Parent.Live(w.Network, w.now.Add(-time.Hour)) && step.Parent.Birth.Before(w.now.Add(-time.Hour)) {
			w.tell(victim, stranger, &peer.Forked{Fork: w.largestFork(&step.Parent, w.genesis.Secrets(&step.Parent))})
			forks, youngest = forks+1, timer.Later(youngest, step.Parent.Birth)
		}
	}
	status := w.status(victim)
	if len(status.Forks) == 0 {
		t.Fatal("the node reports no fork")
	}
	if !slices.ContainsFunc(status.Forks, func(f *chain.Fork) bool { return f.Key.Birth.Equal(youngest) }) {
		t.Error("older forks hide that of the youngest key")
	}
	if size := proto.Size(convert.EncodeStatus(&status)); size > convert.MaxResponse {
		t.Errorf("after %d forks the status has %d bytes, and no client reads more than %d", forks, size, convert.MaxResponse)
	}
}
