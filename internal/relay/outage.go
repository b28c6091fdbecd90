package relay

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/atlas"
)

// A section is gone round once so many of its members in a row have failed.
const cutOffAfter = 3

// bypass returns the first of some sections that can be reached, unless a packet is for one that cannot.
func (p *peers) bypass(closer []*atlas.Section, to address.Address) *atlas.Section {
	if closer[0].Prefix.Contains(to) {
		return closer[0]
	}
	return closer[max(0, slices.IndexFunc(closer, func(s *atlas.Section) bool {
		_, since := p.failures(s)
		return len(since) < cutOffAfter
	}))]
}

// acquit forgets an outage that is over. More than a third of a section failed, so it was not their
// fault, and to go on avoiding them would scatter the backlog over strangers, for a handshake and a round each.
func (p *peers) acquit(s *atlas.Section) {
	before, _ := p.failures(s)
	if len(before) < s.Roster.Witnesses() {
		return
	}
	for _, r := range before {
		r.failed, r.mute, r.lostAt, r.owing, r.strikes = time.Time{}, time.Time{}, time.Time{}, time.Time{}, 0
	}
}

// failures returns the members that have lately failed and given no sign of life since, divided by whether any
// other member has. The silent answer pings, so they do not make a section seem cut off.
func (p *peers) failures(s *atlas.Section) (before, since []*record) {
	lately := p.env.Now.Add(-muteFor)
	if p.failed.Before(lately) {
		return nil, nil
	}
	var alive time.Time
	var failed []*record
	for i := range s.Members {
		if r, ok := p.records[s.Members[i].Key]; ok {
			if r.alive.After(alive) {
				alive = r.alive
			}
			if r.failed.After(lately) && r.failed.After(r.alive) {
				failed = append(failed, r)
			}
		}
	}
	for _, r := range failed {
		if r.failed.Before(alive) {
			before = append(before, r)
		} else {
			since = append(since, r)
		}
	}
	return before, since
}
