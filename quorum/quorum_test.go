package quorum_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/lanternet/lanternet/quorum"
)

// section is a roster whose every member has signed one digest.
type section struct {
	quorum.Domain
	secrets    []*quorum.Secret
	roster     quorum.Roster
	digest     quorum.Hash
	signatures []quorum.Signature
}

func newSection(size int) *section {
	s := &section{Domain: quorum.Domain{ID: quorum.Hash{1}, Scheme: quorum.Ed25519()}}
	s.digest = s.Digest("link", new(quorum.Hash))
	for seat := range size {
		secret := quorum.NewSecret([32]byte{byte(seat)})
		s.secrets, s.roster = append(s.secrets, secret), append(s.roster, secret.Public())
		s.signatures = append(s.signatures, s.Sign(secret, s.digest))
	}
	return s
}

func (s *section) certificate(seats ...int) *quorum.Certificate {
	cert := new(quorum.Certificate)
	for _, seat := range slices.Sorted(slices.Values(seats)) {
		cert.Signers, cert.Signatures = cert.Signers.With(seat), append(cert.Signatures, s.signatures[seat])
	}
	return cert
}

func TestOnlyAQuorumCertifies(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for size := 1; size <= quorum.MaxSeats; size++ {
		s := newSection(size)
		for signers := 0; signers <= size; signers++ {
			err := s.Verify(s.roster, s.digest, s.certificate(random.Perm(size)[:signers]...))
			if enough := 3*signers > 2*size; (err == nil) != enough || (!enough && !errors.Is(err, quorum.ErrCertificate)) {
				t.Errorf("%d of %d: %v", signers, size, err)
			}
		}
		hostile, q, w := size/3, s.roster.Quorum(), s.roster.Witnesses()
		if 2*q-size <= hostile || w != hostile+1 {
			t.Errorf("of %d, two quorums of %d, or %d witnesses, need not include an honest member", size, q, w)
		}
	}
}

func TestAQuorumCannotBeMadeUp(t *testing.T) {
	outsider := quorum.NewSecret([32]byte{0xff})
	for size := 1; size <= 30; size++ {
		s := newSection(size)
		seats := make([]int, s.roster.Quorum())
		for i := range seats {
			seats[i] = i
		}
		last := len(seats) - 1
		elsewhere := quorum.Domain{ID: quorum.Hash{2}, Scheme: s.Scheme}
		tricks := map[string]func(c *quorum.Certificate){
			"an outsider": func(c *quorum.Certificate) { c.Signatures[last] = s.Sign(outsider, s.digest) },
			"another network": func(c *quorum.Certificate) {
				c.Signatures[last] = s.Sign(s.secrets[last], elsewhere.Digest("link", new(quorum.Hash)))
			},
			"another purpose": func(c *quorum.Certificate) {
				c.Signatures[last] = s.Sign(s.secrets[last], s.Digest("vouch", new(quorum.Hash)))
			},
			"no signature":         func(c *quorum.Certificate) { c.Signatures = c.Signatures[:last] },
			"zeros":                func(c *quorum.Certificate) { c.Signatures[last] = quorum.Signature{} },
			"a seat beyond":        func(c *quorum.Certificate) { c.Signers = c.Signers&^(1<<last) | 1<<size },
			"a spare seat beyond":  func(c *quorum.Certificate) { c.Signers |= 1 << size },
			"a signature too many": func(c *quorum.Certificate) { c.Signatures = append(c.Signatures, c.Signatures[0]) },
		}
		if last > 0 {
			tricks["one signer twice"] = func(c *quorum.Certificate) { c.Signatures[last] = c.Signatures[0] }
		}
		for name, trick := range tricks {
			cert := s.certificate(seats...)
			if trick(cert); !errors.Is(s.Verify(s.roster, s.digest, cert), quorum.ErrCertificate) {
				t.Errorf("%s completes a quorum of %d members", name, size)
			}
		}
	}
}

func TestNobodyCertifiesNothing(t *testing.T) {
	s := newSection(1)
	if s.VerifyAtLeast(0, s.roster, s.digest, s.certificate()) == nil || s.Verify(nil, s.digest, s.certificate()) == nil {
		t.Error("an empty certificate is taken")
	}
}

func TestValidRosters(t *testing.T) {
	roster := newSection(quorum.MaxSeats + 1).roster
	if !roster[:1].Valid() || !roster[1:].Valid() || roster[:0].Valid() || roster.Valid() || (quorum.Roster{roster[0], roster[1], roster[0]}).Valid() {
		t.Error("a roster must have from 1 to MaxSeats different members")
	}
}

