package mail

import (
	"bytes"
	"encoding/base32"
	"errors"
	"math"
	"strings"
	"unique"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// ErrRemoved refuses a device that its identity has removed.
var ErrRemoved = errors.New("this device has been removed from its identity")

// Grant is an identity's word that a device's key may act for it, until a KeyList lacks that key.
// The zero Grant goes with an identity's own key. A Grant takes one word of memory, since every Stream has one.
type Grant struct{ terms unique.Handle[GrantTerms] }

// GrantTerms is what a Grant says.
type GrantTerms struct {
	Identity, Device quorum.PublicKey
	Since            uint32 // the number of the first KeyList that has the device
	Signature        quorum.Signature
}

func (t *GrantTerms) digest(n *chain.Network) quorum.Hash {
	return n.Digest("grant", &t.Device, wire.Func(func(c *wire.Coder) { wire.Small(c, &t.Since, maxListNumber) }))
}

// NewGrant signs a grant. The same arguments give the same grant.
func NewGrant(n *chain.Network, identity *quorum.Secret, device quorum.PublicKey, since uint32) Grant {
	t := GrantTerms{Identity: identity.Public(), Device: device, Since: since}
	t.Signature = n.Sign(identity, t.digest(n))
	return t.Grant()
}

// Grant returns the grant that has these terms. It checks nothing.
func (t *GrantTerms) Grant() Grant { return Grant{unique.Make(*t)} }

// IsZero reports whether g stands for an identity's own key.
func (g Grant) IsZero() bool { return g == Grant{} }

// Terms returns what g says, or zeros.
func (g Grant) Terms() GrantTerms {
	if g.IsZero() {
		return GrantTerms{}
	}
	return g.terms.Value()
}

// For returns the identity for which a key signs under g.
func (g Grant) For(signer quorum.PublicKey) quorum.PublicKey {
	if g.IsZero() {
		return signer
	}
	return g.terms.Value().Identity
}

// Covers reports whether g is zero, or is its identity's grant to a key. Only the identity's section knows whether the
// device has been removed since.
func (g Grant) Covers(n *chain.Network, signer quorum.PublicKey) bool {
	if g.IsZero() {
		return true
	}
	t := g.Terms()
	return t.Device == signer && n.Signed(t.Identity, t.digest(n), t.Signature)
}

// Signature returns what must hold if a grant that is not zero is its identity's.
func (g Grant) Signature(n *chain.Network) quorum.Signed {
	t := g.Terms()
	return quorum.Signed{Key: t.Identity, Digest: t.digest(n), Signature: t.Signature}
}

// Signed reports whether a key has signed a digest, and g covers that key.
func (g Grant) Signed(n *chain.Network, signer quorum.PublicKey, digest quorum.Hash, s quorum.Signature) bool {
	return n.Signed(signer, digest, s) && g.Covers(n, signer)
}

// maxListNumber bounds the numbers of an identity's KeyLists.
const maxListNumber = math.MaxUint32

// Code implements the canonical encoding, of a grant that is not zero.
func (g *Grant) Code(c *wire.Coder) {
	t := g.Terms()
	t.Identity.Code(c)
	if t.CodeDevice(c); c.Reading() {
		g.terms = unique.Make(t)
	}
}

// CodeDevice encodes all but the identity.
func (t *GrantTerms) CodeDevice(c *wire.Coder) {
	t.Device.Code(c)
	wire.Small(c, &t.Since, maxListNumber)
	t.Signature.Code(c)
	c.Require(t.Since > 0, "it is no grant")
}

const grantPrefix = "lng1"

var grantText = base32.StdEncoding.WithPadding(base32.NoPadding)

// String returns "lng1" and over 200 letters and digits. A grant is no secret.
func (g Grant) String() string {
	if g.IsZero() {
		return ""
	}
	return grantPrefix + strings.ToLower(grantText.EncodeToString(wire.Encode(&g)))
}

// ParseGrant reads what String writes. Covers finds any mistake of typing.
func ParseGrant(text string) (g Grant, err error) {
	coded, marked := strings.CutPrefix(strings.ToLower(strings.TrimSpace(text)), grantPrefix)
	data, err := grantText.DecodeString(strings.ToUpper(coded))
	if !marked || err != nil || wire.Decode(data, &g) != nil {
		return Grant{}, errors.New("not a grant: want lng1 and all the letters and digits that follow it")
	}
	return g, nil
}

// MarshalText implements encoding.TextMarshaler.
func (g Grant) MarshalText() ([]byte, error) { return []byte(g.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (g *Grant) UnmarshalText(text []byte) (err error) {
	if *g = (Grant{}); len(text) > 0 {
		*g, err = ParseGrant(string(text))
	}
	return err
}

// signerMark takes the place of a key that signs otherwise than for itself. It is no canonical point.
var signerMark = quorum.PublicKey(bytes.Repeat([]byte{0xff}, len(quorum.PublicKey{})))

// A signer's form follows signerMark, as a sum of these.
const (
	grantedForm uint8 = 1 << iota
	specialForm       // for a stream, it carries unlocks; for an acknowledgement, the section has dropped the mail
)

// codeSigner codes a key with its grant. Without a grant or the special flag, that is just the key.
func codeSigner(c *wire.Coder, key *quorum.PublicKey, grant *Grant, special *bool) {
	var form uint8
	if !c.Reading() && !grant.IsZero() {
		form |= grantedForm
	}
	if !c.Reading() && *special {
		form |= specialForm
	}
	if form == 0 {
		key.Code(c)
	} else {
		signerMark.Code(c)
	}
	if form != 0 || *key == signerMark {
		wire.Small(c, &form, grantedForm|specialForm)
		c.Require(form != 0, "a plain key is marked")
	}
	if c.Reading() {
		*grant, *special = Grant{}, form&specialForm != 0
	}
	switch {
	case form&grantedForm != 0:
		grant.Code(c)
		if c.Reading() {
			*key = grant.Terms().Device
		}
	case form != 0:
		key.Code(c)
	}
}

// CodeSigner codes a key with its grant. Without a grant, that is just the key.
func CodeSigner(c *wire.Coder, key *quorum.PublicKey, grant *Grant) {
	var special bool
	codeSigner(c, key, grant, &special)
	c.Require(!special, "the signer has the wrong form")
}
