package quorum

import (
	"crypto/rand"
	"crypto/sha512"
	"slices"
	"sync"

	edwards "github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/lanternet/lanternet/internal/wire"
)

// Cosigner is a Scheme by which signers who are chosen beforehand make one
// signature between them. It takes two steps, but the first needs no message,
// so it can ride on an earlier exchange.
//
// The real one is MuSig2 (Nick, Ruffing and Seurin, CRYPTO 2021) with two
// nonces, as in the paper's figure, over the Ed25519 group:
//
//	a_i = H_agg(L, X_i)       X = sum of a_i X_i          L = X_1 ... X_n
//	b   = H_non(X, R_1, R_2, m)                           R_j = sum of r_ij G
//	R   = R_1 + b R_2         c = H_sig(X, R, m)
//	s_i = c a_i x_i + r_i1 + b r_i2
//
// H_sig is Ed25519's own hash, so (R, sum of s_i) is an ordinary signature
// under X. The coefficients a_i keep anyone from choosing a key that cancels the others'.
// A share is s_i with masks that add up to nothing over all the signers: see mask.go.
type Cosigner interface {
	// Summed returns the same scheme with every a_i set to 1: see Domain.Summed.
	Summed() Scheme
	// NewNonce takes a signer's first step.
	NewNonce(secret *Secret) (*Nonce, Commitment)
	// Combine adds the signers' commitments.
	Combine(commitments []Commitment) (Commitment, bool)
	// Share takes a signer's second step, and uses up the nonce even if it fails.
	Share(secret *Secret, nonce *Nonce, session *Session) (Share, bool)
	// Join makes a signature of all the signers' shares. It may be wrong, if one of them is.
	Join(session *Session, shares []Share) (Signature, bool)
	// Pads returns what a signer exchanges with the others for its masks, or nil if it needs nothing.
	Pads(secret *Secret) *Pads
	// Masks returns the points of a signer's masks, one for each of the session's signers.
	Masks(secret *Secret, session *Session) []Mask
	// VerifyShare reports whether a share answers a signer's commitment, given its masks. It finds who spoilt
	// a signature, and proves nothing to anyone else: a share is not a signature.
	VerifyShare(session *Session, key PublicKey, commitment Commitment, share Share, masks []Mask) bool
	// VerifyJoint reports whether all of keys made a signature.
	VerifyJoint(digest Hash, keys []PublicKey, signature Signature) bool
	// JointKey returns the key under which all of keys sign, unless one of them is no key.
	JointKey(keys []PublicKey) (PublicKey, bool)
	// VerifyStated reports whether each signature was made by all its signers, under the key stated.
	VerifyStated(all []Stated) bool
	// SignForAll makes a joint signature in one step, always the same, out of all the signers' secrets.
	SignForAll(secrets []*Secret, digest Hash) Signature
}

// Nonce is the secret behind a Commitment. Only their masks keep several shares with one nonce from giving
// away the private key, so a nonce cannot be encoded: it dies with the process,
// and no restart or old disk can bring it back. It is not safe for concurrent use.
type Nonce struct {
	r     *[2]scalar.Scalar // all copies share it, and it is zero once used
	spent bool
}

// Discard wipes a nonce, so that it gives no share.
func (n *Nonce) Discard() {
	if n.r != nil {
		*n.r = [2]scalar.Scalar{}
	}
	n.spent = true
}

// Spent reports whether a nonce has been given to Joint.Sign, or discarded.
func (n *Nonce) Spent() bool { return n.spent }

// Commitment is two points: one signer's, or the sums of all the signers'.
type Commitment [64]byte

// Share is one signer's part of a joint signature.
type Share [32]byte

// Code implements the canonical encoding.
func (m *Commitment) Code(c *wire.Coder) { c.Fixed(m[:]) }

// Code implements the canonical encoding.
func (s *Share) Code(c *wire.Coder) { c.Fixed(s[:]) }

// Session is what the signers of one joint signature must agree on.
type Session struct {
	Signers  []PublicKey
	Combined Commitment
	Digest   Hash

	used map[use][]scalar.Scalar // the masks of the shares that were made here, since pads may change before an audit
}

// Cosigner returns the domain's scheme, if it can sign jointly.
func (d Domain) Cosigner() (Cosigner, bool) {
	cosigner, ok := d.Scheme.(Cosigner)
	return cosigner, ok
}

// hashToScalar is all of the scheme's hashes. H_sig has no tag, as Ed25519 demands,
// but it takes 96 bytes, and each of the others takes more.
func hashToScalar(tag string, parts ...[]byte) *scalar.Scalar { return reduce(hashWide(tag, parts...)) }

func hashWide(tag string, parts ...[]byte) [64]byte {
	text := append(make([]byte, 0, 160), tag...)
	for _, part := range parts {
		text = append(text, part...)
	}
	return sha512.Sum512(text)
}

