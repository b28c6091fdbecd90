package sim

import (
	"testing"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// None of these writes brings a key or a link that the ledger lacks.
func TestTheCheckerSeesDamageToWhatItKnows(t *testing.T) {
	for name, damage := range map[string]func(d *disk, head, other *entry, link []byte){
		"nothing":        nil,
		"a dropped head": func(d *disk, head, _ *entry, _ []byte) { d.Delete(shelved(headShelf, head.Ref.ID)) },
		"a dropped key":  func(d *disk, head, _ *entry, _ []byte) { d.Delete(shelved(keyShelf, head.Ref.ID)) },
		"a swapped key": func(d *disk, head, other *entry, _ []byte) {
			d.Put(shelved(keyShelf, head.Ref.ID), wire.Encode(other.Key))
		},
		"a head without a key": func(d *disk, _, _ *entry, _ []byte) { d.Put(shelved(headShelf, quorum.Hash{1}), []byte{1}) },
		"a misfiled link":      func(d *disk, head, _ *entry, link []byte) { d.Put(shelved(linkShelf, head.Ref.ID), link) },
		"a broken report":      func(d *disk, head, _ *entry, _ []byte) { d.Put(shelved(rivalShelf, head.Ref.ID), []byte{1}) },
	} {
		t.Run(name, func(t *testing.T) {
			var root address.Prefix
			w := New(Setup{Seed: 1, Params: Small(), Anchors: 1, Sections: []Section{{root.Child(0), 5}, {root.Child(1), 5}}})
			n := w.nodes[0]
			link, ok := n.disk.Get(shelved(linkShelf, w.Network.Genesis().ID(w.Network)))
			if !ok || w.failed() {
				t.Fatalf("has the first link: %v, violation: %v", ok, w.violation)
			}
			if damage != nil {
				damage(n.disk, w.ledger.heads[0], w.ledger.heads[1], link)
			}
			func() {
				defer w.catchPanic()
				w.ledger.watch(n)
			}()
			if w.failed() != (damage != nil) {
				t.Errorf("violation: %v", w.violation)
			}
		})
	}
}
