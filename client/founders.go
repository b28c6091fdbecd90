package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/daemon/api/remote"
	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/internal/protocol/dossier"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// ErrUnprovenFounders is the verdict on a receipt that founders signed before wire format 3, and that has no stamp
// from that time. One founder alone could have made it, unless they all prove possession of their keys.
// Client.Stamp fetches those proofs.
var ErrUnprovenFounders = dossier.ErrUnprovenFounders

// maxPlaces bounds the addresses at which a founder is sought at once.
const maxPlaces = 8

// possessionPause is how much longer the pause is after each member that has brought no proof.
const possessionPause = 10 * time.Millisecond

func (d *Dossier) codeFounders(c *wire.Coder) { wire.List(c, &d.Founders, quorum.MaxSeats) }

func (d *Dossier) encodedFounders() []byte {
	if len(d.Founders) == 0 {
		return nil
	}
	return wire.Encode(wire.Func(d.codeFounders))
}

// proveFounders gives some dossiers the proofs that they lack, as far as the founders answer. No stamp covers those, so
// they can be added at any time.
func proveFounders(ctx context.Context, c *Client, dossiers ...*Dossier) error {
	var n *chain.Network
	c.Verifier(func(v *chain.Verifier) { n = v.Network() })
	lacking := make([][]*Dossier, len(n.Founders)) // by seat
	for _, d := range dossiers {
		for _, key := range d.proof().UnprovenFounders(n) {
			seat := n.Genesis().Roster.Seat(key)
			lacking[seat] = append(lacking[seat], d)
		}
	}
	proofs, errs := make([]chain.Endorsement, len(lacking)), make([]error, len(lacking))
	var asking sync.WaitGroup
	for seat, founder := range n.Founders {
		if len(lacking[seat]) > 0 {
			asking.Go(func() { proofs[seat], errs[seat] = findPossession(ctx, c, founder, lacking[seat]) })
		}
	}
	asking.Wait()
	var absent quorum.Roster
	for seat, founder := range n.Founders {
		if errs[seat] != nil {
			absent = append(absent, founder.Key)
			continue
		}
		for _, d := range lacking[seat] {
			d.Founders = append(slices.Clip(d.Founders), proofs[seat])
		}
	}
	if len(absent) > 0 {
		return fmt.Errorf("%w: no proof has come from %v", ErrUnprovenFounders, absent)
	}
	return nil
}

// findPossession asks wherever a founder may be: as the network file lists it, and in the sections where it signed.
func findPossession(
	ctx context.Context, c *Client, founder chain.Node, signed []*Dossier,
) (proof chain.Endorsement, err error) {
	places := []address.Address{founder.Address}
	for _, d := range signed {
		if to := d.Receipt.Attestation.Stream.Recipient; len(places) < maxPlaces && !slices.Contains(places, to) {
			places = append(places, to)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, clientcore.StampTime)
	defer cancel()
	if _, err := c.Section(ctx, c.Identity().Address()); err != nil {
		return proof, err
	}
	c.driver.mu.Lock()
	members := c.driver.machine.BestFirst()
	c.driver.mu.Unlock()
	for i := 0; ctx.Err() == nil && len(members) > 0; i++ {
		member := members[i%len(members)]
		routes := []remote.Node{c.driver.reach(founder.Address, founder.Contact)}
		forwarder := c.driver.node(cmp.Or(c.driver.forwarder(member), member.API))
		for _, place := range places {
			routes = append(routes, forwarder.Via(c.config.Network, place, founder.Key))
		}
		if proof, found := askPossession(ctx, c.config.Network, founder.Key, routes); found {
			return proof, nil
		}
		select {
		case <-ctx.Done():
		case <-time.After(time.Duration(i) * possessionPause):
		}
	}
	return proof, ErrUnprovenFounders
}

// askPossession returns the first sound proof that comes by any route.
func askPossession(
	ctx context.Context, n *chain.Network, founder quorum.PublicKey, routes []remote.Node,
) (_ chain.Endorsement, found bool) {
	ctx, cancel := context.WithTimeout(ctx, clientcore.StampTime/2)
	defer cancel()
	proofs := make(chan quorum.Signature, len(routes))
	var asking sync.WaitGroup
	for _, route := range routes {
		asking.Go(func() {
			proof, err := route.Possession(ctx)
			if err == nil && n.Possessed(founder, chain.PossessionDigest(n, founder), proof) {
				proofs <- proof
				cancel()
			}
		})
	}
	asking.Wait()
	if len(proofs) == 0 {
		return chain.Endorsement{}, false
	}
	return chain.Endorsement{Key: founder, Signature: <-proofs}, true
}
