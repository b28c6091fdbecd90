package quorum

import (
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// answer is what a coordinator knows of one share: s = c x + r_1 + b r_2.
type answer struct{ s, c, b *scalar.Scalar }

// solve finds x from three answers that have the same r_1 and r_2.
func solve(a [3]answer) *scalar.Scalar {
	less := func(x, y *scalar.Scalar) *scalar.Scalar { return scalar.New().Sub(x, y) }
	cross := func(of func(answer) *scalar.Scalar) *scalar.Scalar {
		return less(
			scalar.New().Mul(less(of(a[1]), of(a[0])), less(a[2].b, a[0].b)),
			scalar.New().Mul(less(of(a[2]), of(a[0])), less(a[1].b, a[0].b)))
	}
	divisor := scalar.New().Invert(cross(func(a answer) *scalar.Scalar { return a.c }))
	return divisor.Mul(divisor, cross(func(a answer) *scalar.Scalar { return a.s }))
}

// Three copies of a process's memory hold the same nonce, and a hostile coordinator asks each for a share of another statement.
// Of four members the first is copied and the second is hostile. The last case shows that the attack is a real one.
func TestCopiesOfAProcessDoNotGiveItsKeyAway(t *testing.T) {
	secrets, roster := someSigners(4)
	victim := secrets[0]
	for _, c := range []struct {
		name             string
		signers, hostile Seats
		adds             bool // the coordinator adds up all the shares
		falls            bool
	}{
		{"its own shares", 0b0111, 0b0010, false, false},
		{"the sums of all the shares", 0b0111, 0b0010, true, false},
		{"a plan that names no other honest member", 0b0011, 0b0010, false, false},
		{"control, all the other signers are hostile", 0b0111, 0b0110, false, true},
	} {
		for _, d := range []Domain{{Scheme: Ed25519()}, Domain{Scheme: Ed25519()}.Summed()} {
			scheme := curveOf(d)
			nonce, commitment := scheme.NewNonce(victim)
			var answers [3]answer
			given := 0
			for i := range answers {
				joint, _ := d.NewJoint(roster, Plan{c.signers, commitment}, Hash{byte(i)})
				share := joint.Sign(victim, &Nonce{r: new(*nonce.r)})
				if share == nil {
					continue
				}
				key, b, point, _ := scheme.binding(&joint.session)
				challenge := hashToScalar("", point[:], key[:], joint.session.Digest[:])
				s, _ := scalar.NewFromBytesModOrder(share[:])
				for seat := range (c.signers &^ 1).All() {
					if c.hostile.Has(seat) {
						s.Add(s, scheme.mask(secrets[seat], victim.Public(), b))
					} else if c.adds { // and is even told the honest member's key, though not its nonce
						fresh, _ := scheme.NewNonce(secrets[seat])
						other, _ := scalar.NewFromBytesModOrder(joint.Sign(secrets[seat], fresh)[:])
						part := scalar.New().Mul(challenge, scheme.weigh(joint.session.Signers).coefficient(roster[seat]))
						s.Add(s, other).Sub(s, part.Mul(part, secrets[seat].private())).Add(s, scheme.mask(secrets[1], roster[seat], b))
					}
				}
				answers[i] = answer{s, challenge.Mul(challenge, scheme.weigh(joint.session.Signers).coefficient(victim.Public())), b}
				given++
			}
			if fell := given == len(answers) && times(solve(answers)) == victim.Public(); fell != c.falls {
				t.Errorf("%s: the coordinator has the key: %v", c.name, fell)
			}
		}
	}
}

// Masks that do not match show only that one of two signers lies.
func TestASignerThatLiesOfItsMasksTakesOneOtherWithIt(t *testing.T) {
	secrets, roster := someSigners(7)
	d := Domain{Scheme: Ed25519()}.Summed()
	scheme := curveOf(d)
	for liar := range secrets {
		nonces, commitments := make([]*Nonce, len(secrets)), make([]Commitment, len(secrets))
		for seat, secret := range secrets {
			nonces[seat], commitments[seat] = scheme.NewNonce(secret)
		}
		plan, _ := d.NewPlan(1<<len(secrets)-1, commitments)
		joint, _ := d.NewJoint(roster, plan, Hash{1})
		// It agrees on its masks with nobody, and its share fits those that it shows.
		for _, key := range roster {
			secrets[liar].pairs.get(key, func() ([32]byte, bool) { return [32]byte{}, true })
		}
		for seat, secret := range secrets {
			joint.Add(roster[seat], joint.Sign(secret, nonces[seat]))
			joint.Show(roster[seat], joint.Masks(secret))
		}
		if wrong := joint.Wrong(commitments); !wrong.Has(liar) || wrong.Len() != 2 {
			t.Errorf("seat %d lies, and seats %b are blamed", liar, wrong)
		}
		secrets, _ = someSigners(7)
	}
}

// Nobody but the coordinator is hostile while the copies run. It keeps their shares, and later gets the key of the plan's honest signer, which has long left.
func TestKeysThatLeakLaterDoNotUnmaskACopiedNode(t *testing.T) {
	secrets, roster := someSigners(4)
	exchangePads(secrets, roster)
	d := Domain{Scheme: Ed25519()}.Summed()
	scheme, victim := curveOf(d), secrets[0]
	nonce, commitment := scheme.NewNonce(victim)
	var kept [3]answer
	for i := range kept {
		joint, _ := d.NewJoint(roster, Plan{0b0111, commitment}, Hash{byte(i)})
		key, b, point, _ := scheme.binding(&joint.session)
		s, _ := scalar.NewFromBytesModOrder(joint.Sign(victim, &Nonce{r: new(*nonce.r)})[:])
		kept[i] = answer{s.Add(s, scheme.mask(secrets[1], victim.Public(), b)), hashToScalar("", point[:], key[:], joint.session.Digest[:]), b}
	}
	if times(solve(kept)) == victim.Public() {
		t.Fatal("the coordinator has the key at once")
	}
	falls := func(leaked *Secret) bool {
		bare := kept
		for i, a := range kept {
			bare[i].s = scalar.New().Add(a.s, scheme.mask(leaked, victim.Public(), a.b))
		}
		return times(solve(bare)) == victim.Public()
	}
	if !falls(secrets[2]) {
		t.Fatal("the attack fails even with all that the other signer knows at the time")
	}
	if falls(NewSecret(secrets[2].Seed())) {
		t.Error("with another's key, the coordinator has the key of a node that is still honest")
	}
	if secrets[2].pads.Keep(1, roster); falls(secrets[2]) {
		t.Error("with another's later memory, the coordinator has the key of a node that is still honest")
	}
}

func exchangePads(secrets []*Secret, roster Roster) {
	for _, secret := range secrets {
		secret.pads.Keep(0, roster)
	}
	for _, from := range secrets {
		for _, to := range secrets {
			if pad, _, ok := from.pads.For(to.Public()); ok {
				to.pads.Take(from.Public(), pad)
			}
		}
	}
}
