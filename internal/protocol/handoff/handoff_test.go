package handoff_test

import (
	"testing"

	"github.com/lanternet/lanternet/internal/protocol/handoff"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/term"
	"github.com/lanternet/lanternet/internal/protocol/term/termtest"
)

func TestASuccessorHasTakenOverOnceAQuorumOfItServes(t *testing.T) {
	t.Parallel()
	nodes := termtest.Nodes(t, 1, 7)
	n, s := nodes[0], handoff.NewSuccessors(nodes[0].Parts)
	parents, _ := n.Atlas.Parents(n.Term.Key)
	held := parents[0].Ref
	if s.NoteServing(nodes[7].Key, n.Term.Ref) || s.NoteServing(n.Key, held) {
		t.Error("a stranger's word counts, or a word for an old key")
	}
	for seat, member := range n.Term.Roster {
		s.NoteServing(member, n.Term.Ref)
		s.NoteServing(member, n.Term.Ref)
		if over := s.TookOver(held); over != (seat+1 >= n.Term.Roster.Quorum()) {
			t.Errorf("%d members serve, and it has taken over: %v", seat+1, over)
		}
	}
	if s.TookOver(n.Term.Ref) {
		t.Error("a key that has no successor has been taken over")
	}
}

func TestWhoseOfferAMemberAnswers(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		giver, sat int
		phase      term.Phase
		answers    int
	}{
		"a member's":                    {1, 1, term.Serving, 1},
		"not a stranger's":              {4, 1, term.Serving, 0},
		"not one for another prefix":    {4, 4, term.Serving, 0},
		"none before it has caught up":  {1, 1, term.CatchingUp, 0},
		"none that its report may lack": {1, 1, term.Sealed, 0},
	} {
		nodes := termtest.Nodes(t, 1, 4)
		n, giver, taker := nodes[0], nodes[c.giver].Key, handoff.NewTaker(nodes[0].Parts)
		n.Term.Phase = c.phase
		taker.Offered(giver, &peer.Bequest{Sat: nodes[c.sat].Term.Ref, Heir: n.Term.Ref})
		n.Repair.Flush()
		taker.Answer()
		if answers := termtest.To[*peer.Bequest](n.Run(0), giver); len(answers) != c.answers {
			t.Errorf("%s: it sent %d answers", name, len(answers))
		}
	}
}
