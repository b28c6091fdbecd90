package vectors

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

var (
	firstHostileSeed = flag.Uint64("hostile-from", 0, "the first seed of TestOldQuorumsNeitherMisleadNorWedgeAVerifier")
	hostileSeeds     = flag.Uint64("hostile-seeds", 30, "how many seeds it runs")
	hostileRecord    = flag.String("hostile-record", "", "a file for the clients' runs, in the form of attacks.json")
)

// siege is a verifier that sleeps and wakes while a network changes. Whoever holds an expired key signs anything with it,
// and replays and mixes all that was ever public.
type siege struct {
	*chaintest.Builder
	t       *testing.T
	random  *rand.Rand
	reach   chain.Reach
	anchor  bool
	archive *kv.Memory
	v       *chain.Verifier
	prover  *chain.Verifier
	real    []chain.Trusted
	fakes   []chain.Trusted
	genuine map[quorum.Hash]bool
	public  []chain.Proof
	steps   []step
}

func anyOf[T any](s *siege, from []T) T { return from[s.random.IntN(len(from))] }

func (s *siege) one(in int) bool { return s.random.IntN(in) == 0 }

func (s *siege) restart() {
	v, err := chain.NewVerifier(s.Network, s.archive)
	if err != nil {
		s.t.Fatalf("restart: %v", err)
	}
	if s.v != nil && !slices.EqualFunc(v.Heads(address.Prefix{}), s.v.Heads(address.Prefix{}), func(a, b chain.Trusted) bool { return a.Ref == b.Ref }) {
		s.t.Fatal("a restart changes the heads")
	}
	v.Follow(home, s.reach)
	s.v = v
}

func (s *siege) change() {
	key := anyOf(s, s.Heads())
	zero, one := s.Head(key.Prefix.Parent().First()), s.Head(key.Prefix.Parent().Last())
	before := len(s.Links)
	switch event := s.random.IntN(10); {
	case event < 2 && zero.Prefix == one.Prefix.Sibling() && zero.Ref != one.Ref:
		s.Merge(zero, one)
	case event == 2 && key.Allows(chain.Ask):
		s.Ask(key)
	case event == 3 && key.Allows(chain.Accept) && s.Head(key.Prefix.Sibling().First()).Asking() && zero.Prefix == one.Prefix.Sibling():
		s.Accept(key)
	case event >= 7 && !key.Pledged() && key.Prefix.Len() < 4:
		s.Split(key)
	default:
		s.Change(key)
	}
	s.note(before)
}

// note records the keys that the links from some index on have made.
func (s *siege) note(from int) {
	if err := s.prover.Adopt(s.Links[from:]); err != nil {
		s.t.Fatal(err)
	}
	keys := s.Heads()
	for _, link := range s.Links[from:] {
		parent, _ := s.prover.Lookup(link.Parent)
		keys = append(keys, parent)
	}
	for _, key := range keys {
		if !s.genuine[key.Ref.ID] {
			s.genuine[key.Ref.ID], s.real = true, append(s.real, key)
		}
	}
}

func (s *siege) pass(span time.Duration) {
	for end := s.Now.Add(span); s.Now.Before(end); {
		s.Advance(time.Duration(1+s.random.IntN(7200)) * time.Second)
		before := len(s.Links)
		for _, key := range s.Heads() {
			if s.Now.Sub(key.Birth) > 3*time.Hour {
				s.Renew(key)
			}
		}
		s.note(before)
		for range s.random.IntN(3) {
			s.change()
		}
		key := anyOf(s, s.Heads())
		s.public = append(s.public, *s.Start(key), chain.Proof{Trail: s.Trail(anyOf(s, s.Heads()).Prefix.First(), key.Ref)},
			chain.Proof{Bases: []chain.Base{s.Certified(s.Head(home), 1, key)}})
	}
}

func (s *siege) show(note string, proof *chain.Proof) error {
	next := step{Note: note, Now: s.Now.UnixMilli(), Type: "Proof", Bytes: wire.Encode(proof), Revision: s.Network.LatestID()}
	decoded := new(chain.Proof)
	if err := wire.Decode(next.Bytes, decoded); err != nil {
		s.t.Fatalf("%s: %v", note, err)
	}
	var err error
	if s.reach == chain.Home {
		err = s.v.Offer(s.Now, decoded)
	} else {
		_, err = s.v.Add(s.Now, decoded)
	}
	unopposed := func(key chain.Trusted) bool {
		_, ok := s.v.Unopposed(s.Now, key.Ref)
		return ok
	}
	if key, found := s.v.Unproved(unopposed); found && s.anchor { // as if it had waited for a trail in vain
		s.v.Inherit([]*chain.Key{key.Key})
	}
	next.Verdict = verdict(err)
	for _, head := range s.v.Heads(address.Prefix{}) {
		next.Heads = append(next.Heads, head.Ref.ID)
	}
	s.steps = append(s.steps, next)
	for _, fake := range s.fakes {
		if _, accepted := s.v.Lookup(fake.Ref.ID); accepted {
			s.t.Fatalf("%s: the fake %v is accepted", note, fake.Ref)
		}
	}
	if fork, ok := errors.AsType[*chain.ForkError](err); ok && fork.Confirmed {
		s.t.Fatalf("%s: a rival is said to be confirmed: %v", note, err)
	}
	return err
}

