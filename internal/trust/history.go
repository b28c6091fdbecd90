package trust

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/atlas"
	"github.com/lanternet/lanternet/internal/peer"
	"github.com/lanternet/lanternet/internal/relay"
	"github.com/lanternet/lanternet/quorum"
)

// historyRetry is how long one member has to send a page of history before another is asked.
const historyRetry = time.Second

// Rooted reports whether the archive holds a key's whole ancestry. A newcomer
// anywhere may need all of it and only the section keeps it, so no node is
// ready to take a section over without it: those who have it may all be leaving.
func (t *Trust) Rooted(key chain.Ref) bool {
	_, found := t.atlas.Gap(key)
	return !found
}

// gap returns where the ancestry of the node's section, or of the sibling that
// it is to merge with, breaks off, and which of the two to ask.
func (t *Trust) gap() (chain.Ref, *atlas.Section) {
	own := t.atlas.Own()
	if gap, found := t.atlas.Gap(own.Ref); found {
		return gap, own
	}
	for i := range t.atlas.Neighbours() {
		if sibling := &t.atlas.Neighbours()[i]; sibling.Asking() && sibling.Prefix == own.Prefix.Sibling() {
			if gap, found := t.atlas.Gap(sibling.Ref); found {
				return gap, sibling
			}
		}
	}
	return chain.Ref{}, nil
}

// mendHistory asks for what is missing, until nothing is.
func (t *Trust) mendHistory() {
	if t.backfill.Running() || !t.atlas.Settled() {
		return
	}
	gap, keepers := t.gap()
	if keepers == nil {
		return
	}
	if to, ok := t.env.Pick(keepers.Members); ok {
		t.env.Send(to, &peer.AskHistory{Key: gap})
	}
	t.env.Set(&t.backfill, t.env.Jitter(historyRetry), t.mendHistory)
}

// AskHistory answers a node that has a gap.
func (t *Trust) AskHistory(from quorum.PublicKey, m *peer.AskHistory) {
	if !t.Kin(from, t.atlas.Own().Prefix) {
		return
	}
	if steps := t.atlas.History(m.Key); len(steps) > 0 {
		t.env.Send(chain.Contact{Key: from}, &peer.History{Steps: steps})
	}
}

// History takes the answer.
func (t *Trust) History(m *peer.History) {
	if !t.backfill.Running() {
		return
	}
	before, _ := t.gap()
	if err := t.atlas.Backfill(m.Steps); err != nil {
		t.env.Reject("history", err)
	} else if after, _ := t.gap(); after != before {
		t.env.Set(&t.backfill, 0, t.mendHistory)
	}
}

// Recall fetches the history behind a distant key that was inherited, if a key that
// is named there and was passed over can have counted since some time.
func (t *Trust) Recall(ref chain.Ref, since time.Time) {
	if _, known := t.atlas.Lookup(ref.ID); known || t.env.Now.Sub(t.recalled) < askTimeout {
		return
	}
	place := ref.Prefix.First()
	gap, found := t.atlas.Gap(t.atlas.Head(place).Ref)
	oldest, held := t.atlas.Lookup(gap.ID)
	if !found || !held || gap.Generation <= ref.Generation || oldest.Birth.Add(t.env.Net.Params.Grace).Before(since) {
		return
	}
	t.recalled, t.recalls = t.env.Now, t.recalls+1
	t.relay.Send(place, &peer.AskHistory{Key: gap}, nil, t.recalls%forwardAttempts, askTimeout/3, func(answer *peer.Answer) {
		if history, ok := peer.DecodeAs[*peer.History](answer.Body); ok {
			if err := t.atlas.Backfill(history.Steps); err != nil {
				t.env.Reject("history", err)
			}
		}
	})
}

// Recalled answers such a question.
func (t *Trust) Recalled(arrival *relay.Arrival, m *peer.AskHistory) {
	if arrival.Rank() >= longAnswers {
		return
	}
	steps := slices.DeleteFunc(t.atlas.History(m.Key), func(step chain.Step) bool { return step.Parent.Generation < m.Since })
	if len(steps) > 0 {
		arrival.Answer(&peer.History{Steps: steps}, nil)
	}
}

// Compact shortens a link in the archive, now or when the link has come.
func (t *Trust) Compact(m *peer.Compact) {
	parent, known := t.atlas.Lookup(m.Parent)
	if !known {
		return
	}
	if _, linked := t.atlas.Successor(m.Parent); !linked {
		t.atlas.Await(func() { t.Compact(m) })
		return
	}
	replaced, err := t.atlas.Compact(m.Parent, &m.Certificate)
	if err != nil {
		t.env.Reject("compact link", err)
	}
	// Neighbours fetch a link when they are greeted under the key after it, and they too keep it for good.
	if own := t.atlas.Own(); replaced && t.announced == own.Ref.ID && parent.Prefix.Overlaps(own.Prefix) {
		t.toNeighbours(m)
	}
}
