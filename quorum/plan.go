package quorum

import "github.com/lanternet/lanternet/internal/wire"

// Plan is what the signers of a joint certificate are told between their two
// steps. Whoever makes it need not be trusted: a false plan only spoils the signature.
type Plan struct {
	Signers  Seats
	Combined Commitment
}

// Code implements the canonical encoding.
func (p *Plan) Code(c *wire.Coder) {
	p.Signers.Code(c)
	p.Combined.Code(c)
}

// NewPlan adds up the commitments of some signers.
func (d Domain) NewPlan(signers Seats, commitments []Commitment) (plan Plan, ok bool) {
	if cosigner, able := d.Cosigner(); able {
		plan.Signers = signers
		plan.Combined, ok = cosigner.Combine(commitments)
	}
	return plan, ok
}

// Joint is one attempt at a joint certificate, as a signer sees it or one who gathers the shares.
type Joint struct {
	cosigner Cosigner
	session  Session
	roster   Roster
	signers  Seats
	shares   []Share          // in seat order
	masks    [MaxSeats][]Mask // by seat, of those that have shown them
	have     Seats
}

// NewJoint starts an attempt, unless the plan names a seat that is not there or the scheme cannot sign jointly.
func (d Domain) NewJoint(roster Roster, plan Plan, digest Hash) (*Joint, bool) {
	keys := roster.Members(plan.Signers)
	cosigner, signed, ok := d.For(keys, digest)
	if !ok || len(keys) != plan.Signers.Len() {
		return nil, false
	}
	return &Joint{
		cosigner: cosigner, session: Session{Signers: keys, Combined: plan.Combined, Digest: signed},
		roster: roster, signers: plan.Signers, shares: make([]Share, len(keys)),
	}, true
}

// Sign uses up a nonce, and returns a signer's share, or nil if it can make none.
func (j *Joint) Sign(secret *Secret, nonce *Nonce) *Share {
	if nonce.Spent() {
		return nil
	}
	defer nonce.Discard()
	if j.signers.Len() < j.roster.Quorum() {
		return nil // all the others might be hostile, and so know its masks
	}
	if share, ok := j.cosigner.Share(secret, nonce, &j.session); ok {
		return &share
	}
	return nil
}

// Add records a signer's share, if there is one. Outsiders and repeats are
// ignored, so the caller must know that it really came from that member.
func (j *Joint) Add(member PublicKey, share *Share) {
	if seat := j.roster.Seat(member); seat >= 0 && share != nil && j.Awaited().Has(seat) {
		j.have, j.shares[j.signers.Before(seat)] = j.have.With(seat), *share
	}
}

// Masks returns what a signer shows so that its share can be checked. It costs half a signature for each signer.
func (j *Joint) Masks(secret *Secret) []Mask { return j.cosigner.Masks(secret, &j.session) }

// Show records a signer's masks, unless it has shown some.
func (j *Joint) Show(member PublicKey, masks []Mask) {
	if seat := j.roster.Seat(member); seat >= 0 && j.masks[seat] == nil && len(masks) == j.signers.Len() {
		j.masks[seat] = masks
	}
}

// Awaited returns the signers whose shares have not come.
func (j *Joint) Awaited() Seats { return j.signers &^ j.have }

// Certificate returns the certificate, if all the shares have come and it is good.
func (j *Joint) Certificate() (Certificate, bool) {
	if j.Awaited() != 0 {
		return Certificate{}, false
	}
	signature, ok := j.cosigner.Join(&j.session, j.shares)
	if !ok || !j.cosigner.VerifyJoint(j.session.Digest, j.session.Signers, signature) {
		return Certificate{}, false
	}
	return Certificate{Signers: j.signers, Joint: true, Signatures: []Signature{signature}}, true
}

// Wrong returns the signers whose shares do not answer the commitments that
// went into the plan, or who have shown no masks. Of two that show different masks for each other
// nobody can say which lies, so it returns both, but no more than one other with each liar.
// It costs about three signature checks for each signer.
func (j *Joint) Wrong(commitments []Commitment) (wrong Seats) {
	for seat := range j.have.All() {
		i, masks := j.signers.Before(seat), j.masks[seat]
		if masks == nil || !j.cosigner.VerifyShare(&j.session, j.roster[seat], commitments[i], j.shares[i], masks) {
			wrong = wrong.With(seat)
		}
	}
	for a := range j.have.All() {
		for b := range j.have.All() {
			if !wrong.Has(a) && !wrong.Has(b) && j.masks[a][j.signers.Before(b)] != j.masks[b][j.signers.Before(a)] {
				wrong = wrong.With(a).With(b)
			}
		}
	}
	return wrong
}

// CertifyFor returns the shortest certificate that the first members of a
// roster can make, for a caller that holds all their secrets. It draws nothing at random.
func (d Domain) CertifyFor(secrets []*Secret, digest Hash) Certificate {
	cert := Certificate{Signers: 1<<len(secrets) - 1}
	keys := make([]PublicKey, len(secrets))
	for i, secret := range secrets {
		keys[i] = secret.Public()
	}
	if cosigner, signed, ok := d.For(keys, digest); ok {
		cert.Joint, cert.Signatures = true, []Signature{cosigner.SignForAll(secrets, signed)}
		return cert
	}
	for _, secret := range secrets {
		cert.Signatures = append(cert.Signatures, d.Sign(secret, digest))
	}
	return cert
}
