package quorum_test

import (
	"crypto/ed25519"
	"crypto/sha512"
	"fmt"
	"slices"
	"testing"
	"testing/cryptotest"

	"filippo.io/edwards25519"

	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

type choir struct {
	quorum.Domain
	quorum.Cosigner
	secrets []*quorum.Secret
	roster  quorum.Roster
}

func newChoir(n int) *choir {
	c := &choir{Domain: quorum.Domain{Scheme: quorum.Ed25519()}}
	c.Cosigner, _ = c.Domain.Cosigner()
	for i := range n {
		c.secrets = append(c.secrets, quorum.NewSecret([32]byte{byte(i), 'j'}))
		c.roster = append(c.roster, c.secrets[i].Public())
	}
	return c
}

// open takes the first step for the first n members.
func (c *choir) open(n int, digest quorum.Hash) (*quorum.Session, []*quorum.Nonce) {
	nonces, commitments := make([]*quorum.Nonce, n), make([]quorum.Commitment, n)
	for i := range n {
		nonces[i], commitments[i] = c.NewNonce(c.secrets[i])
	}
	combined, _ := c.Combine(commitments)
	return &quorum.Session{Signers: c.roster[:n], Combined: combined, Digest: digest}, nonces
}

func (c *choir) certify(n int, digest quorum.Hash) *quorum.Certificate {
	joint, _, shares := c.attempt(n, digest)
	for seat, share := range shares {
		joint.Add(c.roster[seat], share)
	}
	cert, _ := joint.Certificate()
	return &cert
}

func TestAJointCertificateTakesAQuorumAndNamesItTruly(t *testing.T) {
	for n := 1; n <= quorum.MaxSeats; n++ {
		c, digest := newChoir(n), quorum.Hash{byte(n)}
		need := c.roster.Quorum()
		good := c.certify(need, digest)
		var decoded quorum.Certificate
		if err := wire.Decode(wire.Encode(good), &decoded); err != nil || c.Verify(c.roster, digest, &decoded) != nil {
			t.Fatalf("%d of %d were refused", need, n)
		}
		short := c.CertifyFor(c.secrets[:need-1], digest)
		inflated, other := short, *good
		inflated.Signers = good.Signers
		other.Signers = good.Signers<<1 | good.Signers>>31
		asList := *good
		asList.Joint = false
		bad := map[string]*quorum.Certificate{"one short": &short, "one short, claiming more": &inflated, "other signers": &other}
		if n > 1 {
			bad["read as a list"] = &asList
		}
		for name, cert := range bad {
			if c.Verify(c.roster, digest, cert) == nil {
				t.Errorf("of %d: %s was accepted", n, name)
			}
		}
		if c.Verify(c.roster, quorum.Hash{0xff}, good) == nil {
			t.Errorf("of %d: it was accepted for another digest", n)
		}
	}
}

// The formula of docs/protocol.md, with another library and the standard verifier.
func TestAJointSignatureIsAnOrdinaryOneUnderTheDocumentedKey(t *testing.T) {
	c, digest := newChoir(25), quorum.Hash{1}
	cert := c.certify(17, digest)
	text := []byte("lanternet/1/musig2/list")
	for _, key := range c.roster[:17] {
		text = append(text, key[:]...)
	}
	list, sum := sha512.Sum512(text), edwards25519.NewIdentityPoint()
	for _, key := range c.roster[:17] {
		hash := sha512.Sum512(slices.Concat([]byte("lanternet/1/musig2/key"), list[:], key[:]))
		a, _ := new(edwards25519.Scalar).SetUniformBytes(hash[:])
		point, _ := new(edwards25519.Point).SetBytes(key[:])
		sum.Add(sum, point.ScalarMult(a, point))
	}
	if !ed25519.Verify(sum.Bytes(), digest[:], cert.Signatures[0][:]) {
		t.Fatal("the standard library refuses it")
	}
}

func TestARogueKeyCannotSpeakForTheOthers(t *testing.T) {
	c, digest := newChoir(4), quorum.Hash{2}
	rogue := c.secrets[3]
	// With plain sums, this key would make the joint key the rogue's own.
	public := rogue.Public()
	cancelling, _ := new(edwards25519.Point).SetBytes(public[:])
	for _, key := range c.roster[:3] {
		point, _ := new(edwards25519.Point).SetBytes(key[:])
		cancelling.Subtract(cancelling, point)
	}
	c.roster[3] = quorum.PublicKey(cancelling.Bytes())
	forged := &quorum.Certificate{Signers: 0b1111, Joint: true, Signatures: []quorum.Signature{c.Sign(rogue, digest)}}
	if c.Verify(c.roster, digest, forged) == nil {
		t.Fatal("one member certified alone")
	}
}

func TestANonceSignsOnce(t *testing.T) {
	c := newChoir(3)
	session, nonces := c.open(3, quorum.Hash{3})
	copied := *nonces[0]
	if _, ok := c.Share(c.secrets[0], nonces[0], session); !ok {
		t.Fatal("the first share failed")
	}
	session.Digest[0]++
	for name, nonce := range map[string]*quorum.Nonce{"the nonce": nonces[0], "a copy": &copied, "a zero nonce": {}} {
		if _, ok := c.Share(c.secrets[0], nonce, session); ok {
			t.Errorf("%s made a second share", name)
		}
	}
	// A session that fails uses up the nonce as well.
	if _, ok := c.Share(c.secrets[1], nonces[1], &quorum.Session{Signers: c.roster[2:]}); ok {
		t.Error("a share was made for a session without its signer")
	}
	if _, ok := c.Share(c.secrets[1], nonces[1], session); ok {
		t.Error("a nonce survived a failed session")
	}
}

// A process that starts again from the same key and disk has nothing that could repeat a nonce.
func TestNoncesDoNotRepeatAcrossRestarts(t *testing.T) {
	seen := map[[32]byte]bool{}
	for range 200 {
		c := newChoir(1)
		_, commitment := c.NewNonce(c.secrets[0])
		for point := range slices.Chunk(commitment[:], 32) {
			if seen[[32]byte(point)] {
				t.Fatal("a nonce was repeated")
			}
			seen[[32]byte(point)] = true
		}
	}
}

func BenchmarkJoint(b *testing.B) {
	for _, n := range []int{25, 30} {
		c, digest := newChoir(n), quorum.Hash{4}
		need := c.roster.Quorum()
		cert := c.certify(need, digest)
		b.Run(fmt.Sprintf("check/%d", n), func(b *testing.B) {
			for b.Loop() {
				_ = c.Verify(c.roster, digest, cert)
			}
		})
		b.Run(fmt.Sprintf("check-new-signers/%d", n), func(b *testing.B) {
			for b.Loop() {
				_ = quorum.Domain{Scheme: quorum.Ed25519()}.Verify(c.roster, digest, cert)
			}
		})
		session, _ := c.open(need, digest)
		b.Run(fmt.Sprintf("sign/%d", n), func(b *testing.B) {
			for b.Loop() {
				nonce, _ := c.NewNonce(c.secrets[0])
				c.Share(c.secrets[0], nonce, session)
			}
		})
	}
}

// attempt has the first n members make their shares.
func (c *choir) attempt(n int, digest quorum.Hash) (*quorum.Joint, []quorum.Commitment, []*quorum.Share) {
	nonces, commitments, shares := make([]*quorum.Nonce, n), make([]quorum.Commitment, n), make([]*quorum.Share, n)
	for i := range n {
		nonces[i], commitments[i] = c.NewNonce(c.secrets[i])
	}
	plan, _ := c.NewPlan(1<<n-1, commitments)
	joint, _ := c.NewJoint(c.roster, plan, digest)
	for i := range n {
		shares[i] = joint.Sign(c.secrets[i], nonces[i])
	}
	return joint, commitments, shares
}

func TestWrongSharesAreFoundOut(t *testing.T) {
	c := newChoir(5)
	for spoilt := range quorum.Seats(16) {
		joint, commitments, shares := c.attempt(4, quorum.Hash{5})
		joint.Add(c.roster[4], new(quorum.Share)) // it is no signer
		for seat, share := range shares {
			if _, ok := joint.Certificate(); ok {
				t.Fatalf("%d shares were enough", seat)
			}
			if spoilt.Has(seat) {
				share[0] ^= 1 << seat
			}
			joint.Add(c.roster[seat], share)
			joint.Add(c.roster[seat], new(quorum.Share))
			joint.Show(c.roster[seat], joint.Masks(c.secrets[seat]))
		}
		if _, ok := joint.Certificate(); ok != (spoilt == 0) || joint.Wrong(commitments) != spoilt {
			t.Errorf("%04b were spoilt: certified %v, blamed %04b", spoilt, ok, joint.Wrong(commitments))
		}
	}
}

// A plan is a stranger's bytes. Whatever they are, a share must depend on all of them.
func TestAShareAnswersOnlyItsOwnSession(t *testing.T) {
	c := newChoir(4)
	neutral, small := quorum.Commitment{1, 32: 1}, quorum.Commitment{}
	_, ordinary := c.NewNonce(c.secrets[1])
	for name, combined := range map[string]quorum.Commitment{"ordinary": ordinary, "neutral": neutral, "of small order": small} {
		nonce, commitment := c.NewNonce(c.secrets[0])
		session := quorum.Session{Signers: c.roster[:3], Combined: combined, Digest: quorum.Hash{6}}
		share, _ := c.Share(c.secrets[0], nonce, &session)
		if !c.VerifyShare(&session, c.roster[0], commitment, share, c.Masks(c.secrets[0], &session)) {
			t.Errorf("%s: the share is wrong", name)
		}
		others := []quorum.Session{session, session, session}
		others[0].Signers, others[1].Combined, others[2].Digest = c.roster, commitment, quorum.Hash{7}
		for i := range others {
			if c.VerifyShare(&others[i], c.roster[0], commitment, share, c.Masks(c.secrets[0], &others[i])) {
				t.Errorf("%s: the share fits other session %d", name, i)
			}
		}
	}
	nonce, _ := c.NewNonce(c.secrets[0])
	if _, ok := c.Share(c.secrets[0], nonce, &quorum.Session{Signers: c.roster, Combined: quorum.Commitment{2}}); ok {
		t.Error("a share was made for commitments that are not points")
	}
	if _, ok := c.NewJoint(c.roster, quorum.Plan{Signers: 0b10111}, quorum.Hash{}); ok {
		t.Error("a plan may name a seat that is not there")
	}
}

// The test takes over the system's randomness, so it cannot run beside others.
func TestANonceCannotBeWorkedOutFromTheRandomnessAlone(t *testing.T) {
	c := newChoir(2)
	draw := func(signer int) quorum.Commitment {
		cryptotest.SetGlobalRandom(t, 1)
		_, commitment := c.NewNonce(c.secrets[signer])
		return commitment
	}
	if first, again, other := draw(0), draw(0), draw(1); first != again || first == other {
		t.Errorf("with the same randomness: %x, again %x, and another signer %x", first[:4], again[:4], other[:4])
	}
}
