// Package successor has the Proposal that a section's members agree on, and the rule by which the next key follows
// from it. The rule reads no clock and no state of a node, so every member gets the same result.
package successor

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/ticket"
	"github.com/lanternet/lanternet/internal/protocol/timer"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// MaxJoins is how many newcomers one link admits, so that nobody floods a section at a stroke.
	MaxJoins = 8
	// MaxReserves leaves room for two full sections to merge.
	MaxReserves = chain.MaxNodes/2 - quorum.MaxSeats
	// Slack is how many ready members beyond a quorum it takes to seat one that is not ready.
	// A section that is under strength needs none, since the reserve keeps it from merging.
	Slack = 2
)

// Proposal is what members agree on. Its successor is only evidence: the statement
// follows from it by a fixed rule, so a proposer cannot choose who sits.
type Proposal struct {
	Rule   Rule
	Kind   chain.Kind
	Rebind *uint64 // as in the statement
	Birth  time.Time
	Joins  []peer.Join
	Leaves []peer.Leave // in their turn
	// Detained is how many of the last members among those leavers keep their seats, until the next link.
	Detained int
	Readies  []peer.Ready
	Half     *chain.Half // for a yield or an absorption
	Heirs    []peer.Join // for an absorption: of the nodes of the section that has yielded

	// State is the state with which the key closes, and covers those of Reports. Roots follow from it.
	State   quorum.Hash
	Reports []Reported
	Roots   [2]quorum.Hash

	Plan *quorum.Plan // for signing the link jointly; it has no bearing on the statement
}

// Code implements the canonical encoding.
func (p *Proposal) Code(c *wire.Coder) {
	p.codeKind(c)
	c.Time(&p.Birth)
	wire.List(c, &p.Joins, MaxJoins)
	wire.List(c, &p.Leaves, chain.MaxNodes)
	wire.Small(c, &p.Detained, chain.MaxNodes)
	wire.List(c, &p.Readies, chain.MaxNodes)
	wire.Optional(c, &p.Half)
	wire.List(c, &p.Heirs, MaxReserves)
	p.State.Code(c)
	wire.List(c, &p.Reports, quorum.MaxSeats)
	p.Roots[0].Code(c)
	p.Roots[1].Code(c)
	wire.Optional(c, &p.Plan)
}

// Reported is the signed part of a member's report.
type Reported struct {
	Seat      int
	State     quorum.Hash
	Signature quorum.Signature
}

// Code implements the canonical encoding.
func (r *Reported) Code(c *wire.Coder) {
	wire.Small(c, &r.Seat, quorum.MaxSeats-1)
	r.State.Code(c)
	r.Signature.Code(c)
}

// MembersOf returns the Readies that are members'.
func MembersOf(roster quorum.Roster, readies []peer.Ready) []peer.Ready {
	return slices.DeleteFunc(slices.Clone(readies), func(ready peer.Ready) bool { return !roster.Has(ready.Node) })
}

// CheckReadies checks that some Readies are genuine, and include those of a quorum.
func CheckReadies(n *chain.Network, key chain.Trusted, census *chain.Census, readies []peer.Ready) error {
	seen := map[quorum.PublicKey]bool{}
	signatures := make([]quorum.Signed, len(readies))
	for i := range readies {
		ready := &readies[i]
		if _, ok := census.Find(ready.Node); !ok || seen[ready.Node] {
			return errors.New("a statement of readiness is a stranger's, or repeated")
		}
		seen[ready.Node] = true
		signatures[i] = quorum.Signed{Key: ready.Node, Digest: ready.Digest(n, key.Ref.ID), Signature: ready.Signature}
	}
	if len(MembersOf(key.Roster, readies)) < key.Roster.Quorum() {
		return errors.New("too few members ask to close the key")
	}
	if !n.AllSigned(signatures) {
		return errors.New("a statement of readiness is false")
	}
	return nil
}

