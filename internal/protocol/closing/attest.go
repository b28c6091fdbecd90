package closing

import (
	"math"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/quota"
	"github.com/lanternet/lanternet/internal/protocol/round"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// attest runs one round for some claims, and goes on with their attestations. One that was not won is nil.
func (c *Closing) attest(claims []mail.Claim, then func([]*mail.Attestation)) {
	won := make([]*mail.Attestation, len(claims))
	c.open = len(claims)
	for i, claim := range claims {
		c.Rounds.Ask(&round.Request{
			Box: claim.Box, Stream: claim.Stream, Position: claim.Position,
			After: math.MaxUint64, Everyone: true, Takeover: true, Under: c.term.key.Ref,
			Done: func(a *mail.Attestation, _ error) {
				won[i] = a
				c.open--
				if c.open > 0 {
					return
				}
				then(won)
				c.Changed()
			},
		})
	}
}

// send routes a message to another section, once.
func (c *Closing) send(to address.Address, m peer.Message) {
	c.Relay.Send(to, m, 0, func(*peer.Answer) {})
}

// whenProved goes on once another section's key can be judged, if the node is serving then.
func (c *Closing) whenProved(key chain.Ref, from quorum.PublicKey, then func(*term)) {
	if c.Env.Cause.Overdrawn {
		return
	}
	c.Env.Cause.Wasted += quota.Signature
	if !c.IsPeer(from) {
		from = c.Prover(key, from)
	}
	c.Trust.Admit(key, from, func() {
		if t := c.serving(); t != nil {
			then(t)
		}
	})
}

// bySection divides some things among the sections that hold their addresses, in the order of each one's first.
func bySection[T any](c *Closing, things []T, at func(T) address.Address) (groups [][]T) {
	places := map[address.Prefix]int{}
	for _, thing := range things {
		section := c.Atlas.Head(at(thing)).Prefix
		place, met := places[section]
		if !met {
			place, groups = len(groups), append(groups, nil)
			places[section] = place
		}
		groups[place] = append(groups[place], thing)
	}
	return groups
}
