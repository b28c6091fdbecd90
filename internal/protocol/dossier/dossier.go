// Package dossier checks the proof with which a stranger can verify a receipt or a fork offline. Package clientcore
// fetches that proof, and package client adds what ties a receipt to its content.
package dossier

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/timer"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// MaxStarts bounds the keys at which a dossier's links start.
const MaxStarts = 256

// ErrRetired is the verdict on a dossier that was made after the anchors that confirm it had stopped counting.
var ErrRetired = fmt.Errorf("%w: it was made after its anchors were retired", chain.ErrInvalid)

// Dossier has the fields of the same names in client.Dossier. What they point to never changes, so a copy of the
// struct can be amended by itself.
type Dossier struct {
	Network   quorum.Hash
	Receipt   *mail.Receipt
	Fork      *chain.Fork
	Key       *chain.Key
	Revisions []chain.Revision
	Pages     []chain.Proof
	Made      time.Time
	Stamp     *chain.Timestamp
	Founders  []chain.Endorsement
}

// Finding is client.Finding.
type Finding struct {
	Key      chain.Trusted
	Expiry   time.Time
	Recorded time.Time
	Sealed   bool
	Culprits quorum.Roster
}

// CodeWith implements the canonical encoding, in which the caller codes the receipt's opening.
func (d *Dossier) CodeWith(c *wire.Coder, codeOpening func()) {
	c.Time(&d.Made)
	wire.Optional(c, &d.Receipt)
	codeOpening()
	wire.Optional(c, &d.Fork)
	c.Require((d.Receipt == nil) != (d.Fork == nil), "want one receipt or one fork")
	wire.Optional(c, &d.Key)
	wire.List(c, &d.Revisions, math.MaxInt)
	wire.List(c, &d.Pages, math.MaxInt)
}

func isMissing(verdict error) bool { return errors.As(verdict, new(*chain.MissingError)) }

// Verify checks d, given only the network. Its error is a verdict of package chain, or ErrUnprovenFounders.
func (d *Dossier) Verify(n *chain.Network) (Finding, error) {
	if d.Network != n.ID {
		return Finding{}, fmt.Errorf("%w: it is from another network, %.8s", chain.ErrInvalid, d.Network)
	}
	v, err := d.Verifier(n)
	if err != nil {
		return Finding{}, err
	}
	v.KeepCandidates() // the key in question may lie any way behind the checkpoint
	// Anchors that only a refused revision names confirm nothing.
	_, rival := errors.AsType[*chain.RivalRevisionError](v.Revise(d.Revisions))
	for i := 0; i < len(d.Pages) && (err == nil || isMissing(err)); i++ {
		page := d.Pages[i]
		page.Bases, page.Checkpoint = nil, page.Checkpoint.Renewed(v.Network(), d.Made)
		_, err = v.Add(d.Made, &page)
	}
	if err != nil && !isMissing(err) {
		return Finding{}, err
	}
	ref, _ := d.Subject(n)
	key, known := v.Lookup(ref.ID)
	until := d.confirmedUntil(v, ref)
	if !known || until.IsZero() && ref != n.Genesis().Ref(n) {
		verdict := chain.ErrInvalid
		if end := d.AnchorsEnd(v.Network()); !end.IsZero() && !end.After(d.Made) {
			verdict = ErrRetired
		}
		return Finding{}, fmt.Errorf("%w: no checkpoint confirms key %v", verdict, ref)
	}
	finding := Finding{Key: key, Expiry: key.Expiry(n)}
	if !until.IsZero() && until.Before(finding.Expiry) {
		finding.Expiry = until
	}
	if d.Fork != nil {
		finding.Culprits, err = d.Fork.Check(v.Network())
		return finding, err
	}
	if err := d.date(v.Network(), rival, &finding); err != nil {
		return Finding{}, err
	}
	unproven, err := d.checkSignature(n, key.Key)
	if err := errors.Join(d.Receipt.Connects(n), err); err != nil || len(unproven) == 0 {
		return finding, err
	}
	if finding.Recorded.IsZero() || !d.Stamp.Stamp.Former(n, d.Digest(n)) {
		return finding, ErrUnprovenFounders
	}
	return finding, nil
}

// Verifier returns one for d's pages. It follows no section, so only a checkpoint
// makes it accept a link, whatever Made says. That it holds d.Key proves nothing.
func (d *Dossier) Verifier(n *chain.Network) (*chain.Verifier, error) {
	v, err := chain.NewVerifier(n, kv.NewMemory())
	if err != nil || d.Key == nil {
		return v, err
	}
	if ref, _ := d.Subject(n); d.Key.Ref(n) != ref {
		return nil, fmt.Errorf("%w: it does not start at key %v", chain.ErrInvalid, ref)
	}
	starts := d.Starts()
	if len(starts) > MaxStarts || slices.ContainsFunc(starts, func(key *chain.Key) bool { return !key.Roster.Valid() || key.Prefix.Len() > chain.MaxDepth }) {
		return nil, fmt.Errorf("%w: it starts at a key that cannot be, or at too many", chain.ErrInvalid)
	}
	v.Inherit(starts)
	return v, nil
}

// Starts returns the keys at which d's links start, unless that is the network's first.
func (d *Dossier) Starts() (keys []*chain.Key) {
	if d.Key == nil {
		return nil
	}
	keys = append(keys, d.Key)
	for _, page := range d.Pages {
		for i := range page.Bases {
			keys = append(keys, &page.Bases[i].Key)
		}
	}
	return keys
}

// confirmedUntil returns until when the anchors count that name a key, or one that descends from it. It is zero if none do.
func (d *Dossier) confirmedUntil(v *chain.Verifier, ref chain.Ref) (until time.Time) {
	n := v.Network()
	for _, page := range d.Pages {
		c := page.Checkpoint.Renewed(n, d.Made)
		if c == nil || c.Stale(n, d.Made) || !n.Ends(c.Under).After(until) {
			continue
		}
		if end, ok := v.Lookup(c.For.ID); ok && end.Ref == c.For && end.Live(n, d.Made) && c.Check(n, d.Made) == nil && descends(v, end, ref) {
			until = n.Ends(c.Under)
		}
	}
	return until
}

// AnchorsEnd returns when the last of d's checkpoints stops counting. It is zero if n has none of their anchors.
func (d *Dossier) AnchorsEnd(n *chain.Network) (end time.Time) {
	for _, page := range d.Pages {
		if c := page.Checkpoint.Renewed(n, d.Made); c != nil {
			end = timer.Later(end, n.Ends(c.Under))
		}
	}
	return end
}

func descends(v *chain.Verifier, key chain.Trusted, from chain.Ref) bool {
	seen := map[chain.Ref]bool{}
	for keys := []chain.Trusted{key}; len(keys) > 0 && !seen[from]; keys = keys[1:] {
		if !seen[keys[0].Ref] {
			parents, _ := v.Parents(keys[0].Key)
			seen[keys[0].Ref], keys = true, append(keys, parents...)
		}
	}
	return seen[from]
}

// Subject returns the key that signed, and an address that it held.
func (d *Dossier) Subject(n *chain.Network) (chain.Ref, address.Address) {
	if d.Fork != nil {
		return d.Fork.Key.Ref(n), d.Fork.Key.Prefix.First()
	}
	return d.Receipt.Attestation.Key, d.Receipt.Attestation.Stream.Recipient
}
