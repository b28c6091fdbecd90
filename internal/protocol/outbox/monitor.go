package outbox

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// leaderMonitor tells package leader how the section's leader has dealt with the mail that it was given.
type leaderMonitor struct{ view }

// await sets a send's timer for its leader's answer. Once the answer to a small send is overdue, the leader is checked,
// and the request may be shared. On full machines only the latter is worth a wake-up.
func (lm *leaderMonitor) await(s *send, wait time.Duration, shares bool, expired func()) {
	if !s.plain || lm.Env.Loaded() && !shares {
		lm.Env.Set(&s.timer, wait, expired)
		return
	}
	overdue := lm.Leaders.Failover.Overdue()
	lm.Env.Set(&s.timer, overdue, func() {
		if shares {
			lm.shareRequest(s)
		}
		lm.Leaders.Failover.CheckIfQuiet(s.leader)
		lm.Env.Set(&s.timer, wait-overdue, func() {
			lm.Leaders.Failover.CheckIfQuiet(s.leader)
			expired()
		})
	})
}

// blame passes over a leader whose send this node has had to serve, if that was ignored or had no turn.
// That the leader was late is only a fault, since a client can bring it about for a moment.
func (lm *leaderMonitor) blame(s *send) {
	served := lm.Leaders.ServedSince(s.leader, s.passed)
	ignored := !s.deferred && !served && lm.Env.Peak() <= load.Calm && !lm.Book.Throttle.Imposed()
	if s.takenOver && s.leader != (quorum.PublicKey{}) {
		if ignored || s.starved {
			lm.Leaders.Failed(s.leader)
			lm.Rounds.LeaderFailed()
		} else if s.delay != peer.Blocked && s.plain && !lm.Env.Loaded() && lm.Untroubled(s.passed) {
			lm.Leaders.Faulted(s.leader, s.passed)
		}
	}
}

// timeAcceptance judges the leader by a send that it has had accepted, if nothing else can have held that up.
func (lm *leaderMonitor) timeAcceptance(s *send) {
	if s.plain && s.state == forwarded && !s.deferred && !lm.Env.Loaded() && lm.Untroubled(s.passed) {
		lm.Leaders.Accepted(s.leader, s.passed)
	}
}

// shareRequest gives the other members a send that a leader under suspicion is slow to take. Clients may call only
// a few of them, and the rest take nobody's word. So, as in PBFT, each passes it to the leader, and sees for itself.
func (lm *leaderMonitor) shareRequest(s *send) {
	if lm.Env.Loaded() || s.delay == peer.Blocked || !lm.Untroubled(s.passed) || !lm.Leaders.Tries(lm.Env.Self.Key) {
		return
	}
	others := slices.DeleteFunc(slices.Clone(lm.Atlas.Own().Members), func(node chain.Node) bool { return node.Key == s.leader })
	lm.Env.SendAll(others, &peer.Forward{Messages: s.messages, Host: s.address, Knows: lm.Atlas.Head(s.delivery.stream.Recipient).Ref, Purpose: peer.Trial})
}

// timeShared judges the leader by a shared request that has its receipt, since the member that shared it serves it
// before this one would.
func (lm *leaderMonitor) timeShared(s *send) {
	left := s.testsLeader && s.plain && s.state < accepted && s.leader != quorum.PublicKey{} && s.delay != peer.Blocked
	if left && !lm.Env.Loaded() && lm.Untroubled(s.passed) && lm.Leaders.Late(s.leader, s.passed) {
		lm.Leaders.Faulted(s.leader, s.passed)
	}
}

// noteCarrier judges a leader by some mail for another section that has had its receipt, through that leader or without
// it.
func (lm *leaderMonitor) noteCarrier(leader quorum.PublicKey, d *pendingDelivery, given time.Time, byLeader bool) {
	destination := lm.destination(d)
	if leader == (quorum.PublicKey{}) || destination == lm.Atlas.Own().Prefix {
		return
	}
	// What has taken longer than any wait for a leader has met an outage.
	if byLeader || lm.Env.Now.Sub(given) < leaderTimeout && !lm.Env.Loaded() && lm.Untroubled(given) {
		lm.Leaders.Carried(leader, given, destination, byLeader)
	}
}
