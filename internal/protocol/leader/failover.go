package leader

import (
	"time"

	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/timer"
	"github.com/lanternet/lanternet/quorum"
)

// A power cut breaks no connection. So a member whose leader is late, and has fallen silent, probes it. If that makes
// the leader suspected, the member takes its work back, and has the others probe too. Suspicion is no demotion: a leader
// that was only slow leads again as soon as it confirms.

const (
	// A run of bulkBytes or more, to every member, can fill a slow line for bulkFor. Several add up, to slowFor.
	bulkBytes, bulkFor = 16 << 10, 3 * time.Second
	// A confirmation that is late, and comes all the same, shows that silence means little here. That holds for slowFor.
	slowFor = time.Minute
)

// Failover moves a node's mail from a leader that has fallen silent, or that is leaving.
type Failover struct {
	env     *env.Env
	leaders *Leaders

	timer   env.Timer // until the leader must have confirmed
	warned  time.Time // when a member last said that the leader is silent
	excused time.Time // until when silence may be a full line
	silent  []quorum.PublicKey
	retired bool // the node is leaving, and has no score
}

// Overdue is how long a member waits for its leader's answer before it calls CheckIfQuiet.
func (f *Failover) Overdue() time.Duration { return f.env.Timeout() * 2 / 5 }

// CheckIfQuiet probes a leader, and acts as soon as that is suspected. It does nothing if the leader has just been
// heard at work, or if full machines or a full line may explain the silence.
func (f *Failover) CheckIfQuiet(leader quorum.PublicKey) {
	now := f.env.Now
	if f.env.Loaded() || now.Before(f.excused) || f.leaders.WorkedSince(leader, now.Add(-f.Overdue()/2)) {
		return
	}
	f.leaders.Check(leader)
	if wait := f.leaders.Awaits(leader); wait > 0 {
		f.env.Set(&f.timer, wait, func() { f.conclude(leader) })
	}
}

// Stored notes the size of some new mail, which this member or another has had to send to the section.
func (f *Failover) Stored(bytes int64) {
	if bytes >= bulkBytes {
		now := f.env.Now
		f.excused = timer.Earlier(timer.Later(f.excused, now).Add(bulkFor), now.Add(slowFor))
	}
}

// noteConfirmation notes how long a member has taken to answer a probe.
func (f *Failover) noteConfirmation(took time.Duration) {
	if took > f.env.Timeout()/2 && took < longestBehind {
		f.excused = f.env.Now.Add(slowFor)
	}
}

func (f *Failover) conclude(leader quorum.PublicKey) {
	if !f.leaders.Suspected(leader) {
		return
	}
	f.silent = append(f.silent, leader)
	if f.env.Now.Sub(f.warned) > f.env.Timeout() {
		f.env.SendAll(f.leaders.atlas.Own().Members, &peer.Barred{Leader: leader, Silent: true})
	}
	f.leaders.wake()
}

// heedWarning takes a member's word that a leader is silent, which only makes this node look for itself.
func (f *Failover) heedWarning(leader quorum.PublicKey) {
	if leader != f.env.Self.Key && leader == f.leaders.Leader().Key {
		f.warned = f.env.Now
		f.CheckIfQuiet(leader)
	}
}

// TakeSilent returns the leaders that CheckIfQuiet has found silent since the last call.
func (f *Failover) TakeSilent() (leaders []quorum.PublicKey) {
	leaders, f.silent = f.silent, nil
	return leaders
}

// Retire gives up the lead for good, so that no mail is left with a node that is about to lose its seat.
func (f *Failover) Retire() {
	if !f.retired {
		f.retired, f.leaders.record(f.env.Self.Key).score = true, 0
		f.leaders.announce()
	}
}
