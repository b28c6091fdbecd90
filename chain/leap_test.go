package chain_test

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// absence is a verifier at home that has missed some links of section 111, whose old secrets a forger has kept.
type absence struct {
	b, forger *chaintest.Builder
	v         *chain.Verifier
	old, key  chain.Trusted
}

func changeHourly(b *chaintest.Builder, prefix string, links int) chain.Trusted {
	for range links {
		b.Advance(time.Hour)
		b.Change(b.At(prefix))
	}
	return b.At(prefix)
}

func newAbsence(b *chaintest.Builder, links int) *absence {
	b.SplitTo(3)
	a := &absence{b: b, forger: b.Branch(), v: b.Verifier(home, chain.Neighbourhood), old: b.At("111")}
	a.goOn(links)
	return a
}

// goOn adds links, while the verifier follows only its neighbourhood.
func (a *absence) goOn(links int) {
	changeHourly(a.b, "111", links-1)
	a.b.RenewAll()
	a.key = a.b.At("111")
	a.v.Inherit([]*chain.Key{a.b.At("000").Key, a.b.At("001").Key, a.b.At("010").Key, a.b.At("100").Key})
}

func (a *absence) leap() *chain.Leap { return a.b.Leap(a.key, a.v.Known(a.key.Prefix)) }

// fake makes a rival branch of so many links from where the forger has left the real one, up to the present.
func (a *absence) fake(links int) (chain.Trusted, []chain.Link) {
	step, before := a.b.Now.Sub(a.forger.Now)/time.Duration(links), len(a.forger.Links)
	for range links {
		a.forger.Advance(step)
		a.forger.Change(a.forger.At("111"))
	}
	return a.forger.At("111"), a.forger.Links[before:]
}

// offer gives the verifier a leap with a good trail to its key, whichever that is.
func (a *absence) offer(t tester, leap *chain.Leap, want string) {
	t.Helper()
	if _, err := a.v.Leap(a.b.Now, leap, a.b.Trail(home, leap.Key.Ref(a.b.Network))); verdict(err) != want {
		t.Fatalf("Leap: %s (%v), want %s", verdict(err), err, want)
	}
}

func (a *absence) stays(t tester) {
	t.Helper()
	same(t, []chain.Trusted{a.v.Head(a.old.Prefix.First())}, a.old)
}

func TestALeapTakesTheAnchorsWordAndATrail(t *testing.T) {
	a := newAbsence(newBuilder(), 40)
	now, trail := a.b.Now, a.b.Trail(home, a.key.Ref)
	if _, err := a.v.Leap(now, a.leap(), nil); verdict(err) != "needs a trail" {
		t.Errorf("without a trail: %v", err)
	}
	add(t, a.v, now, chain.Proof{Checkpoint: a.b.Checkpoint(a.key.Ref)}, "needs links")
	if _, err := a.v.Leap(now, a.leap(), nil); verdict(err) != "needs a trail" {
		t.Errorf("with a checkpoint for a trail: %v", err)
	}
	add(t, a.v, now, chain.Proof{Trail: trail}, "needs links")
	add(t, a.v, now, chain.Proof{Trail: a.b.SecondTrail(home, a.key.Ref)}, "needs links")
	for name, spoil := range map[string]func(*chain.Leap){
		"no anchor":          func(l *chain.Leap) { l.Inclusions = nil },
		"one anchor":         func(l *chain.Leap) { l.Inclusions = l.Inclusions[:1] },
		"one anchor twice":   func(l *chain.Leap) { l.Inclusions[1] = l.Inclusions[0] },
		"no anchor's key":    func(l *chain.Leap) { l.Inclusions[1].Key = a.key.Roster[0] },
		"no link from a key": func(l *chain.Leap) { l.Starts = nil },
	} {
		t.Log(name)
		leap := a.leap()
		spoil(leap)
		a.offer(t, leap, "needs links")
		a.stays(t)
	}
	a.offer(t, a.leap(), "accepted")
	expect(t, a.v, now, a.key, "accepted")
	same(t, a.v.LeapStarts(a.key.Ref), a.old)
}

func TestOldSecretsAndCapturedSectionsMakeNoLeap(t *testing.T) {
	a := newAbsence(newBuilder(), 40)
	fake, _ := a.fake(50)
	forged := a.forger.Leap(fake, a.v.Known(fake.Prefix))

	transplanted := *forged
	transplanted.Inclusions = a.leap().Inclusions
	a.offer(t, &transplanted, "invalid")

	renamed := a.leap()
	renamed.Key = *fake.Key
	a.offer(t, renamed, "invalid")

	forged.Inclusions[1].Cosignature = a.leap().Inclusions[1].Cosignature // Only one anchor is hostile.
	a.offer(t, forged, "invalid")
	a.stays(t)
	a.offer(t, a.leap(), "accepted")
}