func (s *siege) captured() (keys []chain.Trusted) {
	for _, key := range s.real {
		if !s.Now.Before(key.Expiry(s.Network)) {
			keys = append(keys, key)
		}
	}
	for _, head := range s.v.Heads(address.Prefix{}) { // the verifier's own heads are worth most
		if !s.Now.Before(head.Expiry(s.Network)) {
			keys = append(keys, head, head, head, head)
		}
	}
	return append(keys, s.fakes[max(0, len(s.fakes)-len(keys)/2):]...)
}

func (s *siege) named(key *chain.Key) chain.Trusted {
	return chain.Trusted{Key: key, Ref: key.Ref(s.Network)}
}

// forge signs any link that a key allows, and returns the keys that it makes, alone or with a real or false other half.
func (s *siege) forge(key chain.Trusted, captured []chain.Trusted) (links []chain.Link, made []chain.Trusted) {
	statement := func(key chain.Trusted, kind chain.Kind) chain.Statement {
		st := chain.Statement{Parent: key.Ref.ID, Kind: kind, Birth: anyOf(s, []time.Time{key.Birth, s.Now, s.Now, s.Now.Add(4 * time.Minute), s.Now.Add(3 * time.Hour)})}
		if st.Birth.Before(key.Birth) {
			st.Birth = key.Birth
		}
		st.Roots[0] = quorum.Hash{byte(s.random.Uint32()), byte(s.random.Uint32()), 1}
		keep := chain.Diff{Kept: 1}
		switch kind {
		case chain.Renew, chain.Yield:
		case chain.Split:
			st.Children = []chain.Diff{keep, keep}
		default:
			st.Children = []chain.Diff{keep}
		}
		return st
	}
	kind := chain.Kind(s.random.IntN(7))
	if key.Pledged() && s.one(2) {
		kind = map[bool]chain.Kind{false: chain.Yield, true: chain.Absorb}[key.Absorbs]
	}
	if !key.Allows(kind) {
		kind = chain.Renew
	}
	st := statement(key, kind)
	if !kind.Merges() {
		keys, _ := st.Apply(s.Network, key.Key)
		for _, child := range keys {
			made = append(made, s.named(child))
		}
		return []chain.Link{s.Sign(key, st)}, made
	}
	partners := slices.DeleteFunc(slices.Concat(s.real, captured), func(other chain.Trusted) bool {
		return other.Prefix != key.Prefix.Sibling() || !other.Pledged() || other.Absorbs == key.Absorbs
	})
	if len(partners) == 0 {
		return nil, nil
	}
	other, side := anyOf(s, partners), chain.Side(key.Prefix)
	var pledges [2]quorum.Hash
	pledges[side], pledges[1-side] = key.Pledge, other.Pledge
	st.Half = &chain.Half{Pledges: pledges}
	half, real := s.prover.Successor(other.Ref.ID)
	if !real || !half.Kind.Merges() || s.one(2) {
		if !slices.Contains(captured, other) {
			if kind == chain.Absorb {
				st.Half.Yield = quorum.Hash{1}
			}
			return []chain.Link{s.Sign(key, st)}, nil
		}
		theirs := statement(other, chain.Yield+chain.Absorb-kind)
		if theirs.Half = (&chain.Half{Pledges: pledges}); kind == chain.Yield {
			theirs.Half.Yield = st.Digest(s.Network)
		}
		half = new(s.Sign(other, theirs))
	}
	if kind == chain.Absorb {
		st.Half.Yield = half.Digest(s.Network)
	}
	var parents [2]*chain.Key
	var halves [2]*chain.Statement
	parents[side], parents[1-side], halves[side], halves[1-side] = key.Key, other.Key, &st, &half.Statement
	if merged, err := chain.Merged(s.Network, parents, halves); err == nil {
		made = append(made, s.named(merged))
	}
	return []chain.Link{*half, s.Sign(key, st)}, made
}

