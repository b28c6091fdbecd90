package chain

import (
	"errors"
	"fmt"
)

// A check ends in one of four verdicts: accepted (a nil error), not yet
// provable (*MissingError), invalid (ErrInvalid) or fork (*ForkError).
var (
	// ErrInvalid is wrapped by every refusal that no further proof can undo.
	ErrInvalid = errors.New("invalid")
	// ErrRetired is the invalid verdict for a genuine key that has expired, or
	// was superseded longer ago than the grace. Its section can sign again.
	ErrRetired = fmt.Errorf("%w: the key has retired", ErrInvalid)
)

// MissingError is the verdict "not yet provable".
type MissingError struct {
	// Want has only a prefix if the proof did not get as far as naming a key.
	Want Ref
	// Links is true if the chain to Want is incomplete. If it is false, only a
	// trail or a checkpoint is missing.
	Links bool
	// Checkpoint is true if the verifier has no live key to start a trail from.
	Checkpoint bool
	Known      Known // what to tell a prover
}

func (e *MissingError) Error() string {
	switch {
	case e.Links:
		return fmt.Sprintf("not yet provable: links to key %v are missing", e.Want)
	case e.Checkpoint:
		return fmt.Sprintf("not yet provable: key %v needs a checkpoint", e.Want)
	}
	return fmt.Sprintf("not yet provable: key %v needs a trail of vouches", e.Want)
}

// ForkError is the verdict "fork".
type ForkError struct {
	// Evidence is nil if the verifier does not hold both links.
	Evidence *Fork
	// Rival is set instead if a branch steps over an accepted key.
	Rival *Rival
	// Confirmed is true if a trail or checkpoint confirmed the branch that was
	// refused. The assumptions are then broken, and either side may be the false one.
	Confirmed bool
	// Replaced is true if the accepted side had expired, and has given way.
	Replaced bool
}

func (e *ForkError) Error() string {
	switch {
	case e.Replaced:
		return "fork: a confirmed key has replaced its expired rival"
	case e.Evidence != nil:
		return fmt.Sprintf("fork: key %d of section %v certified two successors", e.Evidence.Key.Generation, e.Evidence.Key.Prefix)
	case e.Rival != nil:
		return fmt.Sprintf("fork: the branch of key %v steps over the accepted key %v", e.Rival.Other, e.Rival.Held)
	}
	return "fork: a branch contradicts an accepted link"
}
