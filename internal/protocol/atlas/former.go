package atlas

import (
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/mail"
)

// A store from before wire format 3 holds founders' sums as evidence: see chain.Network.Former. One member may have
// forged such a certificate, so it counts just as one under an expired key does. Members can copy the mail that rests
// on it, and by itself it destroys nothing.

// Fresh reports whether admitted evidence is beyond doubt at some time.
func (a *Atlas) Fresh(evidence *mail.Attestation, at time.Time) bool {
	return a.Table.Fresh(evidence.Key, at) && !a.FoundersSum(evidence)
}

// FoundersSum reports whether admitted evidence is a founder's sum, which no other section takes.
func (a *Atlas) FoundersSum(evidence *mail.Attestation) bool {
	key, known := a.Table.Key(evidence.Key.ID)
	if !known {
		return false
	}
	_, possible := a.env.Net.Former(key.Roster, &evidence.Certificate)
	return possible && a.evident(key, evidence) != nil
}

// doubtful is evident for evidence that need not be fresh.
func (a *Atlas) doubtful(key chain.Trusted, evidence *mail.Attestation) error {
	err := a.evident(key, evidence)
	if err == nil {
		return nil
	}
	former, possible := a.env.Net.Former(key.Roster, &evidence.Certificate)
	switch {
	case !possible:
		return err
	case evidence.ByNeighbour():
		return evidence.CheckNeighbour(former, key)
	default:
		return evidence.Check(former, key, key.Roster.Quorum())
	}
}
