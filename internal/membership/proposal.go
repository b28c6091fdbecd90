package membership

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/peer"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// maxJoins is how many newcomers one link admits, so that nobody floods a section at a stroke.
	maxJoins = 8
	// maxReserves leaves room for two full sections to merge.
	maxReserves = chain.MaxNodes/2 - quorum.MaxSeats
	// slack is how many ready members beyond a quorum it takes to seat one that is not ready.
	// A section that is under strength needs none, since the reserve keeps it from merging.
	slack = 2
)

// Proposal is what members agree on. It holds only evidence: the statement
// follows from it by a fixed rule, so a proposer cannot choose who sits.
type Proposal struct {
	Kind   chain.Kind
	Birth  time.Time
	Joins  []peer.Join
	Leaves []peer.Leave
	// Deferred are notices that must wait for a merge, and show that one is needed.
	Deferred []peer.Leave
	Readies  []peer.Ready
	Sibling  quorum.Hash  // for a merge, the sibling's pledge
	Plan     *quorum.Plan // for signing the link jointly; it has no bearing on the statement
}

// Code implements the canonical encoding.
func (p *Proposal) Code(c *wire.Coder) {
	wire.Small(c, &p.Kind, chain.Merge)
	c.Time(&p.Birth)
	wire.List(c, &p.Joins, maxJoins)
	wire.List(c, &p.Leaves, chain.MaxNodes)
	wire.List(c, &p.Deferred, chain.MaxNodes)
	wire.List(c, &p.Readies, chain.MaxNodes)
	p.Sibling.Code(c)
	wire.Optional(c, &p.Plan)
}

// work returns the digest that a proof of work must make small.
func work(n *chain.Network, join *peer.Join) quorum.Hash {
	return n.Digest("work", &join.Contact.Key, &join.Key.ID, wire.Func(func(c *wire.Coder) { c.Uint(&join.Nonce) }))
}

// Place returns the address that a proof of work earns. It is a further hash
// of the solution, so each try at a place costs a whole proof.
func Place(n *chain.Network, join *peer.Join) (address.Address, bool) {
	solution := work(n, join)
	if bits.LeadingZeros64(binary.BigEndian.Uint64(solution[:])) < n.Params.Difficulty {
		return address.Address{}, false
	}
	return address.Address(n.Digest("place", &solution)), true
}

// authentic checks the signatures and proofs of work in p.
func (p *Proposal) authentic(n *chain.Network, key chain.Trusted, census *chain.Census) error {
	seen := map[quorum.PublicKey]bool{}
	readies := make([]quorum.Signed, len(p.Readies))
	for i := range p.Readies {
		ready := &p.Readies[i]
		if _, ok := census.Find(ready.Node); !ok || seen[ready.Node] {
			return errors.New("a statement of readiness is a stranger's, or repeated")
		}
		seen[ready.Node], readies[i] = true, quorum.Signed{Key: ready.Node, Digest: ready.Digest(n, key.Ref.ID), Signature: ready.Signature}
	}
	if !n.AllSigned(readies) {
		return errors.New("a statement of readiness is false")
	}
	for _, leave := range slices.Concat(p.Leaves, p.Deferred) {
		if node, ok := census.Find(leave.Node); !ok || !n.Signed(leave.Node, leave.Digest(n, node.Address), leave.Signature) {
			return errors.New("a notice of leaving is false")
		}
	}
	for i := range p.Joins {
		newcomer := p.Joins[i].Contact.Key
		place, worked := Place(n, &p.Joins[i])
		if _, present := census.Find(newcomer); present || seen[newcomer] || !worked || !key.Prefix.Contains(place) {
			return errors.New("a newcomer has no place here")
		}
		if !p.Joins[i].Signed(n) {
			return errors.New("a newcomer has not signed its request")
		}
		if !p.recent(key.Roster, p.Joins[i].Digest(n)) {
			return errors.New("too few say that a newcomer's ticket is recent and unspent")
		}
		seen[newcomer] = true
	}
	return nil
}

// recent reports whether more than a third of the members vouch for a newcomer's ticket.
// Each cannot be left to judge for itself: one that came later never knew the key that was worked on, nor who has been and gone.
func (p *Proposal) recent(roster quorum.Roster, join quorum.Hash) bool {
	witnesses := 0
	for _, ready := range p.Readies {
		if roster.Has(ready.Node) && slices.Contains(ready.Recent, join) {
			witnesses++
		}
	}
	return witnesses >= roster.Witnesses()
}

// hollows reports whether p leaves fewer seated than a floor, by letting go of someone who could have waited.
func (p *Proposal) hollows(seated, floor int) bool {
	return seated < floor && slices.ContainsFunc(p.Leaves, func(leave peer.Leave) bool { return !leave.Urgent })
}