// CheckReports checks that p's reports are genuine, and are those of a quorum.
func (p *Proposal) CheckReports(n *chain.Network, key chain.Trusted) error {
	var seats quorum.Seats
	var signatures []quorum.Signed
	for _, r := range p.Reports {
		if r.Seat >= len(key.Roster) {
			return errors.New("a report is from an empty seat")
		}
		if seats.Has(r.Seat) {
			return errors.New("a report is repeated")
		}
		seats = seats.With(r.Seat)
		digest := peer.ReportDigest(n, key.Ref.ID, r.State)
		signatures = append(signatures, quorum.Signed{Key: key.Roster[r.Seat], Digest: digest, Signature: r.Signature})
	}
	if seats.Len() < key.Roster.Quorum() || !n.AllSigned(signatures) {
		return errors.New("the reports are too few, or one is false")
	}
	return nil
}

// Authentic checks the signatures behind p's successor.
func (p *Proposal) Authentic(n *chain.Network, key chain.Trusted, census *chain.Census) error {
	if err := CheckReadies(n, key, census, p.Readies); err != nil {
		return err
	}
	for _, leave := range p.Leaves {
		node, ok := census.Find(leave.Node)
		if !ok || !n.Signed(leave.Node, leave.Digest(n, node.Address), leave.Signature) {
			return errors.New("a notice of leaving is false")
		}
	}
	seen := map[quorum.PublicKey]bool{}
	for _, heir := range p.Heirs {
		_, present := census.Find(heir.Contact.Key)
		placed := p.Kind == chain.Absorb && key.Prefix.Len() > 0 && key.Prefix.Sibling().Contains(heir.Address)
		if present || seen[heir.Contact.Key] || !placed {
			return errors.New("a node of the sibling has no place here")
		}
		if !heir.Signed(n) {
			return errors.New("a node of the sibling has not signed its request")
		}
		seen[heir.Contact.Key] = true
	}
	for i := range p.Joins {
		newcomer := p.Joins[i].Contact.Key
		if _, present := census.Find(newcomer); present || seen[newcomer] || !key.Prefix.Contains(p.Joins[i].Address) {
			return errors.New("a newcomer has no place here")
		}
		if !p.Joins[i].Signed(n) {
			return errors.New("a newcomer has not signed its request")
		}
		if !p.Recent(key.Roster, p.Joins[i].Digest(n)) {
			return errors.New("too few say that a newcomer is at their door")
		}
		seen[newcomer] = true
	}
	return nil
}

// LatestBirth is a little after a time that an honest member's clock has shown. A later birth could be within the
// skew of the section's clocks and not of others', who would refuse the key until it came. The Readies must be a
// quorum's.
func (p *Proposal) LatestBirth(key chain.Trusted) time.Time {
	const turn = 10 * time.Second
	readies := MembersOf(key.Roster, p.Readies)
	slices.SortFunc(readies, func(a, b peer.Ready) int { return b.Time.Compare(a.Time) })
	return timer.Later(key.Birth, readies[key.Roster.Witnesses()-1].Time.Add(turn))
}

// Recent reports whether more than a third of the members have a newcomer's request at their door.
// Otherwise a leader could replay an old one, since a member that came later does not know who has been and gone.
func (p *Proposal) Recent(roster quorum.Roster, join quorum.Hash) bool {
	witnesses := 0
	for _, ready := range p.Readies {
		if roster.Has(ready.Node) && slices.Contains(ready.Recent, join) {
			witnesses++
		}
	}
	return witnesses >= roster.Witnesses()
}

// Gone returns who is evicted on the word of a quorum of the members, and then who leaves.
func (p *Proposal) Gone(roster quorum.Roster) (gone []quorum.PublicKey) {
	add := func(node quorum.PublicKey) {
		if !slices.Contains(gone, node) {
			gone = append(gone, node)
		}
	}
	reports := map[quorum.PublicKey]quorum.Seats{}
	for _, ready := range MembersOf(roster, p.Readies) {
		for _, silent := range ready.Silent {
			reports[silent] = reports[silent].With(roster.Seat(ready.Node))
			if reports[silent].Len() >= roster.Quorum() {
				add(silent)
			}
		}
	}
	for _, leave := range p.Leaves {
		add(leave.Node)
	}
	return gone
}