// Anyone can have the anchors cosign any digest, by asking for a stamp.
func TestAStampIsNoSignedRoot(t *testing.T) {
	a := newAbsence(newBuilder(), 40)
	leap, n := a.leap(), a.b.Network
	for i := range leap.Inclusions {
		in := &leap.Inclusions[i]
		past := wire.Func(func(c *wire.Coder) { wire.List(c, &in.Past, len(in.Past)) })
		root := in.Path.Root(n, n.Digest("key-leaf", &a.key.Ref, past))
		if at := wire.Func(func(c *wire.Coder) { c.Time(&in.Time) }); !n.Signed(in.Key, n.Digest("key-root", &root, at), in.Signature) {
			t.Fatal("that is not the root, so the test would prove nothing")
		}
		in.Cosignature = chain.NewCosignature(n, a.b.Secret(in.Key), root, a.b.Now)
	}
	a.offer(t, leap, "invalid")
}

func TestNoBitOfALeapCanBeFlipped(t *testing.T) {
	a := newAbsence(newBuilder(), 40)
	good, trail := wire.Encode(a.leap()), a.b.Trail(home, a.key.Ref)
	for bit := range 8 * len(good) {
		bad, leap := slices.Clone(good), new(chain.Leap)
		if bad[bit/8] ^= 1 << (bit % 8); wire.Decode(bad, leap) != nil {
			continue
		}
		if heads, _ := a.v.Leap(a.b.Now, leap, trail); len(heads) > 0 {
			t.Fatalf("bit %d does not matter", bit)
		}
	}
	a.offer(t, a.leap(), "accepted")
}

func TestASignedRootCountsForMinutes(t *testing.T) {
	params := chain.DefaultParams()
	life := params.Skew + chain.RootLifetime
	for age, want := range map[time.Duration]string{
		life - time.Second: "accepted", life: "needs links", -params.Skew: "accepted", -params.Skew - time.Second: "needs links",
	} {
		a := newAbsence(newBuilder(), 40)
		a.b.Advance(time.Hour)
		leap := a.leap()
		a.b.Advance(age)
		a.offer(t, leap, want)
	}
}

// Here the anchors and the sections on the trail are all hostile.
func TestNoLeapMovesAVerifierBackOrPastALiveKey(t *testing.T) {
	a := newAbsence(newBuilder(), 40)
	earlier, atOld := a.leap(), a.v.Known(a.old.Prefix)
	fake, _ := a.fake(50)
	a.key = a.b.Renew(a.key)
	a.offer(t, a.leap(), "accepted")
	a.offer(t, earlier, "needs links")
	a.offer(t, a.forger.Leap(fake, atOld), "needs links")

	held := a.key
	a.goOn(7)
	fake, _ = a.fake(7)
	a.offer(t, a.forger.Leap(fake, atOld), "needs links") // It would step over the expired head.
	same(t, []chain.Trusted{a.v.Head(held.Prefix.First())}, held)
}

func TestAVerifierWalksTheSectionsThatItFollows(t *testing.T) {
	a := newAbsence(newBuilder(), 40)
	leap := a.leap()
	a.v.Follow(chaintest.Prefix("110").First(), chain.Neighbourhood)
	a.offer(t, leap, "needs links")
}

// This is the price. A walk would also take the secrets of some expired key.
func TestMostAnchorsAndACapturedSectionNeedNoOldSecrets(t *testing.T) {
	a := newAbsence(newBuilder(), 40)
	leap := a.leap()
	leap.Key.Roster = a.b.At("000").Roster
	fake := chain.Trusted{Key: &leap.Key, Ref: leap.Key.Ref(a.b.Network)}
	for i, in := range leap.Inclusions {
		leap.Inclusions[i] = chain.SignRoot(a.b.Network, a.b.Secret(in.Key), a.b.Now, []chain.Ref{fake.Ref}, [][]quorum.Hash{in.Past})[0]
	}
	a.offer(t, leap, "accepted")
}

func TestAFalseLinkFromTheKeyThatALeapStartsAtIsReported(t *testing.T) {
	for _, links := range []int{1, 20, 50} {
		for _, fakeFirst := range []bool{true, false} {
			a := newAbsence(newBuilder(), 40)
			fake, branch := a.fake(links)
			want := "accepted"
			if fakeFirst {
				a.v.Add(a.b.Now, &chain.Proof{Links: branch})
				want = "fork"
			}
			a.offer(t, a.leap(), want)
			a.v.Add(a.b.Now, a.v.Trim(a.b.Now, &chain.Proof{Links: branch}))
			expect(t, a.v, a.b.Now, a.key, "accepted")
			if _, err := a.v.Key(a.b.Now, fake.Ref); err == nil || a.v.CountForks() != 1 {
				t.Errorf("%d links, offered first %v: the verdict is %v, with %d forks", links, fakeFirst, err, a.v.CountForks())
			}
		}
	}
}

