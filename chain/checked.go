package chain

import (
	"slices"
	"time"
)

// Checked holds evidence of which every signature has been verified, under keys
// that the checker trusts. Only this package can fill one. Whatever keeps evidence
// in order to pass it on takes a Checked, and so cannot be handed a peer's word.
type Checked[T any] struct{ value T }

// Get returns the evidence, which the caller must not change.
func (c Checked[T]) Get() T { return c.value }

// CheckCheckpoint is Checkpoint.Check for one that is to be kept.
func (n *Network) CheckCheckpoint(now time.Time, p Checkpoint) (Checked[Checkpoint], error) {
	if err := p.Check(n, now); err != nil {
		return Checked[Checkpoint]{}, err
	}
	return Checked[Checkpoint]{p}, nil
}

// SoundCheckpoint is CheckCheckpoint, but does not verify again the signatures that v has lately verified.
func (v *Verifier) SoundCheckpoint(now time.Time, p *Checkpoint) (Checked[Checkpoint], error) {
	if err := v.trails.checkCheckpoint(now, p); err != nil {
		return Checked[Checkpoint]{}, err
	}
	return Checked[Checkpoint]{*p}, nil
}

// CheckVouch checks a vouch, and that its signer counts.
func (v *Verifier) CheckVouch(now time.Time, vouch Vouch) (Checked[Vouch], error) {
	if _, err := v.Key(now, vouch.By.Ref(v.network)); err != nil {
		return Checked[Vouch]{}, err
	}
	if err := v.trails.checkVouches([]Vouch{vouch}); err != nil {
		return Checked[Vouch]{}, err
	}
	return Checked[Vouch]{vouch}, nil
}

// SoundPart returns the longest beginning of a trail to target in which every vouch is good,
// and whose last signer is accepted and counts. It may be empty. Add and CheckTrail
// read a trail only as far as v needs it, and others may need more.
func (v *Verifier) SoundPart(now time.Time, target Ref, trail []Vouch) Checked[[]Vouch] {
	if len(trail) == 0 || trail[0].For != target {
		return Checked[[]Vouch]{}
	}
	sound := 0
	for i := range trail {
		signer := v.network.named(&trail[i].By)
		if !v.keyring.mayVouch(now, signer) {
			break
		}
		if !v.archive.accepted(signer.Ref.ID) {
			continue
		}
		if v.trails.checkVouches(trail[:i+1]) != nil {
			break
		}
		sound = i + 1
	}
	return Checked[[]Vouch]{slices.Clip(trail[:sound])}
}
