package outage

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/delivery"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// A member draws its nonce leadTimeouts before its turn. P4's sum has as long for that as for neglect.
	leadTimeouts = 5
	// After maxSkipped turns in a row a member takes one whatever it is shown. A relay may have dropped its detours.
	maxSkipped = 4
	// A cut that the leader has shown is remembered for reportedFor.
	reportedFor = 2 * announceEvery
)

// Auditor is a member's part. It decides which destinations the member may leave out of its turn.
//
// Invariant: a destination is left out only if its route was cut within leadTimeouts before the turn, and no probe
// that this member has sent round the cut for that turn has been answered.
type Auditor struct {
	view
	// submit gives a nonce to the node's own Prober.
	submit func(quorum.PublicKey, *peer.AskExcuse)
	mail   Mail

	reported map[cut]report // by the leader, perhaps with a certificate of long ago
	late     time.Time      // when the member was last given accepted mail
	draw     env.Timer
	turn     time.Time // the member's next

	// The nonce for that turn, or zero, and what has been shown since it was drawn.
	nonce peer.Nonce
	drawn time.Time
	fresh *excuse

	excused *excuse // for the present turn, or nil
	skipped int     // turns in a row that had any
	lapse   string  // why the present turn has none, for Unexcused
}

// report is when a cut was last shown, and whether the leader has since said that it has ended.
type report struct {
	at    time.Time
	ended bool
}

// Mail is the outbox, as the Auditor sees it.
type Mail interface {
	// Accepted returns the recipients of the accepted mail that the node holds, in the order of a turn.
	Accepted() []address.Address
	// WayRound follows the loss of an excuse for the present turn.
	WayRound()
}

// NewSource returns a node's two parts as a member of a source.
func NewSource(member *delivery.Member, mail Mail) (*Auditor, *Prober) {
	a := &Auditor{view: view{member}, mail: mail, reported: map[cut]report{}}
	p := &Prober{view: view{member}, auditor: a, cuts: map[cut]*known{}}
	a.submit = p.AskExcuse
	return a, p
}

// Plan says when the member's next turn is. A nonce stays if it is still recent enough then.
func (a *Auditor) Plan(turn time.Time) {
	if a.turn = turn; a.fresh == nil || turn.Sub(a.drawn) > leadTimeouts*a.Env.Timeout() {
		a.nonce, a.fresh = peer.Nonce{}, nil
	}
	a.Env.Stop(&a.draw)
	a.planDraw()
}

// Expect says when the member was last given accepted mail, which is late already. Its leader is probing for that, and
// a nonce that waited for the first certificate would miss the first few turns.
func (a *Auditor) Expect(accepted time.Time) {
	if accepted.After(a.late) {
		a.late = accepted
		a.planDraw()
	}
}

// planDraw sets the timer for the nonce, but only during what may be an outage.
func (a *Auditor) planDraw() {
	maps.DeleteFunc(a.reported, func(_ cut, r report) bool { return a.Env.Now.Sub(r.at) >= reportedFor })
	pending := a.draw.Running() || a.fresh != nil
	calm := len(a.reported) == 0 && a.Env.Now.Sub(a.late) >= leadTimeouts*a.Env.Timeout()
	if calm || pending || a.skipped == maxSkipped || !a.turn.After(a.Env.Now) {
		return
	}
	a.Env.Set(&a.draw, max(a.turn.Sub(a.Env.Now)-leadTimeouts*a.Env.Timeout(), 0), func() {
		a.nonce, a.drawn, a.fresh = a.drawNonce(), a.Env.Now, newExcuse(a.reported)
		a.tryDetours(a.fresh, a.fresh.expected)
		if leader := a.Leaders.Leader(); leader.Key == a.Env.Self.Key {
			a.submit(leader.Key, &peer.AskExcuse{Nonce: a.nonce})
		} else {
			a.Env.Send(leader, &peer.AskExcuse{Nonce: a.nonce})
		}
	})
}

// Darkness takes a certificate from the leader.
func (a *Auditor) Darkness(from quorum.PublicKey, m *peer.Darkness) {
	if from == a.Leaders.Leader().Key {
		a.verify(m, from, func() { a.take(m) })
	}
}

// take notes a certificate that has been verified.
func (a *Auditor) take(m *peer.Darkness) {
	news := false
	for _, c := range cutsOf(m) {
		if _, ok := a.reported[c]; !ok && len(a.reported) == maxCuts {
			continue
		}
		if a.reported[c] = (report{at: a.Env.Now}); a.fresh != nil && slices.Contains(m.Nonces, a.nonce) {
			news, a.fresh.cuts[c] = news || !a.fresh.cuts[c], true
		}
	}
	if news {
		a.tryDetours(a.fresh, a.fresh.cuts)
	}
	a.planDraw()
}

// Reopened takes the leader's word that a cut has ended. That only spares the probes round it, until it is certified again.
func (a *Auditor) Reopened(from quorum.PublicKey, m *peer.Reopened) {
	c := cut{m.From, m.To}
	if r, ok := a.reported[c]; ok && from == a.Leaders.Leader().Key {
		a.reported[c] = report{at: r.at, ended: true}
	}
}

// StartTurn uses up the nonce.
func (a *Auditor) StartTurn() {
	a.excused, a.fresh = a.fresh, nil
	switch {
	case a.skipped == maxSkipped:
		a.lapse = "turn: unexcused, after too many excused turns"
	case a.excused == nil:
		a.lapse = "turn: unexcused, cut reported but no nonce drawn"
	case len(a.excused.cuts) == 0:
		a.lapse = "turn: unexcused, nonce unanswered"
	default:
		a.lapse = "turn: unexcused, only other cuts certified"
	}
	if a.excused != nil && a.Env.Now.Sub(a.turn) > a.Env.Timeout() { // the node has been paused
		a.excused, a.lapse = nil, "turn: unexcused, nonce too old"
	}
	if a.skipped++; a.excused == nil || len(a.excused.cuts) == 0 {
		a.excused, a.skipped = nil, 0
	}
}

// Excused reports whether the member may leave an address out of its present turn.
func (a *Auditor) Excused(to address.Address) bool {
	return a.excused != nil && a.covers(a.excused, to)
}

// Unexcused names the event of taking up mail for an address in the present turn. It says why there was no excuse.
func (a *Auditor) Unexcused(to address.Address) string {
	switch {
	case a.Reported(to):
		return a.lapse
	case len(a.reported) > 0:
		return "turn: unexcused, no reported cut is on its route"
	}
	return "turn: unexcused, no cut reported"
}

// Reported reports whether the leader has lately shown a cut before an address. The certificate may be old, so nothing
// that P4 needs may go by this.
func (a *Auditor) Reported(to address.Address) bool {
	if len(a.reported) == 0 {
		return false
	}
	_, reported := a.firstCut(to, func(c cut) bool { return a.Env.Now.Sub(a.reported[c].at) < reportedFor })
	return reported
}
