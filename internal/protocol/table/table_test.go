package table_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/merkle"
	"github.com/lanternet/lanternet/internal/protocol/table"
	"github.com/lanternet/lanternet/quorum"
)

// world is four sections. The members in a test belong to 00, whose key's root has the table of that moment.
type world struct {
	testing.TB
	*chaintest.Builder
	own    chain.Trusted
	rooted []chain.Trusted
}

func newWorld(t testing.TB) *world {
	w := &world{TB: t, Builder: chaintest.New(chaintest.Config{})}
	w.SplitTo(2)
	w.close(0)
	return w
}

// close gives 00 a new key, some time later, whose root names the keys that the sections had before that time.
func (w *world) close(after time.Duration) {
	w.rooted = w.Heads()
	tree, err := table.Build(merkle.Open(kv.NewMemory()), w.rooted)
	w.must(err)
	w.Advance(after)
	key := *w.Renew(w.At("00")).Key
	key.Root = tree.Root
	w.own = chain.Trusted{Key: &key, Ref: key.Ref(w.Network)}
}

func (w *world) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

type member struct {
	*table.Table
	verifier *chain.Verifier
	store    *kv.Memory
}

// member returns one that has adopted the root, and holds its keys without their chains.
func (w *world) member() *member {
	m := &member{store: kv.NewMemory()}
	var err error
	m.verifier, err = chain.NewVerifier(w.Network, m.store)
	w.must(err)
	m.Table = table.Open(w.Network, m.store, m.verifier)
	w.adopt(m)
	return m
}

func (w *world) adopt(m *member) {
	m.TurnTo(w.own)
	_, err := table.Build(merkle.Open(m.store), w.rooted)
	w.must(err)
	w.take(m, keys(w.rooted...))
	w.must(m.Rebase(true))
}

func (w *world) take(m *member, proof table.Proof) {
	w.Helper()
	_, err := m.Take(&proof, true)
	w.must(err)
}

// follow has a member accept the links from an index on.
func (w *world) follow(m *member, from int) { w.must(m.verifier.Adopt(w.Links[from:])) }

func keys(some ...chain.Trusted) (proof table.Proof) {
	for _, key := range some {
		proof.Keys = append(proof.Keys, *key.Key)
	}
	return proof
}

// certify returns some keys with a certificate by so many members of a key.
func (w *world) certify(by chain.Trusted, signers int, some ...chain.Trusted) table.Proof {
	proof, c := keys(some...), chain.TableCertificate{By: by.Ref.ID}
	for _, key := range some {
		c.Entries = append(c.Entries, key.Entry())
	}
	c.Certificate = w.Certify(by.Roster, signers, c.Digest(w.Network))
	proof.Certificates = append(proof.Certificates, c)
	return proof
}

func (w *world) renew(prefix string, times int) chain.Trusted {
	for range times {
		w.Advance(time.Second)
		w.Change(w.At(prefix))
	}
	return w.At(prefix)
}

func (w *world) expect(m *member, key chain.Trusted, want error) {
	w.Helper()
	w.forget(m)
	if _, got := m.Admit(key.Ref); !errors.Is(got, want) {
		w.Errorf("the verdict on %v is %v, want %v", key.Ref, got, want)
	}
}

func show(m *member, key chain.Trusted) table.Proof { return m.Show([]quorum.Hash{key.Ref.ID}, 1<<20) }

