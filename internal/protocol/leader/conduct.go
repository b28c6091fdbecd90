package leader

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A score is only its member's word, so the lead is kept by conduct. A leader is at fault when a member has had to
// do its work. One fault proves nothing, since a burst, an outage or another section may be the cause. So faults
// count only one after another, as losses do in TCP, and those in which another section has a part count only if
// most sections fare as badly.
//
// A member that passes a leader over says so. Once over a third have, one of them is honest, and all follow. If the
// next leader fails too, the scores have been shown to be worthless, and the lead goes by lot for as long as any
// demotion can last.

const (
	// A leader is passed over at its maxFaults-th fault, unless it has gone without one for faultsFor.
	maxFaults = 3
	faultsFor = time.Minute
	// A fault counts only if the work was given so many timeouts after the last was found.
	faultGap = 2
	// A leader that has done its work for a section within soundFor is not to blame for what else happens to that
	// section's mail.
	soundFor = 10 * time.Second
	// So many of the sections whose mail it records are remembered. A proposal can name any.
	maxSources = 64
	// A slow acceptance is a fault once there have been slowLead more of them than of prompt ones.
	slowLead = 2
	// A leader resigns once it alone has been short of CPU for so long.
	resignAfter = 3 * time.Second
	// A member's word that it has passed a leader over counts for this long, and only once.
	accusedFor = 2 * time.Minute
)

// conduct is how a member has served this node as its leader.
type conduct struct {
	faults   int
	faulted  time.Time
	slow     int       // by how many its slow acceptances lead the prompt ones
	recorded time.Time // when it last proposed mail for an inbox
	// How it has done with the mail for other sections, and with theirs.
	outward, inward dealings
	tried           time.Time // when it last had the members try their leader
	accusers        map[quorum.PublicKey]time.Time
}

// dealings says for each far section when a leader last did its work, and when this node last had to.
type dealings map[address.Prefix]dealing

type dealing struct{ done, undone time.Time }

// note enters one piece of work, and reports whether it was left undone, as it has been for several sections and
// for most.
func (d *dealings) note(now time.Time, far address.Prefix, done bool) bool {
	if *d == nil {
		*d = dealings{}
	}
	if done {
		(*d)[far] = dealing{done: now}
		return false
	}
	(*d)[far] = dealing{(*d)[far].done, now}
	d.shed(now)
	neglected := 0
	for _, x := range *d {
		if !x.undone.IsZero() && now.Sub(x.done) > soundFor {
			neglected++
		}
	}
	return neglected > 1 && 2*neglected > len(*d)
}

func (d dealings) shed(now time.Time) {
	maps.DeleteFunc(d, func(_ address.Prefix, x dealing) bool {
		return now.Sub(x.done) > faultsFor && now.Sub(x.undone) > faultsFor
	})
}

// Faulted notes that this node has had to do some work that it gave to a leader at some time.
func (l *Leaders) Faulted(leader quorum.PublicKey, given time.Time) {
	h := l.record(leader)
	if given.Sub(h.faulted) < faultGap*l.env.Timeout() {
		return
	}
	if l.env.Now.Sub(h.faulted) > faultsFor {
		h.faults = 0
	}
	h.faults, h.faulted = h.faults+1, l.env.Now
	l.judge(leader)
}

// judge passes over a leader that has had too many faults. Other members' word counts as one at most.
func (l *Leaders) judge(leader quorum.PublicKey) {
	if h := l.record(leader); l.AtFault(leader) && h.faults+min(len(h.accusers), 1) >= maxFaults {
		h.faults = 0
		l.Failed(leader)
	}
}

// AtFault reports whether a leader has lately been at fault.
func (l *Leaders) AtFault(leader quorum.PublicKey) bool {
	h := l.record(leader)
	return h.faults > 0 && l.env.Now.Sub(h.faulted) <= faultsFor
}

// Tries reports whether a member may have the others try their leader with another call, and if so counts that.
// Faults come no faster.
func (l *Leaders) Tries(member quorum.PublicKey) bool {
	h := l.record(member)
	if l.env.Now.Sub(h.tried) < faultGap*l.env.Timeout() {
		return false
	}
	h.tried = l.env.Now
	return true
}

// Late reports whether a leader has had longer than it needs to have a small call accepted: the way there, a
// batch's wait and a round.
func (l *Leaders) Late(leader quorum.PublicKey, given time.Time) bool {
	over := l.env.Now.Sub(given) - l.Trip(leader) - l.env.Timeout()/2
	if over <= 0 {
		return false
	}
	_, toMost := l.Reach()
	return over > toMost
}

// Accepted notes that a leader has had such a call accepted.
func (l *Leaders) Accepted(leader quorum.PublicKey, given time.Time) {
	if h := l.record(leader); !l.Late(leader, given) {
		h.slow = max(h.slow-1, 0)
	} else if h.slow = min(h.slow+1, slowLead); h.slow == slowLead {
		l.Faulted(leader, given)
	}
}

