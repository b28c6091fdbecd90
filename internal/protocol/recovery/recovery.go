// Package recovery decides when a node that has restarted may sign and vote again.
//
// A disk that has been rolled back looks like any other. So a restarted node is recovering until each of these
// has ended, and tells those who copy from it which have not:
//
//	CatchUp    it holds all that a quorum may have signed
//	VoteCheck  it cannot have sealed its key, or voted on the successor
//	KeyCheck   its key is the section's latest, and the section has not been restored
//
// Counters may prove at any time that the disk was rolled back. The node then signs no more mail under any key that it
// may have signed under, and Rollback has the section make a new key. Renewals grants the other members that.
//
// The invariant: rolled-back disks and hostile members together are at most a minority, and then no node
// contradicts what it has signed. Only the operator can shorten a wait, since no delay proves a member dead.
package recovery

import (
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/health"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/repair"
	"github.com/lanternet/lanternet/internal/protocol/restore"
	"github.com/lanternet/lanternet/internal/protocol/term"
	"github.com/lanternet/lanternet/internal/protocol/trust"
	"github.com/lanternet/lanternet/quorum"
)

// StrandedAfter is how long a restarted member waits for a quorum before it tells its operator, and sets about serving
// readers without one.
const StrandedAfter = 10 * time.Second

// Recovery is the stages of one node's recovery.
type Recovery struct {
	Disk      *Disk
	Counters  *Counters
	Deposits  *Deposits
	CatchUp   *CatchUp
	VoteCheck *VoteCheck
	KeyCheck  *KeyCheck
	Rollback  *Rollback
	Renewals  *Renewals
	Restores  *restore.Record

	env        *env.Env
	atlas      *atlas.Atlas
	forks      *trust.Forks
	standing   *term.Standing
	term       *term.Term
	attainment attainment
}

// New starts a node's recovery. Attained is the generation that was kept outside the store, or nil.
func New(p term.Parts, disk *Disk, counters *Counters, detector *health.Detector, attained *uint64) *Recovery {
	(&founderCall{env: p.Env, atlas: p.Atlas, trust: p.Trust}).start()
	if disk.fresh {
		counters.gaps.noteChecked()
	}
	restores := restore.Open(p.Env, p.Atlas)
	deposits := &Deposits{env: p.Env, atlas: p.Atlas, counters: counters, restores: restores}
	catchUp := &CatchUp{env: p.Env, repair: p.Repair, term: p.Term, disk: disk}
	return &Recovery{
		Disk: disk, Counters: counters, Deposits: deposits, Restores: restores,
		CatchUp:   catchUp,
		VoteCheck: &VoteCheck{env: p.Env, atlas: p.Atlas, repair: p.Repair, term: p.Term, disk: disk, health: detector},
		KeyCheck:  &KeyCheck{Parts: p, disk: disk, deposits: deposits, catchUp: catchUp, passed: disk.fresh},
		Rollback: &Rollback{
			env: p.Env, repair: p.Repair, standing: p.Standing, term: p.Term,
			disk: disk, counters: counters, health: detector,
		},
		Renewals: &Renewals{env: p.Env, term: p.Term, peers: term.PerPeer[granted]{}},

		env: p.Env, atlas: p.Atlas, forks: p.Trust.Forks, standing: p.Standing, term: p.Term,
		attainment: attainment{minSeats: p.Env.Net.Params.MinSeats, generation: attained},
	}
}

// Begin drops what belonged to the last term.
func (r *Recovery) Begin() {
	r.Disk.begin()
	r.CatchUp.begin()
	r.VoteCheck.begin()
	r.Rollback.begin()
	r.Renewals.begin()
}

// Follow takes the peers of a new census.
func (r *Recovery) Follow(peers []chain.Node) {
	r.Counters.Follow(peers)
	r.Deposits.prune()
	r.Restores.Tell()
	r.Renewals.peers.Follow(peers)
}

// Start begins to catch up, at a node that holds its key's root and is not Current.
func (r *Recovery) Start() {
	decided := func() bool {
		_, decided := r.term.Votes().Decision()
		return decided
	}
	if !r.Disk.fresh && r.attainment.outgrown(r.term, decided) {
		r.env.Log.Warn("this node's store is from when it was alone or among few under an earlier key, " +
			"so it waits for its network; if that does not find it, give it --seed")
		r.Disk.NoteRollback()
		r.standing.Save()
	}
	r.KeyCheck.prepare()
	r.CatchUp.start(r.KeyCheck.clears)
}

