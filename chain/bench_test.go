package chain_test

import (
	"crypto/ed25519"
	"runtime"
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

// yardstick times the standard library's check of one signature. It runs between
// a benchmark's rounds, so that a busy machine slows both alike.
type yardstick struct {
	key       ed25519.PublicKey
	signature []byte
	spent     time.Duration
	checks    int
}

func newYardstick() *yardstick {
	public, secret, _ := ed25519.GenerateKey(nil)
	return &yardstick{key: public, signature: ed25519.Sign(secret, public)}
}

func (y *yardstick) run(b *testing.B, checks int) {
	b.StopTimer()
	start := time.Now()
	for range checks {
		ed25519.Verify(y.key, y.key, y.signature)
	}
	y.spent, y.checks = y.spent+time.Since(start), y.checks+checks
	b.StartTimer()
}

func (y *yardstick) report(b *testing.B) {
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/(float64(y.spent)/float64(y.checks)), "checks/op")
}

// BenchmarkCertificate has a target of 8 checks. A cold key is one whose members are not in the scheme's cache.
func BenchmarkCertificate(b *testing.B) {
	b.Run("25 seats", func(b *testing.B) { benchmarkCertificate(b, 25) })
	b.Run("30 seats", func(b *testing.B) { benchmarkCertificate(b, 30) })
}

func benchmarkCertificate(b *testing.B, seats int) {
	builder := chaintest.New(chaintest.Config{Seats: seats})
	builder.SplitTo(7)
	v, n, digest := builder.Verifier(home, chain.Neighbourhood), builder.Network, quorum.Hash{1}
	heads := builder.Heads()
	var certs []quorum.Certificate
	for _, key := range heads {
		certs = append(certs, builder.Certify(key.Roster, key.Roster.Quorum(), digest))
	}
	run := func(sections int) func(b *testing.B) {
		return func(b *testing.B) {
			y := newYardstick()
			for i := 0; b.Loop(); i = (i + 1) % sections {
				key, err := v.Key(builder.Now, heads[i].Ref)
				if err != nil || n.Verify(key.Roster, digest, &certs[i]) != nil {
					b.Fatal("refused")
				}
				y.run(b, 4)
			}
			y.report(b)
		}
	}
	b.Run("warm", run(1))
	b.Run("cold", run(len(heads)))
}

// BenchmarkCatchUp decodes and takes 400 changes of members and a trail of vouches, with a cold
// cache. Every change alters the signers, which is the worst case. Its targets are 80 KB and 500 checks.
func BenchmarkCatchUp(b *testing.B) {
	b.Run("lists, 13 hops", func(b *testing.B) { benchmarkCatchUp(b, laggard{hops: 13}) })
	b.Run("joint, 13 hops", func(b *testing.B) { benchmarkCatchUp(b, laggard{hops: 13, joint: true}) })
	b.Run("joint, 13 hops, any member leaves", func(b *testing.B) { benchmarkCatchUp(b, laggard{hops: 13, joint: true, scattered: true}) })
	b.Run("joint, 4 hops", func(b *testing.B) { benchmarkCatchUp(b, laggard{hops: 4, joint: true}) })
}

// laggard is the case of a receiver that is 400 links behind.
type laggard struct {
	hops      int
	joint     bool
	scattered bool // the signer who leaves is not always the oldest

	builder *chaintest.Builder
	archive *kv.Memory // the receiver's
	key     chain.Trusted
	pages   [][]byte
	size    int
}

// build makes the history, and has a prover answer the receiver until it has caught up.
func (c *laggard) build(t testing.TB) {
	b := chaintest.New(chaintest.Config{Seats: 25})
	b.Rooted = true
	var far address.Address
	for hop := range c.hops + 1 { // split just the sections that a trail passes
		for b.Head(far).Prefix.Len() < c.hops {
			b.Split(b.Head(far))
		}
		if hop < c.hops {
			far[hop/8] |= 0x80 >> (hop % 8)
		}
	}
	c.builder, c.archive, c.key = b, kv.NewMemory(), b.Head(far)
	stale := c.key
	for i := range 400 {
		b.Advance(time.Hour)
		signers, seat := c.key.Roster, 0
		if c.scattered {
			seat = i * 7 % signers.Quorum()
		}
		c.key = b.Replace(c.key, seat)
		if link := &b.Links[len(b.Links)-1]; c.joint {
			link.Certificate = b.CertifyJointly(signers, signers.Quorum(), link.Digest(b.Network))
		}
	}
	b.RenewAll()
	trail := c.signed(b.Trail(home, c.key.Ref))
	prover := open(t, b, kv.NewMemory(), chain.Home)
	if err := prover.Adopt(b.Links); err != nil || len(trail) != c.hops {
		t.Fatalf("%d vouches, %v", len(trail), err)
	}
	open(t, b, c.archive, chain.Home).Inherit([]*chain.Key{stale.Key, b.Head(home).Key})
	for v, full := open(t, b, c.archive.Clone(), chain.Home), true; full; {
		proof, _ := prover.Prove(c.key.Ref, v.Known(c.key.Prefix))
		if full = len(proof.Links) == chain.PageLinks; !full {
			proof.Trail = trail
		}
		v.Add(b.Now, &proof)
		c.pages, c.size = append(c.pages, wire.Encode(&proof)), c.size+len(wire.Encode(&proof))
	}
	c.pages = append(c.pages, wire.Encode(&chain.Proof{Trail: c.signed(b.SecondTrail(home, c.key.Ref))}))
}

