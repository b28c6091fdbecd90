package table

import (
	"errors"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// MaxLinks is the most links that may lie between the table and an admitted
	// key. It bounds what a handover must check, and lets certificates be rare.
	MaxLinks = 8
	// maxAdmitted bounds the keys remembered as admitted, to twice the target's sections and under 2 MB.
	maxAdmitted = 1 << 14
)

// ErrUnlisted is the verdict "not yet": the node knows of no way from the table to a key.
var ErrUnlisted = errors.New("no short chain leads from the section's table to the key")

// horizon is the time after which a key must expire, if it is to count under the closing key.
func (t *Table) horizon() time.Time { return t.closing.Birth.Add(-t.net.Params.Skew) }

func (t *Table) lapsed(key chain.Trusted) bool { return !key.Expiry(t.net).After(t.horizon()) }

// Admit returns a key if what it signs counts as evidence under the closing key. Otherwise the
// verdict is chain.ErrRetired, or ErrUnlisted if a Proof or a certificate might still change it.
func (t *Table) Admit(ref chain.Ref) (chain.Trusted, error) {
	key, ok := t.Key(ref.ID)
	if !ok || key.Ref != ref {
		return chain.Trusted{}, ErrUnlisted
	}
	return key, t.Admits(key)
}

// Admits is Admit for a caller that has the key.
func (t *Table) Admits(key chain.Trusted) error {
	if t.admitted[key.Prefix] == key.Ref.ID {
		return nil
	}
	if t.lapsed(key) {
		return chain.ErrRetired
	}
	if _, err := t.derive(key, nil); err != nil {
		return err
	}
	if t.admitted == nil || len(t.admitted) == maxAdmitted {
		t.admitted = map[address.Prefix]quorum.Hash{}
	}
	t.admitted[key.Prefix] = key.Ref.ID
	return nil
}

// Fresh reports whether an admitted key needs no trust in any key that has expired by now. Either the
// verifier has accepted it, or the keys from which it descends are still live, and so could not have forked.
func (t *Table) Fresh(ref chain.Ref, now time.Time) bool {
	key, err := t.Admit(ref)
	if err != nil || !key.Live(t.net, now) {
		return false
	}
	if _, accepted := t.verifier.Lookup(ref.ID); accepted {
		return true
	}
	d, _ := t.derive(key, nil)
	return !slices.ContainsFunc(d.steps, func(step chain.Step) bool { return !step.Parent.Live(t.net, now) })
}

// descent is how a key follows from the table.
type descent struct {
	bases []quorum.Hash // the listed keys at which it starts
	steps []chain.Step
	// offered are a peer's steps by their digests, and taken are those that were needed. Their certificates are yet to be checked.
	offered map[quorum.Hash]*chain.Step
	taken   []*chain.Step
}

// derive finds the way back from a key to the table, by the steps that the node has and some that a peer offers.
func (t *Table) derive(key chain.Trusted, offered map[quorum.Hash]*chain.Step) (*descent, error) {
	d := &descent{offered: offered}
	return d, t.descend(d, key)
}

func (t *Table) descend(d *descent, key chain.Trusted) error {
	if t.lapsed(key) {
		return ErrUnlisted
	}
	if t.listed(key.Entry()) {
		d.bases = append(d.bases, key.Ref.ID)
		return nil
	}
	if len(key.Origins) == 0 || len(d.steps)+len(key.Origins) > MaxLinks {
		return ErrUnlisted
	}
	steps, err := t.makers(d, key)
	if err != nil {
		return err
	}
	d.steps = append(d.steps, steps...)
	for i := range steps {
		parent := &steps[i].Parent // whose ID is the one that its link names, or that would have made no key
		ref := chain.Ref{Prefix: parent.Prefix, Generation: parent.Generation, ID: steps[i].Link.Parent}
		if err := t.descend(d, chain.Trusted{Key: parent, Ref: ref}); err != nil {
			return err
		}
	}
	return nil
}

// makers returns the steps that make exactly some key.
func (t *Table) makers(d *descent, key chain.Trusted) ([]chain.Step, error) {
	steps := t.archived(key.Key)
	for _, origin := range key.Origins[len(steps):] {
		var step chain.Step
		if !kv.Load(t.store, t.at(stepShelf, origin[:]), &step) {
			offered, ok := d.offered[origin]
			if !ok {
				return nil, ErrUnlisted
			}
			step, d.taken = *offered, append(d.taken, offered)
		}
		steps = append(steps, step)
	}
	if slices.ContainsFunc(steps, func(step chain.Step) bool { return step.Link.ByAnchors() }) {
		return nil, ErrUnlisted // No quorum has signed it.
	}
	if !chain.Make(t.net, steps, key.Ref) {
		return nil, ErrUnlisted
	}
	return steps, nil
}

// archived returns all the steps that made a key, if the verifier has them, or else none.
func (t *Table) archived(key *chain.Key) []chain.Step {
	parents, _ := t.verifier.Parents(key)
	return t.linksFrom(parents)
}

func (t *Table) linksFrom(parents []chain.Trusted) (steps []chain.Step) {
	for _, parent := range parents {
		link, ok := t.verifier.Successor(parent.Ref.ID)
		if !ok {
			return nil
		}
		steps = append(steps, chain.Step{Parent: *parent.Key, Link: *link})
	}
	return steps
}
