package inbox

import (
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
)

// underWay is the mail on which this node is at work already. Every member of every source offers what is late, and
// a leader that dialled them all would keep it late.
type underWay struct {
	env        *env.Env
	greeted    map[mail.Stream]*arrival   // the latest parcel that awaits its certificate
	recordings map[stream.Slot]*recording // the Inbox's own map
}

// ignores reports whether a busy node may ignore an offer. An attempt without its certificate may be a liar's, so
// it counts only against an offer that a member has passed on, and for which that member will stand in.
func (u *underWay) ignores(m *peer.Parcel, passed bool) bool {
	if busy := u.env.Loaded() || u.env.Gauge.Strained(u.env.Now); len(m.Messages) > 0 || !busy {
		return false
	}
	if r := u.recordings[stream.SlotOf(mail.Inbox, m.Stream)]; r != nil && r.Position.Number >= m.Number {
		return true
	}
	first := u.greeted[m.Stream]
	if first == nil || !passed {
		return false
	}
	return first.Number >= m.Number && u.env.Now.Sub(first.since) < u.env.Timeout()
}