func TestWhatOneMemberAdmitsItCanShowToAnotherWhichDoesNotTrustIt(t *testing.T) {
	for name, grow := range map[string]func(w *world) chain.Trusted{
		"changes": func(w *world) chain.Trusted { return w.renew("11", table.MaxLinks) },
		"a split": func(w *world) chain.Trusted { w.Split(w.At("11")); return w.renew("111", 2) },
		"a merge": func(w *world) chain.Trusted { return w.Merge(w.Ask(w.At("10")), w.Accept(w.At("11"))) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			first, second, third, from := w.member(), w.member(), w.member(), len(w.Links)
			key := grow(w)
			w.follow(first, from)
			w.expect(first, key, nil)
			w.expect(second, key, table.ErrUnlisted)
			w.take(second, show(first, key))
			w.must(second.Rebase(true))
			second.prune(w.Now.Add(100 * time.Hour))
			w.take(third, show(second, key))
			w.expect(third, key, nil)
			if _, trusted := third.verifier.Lookup(key.Ref.ID); trusted {
				t.Error("a key that was only evidence is trusted")
			}
		})
	}
}

// Otherwise one hostile member, with the keys of retired anchors, could sign evidence for its whole section.
func TestAKeyBehindARefoundingNeedsACertificate(t *testing.T) {
	w := newWorld(t)
	m, from := w.member(), len(w.Links)
	w.Advance(w.Network.Params.Lifetime)
	key := w.Renew(w.Refound(w.At("11"), 1))
	w.follow(m, from)
	w.expect(m, key, table.ErrUnlisted)
	w.take(m, w.certify(w.own, 3, key))
	w.expect(m, key, nil)
}

func TestAKeyTooFarFromTheTableNeedsACertificate(t *testing.T) {
	w := newWorld(t)
	first, second, from := w.member(), w.member(), len(w.Links)
	listed := w.renew("11", table.MaxLinks+1)
	w.follow(first, from)
	w.expect(first, listed, table.ErrUnlisted)

	from = len(w.Links)
	w.take(first, w.certify(w.own, 3, listed))
	between := w.renew("11", 2)
	newest := w.renew("11", 1)
	w.follow(first, from)
	w.take(first, w.certify(w.own, 3, newest))
	// The table has moved on, and what was stored on the first certificate can still be shown.
	w.take(second, show(first, between))
	w.expect(second, between, nil)
	if head := second.verifier.Head(listed.Prefix.First()); head.Ref != listed.Ref {
		t.Errorf("the head is %v, want the certified key", head.Ref)
	}
}

func TestOnlyAQuorumOfTheClosingKeyCertifies(t *testing.T) {
	w := newWorld(t)
	parent := w.own
	w.close(time.Minute)
	m, key := w.member(), w.renew("11", 1)
	for name, proof := range map[string]table.Proof{
		"too few":         w.certify(w.own, 2, key),
		"its parent":      w.certify(parent, 4, key),
		"another section": w.certify(w.At("01"), 4, key),
		"nobody":          keys(key),
	} {
		_, _ = m.Take(&proof, true)
		if _, trusted := m.verifier.Lookup(key.Ref.ID); trusted || m.Holds(key.Entry()) {
			t.Fatalf("a key is listed on the word of %s", name)
		}
	}
}

func TestCertificatesUnderTheLastKeyAreForgotten(t *testing.T) {
	w := newWorld(t)
	m, rooted := w.member(), w.rooted
	key := w.renew("11", 1)
	w.take(m, w.certify(w.own, 3, key))
	w.expect(m, key, nil)
	// The next root leaves the certificate out.
	next := *w.own.Key
	next.Generation++
	w.own, w.rooted = chain.Trusted{Key: &next, Ref: next.Ref(w.Network)}, rooted
	w.adopt(m)
	w.expect(m, key, table.ErrUnlisted)
	var gap *table.GapError
	if _, err := m.Walk(key); !errors.As(err, &gap) || gap.Before != key.Ref {
		t.Errorf("a member would sign for its head without the links from the table: %v", err)
	}
}

