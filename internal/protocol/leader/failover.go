package leader

import (
	"time"

	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// A power cut breaks no connection. So a member whose leader is late, and has fallen silent, probes it. If that makes
// the leader suspected, the member takes its work back, and has the others probe too. Suspicion is no demotion: a leader
// that was only slow leads again as soon as it confirms.

// A proposal of bulkBytes to every member can fill a leader's line for longer than a probe may take. The section is
// taken to carry more of those for bulkFor.
const bulkBytes, bulkFor = 128 << 10, 10 * time.Second

// Failover moves a node's mail from a leader that has fallen silent, or that is leaving.
type Failover struct {
	env     *env.Env
	leaders *Leaders

	timer    env.Timer // until the leader must have confirmed
	warned   time.Time // when a member last said that the leader is silent
	bulkEnds time.Time
	silent   []quorum.PublicKey
	retired  bool // the node is leaving, and has no score
}

// Overdue is how long a member waits for its leader's answer before it calls CheckIfQuiet.
func (f *Failover) Overdue() time.Duration { return f.env.Timeout() * 2 / 5 }

// CheckIfQuiet probes a leader, and acts as soon as that is suspected. It does nothing if the leader has just been
// heard at work, or if full machines or a full line may explain the silence.
func (f *Failover) CheckIfQuiet(leader quorum.PublicKey) {
	now := f.env.Now
	if f.env.Loaded() || now.Before(f.bulkEnds) || f.leaders.WorkedSince(leader, now.Add(-f.Overdue()/2)) {
		return
	}
	f.leaders.Check(leader)
	if wait := f.leaders.Awaits(leader); wait > 0 {
		f.env.Set(&f.timer, wait, func() { f.conclude(leader) })
	}
}

// noteProposal notes the size of a member's proposal.
func (f *Failover) noteProposal(bytes int) {
	if bytes >= bulkBytes {
		f.bulkEnds = f.env.Now.Add(bulkFor)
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