func reduce(wide [64]byte) *scalar.Scalar {
	s, _ := scalar.NewFromBytesModOrderWide(wide[:]) // the length is right
	return s
}

// weighing gives the coefficients of one list of signers.
type weighing struct {
	summed bool
	list   [64]byte // stands for L
}

func (c curve) weigh(keys []PublicKey) *weighing {
	w := &weighing{summed: c.summed}
	if c.summed {
		return w
	}
	hash := sha512.New()
	hash.Write([]byte("lanternet/1/musig2/list"))
	for i := range keys {
		hash.Write(keys[i][:])
	}
	hash.Sum(w.list[:0])
	return w
}

func (w *weighing) coefficient(key PublicKey) *scalar.Scalar { return reduce(w.wide(key)) }

func (w *weighing) wide(key PublicKey) [64]byte {
	if w.summed {
		return [64]byte{1}
	}
	return hashWide("lanternet/1/musig2/key", w.list[:], key[:])
}

func decodePoint(b []byte) (*edwards.EdwardsPoint, bool) {
	point, err := edwards.NewEdwardsPoint().SetCompressedY((*edwards.CompressedEdwardsY)(b))
	return point, err == nil
}

func encodePoint(p *edwards.EdwardsPoint) [32]byte {
	return *edwards.NewCompressedEdwardsY().SetEdwardsPoint(p)
}

const (
	// cachedSums bounds the weighted joint keys remembered, at about 150 bytes each.
	// A section keeps to a few sets of signers, and a sum costs four signature checks.
	cachedSums = 1024
	// cachedPoints bounds the signers' and senders' keys kept decoded, at about 200 bytes each.
	// Tables of their multiples would cost a stranger's certificate more than they save a known one.
	cachedPoints = 1024
)

// memo remembers what a function returned, and forgets it all when full.
type memo[V any] struct {
	mu     sync.Mutex
	limit  int
	values map[[32]byte]V
}

func (m *memo[V]) peek(key [32]byte) (V, bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	value, ok := m.values[key]
	return value, ok
}

