// Package survey is the operator's side of a rescue. It finds every section, says which have stopped and why, and
// drafts, signs and delivers the order.
//
// It trusts one anchor for that anchor's newest key of each section. Any later key must come with certified links
// from those, any census must fit its key, and any report must have its member's signature.
package survey

import (
	"context"
	"crypto/rand"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/rescue/order"
	"github.com/lanternet/lanternet/quorum"
)

// ErrNoAnchor says that the trusted node does not follow every section.
var ErrNoAnchor = errors.New("that node is not an anchor")

// Nodes reaches the network's nodes by the URLs of their APIs.
type Nodes interface {
	Survey(ctx context.Context, api string, q order.Question) (order.Answer, error)
	Rescue(ctx context.Context, api string, entries []order.Entry) error
	Post(ctx context.Context, api string, page *order.Page) error
	// AtOnce is how many calls may be under way together.
	AtOnce() int
	// Pause lets some time pass.
	Pause(ctx context.Context, d time.Duration)
}

// Survey is what the nodes have said.
type Survey struct {
	net    *chain.Network
	nodes  Nodes
	anchor string
	nonce  quorum.Hash

	ownNode quorum.PublicKey // the trusted anchor's
	listed  []chain.Anchor   // those of the network file, with the present APIs of any that have moved
	anchors []*anchorView
	keys    *keys
	reports map[quorum.PublicKey]*order.Report
	apis    map[quorum.PublicKey]string // at which they were given
	asked   map[chain.Contact]bool
	// Members are asked in waves. Reported has the last in which each was asked.
	wave     int
	reported map[quorum.PublicKey]int
}

// claim is a key that some nodes say they trust.
type claim struct {
	key  chain.Ref
	apis []string
}

// Take asks an anchor, and then every member that it can find. Each section leads it to its neighbours.
//
// It starts again if it meets an anchor that has moved. The anchors must be asked before the members, or a handover in
// between would look like a key whose state no member holds.
func Take(ctx context.Context, n *chain.Network, nodes Nodes, anchor string) (*Survey, error) {
	s, err := take(ctx, n, nodes, anchor, n.Latest().Anchors)
	if err != nil {
		return nil, err
	}
	if located, moved := s.locateAnchors(); moved {
		return take(ctx, n, nodes, anchor, located)
	}
	return s, nil
}

func take(ctx context.Context, n *chain.Network, nodes Nodes, anchor string, listed []chain.Anchor) (*Survey, error) {
	s := &Survey{
		net: n, nodes: nodes, anchor: anchor, listed: listed,
		reports: map[quorum.PublicKey]*order.Report{}, apis: map[quorum.PublicKey]string{},
		asked: map[chain.Contact]bool{}, reported: map[quorum.PublicKey]int{},
	}
	_, _ = rand.Read(s.nonce[:]) // It never fails.
	first, err := nodes.Survey(ctx, anchor, order.Question{Nonce: s.nonce, Heads: true})
	switch {
	case err != nil:
		return nil, err
	case !s.signed(&first, first.Report.Node):
		return nil, errors.New("that node belongs to another network")
	case len(first.Heads) == 0:
		return nil, ErrNoAnchor
	}
	s.ownNode, s.keys = first.Report.Node, newKeys(n, first.Heads)
	var claims []*claim
	for _, head := range first.Heads {
		claims = append(claims, &claim{head, []string{anchor}})
	}
	members := s.describe(ctx, claims)
	if len(s.keys.all) < len(first.Heads) {
		return nil, errors.New("the anchor stopped answering")
	}
	s.askAnchors(ctx)
	members = append(members, s.describe(ctx, s.anchorsClaims())...)
	for len(members) > 0 {
		members = s.describe(ctx, s.ask(ctx, members))
	}
	return s, ctx.Err()
}

// Answered is the number of members that have.
func (s *Survey) Answered() int { return len(s.reports) }

func (s *Survey) signed(answer *order.Answer, node quorum.PublicKey) bool {
	return answer.Report.Node == node && s.net.Signed(node, answer.Digest(s.net, s.nonce), answer.Signature)
}

// ask takes the reports of some members, and returns their claims to keys whose censuses are lacking.
func (s *Survey) ask(ctx context.Context, members []chain.Contact) (claims []*claim) {
	reports := each(s.nodes, members, func(member chain.Contact) *order.Report {
		answer, err := s.nodes.Survey(ctx, member.API, order.Question{Nonce: s.nonce})
		if err != nil || !s.signed(&answer, member.Key) {
			return nil
		}
		return &answer.Report
	})
	byKey := map[chain.Ref]*claim{}
	s.wave++
	for i, report := range reports {
		s.reported[members[i].Key] = s.wave
		if report == nil {
			continue
		}
		s.reports[report.Node], s.apis[report.Node] = report, members[i].API
		for _, ref := range append([]chain.Ref{report.Key}, report.Neighbours...) {
			if known := s.keys.byRef[ref]; known != nil && known.census != nil {
				continue
			}
			if byKey[ref] == nil {
				byKey[ref] = &claim{key: ref}
				claims = append(claims, byKey[ref])
			}
			byKey[ref].apis = append(byKey[ref].apis, members[i].API)
		}
	}
	return claims
}

// describe fetches the keys of some claims, and returns their members that have not been asked yet.
func (s *Survey) describe(ctx context.Context, claims []*claim) (members []chain.Contact) {
	for _, d := range each(s.nodes, claims, func(c *claim) *described { return s.fetch(ctx, c) }) {
		if d == nil {
			continue
		}
		if d.proven {
			s.keys.add(d, s.wave)
		}
		if d.Census == nil {
			continue
		}
		for _, member := range d.Census.Members {
			for _, contact := range s.contacts(d, member) {
				if !s.asked[contact] && contact.API != "" {
					s.asked[contact], members = true, append(members, contact)
				}
			}
		}
	}
	return members
}

// contacts returns where a described key's member may listen. A neighbour may know only a key that is older than the
// anchor's. Its census proves nothing, but it may lead to members of the newer one.
func (s *Survey) contacts(d *described, member chain.Node) []chain.Contact {
	if !d.proven && !s.keys.seated[member.Key] {
		return nil
	}
	contacts := []chain.Contact{member.Contact}
	for _, move := range chain.Moves(nil).Merge(s.net, []chain.Node{member}, d.Moves) {
		contacts = append(contacts, move.Contact())
	}
	return contacts
}

// fetch asks one claimant after another, until it has a claim's key with its census and, if possible, its proof.
func (s *Survey) fetch(ctx context.Context, c *claim) (best *described) {
	since, provable := s.keys.since(c.key)
	for _, api := range c.apis[:min(len(c.apis), quorum.MaxSeats)] {
		page := func(key chain.Ref) *order.Description {
			answer, err := s.nodes.Survey(ctx, api, order.Question{Describe: &key, Since: since})
			if d := answer.Description; err == nil && d != nil && d.Key.Ref(s.net) == key {
				return d
			}
			return nil
		}
		d := s.keys.check(c.key, page)
		if d != nil && (best == nil || d.proven) {
			best = d
		}
		if d != nil && d.Census != nil && d.proven == provable {
			return d
		}
	}
	return best
}

// each calls a function for each item, as many at once as the nodes allow, and returns the results in order.
func each[T, R any](nodes Nodes, items []T, do func(T) R) []R {
	results := make([]R, len(items))
	var group errgroup.Group
	group.SetLimit(nodes.AtOnce())
	for i, item := range items {
		group.Go(func() error {
			results[i] = do(item)
			return nil
		})
	}
	_ = group.Wait() // No call returns an error.
	return results
}