func TestLinksMustBeCertifiedAndMakeTheKey(t *testing.T) {
	w := newWorld(t)
	source, m, from := w.member(), w.member(), len(w.Links)
	key := w.renew("11", 1)
	w.follow(source, from)

	short := show(source, key)
	step := &short.Steps[0]
	step.Link.Certificate = w.Certify(step.Parent.Roster, 2, step.Link.Digest(w.Network))
	if _, err := m.Take(&short, true); !errors.Is(err, chain.ErrInvalid) {
		t.Errorf("a link by too few gave %v", err)
	}
	w.expect(m, key, table.ErrUnlisted)

	other := show(source, key)
	other.Keys[0].Roster = w.At("01").Roster
	w.take(m, other)
	w.expect(m, chain.Trusted{Ref: other.Keys[0].Ref(w.Network)}, table.ErrUnlisted)
}

// This is the boundary of the assumption that handovers need. The clock plays no part.
func TestAKeyCountsIfItWasUnexpiredWhenTheClosingKeyWasBornLessTheSkew(t *testing.T) {
	params := chain.DefaultParams()
	for after, counts := range map[time.Duration]bool{params.Lifetime + params.Skew - time.Millisecond: true, params.Lifetime + params.Skew: false} {
		w := newWorld(t)
		w.close(after)
		m, old, from := w.member(), w.At("11"), len(w.Links)
		child := w.renew("11", 1)
		w.follow(m, from)
		m.prune(w.Now.Add(100 * params.Lifetime))
		if counts {
			w.expect(m, old, nil)
			w.expect(m, child, nil)
		} else {
			w.expect(m, old, chain.ErrRetired)
			w.expect(m, child, table.ErrUnlisted) // the old key's members may have signed anything since
		}
		if !m.Holds(old.Entry()) {
			t.Error("a key of the table was pruned")
		}
	}
}

func TestAWalkEndsAtTheKeyAndTheSiblingsOnItsWay(t *testing.T) {
	w := newWorld(t)
	m, from := w.member(), len(w.Links)
	w.renew("11", 3)
	sibling, _ := w.Split(w.At("11"))
	key := w.renew("111", 20)
	w.follow(m, from)
	got, err := m.Walk(key)
	if want := []chain.TableEntry{key.Entry(), sibling.Entry()}; err != nil || !slices.EqualFunc(got, want, chain.TableEntry.Equal) {
		t.Fatalf("the walk ends at %v (%v), want %v", got, err, want)
	}
	// A certificate that leaves the sibling out does not keep it out.
	w.take(m, w.certify(w.own, 3, key))
	if got, err = m.Walk(sibling); len(got) != 1 {
		t.Errorf("the walk to the sibling ends at %v (%v)", got, err)
	}
}

func TestAWalkRefusesABranchThatStepsOverTheTablesKey(t *testing.T) {
	w := newWorld(t)
	m, from, rival := w.member(), len(w.Links), &world{TB: t, Builder: w.Branch()}
	rival.Advance(time.Minute)
	fake := rival.renew("11", 5)
	rival.follow(m, from)
	w.take(m, w.certify(w.own, 3, w.renew("11", 2)))
	if _, err := m.Walk(fake); !errors.Is(err, table.ErrRival) {
		t.Errorf("the walk gave %v", err)
	}
}

// A member that comes from a captured section holds whatever that section's table said.
func TestAWalkRefusesAKeyThatNoLinkMade(t *testing.T) {
	w := newWorld(t)
	from := len(w.Links)
	made := w.renew("11", 1)
	for _, origins := range [][]quorum.Hash{nil, made.Origins} {
		m, fake := w.member(), *made.Key
		w.follow(m, from)
		fake.Generation, fake.Origins = 1<<20, origins
		m.verifier.Inherit([]*chain.Key{&fake})
		if _, err := m.Walk(m.verifier.Head(fake.Prefix.First())); !errors.Is(err, table.ErrRival) {
			t.Errorf("the walk to a made-up key gave %v", err)
		}
	}
}