func (s *siege) attack() {
	captured := s.captured()
	var proof chain.Proof
	end := anyOf(s, s.real)
	if len(captured) > 0 && !s.one(4) {
		key := anyOf(s, captured)
		if s.genuine[key.Ref.ID] && s.one(2) {
			page, _ := s.prover.Prove(key.Ref, s.v.Known(address.Prefix{}))
			proof.Links = page.Links[:min(len(page.Links), 60)]
		}
		for range 1 + s.random.IntN(anyOf(s, []int{2, 6, 30})) {
			links, made := s.forge(key, captured)
			proof.Links, s.fakes = append(proof.Links, links...), append(s.fakes, made...)
			if len(made) == 0 {
				break
			}
			key = anyOf(s, made)
			end, captured = key, append(captured, made...)
		}
	} else {
		from := s.random.IntN(len(s.Links))
		proof.Links = slices.Clone(s.Links[from:min(len(s.Links), from+s.random.IntN(100))])
	}
	if len(captured) > 0 {
		by := anyOf(s, captured)
		switch s.random.IntN(6) {
		case 0:
			proof.Trail = append([]chain.Vouch{s.Vouch(by, end.Ref)}, anyOf(s, s.public).Trail...)
		case 1:
			proof.Bases = []chain.Base{s.Certified(by, 1, end)}
		case 2:
			proof.Bases = []chain.Base{{Key: *anyOf(s, captured).Key, Warrant: chain.ByPledge}}
		}
	}
	for range s.random.IntN(3) {
		switch old := anyOf(s, s.public[max(0, len(s.public)-anyOf(s, []int{6, 1000})):]); {
		case old.Checkpoint != nil && proof.Checkpoint == nil:
			if proof.Checkpoint = old.Checkpoint; s.one(2) {
				proof.Bases = append(proof.Bases, old.Bases...)
			}
		case old.Checkpoint != nil:
		case len(old.Bases) > 0:
			proof.Bases = append(proof.Bases, old.Bases...)
		case proof.Trail == nil:
			proof.Trail = old.Trail
		}
	}
	_ = s.show("an attack", &proof)
}

// catchUp has an honest node prove the present key at an address, in one of the ways that nodes do.
func (s *siege) catchUp(at address.Address) {
	key, own := s.Head(at), s.Head(home)
	scope, way := s.v.Head(at).Prefix, s.random.IntN(3)
	for page := 0; ; page++ {
		if _, err := s.v.Key(s.Now, key.Ref); err == nil {
			return
		} else if page == 12 || errors.Is(err, chain.ErrInvalid) {
			s.t.Fatalf("the real key %v, proved in way %d: %v", key.Ref, way, err)
		}
		if page < 4 && s.one(2) {
			s.attack()
		}
		known := s.v.Known(scope)
		proof, ok := s.prover.Prove(key.Ref, known)
		if !ok {
			s.t.Fatalf("no proof of %v", key.Ref)
		}
		switch {
		case proof.Widen != nil:
			scope = *proof.Widen
			continue
		case s.reach == chain.Home && way == 0 && key.Ref == own.Ref && !s.v.Head(home).Live(s.Network, s.Now):
			proof = *s.Start(key)
		case s.reach == chain.Home && way == 0 && key.Ref != own.Ref:
			proof = chain.Proof{Bases: []chain.Base{s.Certified(own, 1, key)}}
		case s.reach != chain.Home && !s.anchor && way == 0 && key.Ref != own.Ref:
			s.v.Inherit([]*chain.Key{key.Key})
			continue
		case key.Ref == own.Ref:
			proof.Checkpoint = s.Checkpoint(key.Ref)
		default:
			proof.Trail = s.Trail(home, key.Ref)
		}
		if err := s.show("an honest proof", &proof); errors.Is(err, chain.ErrInvalid) {
			s.t.Fatalf("an honest proof of %v is invalid: %v", key.Ref, err)
		}
		if s.v.Unseconded(s.Now, key.Ref) {
			_ = s.show("its second trail", &chain.Proof{Trail: s.SecondTrail(home, key.Ref)})
		}
	}
}

func TestOldQuorumsNeitherMisleadNorWedgeAVerifier(t *testing.T) {
	var record struct {
		scenarios
		Genuine []quorum.Hash `json:"genuine"`
	}
	for seed := *firstHostileSeed; seed < *firstHostileSeed+*hostileSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := &siege{
				Builder: chaintest.New(chaintest.Config{Name: "siege", Seats: 1}), t: t, random: rand.New(rand.NewPCG(seed, 0)),
				reach: []chain.Reach{chain.Home, chain.Neighbourhood}[seed%2], anchor: seed%4 == 3, archive: kv.NewMemory(), genuine: map[quorum.Hash]bool{},
			}
			s.prover = newVerifier(t, s.Network, chain.Home)
			s.restart()
			s.SplitTo(2)
			s.note(0)
			for range 14 {
				s.pass(anyOf(s, []time.Duration{time.Minute, time.Hour, 4 * time.Hour, 8 * time.Hour, 24 * time.Hour}))
				for range s.random.IntN(5) {
					s.attack()
				}
				if *hostileRecord == "" && s.one(4) {
					s.restart()
				}
				if *hostileRecord == "" && s.one(4) {
					s.v.Prune(s.Now.Add(-s.Network.Params.Lifetime))
				}
				if s.one(4) {
					continue
				}
				s.catchUp(home)
				for range s.random.IntN(3) {
					s.catchUp(anyOf(s, s.Heads()).Prefix.First())
				}
			}
			if record.Network = s.Network.File(); s.reach == chain.Home && *hostileRecord != "" {
				record.Scenarios = append(record.Scenarios, scenario{fmt.Sprint(seed), s.steps})
				record.Genuine = slices.AppendSeq(record.Genuine, maps.Keys(s.genuine))
			}
		})
	}
	if *hostileRecord != "" {
		file, _ := json.Marshal(record)
		if err := os.WriteFile(*hostileRecord, file, 0o600); err != nil {
			t.Fatal(err)
		}
	}
}
