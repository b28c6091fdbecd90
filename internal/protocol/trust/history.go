package trust

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/relay"
	"github.com/lanternet/lanternet/quorum"
)

// Every node keeps its own section's ancestry for good, since stale sections walk it and nobody else
// need have it. A newcomer copies it in the background, and is seated meanwhile only if a quorum of the
// new roster holds it, counting the leavers. One of those that holds it stays until a quorum of the section does.

// mostTimeouts is the longest that one node has to send a page of history before another is asked.
const mostTimeouts = 4

// distantPace spaces a distant reserve's pages. A merge gives all of them a gap at once.
const distantPace = 10 * time.Second

// History copies the ancestry of the node's section, serves it, and knows who else holds it.
type History struct {
	view

	backfill env.Timer
	// awaited says that the last question has had no answer yet. Only one answer may put off the next, or a trickle
	// would for ever.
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

// needed reports whether this node holds its section's ancestry, and has yet to hear that a quorum of the members do.
func (h *History) needed() bool {
	own := h.atlas.Own()
	kept := h.keepersOf == own.Ref.ID && h.keepers.Len() >= own.Roster.Quorum()
	return !kept && h.Rooted(own.Ref)
}

// noteKeeper takes a Hello from a node that says it holds its key's ancestry.
func (h *History) noteKeeper(from quorum.PublicKey, head chain.Ref) {
	own := h.atlas.Own()
	if head != own.Ref {
		return
	}
	if h.keepersOf != own.Ref.ID {
		h.keepers, h.keepersOf = 0, own.Ref.ID
	}
	if seat := own.Roster.Seat(from); seat >= 0 {
		h.keepers = h.keepers.With(seat)
	} else {
		h.keeper = from
	}
}

// gap returns where the ancestry of the node's section, or of the sibling that
// it is to merge with, breaks off, and which of the two to ask.
func (h *History) gap() (chain.Ref, *atlas.Section) {
	own := h.atlas.Own()
	if gap, found := h.atlas.Gap(own.Ref); found {
		return gap, own
	}
	if h.atlas.Distant {
		return chain.Ref{}, nil
	}
	for i := range h.atlas.Neighbours() {
		if sibling := &h.atlas.Neighbours()[i]; sibling.Asking() && sibling.Prefix == own.Prefix.Sibling() {
			if gap, found := h.atlas.Gap(sibling.Ref); found {
				return gap, sibling
			}
		}
	}
	return chain.Ref{}, nil
}

// fillGap asks for what is missing, until nothing is.
func (h *History) fillGap() {
	if h.backfill.Running() || !h.atlas.Settled() {
		return
	}
	gap, keepers := h.gap()
	if copying := keepers != nil; copying != h.copying {
		if h.copying = copying; copying {
			h.env.Log.Info("copying the section's history", "before", gap)
		} else {
			h.env.Log.Info("holds the section's whole history")
		}
	}
	if keepers == nil {
		return
	}
	if to, ok := h.env.Pick(h.holders(keepers)); ok {
		h.env.Send(to, &peer.AskHistory{Key: gap})
	}
	h.awaited = true
	wait := h.env.Timeout()
	if h.env.Loaded() {
		wait *= mostTimeouts // the page is more likely late than lost, and a second would cost as much again
	}
	h.env.Set(&h.backfill, h.env.Jitter(wait), h.fillGap)
}

// holders returns whom to ask for a section's history. Its members may all be as new as this node, so after each
// failure it turns between them and those who were there before: a leaver, the parents' members, or the other side of a
// split.
func (h *History) holders(section *atlas.Section) []chain.Node {
	former := h.makers(section.Trusted)
	for _, neighbour := range h.atlas.Neighbours() {
		if section.Prefix.Len() > 0 && section.Prefix.Sibling().Covers(neighbour.Prefix) {
			former = append(former, neighbour.Members...)
		}
	}
	if h.keeper != Nobody && h.env.Rand.IntN(2) == 0 {
		former = []chain.Node{{Contact: chain.Contact{Key: h.keeper}}}
	}
	if h.unanswered++; h.unanswered%2 == 0 && len(former) > 0 {
		return former
	}
	return section.Members
}

// AskHistory answers a node that has a gap.
func (h *History) AskHistory(from quorum.PublicKey, m *peer.AskHistory) {
	if !h.Kin(from, h.atlas.Own().Prefix) {
		return
	}
	if steps := h.atlas.History(m.Key); len(steps) > 0 {
		h.env.Send(chain.Contact{Key: from}, &peer.History{Steps: steps})
	}
}

// Take takes the answer.
func (h *History) Take(m *peer.History) {
	if !h.backfill.Running() {
		return
	}
	before, _ := h.gap()
	if err := h.atlas.Backfill(m.Steps); err != nil {
		h.env.Reject("history", err)
	} else if after, _ := h.gap(); after != before && h.awaited {
		h.awaited = false
		h.unanswered--
		h.env.Set(&h.backfill, h.pace(), h.fillGap)
	}
}

// pace spaces the pages, so that on a calm machine a year's history takes a hundred seconds and a small share
// of one core. Under load mail comes first. A merge waits for the members' copies, but not for a reserve's.
func (h *History) pace() time.Duration {
	if h.atlas.Distant {
		return h.env.Jitter(distantPace)
	}
	if h.env.Loaded() && !h.atlas.Own().Roster.Has(h.env.Self.Key) {
		return h.env.Jitter(2 * h.env.Timeout())
	}
	return h.env.Timeout() / 2
}

// Recalled answers such a question.
func (h *History) Recalled(arrival *relay.Arrival, m *peer.AskHistory) {
	if arrival.Rank() >= longAnswers {
		return
	}
	steps := slices.DeleteFunc(h.atlas.History(m.Key), func(step chain.Step) bool { return step.Parent.Generation < m.Since })
	if len(steps) > 0 {
		arrival.Answer(&peer.History{Steps: steps}, nil)
	}
}
