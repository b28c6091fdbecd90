package genesis

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/quorum"
)

// The network's past has three ages. In its youth the one section renews its
// key until the first has expired, so that no founder can start it over. Then
// come all the splits, and then each section's own history.

func (g *Genesis) youth() int { return int(g.config.Params.Lifetime / g.config.Params.Renewal) }

func (g *Genesis) ago(renewals int) time.Time {
	return chain.Millis(g.config.Now.Add(-time.Duration(renewals) * g.config.Params.Renewal))
}

func (g *Genesis) founded() time.Time { return g.ago(max(g.config.Links, 1) + g.youth() + 1) }

func (g *Genesis) divided() time.Time { return g.ago(max(g.config.Links, 1)) }

// draft is a step that is yet to be signed.
type draft struct {
	parent    *chain.Key
	statement chain.Statement
	seats     []seat // of parent
}

// follow drafts the link from a key to those with the given censuses.
func (g *Genesis) follow(parent *chain.Key, seats []seat, birth time.Time, next ...*chain.Census) (draft, []*chain.Key) {
	s := chain.Statement{Parent: parent.ID(g.Network), Kind: chain.Change, Birth: birth}
	for _, census := range next {
		s.Children = append(s.Children, chain.NewDiff(g.Network, parent.Roster, census))
	}
	if len(next) == 2 {
		s.Kind = chain.Split
	} else if s.Children[0].Census == parent.Census {
		s.Kind, s.Children = chain.Renew, nil
	}
	keys, err := s.Apply(g.Network, parent)
	if err != nil {
		panic(err) // New has checked all that a caller could get wrong
	}
	return draft{parent, s, seats}, keys
}

// found works out the youth and the splits.
func (g *Genesis) found() {
	root, key := g.root, g.Network.Genesis()
	youth := make([]draft, g.youth())
	for i := range youth {
		var keys []*chain.Key
		youth[i], keys = g.follow(key, root.seats, key.Birth.Add(g.config.Params.Renewal), census(root.seats))
		key = keys[0]
	}
	root.key, root.steps = key, sync.OnceValue(func() []chain.Step { return g.sign(youth) })
	g.split(root)
}

func (g *Genesis) split(b *branch) {
	if b.section != nil {
		return
	}
	link, keys := g.follow(b.key, b.seats, g.divided(), census(b.children[0].seats), census(b.children[1].seats))
	steps := sync.OnceValue(func() []chain.Step { return slices.Concat(b.steps(), g.sign([]draft{link})) })
	for side, child := range b.children {
		child.key, child.steps = keys[side], steps
		g.split(child)
	}
}

// history drafts a section's own links. Each
// retires the oldest member and seats the next in the succession.
func (g *Genesis) history(s *Section) []draft {
	line, n := g.succession(s, g.config.Links), len(s.Census.Members)
	drafts, key := make([]draft, max(g.config.Links, 1)), s.branch.key
	// Sections are at all stages of the renewal interval, as in a network that has run for long.
	draw := g.derive("age", s, 0)
	age := time.Duration(binary.BigEndian.Uint64(draw[:]) % uint64(g.config.Params.Renewal))
	for i := range drafts {
		next := s.Census
		if i < len(drafts)-1 {
			next = census(line[i+1 : i+1+n])
		}
		var keys []*chain.Key
		drafts[i], keys = g.follow(key, line[i:i+n], chain.Millis(g.ago(len(drafts)-1-i).Add(-age)), next)
		key = keys[0]
	}
	drafts[len(drafts)-1].statement.Roots[0] = s.root
	return drafts
}

// past returns what an anchor that has followed a section's history holds for the parent of its last link.
func (g *Genesis) past(history []draft) *chain.Past {
	past := new(chain.Past)
	for i, d := range history[:len(history)-1] {
		parent := chain.Ref{Prefix: d.parent.Prefix, Generation: d.parent.Generation, ID: d.statement.Parent}
		past = past.After(g.Network, parent, history[i+1].parent.Origins[0])
	}
	return past
}

// extras is how many former members all sections draw theirs from, each in its own order. A key for
// every one would be a quarter of the work of seeding a large network. It is a power of two, so that an odd
// stride repeats none, and far more than a verifier caches, so that histories are no cheaper to check.
const extras = 1 << 15

func (g *Genesis) extra(i int) *quorum.Secret {
	secret := g.extras[i].Load()
	if secret == nil {
		secret = quorum.NewSecret(sha256.Sum256(fmt.Appendf(nil, "lanternet/genesis/%x/extra/%d", g.config.Seed, i)))
		g.extras[i].Store(secret)
	}
	return secret
}

// succession returns a section's first former members, and then its present ones.
func (g *Genesis) succession(s *Section, former int) []seat {
	line := make([]seat, 0, former+len(s.Census.Members))
	draw := g.derive("extras", s, 0)
	first, stride := int(binary.BigEndian.Uint16(draw[:])), int(binary.BigEndian.Uint16(draw[2:])|1)
	for i := range former {
		var secret *quorum.Secret
		if i < g.config.Params.MaxSeats || i >= extras { // the first sit together with other sections', before the splits
			secret = quorum.NewSecret(g.derive("member", s, i))
		} else {
			secret = g.extra((first + i*stride) % extras)
		}
		line = append(line, seat{chain.Node{Contact: chain.Contact{Key: secret.Public()}, Address: s.branch.prefix.First()}, secret})
	}
	for _, member := range s.Census.Members {
		line = append(line, seat{member, g.secrets[member.Key]})
	}
	return line
}

func (g *Genesis) derive(purpose string, s *Section, i int) [32]byte {
	return sha256.Sum256(fmt.Appendf(nil, "lanternet/genesis/%x/%s/%v/%d", g.config.Seed, purpose, s.branch.prefix, i))
}

// sign certifies each draft by a bare quorum, jointly, as a section in good health does.
func (g *Genesis) sign(drafts []draft) []chain.Step {
	steps := make([]chain.Step, len(drafts))
	Each(len(drafts), func(i int) {
		d := drafts[i]
		secrets := make([]*quorum.Secret, d.parent.Roster.Quorum())
		for seat := range secrets {
			secrets[seat] = d.seats[seat].secret
		}
		certificate := g.Network.StateKey(d.parent.Roster, g.Network.CertifyFor(secrets, d.statement.Digest(g.Network)))
		steps[i] = chain.Step{Parent: *d.parent, Link: chain.Link{Statement: d.statement, Certificate: certificate}}
	})
	return steps
}

// Each calls do for every index below n, on all cores.
func Each(n int, do func(i int)) {
	var next atomic.Int64
	var workers sync.WaitGroup
	for range min(n, runtime.GOMAXPROCS(0)) {
		workers.Go(func() {
			for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
				do(i)
			}
		})
	}
	workers.Wait()
}