func TestABranchFromTheLinksThatALeapSkipsIsLeftToItsSection(t *testing.T) {
	a := newAbsence(newBuilder(), 20)
	a.forger = a.b.Branch()
	a.goOn(20)
	_, branch := a.fake(1)
	at := a.key.Prefix.First()
	if a.v.Skipped(at, branch) != nil {
		t.Error("a verifier that has not leapt has skipped links")
	}
	a.offer(t, a.leap(), "accepted")
	if _, parts := a.b.Prover().Parting(a.v.Skipped(at, branch)); !parts {
		t.Error("the section cannot make evidence of what it is shown")
	}
	if a.b.Renew(a.key); a.v.Skipped(at, []chain.Link{a.b.Last()}) != nil {
		t.Error("the next real link is in doubt")
	}
}

func TestSignedRootsShowThatAKeyIsRecent(t *testing.T) {
	a := newAbsence(newBuilder(), 10)
	word, now := a.b.Inclusions(a.b.Prover(), a.key.Ref), a.b.Now
	check := func(at time.Time, key chain.Trusted, word []chain.Inclusion, want string) {
		t.Helper()
		if _, err := a.v.CheckIncluded(at, key.Ref, word); verdict(err) != want {
			t.Errorf("%s (%v), want %s", verdict(err), err, want)
		}
	}
	fake, _ := a.fake(20)
	check(now, fake, word, "invalid")
	check(now, a.key, word[:1], "needs links")
	check(now.Add(a.b.Network.Params.Skew+chain.RootLifetime), a.key, word, "needs links")
	check(now, a.key, word, "accepted")
	a.stays(t)
}

// anchor returns a verifier that tracks pasts from the current keys on.
func anchor(b *chaintest.Builder) *chain.Verifier {
	v := b.Verifier(home, chain.Neighbourhood)
	v.TrackPasts()
	return v
}

// walk brings a verifier to the current keys by their links.
func walk(t tester, b *chaintest.Builder, v *chain.Verifier, links []chain.Link) {
	for page := range slices.Chunk(links, chain.PageLinks) {
		v.Add(b.Now, &chain.Proof{Links: page})
	}
	for _, head := range b.Heads() {
		add(t, v, b.Now, chain.Proof{Checkpoint: b.Checkpoint(head.Ref)}, "accepted")
	}
}

func TestAnAnchorGivesItsWordOnlyForLinksThatItHasChecked(t *testing.T) {
	a := newAbsence(newBuilder(), 21)
	late, since, middle := anchor(a.b), len(a.b.Links), a.key
	a.goOn(40)
	walk(t, a.b, late, a.b.Links[since:])
	late.Prune(a.b.Now)
	prover := a.b.Prover()
	mixed := []chain.Inclusion{a.b.Inclusions(prover, a.key.Ref)[0], a.b.Inclusions(late, a.key.Ref)[1]}
	if _, ok := prover.ProveLeap(a.b.Now, a.key, []chain.Ref{a.old.Ref}, mixed); ok {
		t.Error("it covers links from before its time")
	}
	leap := a.leap()
	leap.Inclusions = mixed
	a.offer(t, leap, "invalid")

	a.v.Inherit([]*chain.Key{middle.Key})
	leap, ok := prover.ProveLeap(a.b.Now, a.key, []chain.Ref{middle.Ref}, mixed)
	if !ok {
		t.Fatal("anchors that began at different links cannot be combined")
	}
	a.offer(t, leap, "accepted")
}

func TestAChainTooLongToHoldLeavesItsStartAndItsPast(t *testing.T) {
	b := newBuilder()
	b.SplitTo(1)
	v, since, old := anchor(b), len(b.Links), b.At("1")
	changeHourly(b, "1", 1300)
	b.RenewAll()
	walk(t, b, v, b.Links[since:])
	key := b.At("1")
	gap, leapt := v.Leapt(key.Ref)
	if !leapt {
		t.Fatal("it has kept every link, or has forgotten where they began")
	}
	same(t, v.LeapStarts(gap), old)
	if _, ok := b.Prover().ProveLeap(b.Now, key, []chain.Ref{old.Ref}, b.Inclusions(v, key.Ref)); !ok {
		t.Error("its past has lost the first links")
	}
}

