package mail

import (
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// BusyPeriod is how often a loaded member signs that its section is busy.
	BusyPeriod = 10 * time.Second
	// BusyLife is for how long such a word counts, from the start of its period.
	BusyLife = 3 * BusyPeriod
)

// Busy is the word of more than a third of a section's members that their machines were loaded in one period.
// One of the signers is honest, so a hostile third can neither make a Busy nor prolong one.
type Busy struct {
	Key         chain.Ref
	Period      time.Time // its start
	Certificate quorum.Certificate
}

// Code implements the canonical encoding.
func (b *Busy) Code(c *wire.Coder) {
	b.Key.Code(c)
	c.Time(&b.Period)
	b.Certificate.Code(c)
}

// BusyDigest returns what the members of a key sign for the period that starts at some time.
func BusyDigest(n *chain.Network, key chain.Ref, period time.Time) quorum.Hash {
	return n.Digest("busy", &key, wire.Func(func(c *wire.Coder) { c.Time(&period) }))
}

// Verify checks the certificate against the roster of b.Key.
func (b *Busy) Verify(n *chain.Network, roster quorum.Roster) error {
	return n.VerifyAtLeast(roster.Witnesses(), roster, BusyDigest(n, b.Key, b.Period), &b.Certificate)
}

// Left returns for how much longer the word counts. A clock that is behind the signers' makes that no more than
// BusyLife.
func (b *Busy) Left(now time.Time) time.Duration {
	return min(b.Period.Add(BusyLife).Sub(now), BusyLife)
}
