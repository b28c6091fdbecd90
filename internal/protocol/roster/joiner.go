package roster

import (
	"encoding/binary"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/admission"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/handoff"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/recovery"
	"github.com/lanternet/lanternet/internal/protocol/term"
	"github.com/lanternet/lanternet/internal/protocol/trust"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// stepEvery is how often a node that is in no section finds out how things stand.
	// Load at most doubles it, since members forget a newcomer that stops asking.
	stepEvery = 2 * time.Second
	// maxAttempts is how often a section answers a newcomer without admitting it, before the newcomer draws another
	// address. That does not go by the clock, which may step: the place that it gives up may be granted yet.
	maxAttempts = 60
	// firstVisit is for how many steps a newcomer asks the first section how the network stands. It is a power of two.
	firstVisit = 4
)

// requestEvery spreads a newcomer's requests over the time that it may wait for a handover, and two minutes more.
func requestEvery(e *env.Env) time.Duration { return stepEvery + e.Net.Params.Batch/maxAttempts }

// Joiner takes a node that no section lists into one: it draws an address, and asks the members there.
// It draws no new address while the node has mail to hand off, or may still be listed at the old address.
type Joiner struct {
	env       *env.Env
	atlas     *atlas.Atlas
	trust     *trust.Trust
	applicant *admission.Applicant
	standing  *term.Standing
	disk      *recovery.Disk
	giver     *handoff.Giver

	timer     env.Timer
	scouting  *address.Address // where an anchor is about to move
	visited   *address.Prefix  // the last section in which the anchors said that it has a seat
	attempts  int              // for the present address
	requested time.Time        // when it last asked to join, until it knows what came of that
	drawn     time.Time        // when it last drew an address, perhaps while it had a seat elsewhere
	recalled  time.Time        // when a section last recalled it from a seat in another
	// unlisted confirms the key that does not list the node at an address at which it has been listed.
	unlisted confirmation
}

// NewJoiner returns a joiner that is stopped. The applicant holds the node's ticket.
func NewJoiner(p term.Parts, applicant *admission.Applicant, disk *recovery.Disk, giver *handoff.Giver) *Joiner {
	return &Joiner{
		env: p.Env, atlas: p.Atlas, trust: p.Trust, applicant: applicant, standing: p.Standing,
		disk: disk, giver: giver, drawn: p.Standing.Drawn,
	}
}

// Start sets the node on its way, unless it is on its way already, or leaving.
func (j *Joiner) Start() {
	if !j.timer.Running() && !j.standing.Leaving {
		j.attempts = 0
		j.Hurry()
	}
}

// Hurry takes the next step at once.
func (j *Joiner) Hurry() { j.env.Set(&j.timer, 0, j.step) }

func (j *Joiner) stop() {
	j.env.Stop(&j.timer)
	j.scouting = nil
}

// Admitted notes that a section lists the node.
func (j *Joiner) Admitted() {
	j.stop()
	j.useAddress()
	j.requested = time.Time{}
}

// Scouting reports whether the node is an anchor that is about to move.
func (j *Joiner) Scouting() bool { return j.scouting != nil }

// step asks for the latest key at the node's address, and then makes an attempt.
func (j *Joiner) step() {
	j.env.Set(&j.timer, j.env.Jitter(min(stepEvery+j.env.LoadSlack(), 2*stepEvery)), j.step)
	if j.scouting != nil {
		j.scout(j.scouting)
	}
	j.seekSeat()
	j.wander()
	j.trust.Poll(j.atlas.Home(), j.attempt)
}

// attempt asks to join, or first draws an address, if nothing stands in the way.
func (j *Joiner) attempt() {
	s, own := j.standing, j.atlas.Own()
	if s.Listed() || j.scouting != nil || s.Leaving {
		return
	}
	if !j.atlas.Live(own.Key) || j.env.Net.Latest().Excludes(wire.Version) {
		return
	}
	if owing := j.giver.Offer(); owing {
		return
	}
	if j.beingRecalled() {
		return // it was released for the section that recalls it, whose next probe will take it there
	}
	if resuming := j.resumeSeat(own); resuming {
		return
	}
	place, held, entitled := j.applicant.Entry()
	if !entitled || (s.Placed && own.Census == nil) {
		return // without the census, it may well be listed
	}
	if doubtful := s.Placed && !s.Unused && !j.disk.Verified(); doubtful && !j.unlisted.holds(own.Trusted) {
		j.env.SendAll(own.Members, j.trust.NewHello(true)) // a later key may list it
		return
	}
	if !s.Unused || !place.Contains(s.Address) || j.attempts >= maxAttempts {
		j.draw(place)
		return
	}
	if j.env.Now.Sub(j.requested) < requestEvery(j.env)-stepEvery {
		return
	}
	j.attempts, j.requested = j.attempts+1, j.env.Now
	// It is a promise: after a crash the node must come back for this address, and not for another.
	j.env.PromiseAll(own.Members, s.JoinRequest(held, quorum.Hash{}))
	hello := j.trust.NewHello(false)
	hello.Stamp = j.env.Now.UnixMicro()
	j.env.PromiseAll(own.Members, hello) // in the same frame
}

// Hello counts a member's word that the key which does not list the node is its section's latest.
func (j *Joiner) Hello(from quorum.PublicKey, hello *peer.Hello) {
	if !j.timer.Running() || !j.standing.Placed {
		return
	}
	if confirmed := j.unlisted.note(j.atlas.Own().Trusted, from, hello); confirmed && !j.standing.Unused {
		j.Hurry()
	}
}

