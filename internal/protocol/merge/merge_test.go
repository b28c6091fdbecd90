package merge_test

import (
	"slices"
	"testing"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/merge"
	"github.com/lanternet/lanternet/internal/protocol/successor"
	"github.com/lanternet/lanternet/internal/protocol/term/termtest"
	"github.com/lanternet/lanternet/quorum"
)

func TestWhichStepOfAMergeAMemberVotesFor(t *testing.T) {
	t.Parallel()
	type stance struct {
		pledge  quorum.Hash
		absorbs bool
	}
	free, asked, accepted := stance{}, stance{quorum.Hash{1}, false}, stance{quorum.Hash{2}, true}
	for name, c := range map[string]struct {
		own, sibling stance
		allowed      []chain.Kind
	}{
		"nobody has asked":              {free, free, nil},
		"the sibling has asked":         {free, asked, []chain.Kind{chain.Accept}},
		"the sibling has yet to accept": {asked, free, nil},
		"the sibling has accepted":      {asked, accepted, []chain.Kind{chain.Yield}},
		"the sibling has yet to yield":  {accepted, asked, nil},
	} {
		n := termtest.Nodes(t, 1, 4)[0]
		sibling := &n.Atlas.Neighbours()[0]
		n.Term.Pledge, n.Term.Absorbs = c.own.pledge, c.own.absorbs
		sibling.Pledge, sibling.Absorbs = c.sibling.pledge, c.sibling.absorbs
		m := merge.New(n.Parts, nil)
		for _, kind := range []chain.Kind{chain.Accept, chain.Yield, chain.Absorb} {
			pledges := [2]quorum.Hash{c.own.pledge, c.sibling.pledge}
			p := &successor.Proposal{Kind: kind, Half: &chain.Half{Pledges: pledges}}
			if err := m.Check(p); (err == nil && n.Term.Allows(kind)) != slices.Contains(c.allowed, kind) {
				t.Errorf("%s: for %v the error is %v", name, kind, err)
			}
			p.Half.Pledges[1][9]++
			if kind.Merges() && m.Check(p) == nil {
				t.Errorf("%s: %v passes with another pledge", name, kind)
			}
		}
	}
}
