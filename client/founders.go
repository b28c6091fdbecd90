package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// ErrUnprovenFounders is the verdict on a receipt that founders signed before wire format 3, and that has no stamp
// from that time. One founder alone could have made it, unless they all prove possession of their keys.
// Client.Stamp fetches those proofs.
var ErrUnprovenFounders = errors.New("founders signed the receipt who have not proved that they hold their keys")

func (d *Dossier) codeFounders(c *wire.Coder) { wire.List(c, &d.Founders, quorum.MaxSeats) }

func (d *Dossier) encodedFounders() []byte {
	if len(d.Founders) == 0 {
		return nil
	}
	return wire.Encode(wire.Func(d.codeFounders))
}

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

// lacksFounders reports whether d has a founder's sum without all its proofs.
func (d *Dossier) lacksFounders(n *chain.Network) bool {
	if d.Key == nil {
		return false
	}
	if _, possible := n.Former(d.Key.Roster, &d.Receipt.Attestation.Certificate); !possible {
		return false
	}
	unproven, _ := d.checkSignature(n, d.Key)
	return len(unproven) > 0
}

// verifyAsking is Dossier.Verify, once the founders have been asked for any proofs that d lacks.
func verifyAsking(ctx context.Context, c *Client, d *Dossier, n *chain.Network) (Finding, error) {
	finding, err := d.Verify(n)
	if !errors.Is(err, ErrUnprovenFounders) {
		return finding, err
	}
	unproven, _ := d.checkSignature(n, finding.Key.Key)
	for _, key := range unproven {
		proof, err := askPossession(ctx, c, n.Founders[n.Genesis().Roster.Seat(key)])
		if err != nil {
			return finding, fmt.Errorf("%w: founder %v: %w", ErrUnprovenFounders, key, err)
		}
		d.Founders = append(slices.Clip(d.Founders), proof)
	}
	return d.Verify(n)
}

// askPossession calls a founder through a member, since it may have moved from where the network file lists it.
func askPossession(ctx context.Context, c *Client, founder chain.Node) (proof chain.Endorsement, err error) {
	ctx, cancel := context.WithTimeout(ctx, groupTime/2)
	defer cancel()
	err = c.retryWith(ctx, func(member chain.Contact) error {
		asking, cancel := context.WithTimeout(ctx, stampTime/2)
		defer cancel()
		forwarder := c.driver.node(cmp.Or(c.driver.forwarder(member), member.API))
		signature, err := forwarder.Via(c.network, founder.Address, founder.Key).Possession(asking)
		if errors.Is(err, context.DeadlineExceeded) {
			return clientcore.ErrSilent
		}
		if err != nil {
			return err
		}
		if !c.network.Possessed(founder.Key, chain.PossessionDigest(c.network, founder.Key), signature) {
			return fmt.Errorf("%w: the proof of possession is false", chain.ErrInvalid)
		}
		proof = chain.Endorsement{Key: founder.Key, Signature: signature}
		return nil
	})
	return proof, err
}
