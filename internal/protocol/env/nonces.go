package env

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/quorum"
)

// NonceLifetime is how long a nonce may wait for its share. A snapshot of the node's memory holds those that were waiting,
// and only the other signers' masks make it safe to answer one twice. A snapshot that is this old does not even need those.
const NonceLifetime = 10 * time.Minute

// nonceBook holds the nonces that the node has drawn and may not have spent, oldest first.
type nonceBook struct {
	drawn []drawnNonce
	// clock is how far the driver's clock has moved, in either direction. The node's own time would
	// not do: when that is ahead, it stands still while the driver's clock jumps to meet it.
	clock   time.Duration
	unspent int // how many were, when they were last counted
}

type drawnNonce struct {
	*quorum.Nonce
	expiry time.Duration
}

// NewNonce takes the first step of a joint signature. Whoever drops the nonce unused should discard it.
func (e *Env) NewNonce(cosigner quorum.Cosigner) (*quorum.Nonce, quorum.Commitment) {
	n := &e.nonces
	if len(n.drawn) > 2*n.unspent {
		n.drawn = slices.DeleteFunc(n.drawn, drawnNonce.Spent)
		n.unspent = len(n.drawn)
	}
	nonce, commitment := cosigner.NewNonce(e.Secret)
	n.drawn = append(n.drawn, drawnNonce{nonce, n.clock + NonceLifetime})
	return nonce, commitment
}

// AgeNonces wipes those that have waited too long. It must run whenever the driver's clock moves, before any input is taken.
func (e *Env) AgeNonces(by time.Duration) {
	n := &e.nonces
	n.clock += min(by, NonceLifetime) // more would make no difference, and could overflow
	for len(n.drawn) > 0 && n.drawn[0].expiry <= n.clock {
		n.drawn[0].Discard()
		n.drawn = n.drawn[1:]
	}
}
