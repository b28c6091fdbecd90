package recovery

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/repair"
	"github.com/lanternet/lanternet/internal/protocol/term"
	"github.com/lanternet/lanternet/internal/protocol/timer"
	"github.com/lanternet/lanternet/quorum"
)

// Disk is what a node knows of its own disk, and whose word it needs to learn more.
type Disk struct {
	env      *env.Env
	atlas    *atlas.Atlas
	repair   *repair.Repair
	standing *term.Standing
	term     *term.Term

	fresh   bool
	current bool
	drew    bool // the node has drawn its address in this run
	exposed bool // it has found out in this run that the disk was rolled back
	started time.Time
	without Without
	lost    chain.Ref // the key under which the operators have given up the disks that members have lost
}

// NewDisk takes stock of the disk at a start. An empty disk counts as rolled back. Only the driver can say that a
// disk is intact: even a founder's disk may be a copy from before the first start.
func NewDisk(p term.Parts, intact bool, without Without) *Disk {
	d := &Disk{
		env: p.Env, atlas: p.Atlas, repair: p.Repair, standing: p.Standing, term: p.Term,
		fresh: intact, started: p.Env.Now, without: without,
	}
	p.Repair.Told = d.started
	if !p.Standing.Placed {
		d.NoteRollback()
	}
	return d
}

func (d *Disk) begin() { d.repair.Without = d.without.Under(d.term.Generation) }

// Fresh reports whether the node can have forgotten nothing: its driver says so, or it has drawn its address in this
// run.
func (d *Disk) Fresh() bool { return d.fresh }

// Current reports whether the node has caught up under a key that had no successor yet. It need not catch up again.
func (d *Disk) Current() bool { return d.current }

// Verified reports whether the disk is Fresh or Current.
func (d *Disk) Verified() bool { return d.fresh || d.current }

// RolledBack reports whether the node knows that its disk is an old or an empty one.
func (d *Disk) RolledBack() bool { return d.standing.RolledBack }

// Started returns when this run began.
func (d *Disk) Started() time.Time { return d.started }

// NoteRollback notes that the disk was an old or an empty one. The caller saves the standing.
func (d *Disk) NoteRollback() {
	d.standing.RolledBack, d.standing.Newest, d.exposed = true, chain.Ref{}, true
	d.fresh, d.current, d.drew = false, false, false
}

// Expose takes proof of a rollback, and reports whether that is news. It is news only once in a run, and never at an
// address that the node has drawn since.
func (d *Disk) Expose() bool {
	if d.exposed || d.drew {
		return false
	}
	d.NoteRollback()
	d.standing.Save()
	return true
}

// NoteNewAddress clears the disk of suspicion, since any key that lists the node at a new address is a new key.
// The caller saves the standing.
func (d *Disk) NoteNewAddress() {
	d.standing.RolledBack, d.standing.Newest, d.fresh, d.drew = false, chain.Ref{}, true, true
}

// Outlive ends a rollback if the term's key was made after the node came back.
func (d *Disk) Outlive() {
	s, t := d.standing, d.term
	if !s.RolledBack || s.Newest == (chain.Ref{}) {
		return
	}
	if s.Newest.Prefix.Overlaps(t.Prefix) && s.Newest.Generation < t.Generation {
		s.RolledBack, s.Newest = false, chain.Ref{}
		s.Save()
	}
}

// NoteNewest records that the term's key had no successor when the node came back from a rollback.
func (d *Disk) NoteNewest() {
	d.current = true
	if d.standing.Newest != d.term.Ref {
		d.standing.Newest = d.term.Ref
		d.standing.Save()
	}
}

// GoWithout adds to the members that the node does not wait for under its present key, on a word given at some time.
func (d *Disk) GoWithout(members []quorum.PublicKey, told time.Time) {
	if d.without.add(members, d.atlas.Own().Generation) {
		d.repair.GoWithout(d.without.Members, timer.Later(told, d.started))
	}
}

// AcceptLoss takes the operators' word that, under the present key, no member will get back a disk that it has lost.
func (d *Disk) AcceptLoss() {
	if own := d.atlas.Own().Ref; d.lost != own {
		d.lost = own
		d.repair.GoWithout(d.repair.Without, d.repair.Told) // It judges the surveys again.
	}
}

func (d *Disk) waived(member quorum.PublicKey) bool {
	return slices.Contains(d.without.Under(d.term.Generation), member)
}

// Waived returns the members that the node's operator has told it not to wait for.
func (d *Disk) Waived() (seats quorum.Seats) {
	for seat, member := range d.term.Roster {
		if d.waived(member) {
			seats = seats.With(seat)
		}
	}
	return seats
}

// excused returns the members that are waived here, or at over a third of the members and so at an honest one.
func (d *Disk) excused(s *repair.Survey) quorum.Seats {
	seats, words := d.Waived(), [quorum.MaxSeats]int{}
	for _, member := range d.term.Roster {
		c, _ := s.Heard(member)
		for seat := range c.Without.All() {
			words[seat]++
			if words[seat] >= d.term.Roster.Witnesses() {
				seats = seats.With(seat)
			}
		}
	}
	return seats
}

// others returns the other members, less those that are waived.
func (d *Disk) others() (seats quorum.Seats) {
	for seat, member := range d.term.Roster {
		if member != d.env.Self.Key && !d.waived(member) {
			seats = seats.With(seat)
		}
	}
	return seats
}

// Without is an operator's word that some members hold nothing that the node has to hear of.
// The word is for one key. Those members may return, and sign under any later key.
type Without struct {
	Members    []quorum.PublicKey
	Generation uint64
}

// Under returns the members that the node is not to wait for under a key of some generation.
func (w Without) Under(generation uint64) []quorum.PublicKey {
	if generation != w.Generation {
		return nil
	}
	return w.Members
}

// add names more members under a key of some generation, and reports whether any is new.
func (w *Without) add(members []quorum.PublicKey, generation uint64) bool {
	named := quorum.Roster(w.Under(generation))
	fresh := slices.DeleteFunc(slices.Clone(members), named.Has)
	if len(fresh) > 0 {
		*w = Without{slices.Concat(fresh, named), generation}
	}
	return len(fresh) > 0
}
