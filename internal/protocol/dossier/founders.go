package dossier

import (
	"cmp"
	"errors"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/quorum"
)

// ErrUnprovenFounders is client.ErrUnprovenFounders.
var ErrUnprovenFounders = errors.New("founders signed the receipt who have not proved that they hold their keys")

// checkSignature checks the receipt's certificate. For a founder's sum it returns the signers whose proofs d lacks.
func (d *Dossier) checkSignature(n *chain.Network, key *chain.Key) (unproven quorum.Roster, err error) {
	a, signer := &d.Receipt.Attestation, chain.Trusted{Key: key, Ref: key.Ref(n)}
	err = a.Check(n, signer, key.Roster.Quorum())
	former, possible := n.Former(key.Roster, &a.Certificate)
	if err == nil || !possible {
		return nil, err
	}
	if err := a.Check(former, signer, key.Roster.Quorum()); err != nil {
		return nil, err
	}
	return n.UnprovenAmong(key.Roster.Members(a.Certificate.Signers), d.Founders), nil
}

// UnprovenFounders returns the signers without whose proofs d does not verify.
func (d *Dossier) UnprovenFounders(n *chain.Network) quorum.Roster {
	key := cmp.Or(d.Key, n.Genesis())
	if _, possible := n.Former(key.Roster, &d.Receipt.Attestation.Certificate); !possible && d.Key != nil {
		return nil
	}
	finding, err := d.Verify(n)
	if !errors.Is(err, ErrUnprovenFounders) {
		return nil
	}
	unproven, _ := d.checkSignature(n, finding.Key.Key)
	return unproven
}
