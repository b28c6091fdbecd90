package trust

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Revisions of the network file spread by anti-entropy. Every greeting and
// question names its sender's latest, and is answered with any that follow.

const warnEvery = 24 * time.Hour

func (t *Trust) offerRevisions(to quorum.PublicKey, latest quorum.Hash) {
	if revisions := t.env.Net.RevisionsAfter(latest); len(revisions) > 0 {
		t.env.Send(chain.Contact{Key: to}, &peer.Revised{Revisions: revisions})
	}
}

// rivalRevisions returns what a greeting says of those.
func (t *Trust) rivalRevisions() *quorum.Hash {
	var numbers []byte
	for _, rival := range t.atlas.RivalRevisions() {
		numbers = binary.BigEndian.AppendUint64(numbers, rival.Number)
	}
	if numbers == nil {
		return nil
	}
	return new(quorum.Hash(sha256.Sum256(numbers)))
}

// offerRival passes on a rival that a peer may not have seen. The real
// revision goes first, since a peer that lacked it would take the rival in its place.
func (t *Trust) offerRival(to quorum.PublicKey, hello *peer.Hello) {
	rivals := t.atlas.RivalRevisions()
	if len(rivals) == 0 || hello.Rivals != nil && *hello.Rivals == *t.rivalRevisions() {
		return
	}
	// An operator may have put the node back to a file that ends before the rival.
	rival, held := rivals[t.env.Rand.IntN(len(rivals))], t.env.Net.Revisions()
	if hello.Revision == t.env.Net.LatestID() && rival.Number <= t.env.Net.Latest().Number {
		t.env.Send(chain.Contact{Key: to}, &peer.Revised{Revisions: []chain.Revision{held[rival.Number-2], rival}})
	}
}

// Revised takes revisions from a peer.
func (t *Trust) Revised(m *peer.Revised) {
	if err := t.atlas.Revise(m.Revisions); err != nil {
		t.env.Reject("revision", err)
	}
}

// Revise takes revisions from an operator.
func (t *Trust) Revise(id call.ID, request call.Revise) {
	switch err := t.atlas.Revise(request.Revisions); {
	case errors.Is(err, chain.ErrInvalid):
		t.env.Refuse(id, fmt.Errorf("%w: %w", mail.ErrSignature, err))
	case err != nil:
		t.env.Refuse(id, fmt.Errorf("%w: %w", mail.ErrConflict, err))
	default:
		t.env.Reply(id, call.Done{}, true)
	}
}

// Warn tells the operator, once a day, if the network file is about to keep everyone from joining, or keeps this node from it.
func (t *Trust) Warn() {
	terms := t.env.Net.Latest()
	due, old := terms.Due(t.env.Now), terms.Excludes(wire.Version)
	if (!due && !old) || (t.warnedOf == terms.Number && t.env.Now.Sub(t.warned) < warnEvery) {
		return
	}
	t.warned, t.warnedOf = t.env.Now, terms.Number
	if due {
		t.env.Log.Warn("the network file needs a new revision: nobody can join once it has expired", "number", terms.Number, "expires", terms.Expires)
	}
	if old {
		t.env.Log.Error("this program is too old to join the network: upgrade it", "its wire format", wire.Version, "needed", terms.LeastWire)
	}
}
