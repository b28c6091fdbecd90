package clientcore

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
)

// RefoundedError finishes a drain in a section that was lately founded again. It is an ErrIncomplete.
type RefoundedError struct {
	At, Until time.Time
}

func (e *RefoundedError) Error() string {
	return fmt.Sprintf("the section lost its quorum and was founded again at %s, so older mail may yet turn up",
		e.At.Format(time.RFC3339))
}

// Is reports whether the target is ErrIncomplete.
func (e *RefoundedError) Is(target error) bool { return target == ErrIncomplete }

// awaitsHandIn returns a RefoundedError while the lost members of the client's section are expected back.
func (t *trust) awaitsHandIn() error {
	key := t.head()
	if until := key.HandInEnds(t.m.network); t.now().Before(until) {
		return &RefoundedError{key.Refounded, until}
	}
	return nil
}

// reportRefounding logs, once in a run, that a trusted key descends from a refounding.
func (t *trust) reportRefounding(key chain.Trusted) {
	refounding := chain.Refounding{Section: key.Prefix, At: key.Refounded}
	if !refounding.At.IsZero() && !slices.Contains(t.reported, refounding) {
		t.reported = append(t.reported, refounding)
		t.m.log.Warn("a section lost its quorum and was founded again, so mail for it from before then may be missing",
			"section", refounding.Section, "at", refounding.At)
	}
}