// gone returns who leaves, and who is evicted on the word of a quorum of the members.
func (p *Proposal) gone(roster quorum.Roster) map[quorum.PublicKey]bool {
	gone, reports := map[quorum.PublicKey]bool{}, map[quorum.PublicKey]quorum.Seats{}
	for _, leave := range p.Leaves {
		gone[leave.Node] = true
	}
	for _, ready := range p.Readies {
		for _, silent := range ready.Silent {
			if seat := roster.Seat(ready.Node); seat >= 0 {
				reports[silent] = reports[silent].With(seat)
				gone[silent] = gone[silent] || reports[silent].Len() >= roster.Quorum()
			}
		}
	}
	return gone
}

// Outcome returns the statement that follows from p, and the census of each key that it makes.
func (p *Proposal) Outcome(n *chain.Network, key chain.Trusted, census *chain.Census) (*chain.Statement, []*chain.Census, error) {
	statement := &chain.Statement{Parent: key.Ref.ID, Kind: p.Kind, Birth: p.Birth}
	gone := p.gone(key.Roster)
	stays := func(nodes []chain.Node, within address.Prefix) []chain.Node {
		return slices.DeleteFunc(slices.Clone(nodes), func(node chain.Node) bool { return gone[node.Key] || !within.Contains(node.Address) })
	}
	var prefixes []address.Prefix
	switch p.Kind {
	case chain.Renew:
	case chain.Merge:
		half, err := p.half(key, stays(census.Nodes(), key.Prefix))
		if err != nil {
			return nil, nil, err
		}
		if p.hollows(len(half.Ready), (n.Params.MinSeats+1)/2) {
			return nil, nil, errors.New("leavers must help to fill the merged section")
		}
		statement.Half = half
	case chain.Split:
		prefixes = []address.Prefix{key.Prefix.Child(0), key.Prefix.Child(1)}
	default:
		prefixes = []address.Prefix{key.Prefix}
	}
	var censuses []*chain.Census
	for _, prefix := range prefixes {
		members, reserves := stays(census.Members, prefix), stays(census.Reserves, prefix)
		next, ok := p.seat(n, members, reserves)
		if !ok || (p.Kind == chain.Split && (len(members)+len(reserves) < n.Params.SplitSeats || len(next.Members) < n.Params.MinSeats)) {
			return nil, nil, fmt.Errorf("too few nodes are ready for section %v", prefix)
		}
		// A reserve that is not ready may be dead, and is no substitute for a leaver.
		relief := slices.DeleteFunc(slices.Clone(next.Members[len(members):]), func(node chain.Node) bool { return !p.ready(node.Key, false) })
		if prefix.Len() > 0 && p.hollows(len(members)+len(relief), n.Params.MinSeats) {
			return nil, nil, errors.New("leavers must wait for the merge")
		}
		for i := range p.Joins {
			if place, _ := Place(n, &p.Joins[i]); prefix.Contains(place) && len(next.Reserves) < maxReserves {
				next.Reserves = append(next.Reserves, chain.Node{Contact: p.Joins[i].Contact, Address: place})
			}
		}
		censuses, statement.Children = append(censuses, next), append(statement.Children, chain.NewDiff(n, key.Roster, next))
	}
	if _, err := statement.Apply(n, key.Key); err != nil {
		return nil, nil, err
	}
	return statement, censuses, nil
}

func (p *Proposal) ready(node quorum.PublicKey, sibling bool) bool {
	return slices.ContainsFunc(p.Readies, func(r peer.Ready) bool { return r.Node == node && (r.Sibling || !sibling) })
}

// seat fills the free seats in order. A link cannot be undone, so it seats
// only as many as leave a quorum of the new roster ready.
func (p *Proposal) seat(n *chain.Network, members, reserves []chain.Node) (*chain.Census, bool) {
	for k := min(len(reserves), n.Params.MaxSeats-len(members)); k >= 0; k-- {
		next := &chain.Census{Members: slices.Concat(members, reserves[:k]), Reserves: slices.Clone(reserves[k:])}
		ready, need := 0, next.Roster().Quorum()
		for _, member := range next.Members {
			if p.ready(member.Key, false) {
				ready++
			}
		}
		if k > 0 && !p.ready(reserves[k-1].Key, false) && (p.Kind == chain.Split || len(next.Members) > n.Params.MinSeats) {
			need += slack
		}
		if ready >= need {
			return next, true
		}
	}
	return nil, false
}

func (p *Proposal) half(key chain.Trusted, nodes []chain.Node) (*chain.Half, error) {
	if !key.Pledged() {
		return nil, errors.New("the section has not committed to merge")
	}
	half, side := new(chain.Half), chain.Side(key.Prefix)
	half.Pledges[side], half.Pledges[1-side] = key.Pledge, p.Sibling
	for _, node := range nodes {
		if p.ready(node.Key, true) {
			half.Ready = append(half.Ready, node)
		} else {
			half.Others = append(half.Others, node)
		}
	}
	ready := slices.DeleteFunc(slices.Clone(key.Roster), func(member quorum.PublicKey) bool { return !p.ready(member, true) })
	if len(ready) < key.Roster.Quorum() {
		return nil, errors.New("too few members have synced the sibling")
	}
	return half, nil
}
