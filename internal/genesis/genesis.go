// Package genesis makes a network whose sections are already formed, with a
// real signed chain behind each, so that a trial need not wait for every node
// to join. It does no I/O, and the same Config always gives the same network.
package genesis

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/ticket"
	"github.com/lanternet/lanternet/quorum"
)

// Node is one node of the network to be. Its key is its secret's.
type Node struct {
	Secret        *quorum.Secret
	Endpoint, API string
	Address       address.Address // taken as given, with no ticket
	Anchor        bool            // at least one node must be; most of them make a checkpoint
	// Stale nodes know sections beyond their own and its neighbours only as
	// they were before the history. They catch up from their section's table when they start.
	Stale bool
	// StaleSection is set on all the nodes of a section that is stale as a whole, its agreed state included.
	// So is a section whose members are all Stale.
	StaleSection bool
}

func (n *Node) public() chain.Node {
	return chain.Node{Contact: chain.Contact{Key: n.Secret.Public(), Endpoint: n.Endpoint, API: n.API}, Address: n.Address}
}

// Config describes a network.
type Config struct {
	Name   string
	Params chain.Params
	Scheme quorum.Scheme // must be safe for concurrent use
	// Seed yields the secrets of former members, the anchors' and the offline key. Outside a test it must be
	// random, and forgotten.
	Seed  [32]byte
	Now   time.Time // every section's newest key is born within one renewal interval before this
	Nodes []Node    // within a section, seats go in this order
	// Links is how many times each section has replaced a member since the last
	// split, one renewal interval apart. With none it has still renewed its key once.
	Links int
	// Valid is how long after Now the first revision of the network file expires. Zero means a year.
	Valid time.Duration
	// Limits are the price of a ticket. With none the network is open, so that nodes join at once.
	Limits ticket.Limits
	// Register has the anchors keep one. They would have heard of every link, so none may be Stale.
	Register bool
}

// Genesis is a formed network. It is safe for concurrent use, and callers must
// not modify what it returns.
type Genesis struct {
	Network  *chain.Network
	Sections []*Section // in tree order
	// Offline is the one key that signs revisions of the network file.
	Offline *quorum.Secret

	config  Config
	root    *branch
	secrets map[quorum.PublicKey]*quorum.Secret
	anchors map[quorum.PublicKey]*quorum.Secret // by node key
	heads   []*chain.Key
	extras  [extras]atomic.Pointer[quorum.Secret] // made when first needed
}

// Section is one section as it stands at Config.Now.
type Section struct {
	Key    *chain.Key
	Census *chain.Census
	Nodes  []int // indexes into Config.Nodes: the members, then the reserves

	branch *branch
	steps  func() []chain.Step

	stale            bool
	former, previous chain.Trusted // its keys before the history, and before the last link
	past             *chain.Past   // of previous, back to former
	lastLink         func() chain.Link
	root             quorum.Hash
}

// Steps returns the chain from the first key to s.Key, oldest first. Keys
// commit to statements and not to signatures, so a section's links are signed
// only when this is first called.
func (s *Section) Steps() []chain.Step { return s.steps() }

// Step returns the step of Steps that follows the section's key of some generation, and signs no other of its history.
func (g *Genesis) Step(s *Section, generation uint64) chain.Step {
	if generation == s.previous.Generation {
		return chain.Step{Parent: *s.previous.Key, Link: s.lastLink()}
	}
	if generation < s.former.Generation {
		return s.branch.steps()[generation]
	}
	return g.sign(g.history(s)[generation-s.former.Generation:][:1])[0]
}

// Former returns the section's key as it was before the history.
func (s *Section) Former() *chain.Key { return s.branch.key }