// released is gone without the leavers who are detained.
func (p *Proposal) released(roster quorum.Roster) []quorum.PublicKey {
	rest := Proposal{Readies: p.Readies, Leaves: slices.Clone(p.Leaves)}
	for i, count := len(p.Leaves)-1, p.Detained; i >= 0 && count > 0; i-- {
		if roster.Has(p.Leaves[i].Node) {
			rest.Leaves, count = slices.Delete(rest.Leaves, i, i+1), count-1
		}
	}
	return rest.Gone(roster)
}

// displaced returns who makes way for the newcomers, beyond those who go anyway.
func (p *Proposal) displaced(n *chain.Network, census *chain.Census, gone []quorum.PublicKey) []quorum.PublicKey {
	var tickets []*ticket.Ticket
	for i := range p.Joins {
		tickets = append(tickets, p.Joins[i].Ticket)
	}
	staying := slices.DeleteFunc(census.Nodes(), func(node chain.Node) bool { return slices.Contains(gone, node.Key) })
	if p.Rule != firstRule {
		staying = ticket.WithFounders(n, staying)
	}
	return ticket.Displaced(staying, n.Params.MinSeats, tickets)
}

// Outcome returns the statement that follows from p, and the census of each key that it makes.
func (p *Proposal) Outcome(
	n *chain.Network, key chain.Trusted, census *chain.Census,
) (*chain.Statement, []*chain.Census, error) {
	statement := &chain.Statement{Parent: key.Ref.ID, Kind: p.Kind, Birth: p.Birth, Roots: p.Roots, Half: p.Half}
	statement.Rebind = p.Rebind
	if !key.Allows(p.Kind) {
		return nil, nil, errors.New("the key cannot be succeeded by a link of this kind")
	}
	// A network that never had the register thus has no link that its older clients cannot read.
	if p.Rebind != nil && (*p.Rebind == key.Register || p.Kind == chain.Yield) {
		return nil, nil, errors.New("there is nothing to rebind")
	}
	if !p.knowsSibling(key.Roster) {
		return nil, nil, errors.New("too few members hold the sibling's state")
	}
	var prefixes []address.Prefix
	switch p.Kind {
	case chain.Renew, chain.Yield:
	case chain.Split:
		prefixes = []address.Prefix{key.Prefix.Child(0), key.Prefix.Child(1)}
	default:
		prefixes = []address.Prefix{key.Prefix}
	}
	var censuses []*chain.Census
	for _, prefix := range prefixes {
		next, ok := p.replace(n, key, census, prefix)
		if !ok {
			return nil, nil, fmt.Errorf("too few nodes are ready for section %v", prefix)
		}
		p.relist(next.Members)
		p.relist(next.Reserves)
		for _, heir := range p.Heirs {
			next.Reserves = append(next.Reserves, heir.Node())
		}
		for i := range p.Joins {
			if prefix.Contains(p.Joins[i].Address) && len(next.Reserves) < MaxReserves {
				next.Reserves = append(next.Reserves, p.Joins[i].Node())
			}
		}
		next.Reserves = next.Reserves[:min(len(next.Reserves), chain.MaxNodes-quorum.MaxSeats)]
		censuses = append(censuses, next)
		statement.Children = append(statement.Children, chain.NewDiff(n, key.Roster, next))
	}
	if _, err := statement.Apply(n, key.Key); err != nil {
		return nil, nil, err
	}
	return statement, censuses, nil
}

// relist puts each node that has moved where its own Ready says. That is signed under the closing key, so no leader
// can use an older one.
func (p *Proposal) relist(nodes []chain.Node) {
	for _, ready := range p.Readies {
		for i := 0; ready.Moved != nil && i < len(nodes); i++ {
			if nodes[i].Key == ready.Node {
				nodes[i].Contact = *ready.Moved
			}
		}
	}
}

// knowsSibling reports whether a quorum holds as much of the sibling's state as p's kind needs.
func (p *Proposal) knowsSibling(roster quorum.Roster) bool {
	lacking := func(ready peer.Ready) bool { return ready.Sibling == quorum.Hash{} }
	switch p.Kind {
	case chain.Accept:
	case chain.Absorb:
		lacking = func(ready peer.Ready) bool { return p.Half == nil || ready.Sibling != p.Half.Yield }
	default:
		return true
	}
	return len(slices.DeleteFunc(MembersOf(roster, p.Readies), lacking)) >= roster.Quorum()
}