func TestALeapCostsAboutTheSameHoweverLongTheChain(t *testing.T) {
	var reads, sizes []int
	for _, links := range []int{100, 3200} {
		a := newAbsence(newBuilder(), links)
		prover, steps := a.b.Prover(), 0
		for before := prover.Reads(); !prover.IndexStep(a.key); before = prover.Reads() {
			if steps++; prover.Reads()-before > 2000 {
				t.Fatalf("a step of indexing read %d records", prover.Reads()-before)
			}
		}
		inclusions, before := a.b.Inclusions(prover, a.key.Ref), prover.Reads()
		heads, _ := prover.LeapHeads(a.b.Now, a.key, a.v.Known(a.key.Prefix))
		leap, _ := prover.ProveLeap(a.b.Now, a.key, heads, inclusions)
		reads, sizes = append(reads, prover.Reads()-before), append(sizes, len(wire.Encode(leap)))
		a.offer(t, leap, "accepted")
	}
	if reads[1] > 2*reads[0] || sizes[1] > 2*sizes[0] {
		t.Errorf("for 32 times the links the prover read %v records, and sent %v bytes", reads, sizes)
	}
}

// The anchor follows link by link, and prunes. The prover has its links from the last one backwards.
func TestALeapCrossesSplitsAndMerges(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		b := newBuilder()
		b.SplitTo(2)
		far := chaintest.Prefix("11")
		pick := func() chain.Trusted {
			distant := slices.DeleteFunc(b.Heads(), func(h chain.Trusted) bool { return !far.Covers(h.Prefix) })
			return rapid.SampledFrom(distant).Draw(t, "section")
		}
		v, follower := open(t, b, kv.NewMemory(), chain.Home), anchor(b)
		v.Inherit([]*chain.Key{b.At("00").Key, b.At("11").Key})
		for range rapid.IntRange(1, 3).Draw(t, "absences") {
			since, merges := len(b.Links), 0
			for range rapid.IntRange(0, 30).Draw(t, "steps") {
				b.Advance(time.Minute)
				key := pick()
				siblings := key.Prefix != far && b.Head(key.Prefix.Sibling().First()).Prefix == key.Prefix.Sibling()
				switch step := rapid.IntRange(0, 3).Draw(t, "step"); {
				case step == 0 && key.Prefix.Len() < 5:
					b.Split(key)
				case step == 1 && siblings && merges < 3:
					merges++
					b.Merge(b.Head(key.Prefix.Parent().First()), b.Head(key.Prefix.Parent().Last()))
				default:
					b.Change(key)
				}
			}
			b.Advance(7 * time.Hour)
			b.RenewAll()
			walk(t, b, follower, b.Links[since:])
			follower.Prune(b.Now)
			b.RenewAll() // so that no leap is of one link
			walk(t, b, follower, b.Links[len(b.Links)-len(b.Heads()):])
			v.Inherit([]*chain.Key{b.At("00").Key})

			key := pick()
			leap, ok := b.Prover().ProveLeap(b.Now, key, refs(v.Heads(key.Prefix)), b.Inclusions(follower, key.Ref))
			if !ok {
				t.Fatalf("no leap to %v from %v", key.Ref, refs(v.Heads(key.Prefix)))
			}
			if _, err := v.Leap(b.Now, reread(t, leap), b.Trail(home, key.Ref)); err != nil {
				t.Fatalf("%v", err)
			}
			same(t, v.Heads(key.Prefix), key)
		}
		if v.CountForks()+len(v.Rivals()) > 0 {
			t.Fatalf("a false alarm: %v", v.Rivals())
		}
	})
}

// signedLeap returns a leap from the verifier's old key to any other, on the word of hostile anchors.
func (a *absence) signedLeap(key chain.Trusted) *chain.Leap {
	leap := a.leap()
	leap.Key = *key.Key
	for i, in := range leap.Inclusions {
		secret, pasts := a.b.Secret(in.Key), [][]quorum.Hash{in.Past}
		leap.Inclusions[i] = chain.SignRoot(a.b.Network, secret, a.b.Now, []chain.Ref{key.Ref}, pasts)[0]
	}
	return leap
}

func TestALeapGoesOnlyFromExpiredKeysToALaterLiveOne(t *testing.T) {
	for name, change := range map[string]func(a *absence, key *chain.Key){
		"to an expired key":        func(a *absence, key *chain.Key) { key.Birth = a.old.Birth.Add(time.Hour) },
		"to an earlier generation": func(a *absence, key *chain.Key) { key.Generation = a.old.Generation },
	} {
		t.Run(name, func(t *testing.T) {
			a := newAbsence(newBuilder(), 40)
			key := *a.key.Key
			change(a, &key)
			a.offer(t, a.signedLeap(chain.Trusted{Key: &key, Ref: key.Ref(a.b.Network)}), "needs links")
			a.stays(t)
		})
	}
	t.Run("from a live key", func(t *testing.T) {
		a := newAbsence(newBuilder(), 3)
		leap, _ := a.b.Prover().ProveLeap(a.b.Now, a.key, []chain.Ref{a.old.Ref}, a.b.Inclusions(a.b.Prover(), a.key.Ref))
		a.offer(t, leap, "needs links")
		a.stays(t)
	})
}