func (m *memo[V]) get(key [32]byte, compute func() (V, bool)) (V, bool) {
	value, ok := m.peek(key)
	if ok {
		return value, true
	}
	if value, ok = compute(); !ok {
		return value, false
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.values == nil || len(m.values) >= m.limit {
		m.values = map[[32]byte]V{}
	}
	m.values[key] = value
	return value, true
}

func (c curve) point(key PublicKey) (*edwards.EdwardsPoint, bool) {
	return c.points.get(key, func() (*edwards.EdwardsPoint, bool) { return decodePoint(key[:]) })
}

func (c curve) JointKey(keys []PublicKey) (PublicKey, bool) {
	if c.summed {
		return c.plainSum(keys)
	}
	w := c.weigh(keys)
	return c.sums.get([32]byte(w.list[:]), func() (sum PublicKey, ok bool) {
		scalars, points := make([]*scalar.Scalar, len(keys)), make([]*edwards.EdwardsPoint, len(keys))
		for i, key := range keys {
			if points[i], ok = c.point(key); !ok {
				return sum, false
			}
			scalars[i] = w.coefficient(key)
		}
		return encodePoint(edwards.NewEdwardsPoint().MultiscalarMulVartime(scalars, points)), ok
	})
}

// private returns the scalar of a secret, as RFC 8032 derives it.
func (s *Secret) private() *scalar.Scalar {
	expanded := sha512.Sum512(s.key[:32])
	expanded[0] &= 248
	expanded[31] = expanded[31]&127 | 64
	x, _ := scalar.NewFromBytesModOrder(expanded[:32]) // the length is right
	return x
}

// times returns sG, in constant time.
func times(s *scalar.Scalar) [32]byte {
	return encodePoint(edwards.NewEdwardsPoint().MulBasepoint(edwards.ED25519_BASEPOINT_TABLE, s))
}

// NewNonce hashes the secret in, because one share under a nonce that others can guess gives away the key.
func (curve) NewNonce(secret *Secret) (*Nonce, Commitment) {
	nonce := &Nonce{r: new([2]scalar.Scalar)}
	var commitment Commitment
	for j := range nonce.r {
		var random [64]byte
		rand.Read(random[:])
		nonce.r[j] = *hashToScalar("lanternet/1/musig2/draw", secret.key[:32], random[:])
		point := times(&nonce.r[j])
		copy(commitment[32*j:], point[:])
	}
	return nonce, commitment
}

func (curve) Combine(commitments []Commitment) (combined Commitment, ok bool) {
	for j := range 2 {
		sum := edwards.NewEdwardsPoint().Identity()
		for i := range commitments {
			point, ok := decodePoint(commitments[i][32*j : 32*j+32])
			if !ok {
				return combined, false
			}
			sum.Add(sum, point)
		}
		encoded := encodePoint(sum)
		copy(combined[32*j:], encoded[:])
	}
	return combined, true
}

// binding returns X, b and R.
func (c curve) binding(s *Session) (key PublicKey, b *scalar.Scalar, r [32]byte, ok bool) {
	key, ok = c.JointKey(s.Signers)
	r1, ok1 := decodePoint(s.Combined[:32])
	r2, ok2 := decodePoint(s.Combined[32:])
	if !ok || !ok1 || !ok2 {
		return key, nil, r, false
	}
	tag := "lanternet/1/musig2/nonce"
	if c.summed {
		tag = "lanternet/1/summed/nonce"
	}
	b = hashToScalar(tag, key[:], s.Combined[:], s.Digest[:])
	sum := edwards.NewEdwardsPoint().DoubleScalarMulBasepointVartime(b, r2, scalar.New())
	return key, b, encodePoint(sum.Add(sum, r1)), true
}

func (c curve) Share(secret *Secret, nonce *Nonce, s *Session) (share Share, ok bool) {
	if nonce.r == nil || nonce.r[0].Equal(scalar.New()) == 1 {
		return share, false
	}
	r := *nonce.r
	*nonce.r = [2]scalar.Scalar{}
	key, b, point, ok := c.binding(s)
	if !ok || !slices.Contains(s.Signers, secret.Public()) {
		return share, false
	}
	sum := hashToScalar("", point[:], key[:], s.Digest[:])
	sum.Mul(sum, c.weigh(s.Signers).coefficient(secret.Public())).Mul(sum, secret.private())
	masks := make([]scalar.Scalar, len(s.Signers))
	for i, other := range s.Signers {
		sum.Add(sum, masks[i].Set(c.mask(secret, other, b)))
	}
	if s.used == nil {
		s.used = map[use][]scalar.Scalar{}
	}
	s.used[useOf(secret, b)] = masks
	sum.Add(sum, &r[0]).Add(sum, b.Mul(b, &r[1]))
	return share, sum.ToBytes(share[:]) == nil
}

func (c curve) Join(s *Session, shares []Share) (signature Signature, ok bool) {
	_, _, point, ok := c.binding(s)
	sum := scalar.New()
	for i := range shares {
		share, _ := scalar.NewFromBytesModOrder(shares[i][:]) // the length is right
		sum.Add(sum, share)
	}
	copy(signature[:], point[:])
	return signature, ok && sum.ToBytes(signature[32:]) == nil
}

func (c curve) VerifyShare(s *Session, key PublicKey, commitment Commitment, share Share, masks []Mask) bool {
	joint, b, point, ok := c.binding(s)
	x, okKey := decodePoint(key[:])
	r1, ok1 := decodePoint(commitment[:32])
	r2, ok2 := decodePoint(commitment[32:])
	masked, okMasks := sumMasks(s, key, masks)
	if !ok || !okKey || !ok1 || !ok2 || !okMasks {
		return false
	}
	weight := hashToScalar("", point[:], joint[:], s.Digest[:])
	weight.Mul(weight, c.weigh(s.Signers).coefficient(key))
	answer, _ := scalar.NewFromBytesModOrder(share[:]) // the length is right
	rest := edwards.NewEdwardsPoint().MultiscalarMulVartime(
		[]*scalar.Scalar{weight, b, answer.Neg(answer)}, []*edwards.EdwardsPoint{x, r2, edwards.ED25519_BASEPOINT_POINT})
	return rest.Add(rest, r1).Add(rest, masked).IsSmallOrder() // as ZIP-215 would have it of the whole
}

func (c curve) SignForAll(secrets []*Secret, digest Hash) (signature Signature) {
	keys := make([]PublicKey, len(secrets))
	for i, secret := range secrets {
		keys[i] = secret.Public()
	}
	w, x := c.weigh(keys), scalar.New()
	for i, secret := range secrets {
		term := secret.private()
		x.Add(x, term.Mul(term, w.coefficient(keys[i])))
	}
	private, _ := x.MarshalBinary() // it cannot fail
	r := hashToScalar("lanternet/1/musig2/alone", private, w.list[:], digest[:])
	point := times(r)
	key := PublicKey(times(x))
	if !c.summed {
		c.sums.get([32]byte(w.list[:]), func() (PublicKey, bool) { return key, true })
	}
	s := hashToScalar("", point[:], key[:], digest[:])
	copy(signature[:], point[:])
	_ = s.Mul(s, x).Add(s, r).ToBytes(signature[32:]) // the length is right
	return signature
}

func (c curve) VerifyJoint(digest Hash, keys []PublicKey, signature Signature) bool {
	key, ok := c.JointKey(keys)
	return ok && ed25519.VerifyWithOptions(key[:], digest[:], signature[:], zip215)
}
