package readers

import (
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
)

// furthestForecast is beyond any use, and well within a Duration.
const furthestForecast = 20 * 365 * 24 * time.Hour

// growth measures how fast unread mail grows, over the last one to two days that the node has run.
type growth struct{ older, newer sample }

type sample struct {
	at     time.Time
	unread int64
}

func (g *growth) sample(n *chain.Network, now time.Time, unread int64) {
	switch {
	case g.older.at.IsZero():
		g.older, g.newer = sample{now, unread}, sample{now, unread}
	case mail.EpochAt(n, now) >= mail.EpochAt(n, g.newer.at)+stream.EpochsADay:
		g.older, g.newer = g.newer, sample{now, unread}
	}
}

// reaches returns when unread mail will come to a limit at that pace.
// It returns the zero time if that is never, or if the node has not run for a whole epoch.
func (g *growth) reaches(n *chain.Network, now time.Time, unread, limit int64) time.Time {
	if unread >= limit {
		return now
	}
	if g.older.at.IsZero() || unread <= g.older.unread || mail.EpochAt(n, now) < mail.EpochAt(n, g.older.at)+2 {
		return time.Time{}
	}
	left := float64(now.Sub(g.older.at)) * float64(limit-unread) / float64(unread-g.older.unread)
	if left > float64(furthestForecast) {
		return time.Time{}
	}
	return now.Add(time.Duration(left)).Truncate(time.Second)
}