// Carried notes whether a leader has got a call its receipt from another section, or this node has had to.
func (l *Leaders) Carried(leader quorum.PublicKey, given time.Time, destination address.Prefix, done bool) {
	if l.record(leader).outward.note(l.env.Now, destination, done) {
		l.Faulted(leader, given)
	}
}

// Unrecorded notes that this node has had to record an offer that it passed to a leader. The source
// may have ignored the leader's greeting, so that counts only if the leader has recorded nothing else meanwhile.
func (l *Leaders) Unrecorded(leader quorum.PublicKey, given time.Time, source address.Prefix) {
	if h := l.record(leader); h.recorded.Before(given) && h.inward.note(l.env.Now, source, false) {
		l.Faulted(leader, given)
	}
}

// proposed notes the sections whose mail a member records. Otherwise those that complain would be the only ones
// that count.
func (c *conduct) proposed(now time.Time, m *peer.Propose) {
	for i := range m.Items {
		a := m.Items[i].Attestation
		if m.Reader || m.Items[i].Box != mail.Inbox || a == nil || a.Key.Prefix.Overlaps(m.Key.Prefix) {
			continue
		}
		c.recorded = now
		if _, known := c.inward[a.Key.Prefix]; known || len(c.inward) < maxSources {
			c.inward.note(now, a.Key.Prefix, true)
		}
	}
}

// Failed passes over a leader that left undone what this node could then do itself, and tells the other members.
func (l *Leaders) Failed(node quorum.PublicKey) {
	if l.demote(node) {
		l.env.SendAll(l.atlas.Own().Members, &peer.Barred{Leader: node})
	}
}

// Resign has a leader do so whose machine has no CPU to spare, if its voters' have. Members that are loaded
// themselves cannot tell that from a section that is full. On a shared machine the next would fare no better, so
// nobody resigns while a demotion is in force.
func (l *Leaders) Resign() {
	switch now := l.env.Now; {
	case !l.env.Gauge.Starved(now) || now.Before(l.demotionsEnd):
		l.starved = time.Time{}
	case l.starved.IsZero():
		l.starved = now
	case now.Sub(l.starved) >= resignAfter && l.env.Gauge.VotersKeepUp(l.starved) && l.Leads():
		l.Failed(l.env.Self.Key)
	}
}

// Barred takes a member's word that it has passed a leader over. That leader may be this node, which then gives way
// too.
func (l *Leaders) Barred(from quorum.PublicKey, m *peer.Barred) {
	roster := l.atlas.Own().Roster
	if !roster.Has(from) || !roster.Has(m.Leader) {
		return
	}
	if m.Silent {
		l.Failover.heedWarning(m.Leader)
		return
	}
	h := l.record(m.Leader)
	if h.accusers == nil {
		h.accusers = map[quorum.PublicKey]time.Time{}
	}
	h.accusers[from] = l.env.Now
	maps.DeleteFunc(h.accusers, func(member quorum.PublicKey, at time.Time) bool {
		return !roster.Has(member) || l.env.Now.Sub(at) > accusedFor
	})
	if l.judge(m.Leader); len(h.accusers) >= roster.Witnesses() || from == m.Leader && from == l.Leader().Key {
		h.accusers = nil
		l.demote(m.Leader)
	}
}

// demote passes over a member, unless it is already. All such are passed over for longer each time, or a third of
// the members could take turns at failing.
func (l *Leaders) demote(node quorum.PublicKey) bool {
	now, h := l.env.Now, l.record(node)
	if now.Before(h.demoted) {
		return false
	}
	if now.Sub(l.demotionsEnd) > firstDemotion<<maxStrikes {
		l.strikes = 0
	}
	if l.byLot = now.Before(l.demotionsEnd); l.byLot {
		l.strikes = maxStrikes
	}
	l.demotionsEnd, l.strikes = now.Add(firstDemotion<<l.strikes), min(l.strikes+1, maxStrikes)
	for _, other := range l.peers {
		if other == h || now.Before(other.demoted) {
			other.demoted = l.demotionsEnd
		}
	}
	// If nobody is left, the leaders were not the cause. One of them is still better than all.
	if !slices.ContainsFunc(l.candidates(), func(node chain.Node) bool { return !l.Suspected(node.Key) }) {
		for _, other := range l.peers {
			other.demoted = time.Time{}
		}
	}
	l.env.Counters.LeadersPassedOver++
	l.wake()
	return true
}

// drawn orders members by a lot that the section's key draws, and so that none of them can choose.
func (l *Leaders) drawn(a, b chain.Node) int {
	id := l.atlas.Own().Ref.ID
	lot := func(key quorum.PublicKey) uint64 {
		return (binary.BigEndian.Uint64(key[:]) | 1) * (binary.BigEndian.Uint64(id[:]) | 1)
	}
	return cmp.Compare(lot(a.Key), lot(b.Key))
}