func TestTallyDropsBadSignatures(t *testing.T) {
	s := newSection(7)
	tally := s.NewTally(s.roster, s.digest)
	tally.Add(quorum.PublicKey{1}, s.signatures[0])
	tally.Add(s.roster[6], s.signatures[0])
	for _, seat := range []int{3, 3, 0, 2, 5} {
		tally.Add(s.roster[seat], s.signatures[seat])
	}
	if _, ok := tally.Certificate(5); ok || !slices.Equal(slices.Collect(tally.Seats().All()), []int{0, 2, 3, 5}) {
		t.Fatalf("after a bad signature the seats are %b", tally.Seats())
	}
	tally.Add(s.roster[0], quorum.Signature{})
	tally.Add(s.roster[6], s.signatures[5])
	if _, ok := tally.Certificate(5); ok {
		t.Fatal("a second bad signature is taken")
	}
	tally.Add(s.roster[6], s.signatures[6])
	if cert, ok := tally.Certificate(5); !ok || s.Verify(s.roster, s.digest, &cert) != nil {
		t.Fatal("five good signatures make no certificate")
	}
}

func TestASecretDoesNotPrint(t *testing.T) {
	secret := quorum.GenerateSecret()
	if quorum.NewSecret(secret.Seed()).Public() != secret.Public() {
		t.Error("the seed gives another key")
	}
	want := "secret of " + secret.Public().String()
	if got := fmt.Sprintf("%v%x%#v", secret, secret, secret); got != strings.Repeat(want, 3) {
		t.Errorf("got %s", got)
	}
}

func TestAllSignedAgreesWithSigned(t *testing.T) {
	s := newSection(3)
	var good []quorum.Signed
	for i, seat := range []int{0, 0, 0, 1, 2, 2, 0} {
		digest := quorum.Hash{byte(i)}
		good = append(good, quorum.Signed{Key: s.roster[seat], Digest: digest, Signature: s.Sign(s.secrets[seat], digest)})
	}
	if !s.AllSigned(good) {
		t.Fatal("good signatures were refused")
	}
	// A point of order 4, and the identity spelt with y = p + 1. ZIP-215 takes both.
	small, unreduced := [32]byte{}, [32]byte(slices.Concat([]byte{0xee}, slices.Repeat([]byte{0xff}, 30), []byte{0x7f}))
	for name, c := range map[string]struct {
		change func(one, other *quorum.Signed)
		valid  bool
	}{
		"another digest":    {change: func(one, _ *quorum.Signed) { one.Digest[9]++ }},
		"another s":         {change: func(one, _ *quorum.Signed) { one.Signature[32]++ }},
		"an s too large":    {change: func(one, _ *quorum.Signed) { one.Signature[63] |= 0x80 }},
		"an R of no point":  {change: func(one, _ *quorum.Signed) { one.Signature = quorum.Signature{2} }},
		"a key of no point": {change: func(one, _ *quorum.Signed) { one.Key = quorum.PublicKey{2} }},
		"errors that cancel": {change: func(one, other *quorum.Signed) {
			one.Signature[32], other.Signature[32] = other.Signature[32], one.Signature[32]
		}},
		"a small key": {func(one, _ *quorum.Signed) {
			one.Key, one.Signature = small, quorum.Signature(append(unreduced[:], small[:]...))
		}, true},
		"an unreduced key": {func(one, _ *quorum.Signed) { one.Key, one.Signature = unreduced, quorum.Signature{} }, true},
	} {
		for i := range good {
			all := slices.Clone(good)
			c.change(&all[i], &all[(i+1)%len(all)])
			if alone, together := s.Signed(all[i].Key, all[i].Digest, all[i].Signature), s.AllSigned(all); alone != c.valid || together != c.valid {
				t.Errorf("%s at %d: %v alone, and %v among others", name, i, alone, together)
			}
		}
	}
}

func BenchmarkAllSigned(b *testing.B) {
	for _, run := range []int{1, 2, 4, 60} {
		b.Run(fmt.Sprintf("60 in runs of %d", run), func(b *testing.B) {
			s := newSection(60)
			var all []quorum.Signed
			for i := range s.roster {
				digest := quorum.Hash{byte(i)}
				all = append(all, quorum.Signed{Key: s.roster[i/run], Digest: digest, Signature: s.Sign(s.secrets[i/run], digest)})
			}
			for b.Loop() {
				s.AllSigned(all)
			}
		})
	}
}
