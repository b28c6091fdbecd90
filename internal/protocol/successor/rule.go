package successor

import (
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/wire"
)

// Rule says by which release's rule a statement follows from a proposal.
//
// A proposal has one outcome in every build, because members that have stored a decision sign its outcome again after
// an upgrade. So whoever changes Outcome adds a Rule, and keeps the outcomes of the earlier ones.
type Rule int

const (
	// PresentRule is that of every new proposal, and of those that 626e01b6 stored.
	PresentRule Rule = iota
	// unstatedRule is decoded from a proposal that aae01a19 or 626e01b6 stored. It stands for the latter's rule.
	unstatedRule
	// firstRule is aae01a19's. A section that is the whole network has no floor, and founders have no tickets.
	firstRule
)

// statesRule is added to the kind in the encoding of a proposal under PresentRule, and rebinds if it has a Rebind.
const statesRule, rebinds = 64, 32

// firstRuleKey is in a store that has come straight from aae01a19.
var firstRuleKey = kv.Key(kv.Self, []byte("first rule"))

// NoteFirstRule is the migration of such a store.
func NoteFirstRule(store kv.Store) { store.Put(firstRuleKey, []byte{1}) }

// Decided decodes a value that has been decided. All members upgrade together, so the store of each tells which release
// proposed a value that does not say.
func Decided(value []byte, store kv.Store) (*Proposal, error) {
	p := new(Proposal)
	if err := wire.Decode(value, p); err != nil {
		return nil, err
	}
	if p.Rule != unstatedRule {
		return p, nil
	}
	if _, first := store.Get(firstRuleKey); first {
		p.Rule = firstRule
	}
	return p, nil
}

func (p *Proposal) codeKind(c *wire.Coder) {
	coded := int(p.Kind)
	if p.Rule == PresentRule {
		coded += statesRule
	}
	if p.Rebind != nil {
		coded += rebinds
	}
	wire.Small(c, &coded, statesRule+rebinds+int(chain.LastKind))
	if c.Reading() {
		p.Kind, p.Rule = chain.Kind(coded%rebinds), PresentRule
		if coded < statesRule {
			p.Rule = unstatedRule
		}
		if coded&rebinds != 0 {
			p.Rebind = new(uint64)
		}
	}
	if p.Rebind != nil {
		c.Uint(p.Rebind)
	}
	c.Require(p.Kind <= chain.LastKind, "the kind of link is unknown")
}
