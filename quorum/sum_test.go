package quorum

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

func someSigners(n int) (secrets []*Secret, keys Roster) {
	for i := range n {
		secrets = append(secrets, NewSecret([32]byte{byte(i)}))
		keys = append(keys, secrets[i].Public())
	}
	return secrets, keys
}

func TestAHintIsPassedOnOnce(t *testing.T) {
	secrets, keys := someSigners(5)
	first, second := Domain{Scheme: Ed25519()}, Domain{Scheme: Ed25519()}
	cert := first.Summed().CertifyFor(secrets, Hash{1})
	if err := first.Summed().Verify(keys, Hash{1}, &cert); err != nil {
		t.Fatal(err)
	}
	hint := first.Hint(keys)
	if len(hint) != 5*coordinateSize || first.Hint(keys) != nil {
		t.Fatalf("the first hint has %d bytes, or there was a second", len(hint))
	}
	second.TakeHint(keys, hint)
	if err := second.Summed().Verify(keys, Hash{1}, &cert); err != nil || second.Hint(keys) != nil {
		t.Errorf("the one who was given the hint did the work again, or got %v", err)
	}
}

func TestAFalseHintChangesNoVerdict(t *testing.T) {
	secrets, keys := someSigners(3)
	cert := Domain{Scheme: Ed25519()}.Summed().CertifyFor(secrets, Hash{1})
	good, _ := findHint(keys)
	x, _ := new(field.Element).SetBytes(good[:coordinateSize])
	hints := []Hint{good[1:], slices.Concat(x.Negate(x).Bytes(), good[coordinateSize:]), make(Hint, len(good))}
	for i := range good {
		hints = append(hints, bytes.Clone(good))
		hints[len(hints)-1][i] ^= 1
	}
	for _, hint := range hints {
		d := Domain{Scheme: Ed25519()}
		d.TakeHint(keys, hint)
		if err := d.Summed().Verify(keys, Hash{1}, &cert); err != nil {
			t.Fatalf("after the hint %x: %v", hint, err)
		}
	}
}

// ZIP-215 takes a y beyond the field's prime, and an x of zero with either sign.
func TestOddlySpelledKeysAddUpAsTheyDecode(t *testing.T) {
	for low := range 256 {
		for _, rest := range []byte{0, 0xff} {
			for _, sign := range []byte{0, 0x80} {
				key := PublicKey(bytes.Repeat([]byte{rest}, len(PublicKey{})))
				key[0], key[31] = byte(low), rest&0x7f|sign
				sum, ok := Ed25519().(curve).plainSum([]PublicKey{key})
				if point, decodes := decodePoint(key[:]); ok != decodes || (ok && sum != encodePoint(point)) {
					t.Errorf("%v adds up to %v, %v", key, sum, ok)
				}
			}
		}
	}
}

func TestAKeyThatCancelsOthersHasNoProofOfPossession(t *testing.T) {
	secrets, keys := someSigners(3)
	d, rogue := Domain{Scheme: Ed25519()}, edwards25519.NewIdentityPoint()
	for _, key := range keys {
		point, _ := new(edwards25519.Point).SetBytes(key[:])
		if rogue.Subtract(rogue, point); key == keys[0] {
			rogue.Set(point)
		}
	}
	keys[0] = PublicKey(rogue.Bytes())
	forged := &Certificate{Signers: 0b111, Joint: true, Signatures: []Signature{d.Sign(secrets[0], Hash{1})}}
	_, naming, _ := d.Summed().For(keys, Hash{1})
	named := &Certificate{Signers: 0b111, Joint: true, Signatures: []Signature{d.Sign(secrets[0], naming)}}
	if d.Summed().Verify(keys, Hash{1}, named) != nil || d.Verify(keys, Hash{1}, forged) == nil {
		t.Error("the forgery should pass as a plain sum, and only so")
	}
	wary := Domain{Scheme: d.Scheme, Unproven: keys[:1]}.Summed()
	stated := d.Summed().StateKey(keys, *named)
	batched, _ := wary.AsSigned(keys, Hash{1}, named)
	for way, passes := range map[string]bool{
		"alone":      wary.Verify(keys, Hash{1}, named) == nil,
		"stated":     wary.Verify(keys, Hash{1}, &stated) == nil,
		"in a batch": wary.AllSigned([]Signed{batched}),
	} {
		if passes {
			t.Errorf("a plain sum with an unproven key passes %s", way)
		}
	}
	if d.Possessed(keys[0], Hash{1}, d.Sign(secrets[0], Hash{1})) || !d.Possessed(keys[1], Hash{1}, d.Sign(secrets[1], Hash{1})) {
		t.Error("the forger's key has a proof, or an honest one has none")
	}
}

