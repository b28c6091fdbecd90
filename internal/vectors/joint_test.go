package vectors

import (
	"bytes"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"filippo.io/edwards25519"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

type jointSignature struct {
	Name      string        `json:"name"`
	Keys      quorum.Roster `json:"keys"`
	Digest    quorum.Hash   `json:"digest"`
	Signature blob          `json:"signature"`
	Valid     bool          `json:"valid"`
}

// statedSignature is a joint signature whose certificate states the joint key.
type statedSignature struct {
	jointSignature
	Stated quorum.PublicKey `json:"stated"`
}

func pointOf(key quorum.PublicKey) *edwards25519.Point {
	point, _ := new(edwards25519.Point).SetBytes(key[:])
	return point
}

// signJointly follows docs/protocol.md, and shares no code with package quorum.
// A nil secret stands for zero, which suits a key of small order.
func signJointly(keys []quorum.PublicKey, secrets []*quorum.Secret, digest quorum.Hash) quorum.Signature {
	signature, _ := signStating(keys, secrets, digest, edwards25519.NewIdentityPoint())
	return signature
}

// signStating signs under the joint key plus a point, and returns that sum too.
func signStating(keys []quorum.PublicKey, secrets []*quorum.Secret, digest quorum.Hash, plus *edwards25519.Point) (quorum.Signature, quorum.PublicKey) {
	text := []byte("lanternet/1/musig2/list")
	for _, key := range keys {
		text = append(text, key[:]...)
	}
	list := sha512.Sum512(text)
	public, private := new(edwards25519.Point).Set(plus), edwards25519.NewScalar()
	for i, key := range keys {
		coefficient := hashToScalar([]byte("lanternet/1/musig2/key"), list[:], key[:])
		point := pointOf(key)
		public.Add(public, point.ScalarMult(coefficient, point))
		if secrets[i] != nil {
			private.MultiplyAdd(coefficient, scalarOf(secrets[i]), private)
		}
	}
	return signAs(public, private, hashToScalar(private.Bytes(), list[:], digest[:]), digest), quorum.PublicKey(public.Bytes())
}

func scalarOf(secret *quorum.Secret) *edwards25519.Scalar {
	seed := secret.Seed()
	expanded := sha512.Sum512(seed[:])
	x, _ := edwards25519.NewScalar().SetBytesWithClamping(expanded[:32])
	return x
}

func signAs(public *edwards25519.Point, private, nonce *edwards25519.Scalar, digest quorum.Hash) quorum.Signature {
	r := new(edwards25519.Point).ScalarBaseMult(nonce).Bytes()
	s := hashToScalar(r, public.Bytes(), digest[:])
	return quorum.Signature(slices.Concat(r, s.MultiplyAdd(s, private, nonce).Bytes()))
}

func hashToScalar(parts ...[]byte) *edwards25519.Scalar {
	sum := sha512.Sum512(slices.Concat(parts...))
	s, _ := edwards25519.NewScalar().SetUniformBytes(sum[:])
	return s
}

// jointSignatures includes the keys that a hostile member might choose to make clients differ.
func jointSignatures() []jointSignature {
	alice, bob, node := secretOf("alice"), secretOf("bob"), secretOf("node")
	a, b, digest := alice.Public(), bob.Public(), quorum.Hash(sha256.Sum256([]byte("digest")))
	with := func(name string, key quorum.PublicKey, secret *quorum.Secret, valid bool) jointSignature {
		keys := quorum.Roster{a, b, key}
		signature := signJointly(keys, []*quorum.Secret{alice, bob, secret}, digest)
		return jointSignature{name, keys, digest, signature[:], valid}
	}
	good, plain := with("ordinary", node.Public(), node, true), quorum.Ed25519().Sign(node, digest)
	small := quorum.PublicKey{}                                                                      // of order 4
	wrapped := quorum.PublicKey(slices.Concat(blob{0xed}, bytes.Repeat(blob{0xff}, 30), blob{0x7f})) // the same, as y = p
	mixed, rogue := pointOf(node.Public()), pointOf(node.Public())
	mixed.Add(mixed, pointOf(small))
	rogue.Subtract(rogue, pointOf(a)).Subtract(rogue, pointOf(b))
	alone := signJointly(good.Keys[2:], []*quorum.Secret{node}, digest)
	return []jointSignature{
		good,
		{"of another digest", good.Keys, quorum.Hash{}, good.Signature, false},
		{"the keys in another order", quorum.Roster{b, a, node.Public()}, digest, good.Signature, false},
		{"one signer", good.Keys[2:], digest, alone[:], true},
		{"one signer's plain signature", good.Keys[2:], digest, plain[:], false},
		with("one signer took no part", node.Public(), nil, false),
		{"a key that cancels the others", quorum.Roster{a, b, quorum.PublicKey(rogue.Bytes())}, digest, plain[:], false},
		with("a key of small order", small, nil, true),
		with("a key that is not canonical", wrapped, nil, true),
		with("a key with a part of small order", quorum.PublicKey(mixed.Bytes()), node, true),
		{"a key that is not on the curve", quorum.Roster{a, b, {2}}, digest, good.Signature, false},
	}
}

func TestJointSignatureVectors(t *testing.T) {
	for _, s := range jointSignatures() {
		cert := &quorum.Certificate{Signers: 1<<len(s.Keys) - 1, Joint: true, Signatures: []quorum.Signature{quorum.Signature(s.Signature)}}
		if err := (quorum.Domain{Scheme: quorum.Ed25519()}).Verify(s.Keys, s.Digest, cert); (err == nil) != s.Valid {
			t.Errorf("%s: got %v, want valid to be %v", s.Name, err, s.Valid)
		}
	}
}

// summedSignatures are under the plain sum of their keys. Only a proof of possession keeps out one that cancels the others.
func summedSignatures() (all []jointSignature) {
	alice, bob, node := secretOf("alice"), secretOf("bob"), secretOf("node")
	for _, s := range jointSignatures() {
		add := func(name string, valid bool, secrets ...*quorum.Secret) {
			signature := signSummed(s.Keys, secrets, named(s.Keys, s.Digest))
			all = append(all, jointSignature{name, s.Keys, s.Digest, signature[:], valid})
		}
		switch s.Name {
		case "ordinary":
			add(s.Name, true, alice, bob, node)
			add("one signer took no part", false, alice, bob)
			bare := signSummed(s.Keys, []*quorum.Secret{alice, bob, node}, s.Digest)
			all = append(all, jointSignature{"of the digest without the signers' names", s.Keys, s.Digest, bare[:], false})
			good, hostile := signSummed(s.Keys, []*quorum.Secret{alice, bob, node}, named(s.Keys, s.Digest)), secretOf("mallory").Public()
			padded := slices.Concat(s.Keys, quorum.Roster{hostile, quorum.PublicKey(new(edwards25519.Point).Negate(pointOf(hostile)).Bytes())})
			all = append(all, jointSignature{"relabelled with two more keys that add up to nothing", padded, s.Digest, good[:], false})
			all = append(all, jointSignature{"with MuSig2's coefficients", s.Keys, s.Digest, s.Signature, false})
		case "a key of small order", "a key that is not canonical":
			add(s.Name, true, alice, bob)
		case "a key with a part of small order":
			add(s.Name, true, alice, bob, node)
		case "a key that is not on the curve":
			all = append(all, s)
		case "a key that cancels the others":
			add(s.Name, true, node)
		}
	}
	return all
}

// named returns what is signed under a plain sum.
func named(keys []quorum.PublicKey, digest quorum.Hash) quorum.Hash {
	text := []byte("lanternet/1/summed")
	for _, key := range keys {
		text = append(text, key[:]...)
	}
	return sha256.Sum256(append(text, digest[:]...))
}

// nodeKey is a key that a founder, an anchor or a newcomer may or may not have.
type nodeKey struct {
	Name  string           `json:"name"`
	Key   quorum.PublicKey `json:"key"`
	Sound bool             `json:"sound"`
}

func nodeKeys() []nodeKey {
	all := []nodeKey{{"ordinary", secretOf("node").Public(), true}, {"the neutral point", quorum.PublicKey{1}, false}, {"all zeros", quorum.PublicKey{}, false}}
	for _, s := range jointSignatures() {
		if strings.HasPrefix(s.Name, "a key ") && s.Name != "a key that cancels the others" {
			all = append(all, nodeKey{s.Name, s.Keys[2], false})
		}
	}
	return append(all, oddKeys()...)
}

// oddKeys are the negative of an ordinary key, each point of small order alone and added to that key, and
// every second spelling that ZIP-215 takes: a y beyond the field's prime, and an x of zero with a sign.
func oddKeys() []nodeKey {
	ordinary := secretOf("node").Public()
	point, _ := new(edwards25519.Point).SetBytes(ordinary[:])
	all := []nodeKey{{"the negative of the ordinary one", quorum.PublicKey(new(edwards25519.Point).Negate(point).Bytes()), true}}
	spelled, _ := hex.DecodeString("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a") // of order 8
	eighth, _ := new(edwards25519.Point).SetBytes(spelled)
	small := edwards25519.NewIdentityPoint()
	for i := 1; i < 8; i++ {
		small.Add(small, eighth)
		all = append(all, nodeKey{fmt.Sprint("small order, ", i), quorum.PublicKey(small.Bytes()), false},
			nodeKey{fmt.Sprint("mixed order, ", i), quorum.PublicKey(new(edwards25519.Point).Add(point, small).Bytes()), false})
	}
	all = append(all, nodeKey{"the neutral point with a sign", quorum.PublicKey{0: 1, 31: 0x80}, false})
	for low := 0xec; low <= 0xff; low++ { // y is from p-1 up
		for _, high := range []byte{0x7f, 0xff} {
			key := quorum.PublicKey(bytes.Repeat([]byte{0xff}, len(ordinary)))
			key[0], key[31] = byte(low), high
			if decoded, err := new(edwards25519.Point).SetBytes(key[:]); err == nil && quorum.PublicKey(decoded.Bytes()) != key {
				all = append(all, nodeKey{fmt.Sprintf("a second spelling, %x to %x", low, high), key, false})
			}
		}
	}
	return all
}

func TestNoUnsoundKeyFoundsANetwork(t *testing.T) {
	for _, k := range nodeKeys() {
		for _, founder := range []bool{true, false} {
			charter := chaintest.New(chaintest.Config{}).Network.Charter
			if founder {
				charter.Founders[0].Key = k.Key
			} else {
				charter.First.Anchors[0].Signer = k.Key
			}
			if _, err := chain.NewNetwork(charter, quorum.Ed25519()); (err == nil) != k.Sound {
				t.Errorf("%s, as a founder %v: %v", k.Name, founder, err)
			}
		}
	}
}

func TestNodeKeyVectors(t *testing.T) {
	for _, k := range nodeKeys() {
		if k.Key.Sound() != k.Sound {
			t.Errorf("%s: want sound to be %v", k.Name, k.Sound)
		}
	}
}

// signSummed, too, shares no code with package quorum.
func signSummed(keys []quorum.PublicKey, secrets []*quorum.Secret, digest quorum.Hash) quorum.Signature {
	public, private := edwards25519.NewIdentityPoint(), edwards25519.NewScalar()
	for _, key := range keys {
		public.Add(public, pointOf(key))
	}
	for _, secret := range secrets {
		private.Add(private, scalarOf(secret))
	}
	return signAs(public, private, hashToScalar(private.Bytes(), public.Bytes(), digest[:]), digest)
}

func TestSummedSignatureVectors(t *testing.T) {
	for _, s := range summedSignatures() {
		cert := &quorum.Certificate{Signers: 1<<len(s.Keys) - 1, Joint: true, Signatures: []quorum.Signature{quorum.Signature(s.Signature)}}
		if err := (quorum.Domain{Scheme: quorum.Ed25519()}).Summed().Verify(s.Keys, s.Digest, cert); (err == nil) != s.Valid {
			t.Errorf("%s: got %v, want valid to be %v", s.Name, err, s.Valid)
		}
	}
}

// statedSignatures has all the joint signatures again with their true keys, and then the ways to lie about one.
func statedSignatures() (all []statedSignature) {
	scheme, _ := quorum.Domain{Scheme: quorum.Ed25519()}.Cosigner()
	for _, s := range jointSignatures() {
		key, _ := scheme.JointKey(s.Keys)
		all = append(all, statedSignature{s, key})
	}
	good, secrets := all[0], []*quorum.Secret{secretOf("alice"), secretOf("bob"), secretOf("node")}
	add := func(name string, signature quorum.Signature, key quorum.PublicKey, valid bool) {
		all = append(all, statedSignature{jointSignature{name, good.Keys, good.Digest, signature[:], valid}, key})
	}
	stranger := secretOf("stranger")
	add("a stranger states its own key, and signs", quorum.Ed25519().Sign(stranger, good.Digest), stranger.Public(), false)
	add("the right signature and another key", quorum.Signature(good.Signature), stranger.Public(), false)
	add("a key that is not on the curve is stated", quorum.Signature(good.Signature), quorum.PublicKey{2}, false)
	add("a key of small order is stated, under which anyone can sign", quorum.Signature{}, quorum.PublicKey{1}, false)
	signature, key := signStating(good.Keys, secrets, good.Digest, pointOf(stranger.Public()))
	add("all the signers hash in a false key", signature, key, false)
	signature, key = signStating(good.Keys, secrets, good.Digest, pointOf(quorum.PublicKey{}))
	add("all the signers hash in a key that is off by a point of small order", signature, key, true)
	add("somebody else puts the key off by that point", quorum.Signature(good.Signature), key, false)
	add("S is not reduced", quorum.Signature(unreduce(good.Signature)), good.Stated, false)
	return all
}

func TestStatedKeysHoldAloneAndInBatches(t *testing.T) {
	all, domain := statedSignatures(), quorum.Domain{Scheme: quorum.Ed25519()}
	verify := func(signatures ...statedSignature) bool {
		batch := quorum.Batch{Domain: domain}
		for _, s := range signatures {
			cert := &quorum.Certificate{Signers: 1<<len(s.Keys) - 1, Joint: true, Key: &s.Stated, Signatures: []quorum.Signature{quorum.Signature(s.Signature)}}
			if err := batch.Add(s.Keys, s.Digest, cert); err != nil {
				t.Fatal(err)
			}
		}
		return batch.Verify() == nil
	}
	for _, a := range all {
		if verify(a) != a.Valid {
			t.Errorf("%s: want valid to be %v", a.Name, a.Valid)
		}
		for _, b := range all {
			if verify(a, b) != (a.Valid && b.Valid) {
				t.Errorf("%s, with %s: the verdict differs from theirs alone", a.Name, b.Name)
			}
		}
	}
	// Errors that would cancel if the signatures were simply added up.
	over, under, one := all[0], all[0], hashToScalar(nil)
	s, _ := edwards25519.NewScalar().SetCanonicalBytes(over.Signature[32:])
	over.Signature = slices.Concat(over.Signature[:32], edwards25519.NewScalar().Add(s, one).Bytes())
	under.Signature = slices.Concat(under.Signature[:32], edwards25519.NewScalar().Subtract(s, one).Bytes())
	if verify(over, under) {
		t.Error("two wrong signatures make a right")
	}
}

// shortLinks are those that follow from the link before, with their joint keys stated.
func shortLinks(s *stage) {
	s.age("100", "110")
	key, start := s.At("111"), len(s.Links)
	for i := range 6 {
		signers := key.Roster
		if s.Advance(time.Minute); i%3 == 2 {
			key = s.Renew(key)
		} else {
			key = s.Replace(key, i%4)
		}
		link := &s.Links[start+i]
		link.Certificate = s.CertifyJointly(signers, 3+i%2, link.Digest(s.Network))
	}
	page := func(spoil func(links []chain.Link)) *chain.Proof {
		links := slices.Clone(s.Links[start:])
		for i := range links[1:] {
			links[1+i].Parent = quorum.Hash{}
		}
		spoil(links)
		return s.proof(key, links...)
	}
	s.refuse("one in the middle states the key of another", invalid, page(func(l []chain.Link) { l[3].Certificate.Key = l[1].Certificate.Key }))
	s.refuse("two have each other's signatures", invalid, page(func(l []chain.Link) {
		l[2].Certificate.Signatures, l[4].Certificate.Signatures = l[4].Certificate.Signatures, l[2].Certificate.Signatures
	}))
	s.refuse("the last names a fourth signer less", invalid, page(func(l []chain.Link) { l[5].Certificate.Signers = 0b0111 }))
	s.refuse("one is left out, so the next follows another key", invalid, page(func(l []chain.Link) { copy(l[2:], l[3:]) }))
	s.refuse("the first follows nothing", missing, page(func(l []chain.Link) { l[0].Parent = quorum.Hash{} }))
	signed := page(func([]chain.Link) {})
	s.second(key)
	s.show("as they were signed", accepted, signed)
	s.trusts(key)
	s.refuse("again", accepted, signed)
}

func jointLinks(s *stage) {
	old, attacker := s.At("000"), s.Branch()
	next := s.Change(old)
	statement := s.Last().Statement
	digest := statement.Digest(s.Network)
	try := func(note string, cert quorum.Certificate) {
		s.refuse(note, invalid, links(chain.Link{Statement: statement, Certificate: cert}))
	}
	named := func(cert quorum.Certificate, signers quorum.Seats) quorum.Certificate {
		cert.Signers = signers
		return cert
	}
	good, short := s.CertifyJointly(old.Roster, 3, digest), s.CertifyJointly(old.Roster, 2, digest)
	try("two of four", short)
	try("two that claim to be three", named(short, 0b0111))
	try("three that name a fourth", named(good, 0b1111))
	try("three that name the wrong three", named(good, 0b1011))
	try("three that name a seat that is not there", named(good, 0b10111))
	try("nobody", named(good, 0))
	try("by the next roster", s.CertifyJointly(next.Roster, 3, digest))
	try("three, under the plain sum of their keys", s.CertifyPlainly(old.Roster, 3, digest))
	s.show("three of four", accepted, links(chain.Link{Statement: statement, Certificate: good}))
	s.show("the same link as a list is no rival", accepted, links(s.Last()))
	s.reported()

	attacker.Advance(time.Second)
	attacker.Renew(old)
	rival := attacker.Last()
	rival.Certificate = s.CertifyJointly(old.Roster, 4, rival.Digest(s.Network))
	s.refuse("a rival, signed jointly too", fork, links(rival))
	s.reported(old)
}

func jointMail(s *stage) {
	s.age("100", "110", "111")
	key := s.At("111")
	proof := s.proof(key, s.Last())
	signed := func(certify func(quorum.Roster, int, quorum.Hash) quorum.Certificate) *chain.Proof {
		for i, vouch := range proof.Trail {
			proof.Trail[i].Certificate = certify(vouch.By.Roster, 3, chain.VouchDigest(s.Network, vouch.By.Ref(s.Network).ID, vouch.For))
		}
		return proof
	}
	s.refuse("a trail of vouches signed as links would be", invalid, signed(s.CertifyJointly))
	s.refuse("a trail with a founder in a plain sum", invalid, signed(s.CertifyPlainly))
	s.second(key)
	s.show("a trail of joint vouches", accepted, signed(s.CertifySummed))
	stream, position := letter(s)
	receipt := func(roster quorum.Roster, signers int) *mail.Receipt {
		a := attest(s.Builder, key, mail.Claim{Box: mail.Inbox, Stream: stream, Position: position}, 0)
		a.Certificate = s.CertifySummed(roster, signers, a.Digest(s.Network))
		return &mail.Receipt{Message: position, Attestation: a}
	}
	s.show("a receipt of three", accepted, receipt(key.Roster, 3))
	s.show("a receipt of two", invalid, receipt(key.Roster, 2))
	s.show("two are enough for a reader", accepted, &receipt(key.Roster, 2).Attestation)
	s.show("one is not", invalid, &receipt(key.Roster, 1).Attestation)
	weighted, stated := receipt(key.Roster, 3), receipt(key.Roster, 3)
	weighted.Attestation.Certificate = s.CertifyJointly(key.Roster, 3, weighted.Attestation.Digest(s.Network))
	s.show("a receipt signed as a link would be", invalid, weighted)
	weighted.Attestation.Certificate.Key = nil
	s.show("the same, without its key", invalid, weighted)
	stated.Attestation.Certificate = s.Network.Summed().StateKey(key.Roster, stated.Attestation.Certificate)
	s.show("a receipt that states its key", accepted, stated)
	s.show("a receipt by another section", invalid, receipt(s.At("110").Roster, 3))
}
