package chain_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// leaper is a member that is some links behind on a section of 25 seats, 7 hops away: the mean at the target's size.
type leaper struct {
	builder    *chaintest.Builder
	archive    *kv.Memory // the member's
	key        chain.Trusted
	known      chain.Known
	prover     *chain.Verifier
	inclusions []chain.Inclusion // of three anchors, each in a root over 8,192 keys
	trail      []chain.Vouch
}

func newLeaper(t testing.TB, links int) *leaper {
	const hops = 7
	b := chaintest.New(chaintest.Config{Seats: 25})
	terms := b.Network.Latest()
	var far address.Address
	for hop := range hops + 1 {
		for b.Head(far).Prefix.Len() < hops {
			b.Split(b.Head(far))
		}
		if hop < hops {
			far[0] |= 0x80 >> hop
		}
	}
	l, old := &leaper{builder: b, archive: kv.NewMemory()}, b.Head(far)
	renew(b, old, links-1)
	b.RenewAll()
	l.key, l.prover = b.Head(far), b.Prover()

	v, held := open(t, b, l.archive, chain.Neighbourhood), []*chain.Key{old.Key}
	for _, head := range b.Heads() {
		if head.Ref != l.key.Ref {
			held = append(held, head.Key)
		}
	}
	v.Inherit(held)
	l.known, l.trail = v.Known(l.key.Prefix), b.Trail(home, l.key.Ref)
	for i := range l.trail {
		by := &l.trail[i].By
		l.trail[i].Certificate = b.CertifySummed(by.Roster, by.Roster.Quorum(), chain.VouchDigest(b.Network, by.ID(b.Network), l.trail[i].For))
	}
	keys, pasts := make([]chain.Ref, 8192), make([][]quorum.Hash, 8192)
	keys[0], pasts[0] = l.key.Ref, l.prover.Past(l.key).Roots()
	for _, signer := range terms.Signers() {
		l.inclusions = append(l.inclusions, chain.SignRoot(b.Network, b.Secret(signer), b.Now, keys, pasts)[0])
	}
	return l
}

func (l *leaper) prove() []byte {
	heads, _ := l.prover.LeapHeads(l.builder.Now, l.key, l.known)
	leap, _ := l.prover.ProveLeap(l.builder.Now, l.key, heads, l.inclusions)
	return append(wire.Encode(leap), wire.Encode(&chain.Proof{Trail: l.trail})...)
}

// BenchmarkLeap has targets of 3 ms and 20 KB, for the prover and for the verifier. The verifier has no member's key in
// its cache. The history takes a minute to sign.
func BenchmarkLeap(b *testing.B) {
	for _, links := range []int{400, 40_000} {
		l := newLeaper(b, links)
		b.Run(fmt.Sprint(links, " links, prover"), func(b *testing.B) {
			for b.Loop() {
				b.ReportMetric(float64(len(l.prove())), "bytes")
			}
		})
		b.Run(fmt.Sprint(links, " links, verifier"), l.verify)
		b.Run(fmt.Sprint(links, " links, indexing them once"), func(b *testing.B) {
			var spent time.Duration
			for b.Loop() {
				prover, start := l.builder.Prover(), time.Now()
				prover.Past(l.key)
				spent += time.Since(start)
			}
			b.ReportMetric(float64(spent)/float64(b.N), "ns/op")
		})
	}
}

// BenchmarkNextLink is what it costs a member to take one link of a distant section, as it does to renew the table.
func BenchmarkNextLink(b *testing.B) {
	l := newLeaper(b, 1)
	links, _ := l.prover.Prove(l.key.Ref, l.known)
	links.Links[0].Certificate = l.builder.CertifyJointly(l.key.Roster, l.key.Roster.Quorum(), l.key.Origins[0])
	b.Run("trail", func(b *testing.B) {
		proof := &chain.Proof{Links: links.Links, Trail: l.trail}
		l.repeat(b, len(wire.Encode(proof)), func(v *chain.Verifier) ([]chain.Trusted, error) { return v.Add(l.builder.Now, proof) })
	})
	b.Run("checkpoint", func(b *testing.B) {
		proof := &chain.Proof{Links: links.Links, Checkpoint: l.builder.Checkpoint(l.key.Ref)}
		l.repeat(b, len(wire.Encode(proof)), func(v *chain.Verifier) ([]chain.Trusted, error) { return v.Add(l.builder.Now, proof) })
	})
}

func (l *leaper) verify(b *testing.B) {
	data := l.prove()
	l.repeat(b, len(data), func(v *chain.Verifier) ([]chain.Trusted, error) {
		var leap chain.Leap
		var proof chain.Proof
		if err := wire.Decode(data, wire.Func(func(c *wire.Coder) { leap.Code(c); proof.Code(c) })); err != nil {
			return nil, err
		}
		return v.Leap(l.builder.Now, &leap, proof.Trail)
	})
}

// repeat times a way of bringing a fresh copy of the member to the key.
func (l *leaper) repeat(b *testing.B, bytes int, catchUp func(*chain.Verifier) ([]chain.Trusted, error)) {
	for b.Loop() {
		b.StopTimer()
		n, err := chain.NewNetwork(l.builder.Network.Charter, quorum.Ed25519())
		if err != nil {
			b.Fatal(err)
		}
		v, err := chain.NewVerifier(n, l.archive.Clone())
		if err != nil {
			b.Fatal(err)
		}
		v.Follow(home, chain.Neighbourhood)
		b.StartTimer()
		if heads, err := catchUp(v); len(heads) == 0 {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(bytes), "bytes")
}
