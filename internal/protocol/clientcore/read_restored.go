package clientcore

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
)

// RestoredError finishes a drain in a section of which over half was lately restored. It is an ErrIncomplete.
type RestoredError struct {
	At, Until time.Time
}

func (e *RestoredError) Error() string {
	return fmt.Sprintf("most of the section found at %s that it had been restored from backups, so mail may be missing",
		e.At.Format(time.RFC3339))
}

// Is reports whether the target is ErrIncomplete.
func (e *RestoredError) Is(target error) bool { return target == ErrIncomplete }

var errRestoredPart = errors.New("some members were restored from backups, and too few of the others answer")

// restores is what the members that count towards a drain say of their disks.
//
// A restored member catches up with all its fellows, so mail is lost only with every signer of its receipt, which is a
// quorum. Over a third that were not restored rule that out. A hostile third is too few to claim a restore.
type restores struct {
	seats, witnesses int
	times            []time.Time // of those that were restored
	intact           int
}

func (d *drainer) restores() restores {
	if d.m.section.key.Key == nil { // the section has not been found
		return restores{}
	}
	r := restores{seats: len(d.m.section.key.Roster), witnesses: d.m.section.witnesses()}
	for _, m := range d.m.section.members {
		switch at := d.restored[m]; {
		case !d.counts(m):
		case at.IsZero():
			r.intact++
		default:
			r.times = append(r.times, at)
		}
	}
	return r
}

// needed returns how many more members must answer, at least, before the drain can tell.
func (r restores) needed() int {
	if len(r.times) == 0 {
		return 0
	}
	return max(min(r.witnesses-r.intact, r.seats/2+1-len(r.times)), 0)
}

// restoreError returns nil if no restore stands against a complete drain.
func (d *drainer) restoreError() error {
	r := d.restores()
	if r.needed() > 0 {
		return Mention(ErrIncomplete, errRestoredPart)
	}
	if len(r.times) <= r.seats/2 {
		return nil
	}
	slices.SortFunc(r.times, time.Time.Compare)
	at := r.times[len(r.times)-r.witnesses] // no later than an honest member's
	return &RestoredError{at, at.Add(call.RestoredFor(d.m.network))}
}
