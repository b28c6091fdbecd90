package chain

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// CheckTrail checks that a trail leads all the way from a followed key to target, as one that is
// passed on must, without changing v. One that is merely stale, or stops short, gets a *MissingError.
func (v *Verifier) CheckTrail(now time.Time, target Ref, trail []Vouch) error {
	if len(trail) > MaxDepth || (len(trail) > 0 && trail[0].For != target) {
		return fmt.Errorf("%w: the trail is not for key %v", ErrInvalid, target)
	}
	trail = v.trails.cut(now, trail, nil)
	if err := v.trails.checkVouches(trail); err != nil {
		return err
	}
	if len(trail) == 0 {
		return v.missing(now, target, false)
	}
	return nil
}

// trailChecker finds where a trail can start, and checks its vouches, each once.
type trailChecker struct {
	*basis
	keyring  *keyring
	branches branches

	goodVouches    map[quorum.Hash]bool // by the hash of their whole encoding
	goodCheckpoint quorum.Hash          // the last one, likewise
}

func (t *trailChecker) reset() { t.goodVouches = nil }

// cut returns as much of a trail as is worth checking: up to the first signer
// at which it can start. Failing that, and given a page, it goes up to the last
// signer that the page might bring within reach.
func (t *trailChecker) cut(now time.Time, trail []Vouch, p *page) []Vouch {
	hopeful := 0
	for i := range trail {
		signer := t.network.named(&trail[i].By)
		if t.keyring.starts(now, signer.Ref) {
			return trail[:i+1]
		}
		if !t.keyring.mayVouch(now, signer) {
			break
		}
		if p != nil && (len(p.links) > 0 || len(p.confirmed) > 0) {
			if _, ok := t.branches.lead(p, signer.Ref.ID); ok {
				hopeful = i + 1
			}
		}
	}
	return trail[:hopeful]
}

// starts reports whether a key counts now and is, or just was, followed.
func (k *keyring) starts(now time.Time, ref Ref) bool {
	h := k.heads.find(ref)
	if h != nil {
		return slices.Contains(k.following(), h) && k.counts(now, h)
	}
	if !slices.ContainsFunc(k.following(), func(h *head) bool { return h.Prefix.Overlaps(ref.Prefix) }) {
		return false
	}
	key, ok := k.archive.lookup(ref.ID)
	return ok && k.counts(now, &head{Trusted: key, superseded: k.archive.superseded(ref.ID)})
}

// mayVouch reports whether a key inside a trail is live and not known to have retired.
func (k *keyring) mayVouch(now time.Time, key Trusted) bool {
	superseded := k.archive.superseded(key.Ref.ID)
	if at := k.overtaken(key.Ref); superseded.IsZero() && !at.Before(key.Birth) { // a head born earlier has only outrun it
		superseded = at
	}
	return k.counts(now, &head{Trusted: key, superseded: superseded})
}

// checkVouches checks all about a trail that depends neither on the time nor on who asks.
func (t *trailChecker) checkVouches(trail []Vouch) error {
	for i := range trail {
		vouch, target := &trail[i], trail[0].For.Prefix
		if i > 0 && vouch.For != trail[i-1].By.Ref(t.network) {
			return fmt.Errorf("%w: the trail breaks at key %v", ErrInvalid, vouch.For)
		}
		if vouch.For.Prefix.Distance(target) >= vouch.By.Prefix.Distance(target) {
			return fmt.Errorf("%w: the vouch for key %v leads no closer to section %v", ErrInvalid, vouch.For, target)
		}
	}
	// From the trusted end, so that a forger's own good lists cost nothing.
	batch := quorum.Batch{Domain: t.network.Summed()}
	var fresh []quorum.Hash
	for i := range slices.Backward(trail) {
		if sum := quorum.Hash(wire.Sum(nil, &trail[i])); !t.goodVouches[sum] {
			if err := trail[i].addTo(&batch, t.network); err != nil {
				return err
			}
			fresh = append(fresh, sum)
		}
	}
	if err := batch.Verify(); err != nil {
		return fmt.Errorf("trail to key %v: %w", trail[0].For, invalid(err))
	}
	for _, sum := range fresh {
		if t.goodVouches == nil || len(t.goodVouches) == maxGoodVouches {
			t.goodVouches = map[quorum.Hash]bool{}
		}
		t.goodVouches[sum] = true
	}
	return nil
}

// checkCheckpoint is Checkpoint.Check. A node checks a checkpoint to accept its key, and again to keep it.
func (t *trailChecker) checkCheckpoint(now time.Time, p *Checkpoint) error {
	sum := quorum.Hash(wire.Sum(nil, p))
	if sum == t.goodCheckpoint && !p.Stale(t.network, now) {
		return nil
	}
	if err := p.Check(t.network, now); err != nil {
		return err
	}
	t.goodCheckpoint = sum
	return nil
}

// maxGoodVouches bounds the vouches remembered as well signed, at about 50 bytes
// each. Trails to different sections share most of their way, and so most of their vouches.
const maxGoodVouches = 4096

// Check verifies that a quorum of the signing key vouched for a neighbour. It
// does not say that the signing key is genuine, or live, and means nothing unless it is.
func (v *Vouch) Check(n *Network) error {
	batch := quorum.Batch{Domain: n.Summed()}
	if err := v.addTo(&batch, n); err != nil {
		return err
	}
	return invalid(batch.Verify())
}

func (v *Vouch) addTo(batch *quorum.Batch, n *Network) error {
	if !v.By.Roster.Valid() || !v.By.Prefix.Neighbours(v.For.Prefix) {
		return fmt.Errorf("%w: section %v cannot vouch for section %v", ErrInvalid, v.By.Prefix, v.For.Prefix)
	}
	if err := batch.Add(v.By.Roster, VouchDigest(n, v.By.ID(n), v.For), &v.Certificate); err != nil {
		return fmt.Errorf("vouch for key %v: %w", v.For, invalid(err))
	}
	return nil
}

// Stale reports whether p's revision is not in force. Such a checkpoint confirms nothing, but an honest node may have sent it.
func (p *Checkpoint) Stale(n *Network, now time.Time) bool {
	_, inForce := n.InForce(now, p.Under)
	return !inForce
}

// Relabeled returns p under n's latest revision, if n does not know p's own and the signatures count under the
// latest. Otherwise it returns p, which may be nil. The anchors do not sign Under, so any node could have done this.
func (p *Checkpoint) Relabeled(n *Network, now time.Time) *Checkpoint {
	if p == nil || n.Knows(p.Under) {
		return p
	}
	relabeled := *p
	relabeled.Under = n.LatestID()
	if relabeled.Check(n, now) != nil {
		return p
	}
	return &relabeled
}

// Check verifies that enough anchors of a revision that is in force signed p.
func (p *Checkpoint) Check(n *Network, now time.Time) error {
	terms, inForce := n.InForce(now, p.Under)
	if !inForce {
		return fmt.Errorf("%w: checkpoint for key %v: its revision of the network file is unknown, has expired or is retired", ErrInvalid, p.For)
	}
	if err := n.VerifyAtLeast(terms.Threshold, terms.Signers(), CheckpointDigest(n, p.For), &p.Certificate); err != nil {
		return fmt.Errorf("checkpoint for key %v: %w", p.For, invalid(err))
	}
	return nil
}
