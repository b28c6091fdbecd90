package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/clientcore"
)

// reading is one run of an application that reads. It starts with no memory of
// earlier ones, so all that the section has not seen acknowledged comes again.
type reading struct {
	app      *App
	identity clientcore.Identity
	task     clientcore.Task
	arrived  map[*Stream]uint64
	owed     []uint64 // how much of each incoming stream had receipts when it began
	salvage  bool
	salvaged map[*Stream]uint64
	// acknowledges is the share of letters that it acknowledges.
	acknowledges float64
	// Either of these may be nil. A reading that drains is done once it is complete, or has given up with an error.
	letter func(*clientcore.Signed)
	done   func(error)
}

// Read makes the application read from now on, starting afresh every so often, and in turns
// following one member and draining many. If acknowledge is set it acknowledges about half of what it gets.
func (a *App) Read(acknowledge bool, every time.Duration) {
	var again func(drain bool)
	again = func(drain bool) {
		r := &reading{salvage: a.Salvage}
		if acknowledge {
			r.acknowledges = 0.5
		}
		if drain {
			r.done = func(error) { again(false) }
		}
		a.startReading(r, drain)
		a.w.after(every, func() {
			if a.reading == r && !drain {
				again(true)
			}
		})
	}
	again(false)
}

// startReading ends the application's present reading, and starts another.
func (a *App) startReading(r *reading, drain bool) {
	if old := a.reading; old != nil {
		a.input(clientcore.Cancel{Task: &old.task}, clientcore.Close{Identity: &old.identity})
	}
	a.reading, r.app, r.arrived = r, a, map[*Stream]uint64{}
	r.salvaged = map[*Stream]uint64{}
	for _, s := range a.incoming {
		r.owed = append(r.owed, s.delivered)
	}
	r.identity.Secret, r.identity.Recall, r.task.Owner = a.identity.Secret, a.w.setup.Ranked, r
	a.input(clientcore.Read{Task: &r.task, Identity: &r.identity, Drain: drain, Salvage: r.salvage}, clientcore.Next{Task: &r.task})
}

func (r *reading) hear(result clientcore.Result) {
	if r.app.reading != r {
		return
	}
	switch result := result.(type) {
	case clientcore.Arrived:
		if result.Proof == clientcore.BySection {
			r.take(&result.Signed)
		} else {
			r.takeSalvaged(&result)
		}
		r.app.input(clientcore.Next{Task: &r.task})
	case clientcore.Finished:
		if _, restored := errors.AsType[*clientcore.RestoredError](result.Err); restored {
			r.checkRestore()
			result.Err = nil // A quorum has nothing more, and is held to that all the same.
		}
		if result.Err == nil {
			r.checkComplete()
		}
		if r.done != nil {
			r.done(result.Err)
		}
	}
}

// checkRestore checks that over half of some key at the reader's address have had old or empty disks, or are hostile.
func (r *reading) checkRestore() {
	w := r.app.w
	for _, e := range w.ledger.keys {
		restored := w.ledger.count(e.Key, func(n *Node) bool { return n.everReplaced || n.hostile })
		if e.Prefix.Contains(r.app.Address) && restored > len(e.Roster)/2 {
			return
		}
	}
	w.fail(Durable, "a drain of %v was told of a restore, though no majority of its section has had one", r.app)
}

// checkComplete checks that a complete drain has brought all that had a receipt when it began, and is not acknowledged.
func (r *reading) checkComplete() {
	for i, owed := range r.owed {
		if s := r.app.incoming[i]; max(r.arrived[s], s.acked) < owed {
			r.app.w.fail(Durable, "a drain was complete without message %d of %v, which had a receipt", owed, s)
		}
	}
}

// take checks a letter that the client has verified against what was really sent.
func (r *reading) take(letter *clientcore.Signed) {
	a, w, number := r.app, r.app.w, letter.Position.Number
	s := w.sentAs(&letter.Message, a.Name)
	switch {
	case s == nil:
		return
	case s.to != a:
		w.fail(Genuine, "%v read a message of %v", a, s)
	case number <= r.arrived[s]:
		w.fail(Durable, "%v read message %d of %v twice", a, number, s)
	case number > s.read+1:
		w.fail(Durable, "%v read message %d of %v, but %d was never read", a, number, s, s.read+1)
	case number > s.read:
		s.read = number
		w.figures.Reads++
	}
	r.arrived[s] = number
	if r.letter != nil {
		r.letter(letter)
	}
	if number > s.acked && w.dice.chance(r.acknowledges) {
		for _, other := range a.incoming {
			if other.from == s.from { // it covers all that has come from the same sender
				other.acked = max(other.acked, r.arrived[other])
			}
		}
		a.input(clientcore.Ack{Identity: &r.identity, Stream: s.name, Position: letter.Position})
	}
}

// takeSalvaged is like take, for a letter that no section attests. It does not count as read.
func (r *reading) takeSalvaged(letter *clientcore.Arrived) {
	a, w, number := r.app, r.app.w, letter.Position.Number
	s := w.sentAs(&letter.Message, a.Name)
	switch {
	case s == nil:
		return
	case s.to != a || !r.salvage:
		w.fail(Genuine, "%v was given a message of %v that no section attests", a, s)
	case number <= max(r.arrived[s], r.salvaged[s]):
		w.fail(Durable, "%v salvaged message %d of %v, which it had had", a, number, s)
	case number > max(s.read, r.salvaged[s])+1:
		w.fail(Durable, "%v salvaged message %d of %v out of order", a, number, s)
	}
	r.salvaged[s], s.salvaged = number, max(s.salvaged, number)
	if w.dice.chance(r.acknowledges) { // which must release nothing
		a.input(clientcore.Ack{Identity: &r.identity, Stream: s.name, Position: letter.Position, Proof: letter.Proof})
	}
}

// drainAll has the application drain its mailbox, again and again until that is complete and has brought all that was sent to it.
func (a *App) drainAll(done func()) {
	r := &reading{}
	r.done = func(err error) {
		if _, refounded := errors.AsType[*clientcore.RefoundedError](err); refounded && a.w.ledger.refounded() {
			err = nil // A quorum has nothing more.
		}
		if err != nil || slices.ContainsFunc(a.incoming, func(s *Stream) bool { return s.Unread() > 0 }) {
			a.w.after(time.Second, func() { a.drainAll(done) })
			return
		}
		done()
	}
	a.startReading(r, true)
}
