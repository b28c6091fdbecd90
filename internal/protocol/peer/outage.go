package peer

import (
	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// MaxDark bounds the neighbours in one Darkness.
const MaxDark = 16

// Nonce is drawn by a member, so that it can tell what has been signed since.
type Nonce [16]byte

// Code implements the canonical encoding.
func (n *Nonce) Code(c *wire.Coder) { c.Fixed(n[:]) }

// AskExcuse asks a leader to have a member's nonce signed wherever the section's mail is stuck.
type AskExcuse struct{ Nonce Nonce }

// Code implements the canonical encoding.
func (m *AskExcuse) Code(c *wire.Coder) { m.Nonce.Code(c) }

// Probe travels in a Packet, along the route to an address. The first relay whose next section is dark answers with a
// Darkness. An empty Probe is the answer if the route is open.
type Probe struct{ Nonces []Nonce }

// Code implements the canonical encoding.
func (m *Probe) Code(c *wire.Coder) { wire.List(c, &m.Nonces, quorum.MaxSeats+1) }

// Leaf is what stands for the probe in a batch.
func (m *Probe) Leaf(n *chain.Network) quorum.Hash { return n.Digest("probe", m) }

// AskDark asks the members of a key to ping some neighbours, and to sign if those stay silent.
type AskDark struct {
	Key  chain.Ref
	Dark []address.Prefix
	Root quorum.Hash // of a batch of probes
}

// Code implements the canonical encoding.
func (m *AskDark) Code(c *wire.Coder) {
	m.Key.Code(c)
	wire.List(c, &m.Dark, MaxDark)
	m.Root.Code(c)
}

// Digest returns what the members sign.
func (m *AskDark) Digest(n *chain.Network) quorum.Hash { return n.Digest("dark", m) }

// DarkVote is a member's signature for an AskDark.
type DarkVote struct {
	Root      quorum.Hash
	Signature quorum.Signature
}

// Code implements the canonical encoding.
func (m *DarkVote) Code(c *wire.Coder) {
	m.Root.Code(c)
	m.Signature.Code(c)
}

// Darkness is a quorum's word that some of its neighbours were silent after the nonces of a probe had been drawn.
type Darkness struct {
	Probe
	Path        []mail.Branch // from the probe to the root of its batch
	Key         chain.Ref
	Dark        []address.Prefix
	Certificate quorum.Certificate
}

// Code implements the canonical encoding.
func (m *Darkness) Code(c *wire.Coder) {
	m.Probe.Code(c)
	wire.List(c, &m.Path, mail.MaxPath)
	m.Key.Code(c)
	wire.List(c, &m.Dark, MaxDark)
	m.Certificate.Code(c)
}

// Verify checks the certificate against the roster of m.Key.
func (m *Darkness) Verify(n *chain.Network, roster quorum.Roster) error {
	asked := AskDark{Key: m.Key, Dark: m.Dark, Root: mail.Root(n, m.Leaf(n), m.Path)}
	return n.VerifyAtLeast(roster.Quorum(), roster, asked.Digest(n), &m.Certificate)
}

// Reopened is a leader's word that a hop is no longer cut.
type Reopened struct{ From, To address.Prefix }

// Code implements the canonical encoding.
func (m *Reopened) Code(c *wire.Coder) {
	m.From.Code(c)
	m.To.Code(c)
}