// unvisitedSeat returns the section in which the anchors say that a node without a place has a seat.
// That section's probes would recall the node, but miss it if it has a new endpoint.
func (j *Joiner) unvisitedSeat() (address.Prefix, bool) {
	if j.standing.Placed || j.atlas.Anchor() {
		return address.Prefix{}, false
	}
	section, named := j.applicant.Section()
	return section, named && (j.visited == nil || *j.visited != section)
}

// seekSeat visits that section, since a newcomer can check no key of a section elsewhere.
func (j *Joiner) seekSeat() {
	if section, ok := j.unvisitedSeat(); ok {
		j.visited, j.attempts = &section, 0
		j.atlas.Move(section.First(), chain.Home)
	}
}

// resumeSeat takes the seat that a visit has found. It reports whether it has, or a visit is still to come.
func (j *Joiner) resumeSeat(own *atlas.Section) bool {
	if j.visited != nil && !j.standing.Placed && own.Roster.Has(j.env.Self.Key) {
		j.env.Log.Info("has found the seat of which the anchors told it", "key", own.Ref)
		j.returnTo(own.Prefix)
		return true
	}
	_, unvisited := j.unvisitedSeat()
	return unvisited
}

// wander has a node that has no place visit another section, if the last has shown it no live key and so may have
// stopped. The node waits twice as long each time, since it may only be slow to fetch the chain.
// An anchor stays, since its operator may be making a checkpoint for it.
func (j *Joiner) wander() {
	if j.standing.Placed || j.atlas.Anchor() || j.atlas.Live(j.atlas.Own().Key) {
		return
	}
	j.attempts++
	if j.attempts >= firstVisit && j.attempts&(j.attempts-1) == 0 {
		j.atlas.Move(j.randomAddress(), chain.Home)
	}
}

// visitLive has an anchor without a place visit the section of a live key, if it has no live key where it is.
// A checkpoint may be older than its section's latest key, and later links count only in a section that is followed.
func (j *Joiner) visitLive(key chain.Trusted) {
	adrift := !j.standing.Placed && j.atlas.Anchor() && !j.atlas.Live(j.atlas.Own().Key)
	if adrift && j.atlas.Live(key.Key) {
		j.atlas.Move(key.Prefix.First(), chain.Home)
	}
}

func (j *Joiner) randomAddress() (a address.Address) {
	for i := 0; i < len(a); i += 8 {
		binary.BigEndian.PutUint64(a[i:], j.env.Rand.Uint64())
	}
	return a
}

// useAddress notes that the node is listed. If it is evicted, or leaves and comes back, it draws another address.
func (j *Joiner) useAddress() {
	if j.standing.Unused {
		j.standing.Unused = false
		j.standing.Save()
	}
}

// mayBeAdmitted reports whether the node has yet to learn what came of a request to join.
func (j *Joiner) mayBeAdmitted() bool { return !j.requested.IsZero() }

// assumeRequest has a restarted node that is not listed act as if it had asked to join at its start.
// It may have been listed at its address, or have asked, and have forgotten that.
func (j *Joiner) assumeRequest() {
	outside := j.standing.Placed && !j.atlas.Settled()
	if outside && !j.disk.Fresh() && j.requested.IsZero() {
		j.requested = j.disk.Started()
	}
}

// withdraw makes sure that a leaver is not listed, and that nothing came of its last request.
// If the leaver went at once it might be admitted after all, and a section would seat a node that is dead.
func (j *Joiner) withdraw() {
	if j.env.Now.Sub(j.requested) <= candidateFor(j.env) {
		return
	}
	j.trust.Poll(j.standing.Address, func() {
		if j.atlas.Own().Census != nil {
			j.requested = time.Time{}
		}
	})
}

// draw chooses an address under the prefix that the node is entitled to.
func (j *Joiner) draw(under address.Prefix) {
	place := under.Fill(j.randomAddress())
	j.drawn = j.env.Now
	j.env.Log.Info("has an address", "address", place.Prefix(16))
	if j.standing.Placed && j.atlas.Anchor() {
		j.scouting, j.attempts = &place, 0
		j.Hurry()
	} else {
		j.move(place)
	}
}

// scout moves an anchor to its new address, once it holds a fresh key there. Until then the anchor follows its old
// section, where a trail can start. Any other node can move first and ask for a checkpoint,
// but a checkpoint may need this anchor's signature.
func (j *Joiner) scout(place *address.Address) {
	j.attempts++
	if j.attempts >= maxAttempts {
		j.scouting = nil // that section may have stopped
		return
	}
	j.trust.Poll(*place, func() {
		if j.scouting == place && !j.standing.Leaving && !j.atlas.Overdue(j.atlas.Head(*place).Key) {
			j.move(*place)
		}
	})
}

// move gives the node a new address.
func (j *Joiner) move(place address.Address) {
	s := j.standing
	s.Roamed = s.Roamed || s.Placed && !s.Unused
	s.Placed, s.Address, s.Unused, s.Drawn = true, place, true, j.env.Now
	j.scouting, j.attempts = nil, 0
	j.disk.NoteNewAddress()
	s.Save()
	j.atlas.Move(place, chain.Neighbourhood)
	j.Hurry()
}

// returnTo moves the node to a section in which it has a seat that its disk has lost.
func (j *Joiner) returnTo(section address.Prefix) {
	j.move(section.First()) // the census has the rest of its address
	j.disk.NoteRollback()
	j.standing.Drawn = time.Time{} // so that the section which it has just left does not recall it in its turn
	j.useAddress()
}

// noteRecall keeps the node from seeking a new place for a silence.
func (j *Joiner) noteRecall() { j.recalled = j.env.Now }

func (j *Joiner) beingRecalled() bool {
	return j.env.Now.Sub(j.recalled).Abs() < j.env.Net.Params.Silence
}
