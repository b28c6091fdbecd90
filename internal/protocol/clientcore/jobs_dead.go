package clientcore

import (
	"slices"

	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A dead list is the mailbox of an identity that follows from its owner's key, so it needs no state. The owner sends
// there copies of jobs, and removals that name earlier copies. A crash can leave several copies of one job.
// Letters leave that mailbox only as a prefix, so a removal is needed for a copy that lies behind a job which stays.

// DeadList is one reading of a dead list. Its zero value is an empty list.
type DeadList[L any] struct {
	letters []*deadLetter[L]                 // that are not acknowledged, in order
	copies  map[quorum.Hash][]*deadLetter[L] // by the job's ID, and not removed; the last counts
	byID    map[quorum.Hash]*deadLetter[L]
}

type deadLetter[L any] struct {
	letter  L
	id      quorum.Hash
	origin  mail.Origin
	removed bool // or it is no copy
}

// Add takes the owner's next letter. Its content matters only if it is a removal.
func (d *DeadList[L]) Add(letter L, id quorum.Hash, e *mail.Envelope, content []byte) {
	if d.copies == nil {
		d.copies, d.byID = map[quorum.Hash][]*deadLetter[L]{}, map[quorum.Hash]*deadLetter[L]{}
	}
	added := &deadLetter[L]{letter, id, e.Origin, e.Origin == mail.Origin{}}
	d.letters, d.byID[id] = append(d.letters, added), added
	if !added.removed {
		copies := append(d.copies[e.Origin.ID], added)
		slices.SortStableFunc(copies, func(a, b *deadLetter[L]) int { return a.origin.Deaths - b.origin.Deaths })
		d.copies[e.Origin.ID] = copies
		return
	}
	for ; e.Type == mail.RemovalType && len(content) >= len(id); content = content[len(id):] {
		if named := d.byID[quorum.Hash(content)]; named != nil && !named.removed {
			named.removed = true
			job := named.origin.ID
			d.copies[job] = slices.DeleteFunc(d.copies[job], func(l *deadLetter[L]) bool { return l == named })
		}
	}
}

func (d *DeadList[L]) latest(job quorum.Hash) *deadLetter[L] {
	if copies := d.copies[job]; len(copies) > 0 {
		return copies[len(copies)-1]
	}
	return nil
}

// Jobs returns one copy of each dead job, oldest first.
func (d *DeadList[L]) Jobs() (copies []L) {
	for _, l := range d.letters {
		if d.latest(l.origin.ID) == l {
			copies = append(copies, l.letter)
		}
	}
	return copies
}

// Deaths returns how often a job had died by the time of its latest copy, or 0 if it is not on the list.
// A letter whose Origin has fewer deaths has died, and need not be lent again.
func (d *DeadList[L]) Deaths(job quorum.Hash) int {
	if l := d.latest(job); l != nil {
		return l.origin.Deaths
	}
	return 0
}

// Remove takes some jobs off the list. The driver acknowledges acks, and sends the content removal in a letter of
// mail.RemovalType, unless it is empty. A full list takes no such letter, and its oldest jobs need none.
func (d *DeadList[L]) Remove(jobs []quorum.Hash) (removal []byte, acks []L) {
	var removed []*deadLetter[L]
	for _, job := range jobs {
		removed = append(removed, d.copies[job]...)
		delete(d.copies, job)
	}
	for _, l := range removed {
		l.removed = true
	}
	for ; len(d.letters) > 0 && d.latest(d.letters[0].origin.ID) != d.letters[0]; d.letters = d.letters[1:] {
		acks = append(acks, d.letters[0].letter)
		delete(d.byID, d.letters[0].id)
	}
	for _, l := range removed {
		if d.byID[l.id] != nil {
			removal = append(removal, l.id[:]...)
		}
	}
	return removal, acks
}
