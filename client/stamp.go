package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/daemon/api/remote"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// stampTime is how long a member has to bring a stamp. It covers a busy network with one anchor silent.
	stampTime = 10 * time.Second
	// completeStampTime is how long Complete waits for a stamp. It lets a second member be asked.
	completeStampTime = stampTime * 3 / 2
	// stampBatch is the most dossiers under one request, and ownPath their share of a stamp's path.
	stampBatch, ownPath = 1 << ownPath, 12
	// groupTime keeps one section that is down from holding up the stamps of the others' receipts.
	groupTime, groupsAtOnce = 30 * time.Second, 16
	// maxDenials is how many members must lack the seal of a stamp that needs one, since any of them may withhold it.
	maxDenials = 4
	// stampRounds allows for anchors that are retired between giving a checkpoint and its stamp.
	stampRounds = 2
)

var errNoSeal = fmt.Errorf("%w: it has no seal for the stamp", mail.ErrUnavailable)

// ErrTooLate is returned by Stamp for a receipt whose key has expired, or whose anchors have retired, without a stamp.
// Its sender may still be able to Renew it.
var ErrTooLate = errors.New("the receipt has expired, so it is too late to stamp it")

// digest is what the anchors stamp. It covers the checkpoints, or retired anchors could later confirm a key that was
// made up. It leaves out what needs no date: the revisions, the opening and the recipient's confirmation.
func (d *Dossier) digest(n *chain.Network) quorum.Hash {
	dated := &Dossier{Made: d.Made, Receipt: d.Receipt, Fork: d.Fork, Key: d.Key, Pages: d.Pages}
	return n.Digest("dossier", wire.Func(dated.code))
}

func (d *Dossier) encodedStamp() []byte {
	if d.Stamp == nil {
		return nil
	}
	return wire.Encode(d.Stamp)
}

func (d *Dossier) decodeStamp(encoded []byte) error {
	if encoded == nil {
		return nil
	}
	d.Stamp = new(chain.Timestamp)
	return wire.Decode(encoded, d.Stamp)
}

func (d *Dossier) expiredAt(n *chain.Network, at time.Time) bool {
	return d.Key != nil && !at.Before(d.Key.Expiry(n))
}

// date adds what d's stamp shows to a finding. A stamp that came too late shows nothing.
// If d carries a rival revision, a seal that no held revision lists is taken for the rival's, and adds nothing.
func (d *Dossier) date(revised *chain.Network, rival bool, f *Finding) error {
	if d.Stamp == nil {
		return nil
	}
	dating, err := d.Stamp.Check(revised, d.digest(revised))
	if err != nil && rival {
		dating, err = d.unsealed().Check(revised, d.digest(revised))
	}
	if err == nil && dating.By.Before(f.Expiry) && !dating.Until.Before(f.Expiry) {
		f.Recorded, f.Expiry, f.Sealed = dating.By, dating.Until, dating.Sealed()
	}
	return err
}

func (d *Dossier) unsealed() *chain.Timestamp {
	return &chain.Timestamp{Stamp: d.Stamp.Stamp, Restamp: d.Stamp.Restamp}
}

// NeedsStamp reports whether d has no good stamp, or one that has ended while there is time for another.
func (d *Dossier) NeedsStamp(n *chain.Network) bool {
	if d.unstamped(n) {
		return true
	}
	now, end := time.Now(), d.Stamp.Stamp.Ends(n)
	if now.Before(end) || d.expiredAt(n, now) || n.Latest().Expired(now) {
		return false
	}
	dating, err := d.Stamp.Check(n, d.digest(n))
	return err == nil && !now.Before(dating.Until)
}

// unstamped reports whether d has no stamp, or one that was made too late: after the anchors that signed the
// stamp, or those that signed the checkpoint, were retired. Nobody may have known of that revision yet.
func (d *Dossier) unstamped(n *chain.Network) bool {
	if d.Stamp == nil {
		return true
	}
	ends := []time.Time{d.anchorsEnd(n), d.Stamp.Stamp.Ends(n)}
	return slices.ContainsFunc(ends, func(end time.Time) bool { return !end.IsZero() && !end.After(d.Stamp.Stamp.Time()) })
}

// Complete fetches the proof for a dossier that holds just a receipt or a fork, and has a receipt stamped.
// It needs the anchors to be up. If only the stamp fails it logs why, and leaves d.Stamp nil: call Stamp again soon.
func (c *Client) Complete(ctx context.Context, d *Dossier) error {
	if d.Stamp == nil { // a stamp covers the proof
		if err := c.prove(ctx, d); err != nil || d.Receipt == nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, completeStampTime)
	defer cancel()
	if err := c.Stamp(ctx, d); err != nil {
		c.config.Log.Warn("a receipt lacks its stamp or its seal", "reason", err)
	}
	return nil
}