func TestKeysCertifiedByAnExpiredKeyAreTrustedOnlyOnceARootNamesThem(t *testing.T) {
	w := newWorld(t)
	m, key := w.member(), w.renew("11", 1)
	_, err := m.Take(new(w.certify(w.own, 3, key)), false)
	w.must(err)
	if _, trusted := m.verifier.Lookup(key.Ref.ID); trusted || !m.Holds(key.Entry()) {
		t.Fatalf("trusted %v, held %v", trusted, m.Holds(key.Entry()))
	}
	w.close(time.Minute)
	m.TurnTo(w.own)
	_, err = table.Build(merkle.Open(m.store), w.rooted)
	w.must(errors.Join(err, m.Rebase(true)))
	if _, trusted := m.verifier.Lookup(key.Ref.ID); !trusted {
		t.Error("the root's key is not trusted")
	}
}

func TestTheLaterBornHoldsEachAddressWhateverTheOrder(t *testing.T) {
	const depth = 3
	random := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		entries := make([]chain.TableEntry, 1+random.IntN(12))
		for i := range entries {
			prefix := address.Address{byte(random.Uint32())}.Prefix(random.IntN(depth + 1))
			ref := chain.Ref{Prefix: prefix, Generation: random.Uint64N(1 << 60), ID: quorum.Hash{byte(i)}}
			entries[i] = chain.TableEntry{Ref: ref, Birth: time.UnixMilli(random.Int64N(1000)).UTC()}
		}
		empty := table.Tree{Store: merkle.Open(kv.NewMemory())}
		tree, _ := empty.Join(entries...)
		random.Shuffle(len(entries), func(i, j int) { entries[i], entries[j] = entries[j], entries[i] })
		if other, err := empty.Join(entries...); err != nil || other.Root != tree.Root {
			t.Fatalf("the table of %v depends on their order (%v)", entries, err)
		}
		holders := map[quorum.Hash]bool{}
		for i := range 1 << depth {
			place := address.Address{byte(i << (8 - depth))}
			rivals := slices.DeleteFunc(slices.Clone(entries), func(e chain.TableEntry) bool { return !e.Prefix.Contains(place) })
			later := func(e chain.TableEntry) bool { got, _ := tree.At(place); return e.Birth.After(got.Birth) }
			if got, ok := tree.At(place); ok != (len(rivals) > 0) || slices.ContainsFunc(rivals, later) {
				t.Fatalf("of %v, %v holds %v", rivals, got, place)
			} else if ok {
				holders[got.ID] = true
			}
		}
		kept, _ := tree.Under(address.Prefix{})
		if len(kept) != len(holders) || slices.ContainsFunc(entries, func(e chain.TableEntry) bool { return !tree.Covers(e) }) {
			t.Fatalf("of %v the table keeps %v", entries, kept)
		}
	}
}

// The price that a member pays for each attestation under a key that it has not met lately, in a table of the target's size.
func BenchmarkAdmitAKeyThreeLinksOn(b *testing.B) {
	w := &world{TB: b, Builder: chaintest.New(chaintest.Config{Seats: 25, Scheme: quorum.Ed25519()})}
	w.SplitTo(2)
	far := w.At("11")
	for far.Prefix.Len() < 13 {
		_, far = w.Split(far)
	}
	w.close(0)
	m, from := w.member(), len(w.Links)
	for i := range 1 << 12 {
		key := chain.Key{Prefix: address.Address{0x40 | byte(i>>6), byte(i << 2)}.Prefix(14), Birth: w.Now}
		w.rooted = append(w.rooted, chain.Trusted{Key: &key, Ref: key.Ref(w.Network)})
	}
	tree, _ := table.Build(merkle.Open(m.store), w.rooted)
	w.own.Root = tree.Root
	key := w.renew(far.Prefix.String(), 3)
	w.follow(m, from)
	for b.Loop() {
		w.forget(m)
		w.must(m.Admits(key))
	}
}

func (m *member) prune(now time.Time) {
	for m.StartPruning(now); m.verifier.Pruning(); {
		m.PruneStep()
	}
}

// forget has a member work out again which keys it admits.
func (w *world) forget(m *member) {
	m.TurnTo(chain.Trusted{})
	m.TurnTo(w.own)
}
