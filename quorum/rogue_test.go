package quorum

import (
	"testing"

	edwards "github.com/oasisprotocol/curve25519-voi/curve"
)

// One signer commits last, and can spoil a signature. But it must be named for that, and an honest
// signer never. And a certificate that its coordinator accepts must be good by every way of checking.
func TestARogueNonceGivesAGoodCertificateOrNamesItsAuthor(t *testing.T) {
	secrets, roster := someSigners(4)
	const rogue = 3
	shift := func(c Commitment, by *edwards.EdwardsPoint) (shifted Commitment) {
		for j := range 2 {
			point, _ := decodePoint(c[32*j:][:32])
			encoded := encodePoint(point.Add(point, by))
			copy(shifted[32*j:], encoded[:])
		}
		return shifted
	}
	attacks := []func(own, others Commitment) Commitment{
		func(_, others Commitment) Commitment { return others },
		func(_, others Commitment) Commitment { // the sums are then the identity
			others[31], others[63] = others[31]^0x80, others[63]^0x80
			return others
		},
	}
	for _, small := range edwards.EIGHT_TORSION {
		attacks = append(attacks, func(own, _ Commitment) Commitment { return shift(own, small) })
	}
	for _, d := range []Domain{{Scheme: Ed25519()}, Domain{Scheme: Ed25519()}.Summed()} {
		cosigner := curveOf(d)
		for i, attack := range attacks {
			nonces, commitments := make([]*Nonce, len(secrets)), make([]Commitment, len(secrets))
			for seat, secret := range secrets {
				nonces[seat], commitments[seat] = cosigner.NewNonce(secret)
			}
			others, _ := cosigner.Combine(commitments[:rogue])
			commitments[rogue] = attack(commitments[rogue], others)
			plan, _ := d.NewPlan(1<<len(secrets)-1, commitments)
			joint, _ := d.NewJoint(roster, plan, Hash{1})
			for seat, secret := range secrets {
				joint.Add(roster[seat], joint.Sign(secret, nonces[seat]))
				joint.Show(roster[seat], joint.Masks(secret))
			}
			cert, ok := joint.Certificate()
			if wrong := joint.Wrong(commitments); ok != (wrong == 0) || wrong&^(1<<rogue) != 0 {
				t.Errorf("attack %d: the certificate is good: %v, and seats %b are blamed", i, ok, wrong)
			}
			if !ok {
				continue
			}
			stated := d.StateKey(roster, cert)
			signed, _ := d.AsSigned(roster, Hash{1}, &cert)
			if d.Verify(roster, Hash{1}, &cert) != nil || d.Verify(roster, Hash{1}, &stated) != nil || !d.AllSigned([]Signed{signed, signed}) {
				t.Errorf("attack %d: the coordinator accepts a certificate that others refuse", i)
			}
		}
	}
}