// CaughtUp is for a node that is about to activate. If a quorum may have decided on the key's successor, the node may
// have signed under the successor too. It then does not become Current, and will have to catch up again.
func (r *Recovery) CaughtUp() {
	d, decided := r.Disk, func(c peer.Condition) bool { return c.Decided }
	d.current = d.current || d.fresh || !r.CatchUp.quorumMayHide(r.CatchUp.survey, r.Condition(), decided)

	r.KeyCheck.caughtUp(r.CatchUp.vouchers(r.CatchUp.survey))
}

// CheckVotes starts the VoteCheck at a member that has just caught up after a restart.
func (r *Recovery) CheckVotes() {
	if r.CatchUp.Started() && !r.Disk.fresh && !r.standing.RolledBack {
		r.VoteCheck.start(r.CatchUp.survey)
	}
}

// RequestRenewal asks the members for a new key, if that can be made and would end the recovery.
// It reports whether it has asked.
func (r *Recovery) RequestRenewal() bool {
	unsure := r.VoteCheck.Pending() && r.term.Phase != term.Sealed
	if !unsure && !r.Rollback.renewable() {
		return false
	}
	r.Renewals.request()
	return true
}

// Sure reports whether the recovery is over.
func (r *Recovery) Sure() bool {
	intact := !r.standing.RolledBack && r.Disk.Verified()
	return intact && !r.VoteCheck.Pending() && r.KeyCheck.Passed()
}

// Attained returns the generation that is to be kept outside the store, or nil.
func (r *Recovery) Attained() *uint64 { return r.attainment.update(r.term, r.standing.RolledBack) }

// Condition is what the node says of itself to a node that copies from it.
func (r *Recovery) Condition() peer.Condition {
	t, s := r.term, r.standing
	c := peer.Condition{
		Unsure: !r.Disk.Verified() || r.VoteCheck.Pending(), Forgot: s.RolledBack, Doubt: r.KeyCheck.doubt(),
		Requested: s.Requested, Sealed: s.Frozen != nil,
	}
	// The operator's word is for one catching up, and not for all that the named members may sign later.
	// A node with a fresh disk has the word from an earlier start.
	if r.CatchUp.Started() && !r.Disk.fresh {
		c.Without = r.Disk.Waived()
	}
	if t.Member {
		votes := t.Votes()
		_, decided := votes.Decision()
		_, linked := r.atlas.Successor(t.Ref.ID)
		c.Round, _ = votes.Round()
		c.Decided = decided || linked || t.Link != nil
	}
	return c
}

// Prove adds to a member's answer what has made it say that it knows the key's successor.
func (r *Recovery) Prove(c *peer.Contents) {
	c.Link = r.term.Link
	if c.Link == nil {
		c.Link, _ = r.atlas.Successor(r.term.Ref.ID)
	}
	if c.Link == nil {
		c.Decision = r.term.Votes().Proof()
	}
}

// Proved reports whether an answer shows that a quorum has decided on the key's successor.
func (r *Recovery) Proved(c *peer.Contents) bool {
	t, net := r.term, r.env.Net
	if link := c.Link; link != nil {
		return link.Parent == t.Ref.ID && link.Kind != chain.Refound && link.Certified(net, t.Key) == nil
	}
	return t.AgreementConfig().Decides(c.Decision)
}

// Disown answers a survey for a seat of which the node's disk can know nothing, and reports whether it has.
// Members there that were rolled back need the word of all the others. A node that has strayed to another section
// has as little to tell them from there as it would have if it went back. So has a node on another branch of a fork.
func (r *Recovery) Disown(from quorum.PublicKey, compare *peer.Compare) bool {
	s := r.standing
	mayKnow := !s.Listed() || s.Roamed || compare.Key.Prefix.Contains(s.Address)
	if mayKnow && !r.forks.Excludes(from, compare.Key) {
		return false
	}
	away := peer.Condition{Unsure: true, Forgot: true, Away: true, Doubt: peer.KeyInDoubt}
	r.env.Send(chain.Contact{Key: from}, &peer.Contents{Session: compare.Session, Condition: away})
	return true
}

// heardIn returns those of some members that a survey has heard in some condition.
func heardIn(t *term.Term, s *repair.Survey, among quorum.Seats, is func(peer.Condition) bool) (seats quorum.Seats) {
	for seat := range among.All() {
		if c, heard := s.Heard(t.Roster[seat]); heard && is(c) {
			seats = seats.With(seat)
		}
	}
	return seats
}

func anyhow(peer.Condition) bool { return true }
