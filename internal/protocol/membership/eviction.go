package membership

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/quorum"
)

// One fault may kill a node of every section at the same moment, and the survivors cannot serve all those handovers
// at once. So dead nodes cause a handover only after a delay, which differs from key to key, and which shrinks with
// the section's margin. A handover that has another cause evicts them without that delay.

// EvictionWindow returns the longest delay for a roster of which so many members cannot sign:
//
//	4 × silence × (spare − 1 − lost)
//
// Spare is how many members may be silent while the others restart, which is about half of the seats beyond a quorum.
// The last of those is never spent on waiting. Dead reserves wait as long as one dead member does.
func EvictionWindow(roster quorum.Roster, lost int, silence time.Duration) time.Duration {
	return 4 * silence * time.Duration(max(0, roster.Spare()-1-max(lost, 1)))
}

// evictionsWait reports whether some nodes that are due for eviction are no reason for a handover yet.
// A node that answers, and is due all the same, has already had its time.
func (m *Membership) evictionsWait(silent []quorum.PublicKey) bool {
	t, silence := m.term, m.env.Net.Params.Silence
	lost := 0
	for _, member := range t.Roster {
		if m.unanswered(member) >= m.tickEvery() || m.idle(member) >= silence {
			lost++
		}
	}
	delay := EvictionWindow(t.Roster, lost, silence) / 256 * time.Duration(t.Ref.ID[1])
	return !slices.ContainsFunc(silent, func(node quorum.PublicKey) bool {
		dead := m.unanswered(node) - silence
		return dead < 0 || dead >= delay
	})
}