// HasReady reports whether p has a node's Ready.
func (p *Proposal) HasReady(node quorum.PublicKey) bool { return HasReady(p.Readies, node) }

// HasReady reports whether some Readies include a node's.
func HasReady(readies []peer.Ready, node quorum.PublicKey) bool {
	return slices.ContainsFunc(readies, func(r peer.Ready) bool { return r.Node == node })
}

// replace returns the census of a child, without newcomers.
//
// A roster never falls under its floor. Otherwise a third that lets nothing pass but evictions
// would in time be a quorum, and one disk could hold the only copy of the mail. So a member goes only if
// enough stay, or reserves that are ready take their seats. The dead go first, and the rest stay listed.
func (p *Proposal) replace(
	n *chain.Network, key chain.Trusted, census *chain.Census, prefix address.Prefix,
) (*chain.Census, bool) {
	stay := func(nodes []chain.Node, gone []quorum.PublicKey) []chain.Node {
		return slices.DeleteFunc(slices.Clone(nodes), func(node chain.Node) bool {
			return slices.Contains(gone, node.Key) || !prefix.Contains(node.Address)
		})
	}
	gone := p.released(key.Roster)
	gone = append(gone, p.displaced(n, census, gone)...)
	reserves := stay(census.Reserves, gone)
	if p.Kind == chain.Split {
		members := stay(census.Members, gone)
		next, ok := p.seat(n, key.Roster, members, reserves)
		return next, ok && len(members)+len(reserves) >= n.Params.SplitSeats && len(next.Members) >= n.Params.MinSeats
	}
	gone = slices.DeleteFunc(gone, func(node quorum.PublicKey) bool { return !key.Roster.Has(node) })
	floorless := p.Rule == firstRule && prefix.Len() == 0
	for going := len(gone); going >= 0; going-- {
		members := stay(census.Members, gone[:going])
		next, ok := p.seat(n, key.Roster, members, reserves)
		if !ok {
			continue
		}
		unready := func(node chain.Node) bool { return !p.HasReady(node.Key) }
		relief := slices.DeleteFunc(slices.Clone(next.Members[len(members):]), unready)
		if going == 0 || floorless || len(members)+len(relief) >= n.Params.Floor(prefix) {
			return next, true
		}
	}
	return nil, false
}

// seat fills the free seats in order. A link cannot be undone, so it seats
// only as many as leave a quorum of the new roster ready.
func (p *Proposal) seat(n *chain.Network, old quorum.Roster, members, reserves []chain.Node) (*chain.Census, bool) {
	unready := func(node chain.Node) bool { return !p.HasReady(node.Key) }
	for k := min(len(reserves), n.Params.MaxSeats-len(members)); k >= 0; k-- {
		next := &chain.Census{Members: slices.Concat(members, reserves[:k]), Reserves: slices.Clone(reserves[k:])}
		ready, need := len(slices.DeleteFunc(slices.Clone(next.Members), unready)), next.Roster().Quorum()
		switch {
		case p.Kind == chain.Split && slices.ContainsFunc(reserves[:k], unready):
			// Without the cap, one silent reserve would forbid a split under small rules.
			need = min(need+Slack, max(need, n.Params.MaxSeats-1))
		case k > 0 && unready(reserves[k-1]) && len(next.Members) > n.Params.MinSeats:
			need += Slack
		}
		if ready >= need && (k == 0 || p.keepsAncestry(old, next.Roster())) {
			return next, true
		}
	}
	return nil, false
}

// keepsAncestry reports whether a quorum of a new roster would hold the section's ancestry, which is then as safe
// as its mail. Leavers count, since they stay until it has been copied. So does any roster if no honest member need
// have it, or nobody could be seated again.
func (p *Proposal) keepsAncestry(old, next quorum.Roster) bool {
	before, after := 0, 0
	for _, ready := range p.Readies {
		if !ready.Rooted {
			continue
		}
		if old.Has(ready.Node) {
			before++
		}
		leaving := slices.ContainsFunc(p.Leaves, func(l peer.Leave) bool { return l.Node == ready.Node })
		if next.Has(ready.Node) || leaving {
			after++
		}
	}
	return before < old.Witnesses() || after >= next.Quorum()
}
