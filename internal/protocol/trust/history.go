package trust

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/relay"
	"github.com/lanternet/lanternet/internal/protocol/table"
	"github.com/lanternet/lanternet/quorum"
)

// Every node keeps its own section's ancestry for good, since stale sections walk it and nobody else
// need have it. A newcomer copies it in the background, and is seated meanwhile only if a quorum of the
// new roster holds it, counting the leavers. One of those that holds it stays until a quorum of the section does.

// mostTimeouts is the longest that one node has to send a page of history before another is asked.
const mostTimeouts = 4

// distantPace spaces a distant reserve's pages. A merge gives all of them a gap at once.
const distantPace = 10 * time.Second

// ancestry is what a node knows of who holds its section's history.
type ancestry struct {
	backfill env.Timer
	// awaited says that the last question has had no answer yet. Only one answer may put off the next, or a trickle would for ever.
	awaited bool
	copying bool // the log has been told of a gap
	// unanswered counts the questions that have brought nothing.
	unanswered int
	// keeper is the last node outside the roster to say that it holds the history, such as a leaver.
	keeper quorum.PublicKey
	// keepers are the members who have said so under one key.
	keepers   quorum.Seats
	keepersOf quorum.Hash
}

// Rooted reports whether the archive holds a key's whole ancestry.
func (t *Trust) Rooted(key chain.Ref) bool {
	_, found := t.atlas.Gap(key)
	return !found
}

// Needed reports whether this node holds its section's ancestry, and has yet to hear that a quorum of the members do.
func (t *Trust) Needed() bool {
	own := t.atlas.Own()
	kept := t.keepersOf == own.Ref.ID && t.keepers.Len() >= own.Roster.Quorum()
	return !kept && t.Rooted(own.Ref)
}

// noteKeeper takes a greeting from a node that says it holds its key's ancestry.
func (t *Trust) noteKeeper(from quorum.PublicKey, head chain.Ref) {
	own := t.atlas.Own()
	if head != own.Ref {
		return
	}
	if t.keepersOf != own.Ref.ID {
		t.keepers, t.keepersOf = 0, own.Ref.ID
	}
	if seat := own.Roster.Seat(from); seat >= 0 {
		t.keepers = t.keepers.With(seat)
	} else {
		t.keeper = from
	}
}

// gap returns where the ancestry of the node's section, or of the sibling that
// it is to merge with, breaks off, and which of the two to ask.
func (t *Trust) gap() (chain.Ref, *atlas.Section) {
	own := t.atlas.Own()
	if gap, found := t.atlas.Gap(own.Ref); found {
		return gap, own
	}
	if t.atlas.Distant {
		return chain.Ref{}, nil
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
	if copying := keepers != nil; copying != t.copying {
		if t.copying = copying; copying {
			t.env.Log.Info("copying the section's history", "before", gap)
		} else {
			t.env.Log.Info("holds the section's whole history")
		}
	}
	if keepers == nil {
		return
	}
	if to, ok := t.env.Pick(t.historians(keepers)); ok {
		t.env.Send(to, &peer.AskHistory{Key: gap})
	}
	t.awaited = true
	wait := t.env.Timeout()
	if t.env.Loaded() {
		wait *= mostTimeouts // the page is more likely late than lost, and a second would cost as much again
	}
	t.env.Set(&t.backfill, t.env.Jitter(wait), t.mendHistory)
}

// historians returns whom to ask for a section's history. Its members may all be as new as this node, so after each failure
// it turns between them and those who were there before: a leaver, the parents' members, or the other side of a split.
func (t *Trust) historians(section *atlas.Section) []chain.Node {
	former := t.makers(section.Trusted)
	for _, neighbour := range t.atlas.Neighbours() {
		if section.Prefix.Len() > 0 && section.Prefix.Sibling().Covers(neighbour.Prefix) {
			former = append(former, neighbour.Members...)
		}
	}
	if t.keeper != Nobody && t.env.Rand.IntN(2) == 0 {
		former = []chain.Node{{Contact: chain.Contact{Key: t.keeper}}}
	}
	if t.unanswered++; t.unanswered%2 == 0 && len(former) > 0 {
		return former
	}
	return section.Members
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
	} else if after, _ := t.gap(); after != before && t.awaited {
		t.awaited = false
		t.unanswered--
		t.env.Set(&t.backfill, t.historyPace(), t.mendHistory)
	}
}

// historyPace spaces the pages, so that on a calm machine a year's history takes a hundred seconds and a small share
// of one core. Under strain mail comes first. A merge waits for the members' copies, but not for a reserve's.
func (t *Trust) historyPace() time.Duration {
	if t.atlas.Distant {
		return t.env.Jitter(distantPace)
	}
	if t.env.Loaded() && !t.atlas.Own().Roster.Has(t.env.Self.Key) {
		return t.env.Jitter(2 * t.env.Timeout())
	}
	return t.env.Timeout() / 2
}

// recall is the fetching of the links before a key that is held without them.
type recall struct {
	waiters env.Waitlist
	timer   env.Timer
}

// recall asks a key's section for a page of the links back towards the table, and runs then if one comes.
func (t *Trust) recall(gap *table.GapError, then func()) {
	r, running := t.recalls[gap.Before.ID]
	if !running {
		r = new(recall)
		t.recalls[gap.Before.ID] = r
		t.askBefore(r, gap, 0)
	}
	t.env.Wait(&r.waiters, then)
}

func (t *Trust) askBefore(r *recall, gap *table.GapError, attempt int) {
	if attempt == forwardAttempts {
		delete(t.recalls, gap.Before.ID)
		return
	}
	t.env.Set(&r.timer, t.patience(), func() { t.askBefore(r, gap, attempt+1) })
	ask := &peer.AskHistory{Key: gap.Before, Since: gap.Since}
	t.relay.Send(gap.Before.Prefix.First(), ask, t.widening(attempt), func(answer *peer.Answer) {
		if t.recalls[gap.Before.ID] == r && t.takePast(gap.Before, answer) > 0 {
			t.env.Stop(&r.timer)
			delete(t.recalls, gap.Before.ID)
			t.env.Resume(&r.waiters)
			t.env.Resume(&t.unlisted) // the links may be few enough to need no certificate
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