// Stamp makes receipts last. Those without a stamp are completed and stamped together, which must be done while
// their keys live. The others get their seal, if a revision of the network file has sealed their stamp by now.
// A stamp needs its seal once the anchors that signed it are replaced. Any client can fetch that, at any time.
//
// If some receipts fail, Stamp does what it can for the rest. It waits for the anchors until ctx ends.
func (c *Client) Stamp(ctx context.Context, dossiers ...*Dossier) error {
	if slices.ContainsFunc(dossiers, func(d *Dossier) bool { return d.Receipt == nil }) {
		return errors.New("only a receipt is stamped: the evidence of a fork does not expire")
	}
	if len(dossiers) == 0 {
		return nil
	}
	err := stampAll(ctx, c, dossiers)
	return errors.Join(err, proveFounders(ctx, c, dossiers...))
}

// stampAll gives each of some receipts the stamp or the seal that it lacks.
func stampAll(ctx context.Context, c *Client, dossiers []*Dossier) error {
	n := c.revised(slices.MaxFunc(dossiers, func(a, b *Dossier) int { return len(a.Revisions) - len(b.Revisions) }).Revisions)
	stamped := slices.DeleteFunc(slices.Clone(dossiers), func(d *Dossier) bool { return d.unstamped(n) })
	_, err := eachGroup(ctx, groupBy(stamped, c.stampOf), c.fetchSeal)
	defer keepEndedStamps(c.revised(nil), stamped)()
	for range stampRounds {
		n = c.revised(nil)
		dossiers = slices.DeleteFunc(slices.Clone(dossiers), func(d *Dossier) bool { return !d.NeedsStamp(n) })
		ready, failure := eachGroup(ctx, groupBy(dossiers, c.proofOf), c.readyToStamp)
		dossiers, err = ready, errors.Join(err, failure)
		for batch := range slices.Chunk(dossiers, stampBatch) {
			if failure := c.stampBatch(ctx, batch); failure != nil {
				return errors.Join(err, failure)
			}
		}
	}
	if err == nil && slices.ContainsFunc(dossiers, func(d *Dossier) bool { return d.Stamp == nil }) {
		return ErrTooLate
	}
	return err
}

// keepEndedStamps returns a function that puts back each stamp that has ended, unless another has replaced it.
// Its seal may yet come.
func keepEndedStamps(n *chain.Network, dossiers []*Dossier) (putBack func()) {
	before := map[*Dossier]Dossier{}
	for _, d := range dossiers {
		if !d.unstamped(n) {
			before[d] = *d
		}
	}
	return func() {
		for d, was := range before {
			if d.Stamp == nil {
				*d = was
			}
		}
	}
}

// eachGroup serves the groups side by side, and returns the dossiers of those that have succeeded.
func eachGroup(
	ctx context.Context, groups [][]*Dossier, serve func(context.Context, []*Dossier) error,
) ([]*Dossier, error) {
	errs := make([]error, len(groups))
	var work errgroup.Group
	work.SetLimit(groupsAtOnce)
	for i, group := range groups {
		work.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, groupTime)
			defer cancel()
			errs[i] = serve(ctx, group)
			if errs[i] != nil {
				groups[i] = nil
			}
			return nil
		})
	}
	_ = work.Wait() // errs has them
	errs = slices.Compact(slices.DeleteFunc(errs, func(err error) bool { return err == nil }))
	return slices.Concat(groups...), errors.Join(errs...)
}

// groupBy puts together the dossiers that need the same answer.
func groupBy(dossiers []*Dossier, needOf func(*Dossier) quorum.Hash) [][]*Dossier {
	groups := map[quorum.Hash][]*Dossier{}
	for _, d := range dossiers {
		need := needOf(d)
		groups[need] = append(groups[need], d)
	}
	return slices.Collect(maps.Values(groups))
}

// stampOf names the stamp whose seal a dossier needs.
func (c *Client) stampOf(d *Dossier) quorum.Hash {
	return d.Stamp.Stamp.ID(c.config.Network, d.digest(c.config.Network))
}

// proofOf names the proof with which a dossier is to be stamped: its own if that has had no stamp yet, or its key's.
func (c *Client) proofOf(d *Dossier) quorum.Hash {
	if d.Stamp == nil && len(d.Pages) > 0 {
		return d.digest(c.config.Network)
	}
	return d.Receipt.Attestation.Key.ID
}

