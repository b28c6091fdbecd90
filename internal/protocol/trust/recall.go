package trust

import (
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/table"
)

// recall is the fetching of the links before a key that is held without them.
type recall struct {
	waiters env.Waitlist
	timer   env.Timer
}

// recall asks a key's section for a page of the links back towards the table, and runs then if one comes.
func (t *Table) recall(gap *table.GapError, then func()) {
	r, running := t.recalls[gap.Before.ID]
	if !running {
		r = new(recall)
		t.recalls[gap.Before.ID] = r
		t.askBefore(r, gap, 0)
	}
	t.env.Wait(&r.waiters, then)
}

func (t *Table) askBefore(r *recall, gap *table.GapError, attempt int) {
	if attempt == forwardAttempts {
		delete(t.recalls, gap.Before.ID)
		return
	}
	t.env.Set(&r.timer, t.answerTimeout(), func() { t.askBefore(r, gap, attempt+1) })
	ask := &peer.AskHistory{Key: gap.Before, Since: gap.Since}
	t.relay.Send(gap.Before.Prefix.First(), ask, t.widening(attempt), func(answer *peer.Answer) {
		if t.recalls[gap.Before.ID] == r && t.archive.takePast(gap.Before, answer) > 0 {
			t.env.Stop(&r.timer)
			delete(t.recalls, gap.Before.ID)
			t.env.Resume(&r.waiters)
			t.env.Resume(t.unlisted) // the links may be few enough to need no certificate
		}
	})
}