// New forms the sections and works out their keys.
func New(config Config) (*Genesis, error) {
	if len(config.Nodes) == 0 || config.Links < 0 || config.Params.Renewal <= 0 || config.Params.SplitSeats < 1 || config.Params.MaxSeats < 1 {
		return nil, errors.New("genesis: it takes nodes, valid parameters, and a history that is not negative")
	}
	g := &Genesis{config: config, secrets: make(map[quorum.PublicKey]*quorum.Secret, len(config.Nodes))}
	charter := chain.Charter{Name: config.Name, Params: config.Params, Founded: g.founded()}
	g.Offline, g.anchors = g.secretFor("offline", quorum.PublicKey{}), map[quorum.PublicKey]*quorum.Secret{}
	terms := chain.Terms{
		Number: 1, Expires: chain.Millis(config.Now.Add(cmp.Or(config.Valid, chain.RevisionLifetime))), Retires: charter.Founded,
		Offline: quorum.Roster{g.Offline.Public()}, OfflineThreshold: 1,
		LeastWire: 1, // part of the network's identity, so a new wire format would otherwise redraw every seed
	}
	addresses := make([]address.Address, len(config.Nodes))
	for i, node := range config.Nodes {
		g.secrets[node.Secret.Public()], addresses[i] = node.Secret, node.Address
		if node.Anchor {
			signer := g.secretFor("anchor", node.Secret.Public())
			g.anchors[node.Secret.Public()] = signer
			terms.Anchors = append(terms.Anchors, chain.Anchor{Signer: signer.Public(), Contact: node.public().Contact})
		}
	}
	if len(g.secrets) != len(config.Nodes) {
		return nil, errors.New("genesis: two nodes share a key")
	}
	groups := Divide(config.Params, addresses)
	for _, group := range groups {
		if len(group.Nodes) > chain.MaxNodes {
			return nil, fmt.Errorf("genesis: section %v would hold %d nodes and cannot split", group.Prefix, len(group.Nodes))
		}
	}
	g.root = g.grow(nil, address.Prefix{}, groups)
	terms.Threshold, terms.Register = len(terms.Anchors)/2+1, config.Register
	if terms.Register {
		terms.Threshold = terms.Signers().Quorum()
	}
	err := ticket.Deal(&terms, config.Limits, g.secretFor("tickets", quorum.PublicKey{}).Seed())
	if err != nil {
		return nil, err
	}
	charter.Founders, charter.First = census(g.root.seats).Members, terms
	if g.Network, err = chain.NewNetwork(charter, config.Scheme); err != nil {
		return nil, err
	}
	g.found()
	last := make([]draft, len(g.Sections))
	Each(len(g.Sections), func(i int) {
		drafts := g.history(g.Sections[i])
		g.Sections[i].past = g.past(drafts)
		last[i] = drafts[len(drafts)-1]
		last[i].seats = slices.Clone(last[i].seats) // or the whole succession would stay in memory
	})
	g.conclude(last)
	for _, s := range g.Sections {
		g.heads = append(g.heads, s.Key)
		s.steps = sync.OnceValue(func() []chain.Step {
			return slices.Concat(s.branch.steps(), g.sign(g.history(s)))
		})
	}
	return g, nil
}

func (g *Genesis) secretFor(role string, node quorum.PublicKey) *quorum.Secret {
	return quorum.NewSecret(sha256.Sum256(slices.Concat(g.config.Seed[:], []byte(role), node[:])))
}

// Anchor returns the key with which a node signs checkpoints, or nil if it is no anchor.
func (g *Genesis) Anchor(node quorum.PublicKey) *quorum.Secret { return g.anchors[node] }

// Section returns the section that holds an address.
func (g *Genesis) Section(a address.Address) *Section {
	b := g.root
	for b.section == nil {
		b = b.children[chain.Side(a.Prefix(b.prefix.Len()+1))]
	}
	return b.section
}

// Trust returns the keys that a party at an address knows, one for each
// section, as chain.Verifier.Inherit takes them.
func (g *Genesis) Trust(home address.Address, stale bool) []*chain.Key {
	if !stale || g.config.Links == 0 {
		return g.heads
	}
	own, keys := g.Section(home), slices.Clone(g.heads)
	for i, s := range g.Sections {
		if !follows(own, s) {
			keys[i] = s.Former()
		}
	}
	return keys
}

func follows(own, other *Section) bool {
	return own == other || own.branch.prefix.Neighbours(other.branch.prefix)
}

// Settled returns the state of the node at an index of Config.Nodes.
func (g *Genesis) Settled(index int) core.Settled {
	node := g.config.Nodes[index]
	own := g.Section(node.Address)
	stale := own.stale || node.Stale && g.config.Links > 0
	state := core.Settled{Address: node.Address, Table: g.table(own, stale), Pasts: map[quorum.Hash]*chain.Past{}}
	for _, step := range own.Steps() {
		state.Links = append(state.Links, step.Link)
	}
	for _, s := range g.Sections {
		if follows(own, s) {
			state.Censuses = append(state.Censuses, s.Census)
		}
		if s != own && (!stale || follows(own, s)) {
			state.Since = append(state.Since, s.lastLink())
			if node.Anchor {
				state.Pasts[s.previous.Ref.ID] = s.past
			}
		}
	}
	return state
}

// Secrets returns the secrets of a key's members, former ones included, by
// seat. Those of nodes that joined after Config.Now are nil.
func (g *Genesis) Secrets(key *chain.Key) []*quorum.Secret {
	section := g.Section(key.Prefix.First())
	seats := g.succession(section, g.config.Links)
	for b := section.branch; b != nil; b = b.parent {
		seats = append(seats, b.seats...)
	}
	secrets := make([]*quorum.Secret, len(key.Roster))
	for i, member := range key.Roster {
		if at := slices.IndexFunc(seats, func(s seat) bool { return s.node.Key == member }); at >= 0 {
			secrets[i] = seats[at].secret
		} else {
			secrets[i] = g.secrets[member]
		}
	}
	return secrets
}
