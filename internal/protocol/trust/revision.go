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

// Revisions of the network file spread by anti-entropy. Every Hello and
// question names its sender's latest, and is answered with any that follow.

const warnEvery = 24 * time.Hour

// Revisions takes revisions of the network file, passes on their rivals, and warns when one is due.
type Revisions struct {
	view
	warned   time.Time // when the operator was last warned
	warnedOf uint64    // and of which revision
}

func (v *view) offerRevisions(to quorum.PublicKey, latest quorum.Hash) {
	if revisions := v.env.Net.RevisionsAfter(latest); len(revisions) > 0 {
		v.env.Send(chain.Contact{Key: to}, &peer.Revised{Revisions: revisions})
	}
}

// rivalsDigest returns what a Hello says of the rival revisions that the node holds.
func (r *Revisions) rivalsDigest() *quorum.Hash {
	var numbers []byte
	for _, rival := range r.atlas.RivalRevisions() {
		numbers = binary.BigEndian.AppendUint64(numbers, rival.Number)
	}
	if numbers == nil {
		return nil
	}
	return new(quorum.Hash(sha256.Sum256(numbers)))
}

// offerRival passes on a rival that a peer may not have seen. The real
// revision goes first, since a peer that lacked it would take the rival in its place.
func (r *Revisions) offerRival(to quorum.PublicKey, hello *peer.Hello) {
	rivals := r.atlas.RivalRevisions()
	if len(rivals) == 0 || hello.Rivals != nil && *hello.Rivals == *r.rivalsDigest() {
		return
	}
	// An operator may have put the node back to a file that ends before the rival.
	rival, held := rivals[r.env.Rand.IntN(len(rivals))], r.env.Net.Revisions()
	if hello.Revision == r.env.Net.LatestID() && rival.Number <= r.env.Net.Latest().Number {
		r.env.Send(chain.Contact{Key: to}, &peer.Revised{Revisions: []chain.Revision{held[rival.Number-2], rival}})
	}
}

// Revised takes revisions from a peer.
func (r *Revisions) Revised(m *peer.Revised) {
	if err := r.atlas.Revise(m.Revisions); err != nil {
		r.env.Reject("revision", err)
	}
}

// Revise takes revisions from an operator.
func (r *Revisions) Revise(id call.ID, request call.Revise) {
	switch err := r.atlas.Revise(request.Revisions); {
	case errors.Is(err, chain.ErrInvalid):
		r.env.Refuse(id, fmt.Errorf("%w: %w", mail.ErrSignature, err))
	case err != nil:
		r.env.Refuse(id, fmt.Errorf("%w: %w", mail.ErrConflict, err))
	default:
		r.env.Reply(id, call.Done{}, true)
	}
}

// Warn tells the operator, once a day, if the network file is about to keep everyone from joining, or keeps this node
// from it.
func (r *Revisions) Warn() {
	terms := r.env.Net.Latest()
	due, old := terms.Due(r.env.Now), terms.Excludes(wire.Version)
	if (!due && !old) || (r.warnedOf == terms.Number && r.env.Now.Sub(r.warned) < warnEvery) {
		return
	}
	r.warned, r.warnedOf = r.env.Now, terms.Number
	if due {
		r.env.Log.Warn("the network file needs a new revision: nobody can join once it has expired", "number", terms.Number, "expires", terms.Expires)
	}
	if old {
		r.env.Log.Error("this program is too old to join the network: upgrade it", "its wire format", wire.Version, "needed", terms.LeastWire)
	}
}
