package repair

import (
	"slices"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/merkle"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/quorum"
)

// Remainder names the boxes in which a member had mail that its key's closing state lacks. In an ordinary handover
// there are none. A nil Remainder stands for all boxes, since the member has not seen that state.
type Remainder struct {
	keys []merkle.Key // in order
}

// Remainder compares a member's frozen state with the closing state. It returns nil if the node lacks either.
func (o *Orphans) Remainder(frozen, closing quorum.Hash, scope address.Prefix) *Remainder {
	rest := new(Remainder)
	whole := o.trees.Compare(closing, frozen, stream.Range(scope), func(d merkle.Difference) bool {
		closed, _ := stream.ParseRecord(d.Key, d.From)
		own, _ := stream.ParseRecord(d.Key, d.To)
		trimToOwed(own, closed)
		if own.Held() > 0 && (orphaned(&own.Summary, &closed.Summary) || !o.ledger.Records.Covers(closed, own)) {
			rest.keys = append(rest.keys, d.Key)
		}
		return len(rest.keys) <= maxSkipped
	})
	if !whole {
		return nil
	}
	slices.SortFunc(rest.keys, merkle.Key.Compare)
	return rest
}

// within returns the keys of the boxes under a prefix.
func (rest *Remainder) within(scope address.Prefix) []merkle.Key {
	outside := func(key merkle.Key) bool { return !scope.Contains(stream.SlotAt(key)) }
	return slices.DeleteFunc(slices.Clone(rest.keys), outside)
}

// Owes reports whether the node has mail under a prefix, in a remainder or as orphans.
func (o *Orphans) Owes(rest *Remainder, scope address.Prefix) bool {
	remains := rest == nil || len(rest.within(scope)) > 0
	return remains && o.ledger.Totals.HasMail(scope) || o.anyUnder(scope)
}

// Owed returns the tree of that mail.
func (o *Orphans) Owed(rest *Remainder, scope address.Prefix) (quorum.Hash, error) {
	if rest == nil {
		return o.allMail(scope)
	}
	all, err := o.ledger.Versions.Commit()
	if err != nil {
		return all, err
	}
	records, err := o.trees.Find(all, rest.within(scope))
	if err != nil {
		return all, err
	}
	root, err := o.trees.Update(quorum.Hash{}, records)
	if err != nil {
		return root, err
	}
	return o.addTo(root, scope)
}

// allMail is States.Commit without the table, and with the orphans.
func (o *Orphans) allMail(scope address.Prefix) (quorum.Hash, error) {
	all, err := o.ledger.Versions.Commit()
	if err != nil {
		return all, err
	}
	if all, err = o.trees.Graft(quorum.Hash{}, all, stream.Range(scope)); err != nil {
		return all, err
	}
	return o.addTo(all, scope)
}
