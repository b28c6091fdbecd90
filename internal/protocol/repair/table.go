package repair

import (
	"errors"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/table"
	"github.com/lanternet/lanternet/quorum"
)

// The table of keys is the second kind of record. An entry's evidence is a certificate under the
// section's key, and its body is the key that it names. The table takes in both as they come, whatever
// the copy is for, since a quorum has signed them. So a copy has only to ask until the table holds them.

// tryEntry is try for an entry of the table.
func (im *importer) tryEntry(c *Copy, w *want) error {
	coverSuffices := c.Purpose != Proposal && c.Purpose != Adopt && c.Purpose != AdoptTable
	switch {
	case coverSuffices && im.tableIn(c.From).Covers(*w.entry):
		return nil
	case c.Purpose == Cover:
		return errUncovered
	case im.lacksKey(w):
		return errLacking
	}
	return nil
}

// lacksKey reports whether a want waits for the source to show a key: its entry's, or the one behind its evidence.
func (im *importer) lacksKey(w *want) bool {
	if w.entry != nil {
		return !im.atlas.Table.Holds(*w.entry)
	}
	if w.shown == nil || w.shown.Attestation == nil {
		return false
	}
	_, err := im.atlas.Table.Admit(w.key())
	return errors.Is(err, table.ErrUnlisted)
}

// key returns that key.
func (w *want) key() chain.Ref {
	if w.entry != nil {
		return w.entry.Ref
	}
	return w.shown.Attestation.Key
}

// storeKeys takes a source's proof, and counts the keys that a copy no longer lacks.
func (im *importer) storeKeys(c *Copy, proof *table.Proof) (got gains) {
	if len(proof.Keys) == 0 {
		return got
	}
	before := len(im.lackedKeys(c))
	im.atlas.TakeListed(proof)
	got.whole = before - len(im.lackedKeys(c))
	got.keys, got.bytes = got.whole, got.whole*keyBytes
	return got
}

// keyBytes is about what a key takes.
const keyBytes = 1 << 10

// lackedKeys returns the IDs of the keys that a copy's wants wait for, each once.
func (im *importer) lackedKeys(c *Copy) (ids []quorum.Hash) {
	seen := map[quorum.Hash]bool{}
	for _, w := range c.wants {
		if w.awaitsKey() && !seen[w.key().ID] && im.lacksKey(w) {
			seen[w.key().ID], ids = true, append(ids, w.key().ID)
		}
	}
	return ids
}
