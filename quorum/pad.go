package quorum

import (
	"crypto/rand"
	"maps"
	"sync"

	"github.com/lanternet/lanternet/internal/wire"
)

// Masks that came from the signers' keys alone would fall with those, however much later. So each member also draws a pad for each
// of the others, and hands it over on their connection, which is forward secret. Two signers' mask hashes both their pads.
// Pads are never stored, and with each epoch both ends replace a pad by its hash. Whoever gets a member's key, disk or memory
// in one epoch thus learns nothing of the masks of an earlier one. A signer's own pad is always in its mask,
// so a pad that is lost or false can spoil a signature, and cannot lay a share bare.

// maxPadLag is by how many epochs a pad that is handed over may be behind. It bounds the hashing that a hostile member can cause.
const maxPadLag = 16

// Pad is a secret that one signer draws for another, as it stands in some epoch.
type Pad struct {
	Epoch uint64
	Value [32]byte
}

// Code implements the canonical encoding.
func (p *Pad) Code(c *wire.Coder) {
	c.Uint(&p.Epoch)
	c.Fixed(p.Value[:])
}

// advance overwrites a pad with that of a later epoch.
func (p *Pad) advance(epoch uint64) {
	for ; p.Epoch < epoch; p.Epoch++ {
		hash := hashWide("lanternet/1/musig2/pad", p.Value[:])
		p.Value = [32]byte(hash[:])
	}
}

// padPair is what a signer has given to another, and what it has taken from it.
type padPair struct {
	given, taken Pad
	mutual       bool
}

// Pads are those that a signer has in common with the other members of its roster. They are safe for concurrent use.
type Pads struct {
	mu    sync.Mutex
	self  PublicKey
	epoch uint64
	pairs map[PublicKey]*padPair
}

// Pads returns nil if the scheme has no masks.
func (d Domain) Pads(secret *Secret) *Pads {
	if cosigner, ok := d.Cosigner(); ok {
		return cosigner.Pads(secret)
	}
	return nil
}

func (curve) Pads(secret *Secret) *Pads { return secret.pads }

// Keep moves on to an epoch and a roster. It wipes the pads of all others, and draws one for each member that has none.
func (p *Pads) Keep(epoch uint64, roster Roster) {
	p.mu.Lock()
	defer p.mu.Unlock()
	maps.DeleteFunc(p.pairs, func(member PublicKey, pair *padPair) bool {
		if roster.Has(member) && epoch >= p.epoch && epoch-p.epoch <= maxPadLag {
			pair.given.advance(epoch)
			if pair.mutual {
				pair.taken.advance(epoch)
			}
			return false
		}
		*pair = padPair{}
		return true
	})
	p.epoch = epoch
	for _, member := range roster {
		if member != p.self && p.pairs[member] == nil {
			pair := &padPair{given: Pad{Epoch: epoch}}
			rand.Read(pair.given.Value[:])
			p.pairs[member] = pair
		}
	}
}

// For returns the pad for a member, if it is one, and reports whether that member's own has come. Nobody else may see it.
func (p *Pads) For(member PublicKey) (pad Pad, mutual, ok bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if pair := p.pairs[member]; pair != nil {
		return pair.given, pair.mutual, true
	}
	return pad, false, false
}

// Take records a member's pad. The caller must know that it really came from that member.
func (p *Pads) Take(member PublicKey, pad Pad) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if pair := p.pairs[member]; pair != nil && p.epoch-min(p.epoch, pad.Epoch) <= maxPadLag {
		pair.taken, pair.mutual = pad, true
		pair.taken.advance(p.epoch)
	}
}

// with returns the two pads that go into a mask, in an order on which both signers agree.
func (p *Pads) with(other PublicKey) (low, high [32]byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch pair := p.pairs[other]; {
	case pair == nil:
		return low, high
	case adds(p.self, other):
		return pair.given.Value, pair.taken.Value
	default:
		return pair.taken.Value, pair.given.Value
	}
}