// signed gives a trail the kind of certificate that is being measured.
func (c *laggard) signed(trail []chain.Vouch) []chain.Vouch {
	for i := range trail {
		if b, by := c.builder, &trail[i].By; c.joint {
			trail[i].Certificate = b.CertifySummed(by.Roster, by.Roster.Quorum(), chain.VouchDigest(b.Network, by.ID(b.Network), trail[i].For))
		}
	}
	return trail
}

func (c *laggard) run(t testing.TB) {
	c.builder.Network.Scheme = quorum.Ed25519()
	v := open(t, c.builder, c.archive.Clone(), chain.Home)
	for _, page := range c.pages {
		var proof chain.Proof
		if err := wire.Decode(page, &proof); err != nil {
			t.Fatal(err)
		}
		v.Add(c.builder.Now, &proof)
	}
	expect(t, v, c.builder.Now, c.key, "accepted")
}

func benchmarkCatchUp(b *testing.B, c laggard) {
	c.build(b)
	y := newYardstick()
	for b.Loop() {
		c.run(b)
		y.run(b, 500)
	}
	b.ReportMetric(float64(c.size)/1e3, "KB")
	y.report(b)
}

// Each link, and each key that signs a vouch, also names a root of 32 bytes, which the target did not allow for.
func TestFourHundredLinksAndThirteenVouchesFitIn80KBApartFromTheirRoots(t *testing.T) {
	c := laggard{hops: 13, joint: true}
	c.build(t)
	if c.run(t); c.size > 80_000+(400+13)*32 {
		t.Errorf("they take %d bytes", c.size)
	}
	if second := len(c.pages[len(c.pages)-1]); second > 2_100 {
		t.Errorf("the second trail, which an expired key needs besides, takes %d bytes", second)
	}
}

// bigTable returns the archive of a verifier that trusts 8,000 sections of 30 members.
func bigTable(t testing.TB) (*chaintest.Builder, *kv.Memory, []*chain.Key) {
	b, archive := newBuilder(), kv.NewMemory()
	var keys []*chain.Key
	for i := range 8192 {
		prefix := address.Address{byte(i >> 5), byte(i << 3)}.Prefix(13)
		if i < 2*(8192-8000) {
			if prefix = prefix.Parent(); i%2 == 1 {
				continue
			}
		}
		keys = append(keys, &chain.Key{Prefix: prefix, Generation: 13, Birth: b.Now, Roster: make(quorum.Roster, 30), Origins: []quorum.Hash{{byte(i >> 8), byte(i)}}})
	}
	open(t, b, archive, chain.Neighbourhood).Inherit(keys)
	return b, archive, keys
}

// megabytes returns the memory that build's result holds.
func megabytes(build func() any) float64 {
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	kept := build()
	runtime.GC()
	runtime.ReadMemStats(&after)
	runtime.KeepAlive(kept)
	runtime.KeepAlive(build)
	return (float64(after.HeapAlloc) - float64(before.HeapAlloc)) / 1e6
}

func TestATableOf8000SectionsFitsIn12MB(t *testing.T) {
	b, archive, _ := bigTable(t)
	size := megabytes(func() any { return open(t, b, archive, chain.Neighbourhood) })
	if sections := len(open(t, b, archive, chain.Home).Heads(everywhere)); size > 12 || size < 7 || sections != 8000 {
		t.Errorf("%d sections take %.1f MB", sections, size)
	}
}

func BenchmarkTable(b *testing.B) {
	builder, archive, keys := bigTable(b)
	b.Run("restore", func(b *testing.B) {
		for b.Loop() {
			open(b, builder, archive, chain.Neighbourhood)
		}
		b.ReportMetric(megabytes(func() any { return open(b, builder, archive, chain.Neighbourhood) }), "MB")
	})
	b.Run("inherit", func(b *testing.B) {
		for b.Loop() {
			open(b, builder, kv.NewMemory(), chain.Neighbourhood).Inherit(keys)
		}
	})
	v := open(b, builder, archive, chain.Neighbourhood)
	b.Run("key", func(b *testing.B) {
		heads := v.Heads(everywhere)
		for i := 0; b.Loop(); i += 4099 {
			if _, err := v.Key(builder.Now, heads[i%len(heads)].Ref); err != nil {
				b.Fatal(err)
			}
		}
	})
	b.Run("unknown key of the widest prefix", func(b *testing.B) {
		for b.Loop() {
			v.Key(builder.Now, chain.Ref{Generation: 99})
		}
	})
}

// BenchmarkFlood measures what fakes cost a verifier: the memory that they can
// pin, and the time that they add to a proof with no news.
func BenchmarkFlood(b *testing.B) {
	builder := chaintest.New(chaintest.Config{Seats: 30, Scheme: new(counter)})
	builder.Advance(24 * time.Hour)
	v := open(b, builder, kv.NewMemory(), chain.Home)
	for range 16 * chain.PageLinks {
		builder.Advance(time.Millisecond)
		builder.Split(builder.Genesis())
	}
	size := megabytes(func() any {
		for page := range slices.Chunk(builder.Links, chain.PageLinks) {
			v.Add(builder.Now, reread(b, &chain.Proof{Links: page}))
		}
		return v
	})
	for b.Loop() {
		v.Add(builder.Now, &chain.Proof{})
	}
	b.ReportMetric(size, "MB")
}
