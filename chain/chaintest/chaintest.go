// Package chaintest builds real, signed histories for tests. It holds every
// secret, so it can also sign what an honest section never would.
//
// Everything follows from the network's name and the order of calls. Misuse panics.
package chaintest

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/merkle"
	"github.com/lanternet/lanternet/quorum"
)

// Config describes a network. The zero value is usable.
type Config struct {
	Register bool // the network keeps one, and so needs all three anchors
	Name     string
	Seats    int           // in every section; 4 by default
	Params   chain.Params  // chain.DefaultParams by default
	Scheme   quorum.Scheme // quorum.Ed25519 by default
	Founded  time.Time     // the start of 2030 by default
	Anchors  []string      // the APIs of the first anchors, if a test serves them
}

// Builder grows one network's history.
type Builder struct {
	Network *chain.Network
	// Now is the birth of the next key. Only the caller moves it.
	Now time.Time
	// Links holds the real branch, parents before children.
	Links []chain.Link
	// Rooted makes each new link name a made-up state. Otherwise every root is zero, which is the empty state.
	Rooted bool
	// Table, unless nil, is the table in the root of the next key.
	Table []chain.Trusted

	trees     merkle.Store
	seats     int
	heads     []chain.Trusted
	secrets   map[quorum.PublicKey]*quorum.Secret
	authority map[quorum.PublicKey]*quorum.Secret // the anchors' and the offline keys
	censuses  map[quorum.Hash]*chain.Census
	parents   map[quorum.Hash]*chain.Key
}

// New founds a network with three anchors and three offline keys, any two of which are enough. Its first revision outlasts any test's history.
func New(config Config) *Builder {
	if config.Seats == 0 {
		config.Seats = 4
	}
	if config.Params == (chain.Params{}) {
		config.Params = chain.DefaultParams()
	}
	if config.Scheme == nil {
		config.Scheme = quorum.Ed25519()
	}
	if config.Founded.IsZero() {
		config.Founded = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	}
	b := &Builder{
		Now: config.Founded, seats: config.Seats, trees: merkle.Open(kv.NewMemory()),
		secrets: map[quorum.PublicKey]*quorum.Secret{}, censuses: map[quorum.Hash]*chain.Census{},
		parents: map[quorum.Hash]*chain.Key{}, authority: map[quorum.PublicKey]*quorum.Secret{},
	}
	charter := chain.Charter{Name: config.Name, Params: config.Params, Founded: config.Founded}
	charter.Founders = b.fill(address.Prefix{}, nil).Members
	charter.First = chain.Terms{Number: 1, Expires: config.Founded.AddDate(20, 0, 0), Retires: config.Founded}
	b.NewAnchors(&charter.First)
	for i, api := range config.Anchors {
		charter.First.Anchors[i].API = api
	}
	if config.Register {
		charter.First.Register, charter.First.Threshold = true, len(charter.First.Anchors)
	}
	b.NewOfflineKeys(&charter.First)
	b.Network = must(chain.NewNetwork(charter, config.Scheme))
	b.keep(b.Network.GenesisCensus())
	b.heads = []chain.Trusted{b.Genesis()}
	return b
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// Prefix parses a prefix such as "0110" or "*".
func Prefix(s string) address.Prefix { return must(address.ParsePrefix(s)) }

// Advance moves Now.
func (b *Builder) Advance(d time.Duration) { b.Now = b.Now.Add(d) }

// Branch returns a builder that goes on from here by itself, as the holders of
// old keys might. The two share their secrets.
func (b *Builder) Branch() *Builder {
	branch := *b
	branch.Links, branch.heads = slices.Clone(b.Links), slices.Clone(b.heads)
	return &branch
}

// NewNode makes up a node under a prefix.
func (b *Builder) NewNode(under address.Prefix) chain.Node {
	number := len(b.secrets)
	secret := quorum.NewSecret(sha256.Sum256(fmt.Appendf(nil, "chaintest %d", number)))
	key := secret.Public()
	b.secrets[key] = secret
	place, first, last := address.Address(sha256.Sum256(key[:])), under.First(), under.Last()
	for i := range place {
		place[i] = place[i]&last[i] | first[i]
	}
	host := fmt.Sprintf("node%d.test", number)
	return chain.Node{Contact: chain.Contact{Key: key, Endpoint: host + ":7400", API: "http://" + host}, Address: place}
}

// fill adds new nodes to some members until every seat is taken.
func (b *Builder) fill(under address.Prefix, members []chain.Node) *chain.Census {
	members = slices.Clone(members)
	for len(members) < b.seats {
		members = append(members, b.NewNode(under))
	}
	return &chain.Census{Members: members}
}

func (b *Builder) keep(census *chain.Census) *chain.Census {
	b.censuses[census.Hash(b.Network)] = census
	return census
}

// Secret returns the secret of any node, anchor or offline key that b has made.
func (b *Builder) Secret(key quorum.PublicKey) *quorum.Secret {
	return cmp.Or(b.secrets[key], b.authority[key])
}

// Census returns the census of any key that b has made.
func (b *Builder) Census(key chain.Trusted) *chain.Census { return b.censuses[key.Census] }

// Genesis returns the first key.
func (b *Builder) Genesis() chain.Trusted { return b.named(b.Network.Genesis()) }

func (b *Builder) named(key *chain.Key) chain.Trusted {
	return chain.Trusted{Key: key, Ref: key.Ref(b.Network)}
}

// Heads returns the current keys, in tree order.
func (b *Builder) Heads() []chain.Trusted { return slices.Clone(b.heads) }

// Head returns the current key that holds an address.
func (b *Builder) Head(a address.Address) chain.Trusted {
	return b.heads[slices.IndexFunc(b.heads, func(h chain.Trusted) bool { return h.Prefix.Contains(a) })]
}

// At returns the current key that holds the first address of a prefix such as "0110".
func (b *Builder) At(prefix string) chain.Trusted { return b.Head(Prefix(prefix).First()) }

// Verifier returns a verifier that has inherited the current keys.
func (b *Builder) Verifier(home address.Address, reach chain.Reach) *chain.Verifier {
	v := must(chain.NewVerifier(b.Network, kv.NewMemory()))
	v.Follow(home, reach)
	keys := make([]*chain.Key, len(b.heads))
	for i, h := range b.heads {
		keys[i] = h.Key
	}
	v.Inherit(keys)
	return v
}

// Prover returns a verifier that has accepted all of Links.
func (b *Builder) Prover() *chain.Verifier {
	v := b.Verifier(address.Address{}, chain.Home)
	for page := range slices.Chunk(b.backwards(), chain.PageLinks) {
		must(0, v.Backfill(page))
	}
	return v
}

func (b *Builder) backwards() []chain.Step {
	steps := make([]chain.Step, 0, len(b.Links))
	for _, link := range slices.Backward(b.Links) {
		steps = append(steps, chain.Step{Parent: *b.parents[link.Parent], Link: link})
	}
	return steps
}