// Nobody holds a secret for a point of small order, and everybody can sign for it.
func TestKeysOfSmallOrderHaveNoProofOfPossession(t *testing.T) {
	d := Domain{Scheme: Ed25519()}
	for _, key := range []PublicKey{{}, {1}} { // of order 4, and the neutral point
		if !d.Signed(key, Hash{1}, Signature{1}) {
			t.Fatalf("the constant is no signature by %.8s", key)
		}
		if d.Possessed(key, Hash{1}, Signature{1}) {
			t.Errorf("key %.8s passes with a constant for its proof", key)
		}
	}
}

func TestASummedCertificateCannotBeRelabelled(t *testing.T) {
	d := Domain{Scheme: Ed25519()}
	secrets, roster := someSigners(17)
	for i := range 4 { // the hostile eight: X and -X, each with a true proof of possession
		x := NewSecret([32]byte{100, byte(i)}).private()
		for _, x := range []*scalar.Scalar{x, scalar.New().Neg(x)} {
			key, digest := PublicKey(times(x)), Hash{2}
			r := hashToScalar("test", key[:])
			point := times(r)
			var proof Signature
			copy(proof[:], point[:])
			s := hashToScalar("", point[:], key[:], digest[:])
			if _ = s.Mul(s, x).Add(s, r).ToBytes(proof[32:]); !d.Possessed(key, digest, proof) {
				t.Fatal("no proof")
			}
			roster = append(roster, key)
		}
	}
	cert := d.Summed().CertifyFor(secrets[:9], Hash{1})
	if err := d.Summed().VerifyAtLeast(9, roster, Hash{1}, &cert); err != nil {
		t.Fatal(err)
	}
	cert.Signers |= 0xff << 17 // anybody can do this, with no secret
	stated := d.Summed().StateKey(roster, cert)
	signed, _ := d.Summed().AsSigned(roster, Hash{1}, &cert)
	if d.Summed().Verify(roster, Hash{1}, &cert) == nil || d.Summed().Verify(roster, Hash{1}, &stated) == nil || d.AllSigned([]Signed{signed}) {
		t.Error("one signature by 9 is also a quorum's certificate by 17")
	}
}

// BenchmarkSigner is one of 17 signers' second step. In SpeedyMuSig proper it would add up all the commitments itself.
func BenchmarkSigner(b *testing.B) {
	secrets, keys := someSigners(17)
	for _, addsUp := range []bool{false, true} {
		b.Run(fmt.Sprint("adds up=", addsUp), func(b *testing.B) {
			d := Domain{Scheme: Ed25519()}.Summed()
			cosigner := curveOf(d)
			commitments := make([]Commitment, len(keys))
			for i, secret := range secrets {
				_, commitments[i] = cosigner.NewNonce(secret)
			}
			plan, _ := d.NewPlan(1<<len(keys)-1, commitments)
			for b.Loop() {
				nonce, _ := cosigner.NewNonce(secrets[0])
				if addsUp {
					plan, _ = d.NewPlan(plan.Signers, commitments)
				}
				if joint, _ := d.NewJoint(keys, plan, Hash{1}); joint.Sign(secrets[0], nonce) == nil {
					b.Fatal("no share")
				}
			}
		})
	}
}

// BenchmarkStranger checks a certificate of 21 signers, as a node that has never met them.
func BenchmarkStranger(b *testing.B) {
	secrets, keys := someSigners(21)
	hint, _ := findHint(keys)
	for _, c := range []struct {
		name   string
		summed bool
		hint   Hint
	}{{"weighted", false, nil}, {"summed", true, nil}, {"hinted", true, hint}} {
		b.Run(c.name, func(b *testing.B) {
			d := Domain{Scheme: Ed25519()}
			if c.summed {
				d = d.Summed()
			}
			cert, scheme := d.CertifyFor(secrets, Hash{1}), curveOf(d)
			for b.Loop() {
				scheme.sums.values, scheme.plainSums.values, scheme.points.values = nil, nil, nil
				if d.TakeHint(keys, c.hint); d.Verify(keys, Hash{1}, &cert) != nil {
					b.Fatal("refused")
				}
			}
		})
	}
}

// curveOf returns the scheme by which proven keys sign jointly in a domain.
func curveOf(d Domain) curve {
	cosigner, _, _ := d.For(nil, Hash{})
	return cosigner.(curve)
}