// readyToStamp gives a group the proof of its key, and checks that there is time.
func (c *Client) readyToStamp(ctx context.Context, group []*Dossier) error {
	p := *group[0] // so that a failure leaves no half of a proof
	if p.expiredAt(c.config.Network, time.Now()) {
		return ErrTooLate
	}
	p.Stamp = nil
	if !time.Now().Before(p.anchorsEnd(c.revised(nil))) {
		if err := c.prove(ctx, &p); err != nil {
			return err
		}
	}
	finding, err := p.Verify(c.revised(p.Revisions))
	if err != nil && !errors.Is(err, ErrUnprovenFounders) {
		return err
	}
	if !time.Now().Before(finding.Expiry) {
		return ErrTooLate
	}
	for _, d := range group {
		d.Network, d.Key, d.Revisions, d.Pages, d.Made = p.Network, p.Key, p.Revisions, p.Pages, p.Made
		d.Stamp = nil
	}
	return nil
}

// revised returns the network as the client knows it, once it has taken the good ones of some revisions.
func (c *Client) revised(revisions []chain.Revision) (n *chain.Network) {
	c.Verifier(func(v *chain.Verifier) {
		_ = v.Revise(revisions) // a stamp that rests on one that is refused is invalid
		n = v.Network()
	})
	return n
}

// retryStamping is retry, with stampTime for each member.
func (c *Client) retryStamping(ctx context.Context, try func(context.Context, remote.Node) error) error {
	return c.retry(ctx, func(member remote.Node) error {
		asking, cancel := context.WithTimeout(ctx, stampTime)
		defer cancel()
		if err := try(asking, member); !errors.Is(err, context.DeadlineExceeded) {
			return err
		}
		return clientcore.ErrSilent
	})
}

// stampBatch leaves out each dossier for which the stamp has come too late.
func (c *Client) stampBatch(ctx context.Context, batch []*Dossier) error {
	digests := make([]quorum.Hash, len(batch))
	for i, d := range batch {
		digests[i] = d.digest(c.config.Network)
	}
	root, paths := chain.NewTree(c.config.Network, digests)
	return c.retryStamping(ctx, func(ctx context.Context, member remote.Node) error {
		answer, err := member.Stamp(ctx, call.Stamp{Digest: root, Revision: c.revised(nil).LatestID()})
		if err != nil {
			return err
		}
		n, stamp := c.revised(answer.Revisions), answer.Stamp
		if len(stamp.Path) > chain.MaxPath-ownPath {
			return fmt.Errorf("%w: the stamp's path is too long", chain.ErrInvalid)
		}
		if err := stamp.Check(n, root, time.Now()); err != nil {
			return err
		}
		for i, d := range batch {
			own := chain.Stamp{Path: slices.Concat(paths[i], stamp.Path), Cosignatures: stamp.Cosignatures}
			d.Stamp, d.Revisions = &chain.Timestamp{Stamp: own}, n.Revisions()
			if d.expiredAt(n, stamp.Time()) || d.NeedsStamp(n) {
				d.Stamp = nil
			}
		}
		return nil
	})
}

// fetchSeal gives a group a timestamp that lasts longer, if there is one.
func (c *Client) fetchSeal(ctx context.Context, group []*Dossier) error {
	first := group[0]
	digest, denials := first.digest(c.config.Network), 0
	n := c.revised(nil)
	if dating, err := extend(n, group, first.Stamp); err == nil && dating.Sealed() {
		return nil
	}
	if _, err := first.unsealed().Check(n, digest); err != nil {
		return err
	}
	return c.retryStamping(ctx, func(ctx context.Context, member remote.Node) error {
		answer, err := member.Seal(ctx, call.Seal{Digest: digest, Stamp: first.Stamp.Stamp, Revision: n.LatestID()})
		if err != nil {
			return err
		}
		n = c.revised(answer.Revisions)
		dating, err := extend(n, group, &answer.Timestamp)
		if err != nil || !dating.Until.Before(n.Latest().Expires) {
			return err
		}
		denials++
		if denials < maxDenials {
			return errNoSeal
		}
		return nil
	})
}

// extend gives a timestamp's restamp and seal to each of a group that lasts longer with them.
func extend(n *chain.Network, group []*Dossier, offered *chain.Timestamp) (chain.Dating, error) {
	with := func(d *Dossier) *chain.Timestamp {
		return &chain.Timestamp{Stamp: d.Stamp.Stamp, Restamp: offered.Restamp, Seal: offered.Seal}
	}
	dating, err := with(group[0]).Check(n, group[0].digest(n))
	if err != nil {
		return dating, err
	}
	for _, d := range group {
		had, err := d.Stamp.Check(n, d.digest(n))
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
