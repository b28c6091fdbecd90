package leader

import (
	"time"

	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// An honest node checks a receipt before it sends one, and a certificate that is false under some key is so
// everywhere and for good. So a member that sends one is hostile, and might as well have been silent. It is no leader, helper or
// hop, and on a machine that is short of time the work that it asks for is not done. Its votes count, since the section may need them.

// forgerFor is as long as any demotion lasts. To be caught again then costs this node one more check.
const forgerFor = firstDemotion << maxStrikes

// Forged notes that a node has sent a certificate that is false, of a kind that it had to check. Nothing that it only relays is such.
func (l *Leaders) Forged(node quorum.PublicKey) {
	if node == l.env.Self.Key || l.sectionOf(node) == nil {
		return
	}
	if !l.forger(node) {
		l.env.Log.Warn("a member has sent a forged certificate, and is passed over", "member", node)
		l.wake()
	}
	l.record(node).forged = l.env.Now
}

func (l *Leaders) forger(node quorum.PublicKey) bool {
	h, ok := l.peers[node]
	return ok && h.forges(l.env.Now)
}

func (h *record) forges(now time.Time) bool { return now.Sub(h.forged) < forgerFor }

// Ignores reports whether a message is to be lost unread, because of who has sent it.
func (l *Leaders) Ignores(from quorum.PublicKey, m peer.Message) bool {
	switch m.(type) {
	case *peer.Propose, *peer.Release, *peer.Accepted, *peer.Delivered, *peer.AskVouch, *peer.Vouched, *peer.AskEntries, *peer.Forked:
		return l.forger(from) && l.env.Peak() > load.Calm
	}
	return false
}
