package outage

import (
	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/peer"
)

// A destination beyond a dark section may have a way round, which a hostile leader would not take. So a member sends
// one narrow probe that way, and an answer ends its excuse for that destination. Any relay can answer, since a lie
// costs only a turn.
//
// The member probes as it draws its nonce. A certificate may come after the healing, when every probe would be answered.

// maxDetours are tried at a time.
const maxDetours = 8

// excuse is for one turn.
type excuse struct {
	expected map[cut]bool // which had been reported when its nonce was drawn
	cuts     map[cut]bool // which have been certified since
	detours  map[address.Prefix]*detour
}

// detour is the latest probe for one destination.
type detour struct {
	round    cut
	answered bool
}

func newExcuse(reported map[cut]report) *excuse {
	e := &excuse{expected: map[cut]bool{}, cuts: map[cut]bool{}, detours: map[address.Prefix]*detour{}}
	for c, r := range reported {
		e.expected[c] = !r.ended
	}
	return e
}

// tryDetours probes round some cuts, for the destinations of accepted mail. Once a cut is certified, it probes only
// where the leader's reports have misled it.
func (a *Auditor) tryDetours(e *excuse, cuts map[cut]bool) {
	if len(cuts) == 0 || a.Env.Gauge.Strained(a.Env.Now) {
		return // There an outage leaves no CPU for the connections that these take.
	}
	tried, certified := 0, len(e.cuts) > 0
	for _, to := range a.mail.Accepted() {
		c, behind := a.firstCut(to, func(c cut) bool { return cuts[c] })
		section := a.Atlas.Head(to).Prefix
		last := e.detours[section]
		switch {
		case !behind, c.to.Contains(to), tried == maxDetours:
		case last == nil && certified && e.expected[c]:
		case last == nil, last.round != c && !last.answered:
			d := &detour{round: c}
			e.detours[section] = d
			tried++
			a.Relay.SendRound(to, &peer.Probe{}, c.from, c.to, func(*peer.Answer) {
				if d.answered = true; e == a.excused {
					a.mail.WayRound()
				}
			})
		}
	}
}

// covers reports whether an excuse is good for an address.
func (a *Auditor) covers(e *excuse, to address.Address) bool {
	for section, d := range e.detours {
		if d.answered && section.Contains(to) {
			return false
		}
	}
	_, covered := a.firstCut(to, func(c cut) bool { return e.cuts[c] })
	return covered
}
