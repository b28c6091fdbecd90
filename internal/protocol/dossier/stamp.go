package dossier

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// Digest is what the anchors stamp. It covers the checkpoints, or retired anchors could later confirm a key that was
// made up. It leaves out what needs no date: the revisions, the opening and the recipient's confirmation.
func (d *Dossier) Digest(n *chain.Network) quorum.Hash {
	dated := &Dossier{Made: d.Made, Receipt: d.Receipt, Fork: d.Fork, Key: d.Key, Pages: d.Pages}
	withoutOpening := func(c *wire.Coder) { dated.CodeWith(c, func() { c.Bool(new(false)) }) }
	return n.Digest("dossier", wire.Func(withoutOpening))
}

// ExpiredAt reports whether d's key has expired by some time.
func (d *Dossier) ExpiredAt(n *chain.Network, at time.Time) bool {
	return d.Key != nil && !at.Before(d.Key.Expiry(n))
}

// date adds what d's stamp shows to a finding. A stamp that came too late shows nothing.
// If d carries a rival revision, a seal that no held revision lists is taken for the rival's, and adds nothing.
func (d *Dossier) date(revised *chain.Network, rival bool, f *Finding) error {
	if d.Stamp == nil {
		return nil
	}
	dating, err := d.Stamp.Check(revised, d.Digest(revised))
	if err != nil && rival {
		dating, err = d.Unsealed().Check(revised, d.Digest(revised))
	}
	if err == nil && dating.By.Before(f.Expiry) && !dating.Until.Before(f.Expiry) {
		f.Recorded, f.Expiry, f.Sealed = dating.By, dating.Until, dating.Sealed()
	}
	return err
}

// Unsealed returns d's stamp without its seal.
func (d *Dossier) Unsealed() *chain.Timestamp {
	return &chain.Timestamp{Stamp: d.Stamp.Stamp, Restamp: d.Stamp.Restamp}
}

// NeedsStamp reports whether d has no good stamp, or one that has ended while there is time for another.
func (d *Dossier) NeedsStamp(n *chain.Network, now time.Time) bool {
	if d.Unstamped(n) {
		return true
	}
	end := d.Stamp.Stamp.Ends(n)
	if now.Before(end) || d.ExpiredAt(n, now) || n.Latest().Expired(now) {
		return false
	}
	dating, err := d.Stamp.Check(n, d.Digest(n))
	return err == nil && !now.Before(dating.Until)
}

// Unstamped reports whether d has no stamp, or one that was made too late: after the anchors that signed the
// stamp, or those that signed the checkpoint, were retired. Nobody may have known of that revision yet.
func (d *Dossier) Unstamped(n *chain.Network) bool {
	if d.Stamp == nil {
		return true
	}
	ends := []time.Time{d.AnchorsEnd(n), d.Stamp.Stamp.Ends(n)}
	return slices.ContainsFunc(ends, func(end time.Time) bool { return !end.IsZero() && !end.After(d.Stamp.Stamp.Time()) })
}

// Extend gives a timestamp's restamp and seal to each of a group that lasts longer with them.
func Extend(n *chain.Network, group []*Dossier, offered *chain.Timestamp) (chain.Dating, error) {
	with := func(d *Dossier) *chain.Timestamp {
		return &chain.Timestamp{Stamp: d.Stamp.Stamp, Restamp: offered.Restamp, Seal: offered.Seal}
	}
	dating, err := with(group[0]).Check(n, group[0].Digest(n))
	if err != nil {
		return dating, err
	}
	for _, d := range group {
		had, err := d.Stamp.Check(n, d.Digest(n))
		if err != nil && !dating.Sealed() {
			continue // A rival revision has sealed d, which is worth more to that one's holders.
		}
		if dating.Until.After(had.Until) {
			d.Stamp = with(d)
		}
		d.Revisions = n.Revisions()
	}
	return dating, nil
}
