package stamp

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// coverage decides which of the logs that an anchor lacks it needs. A log is gone for good if its owner
// lost it before anyone had copied it. Each stamp is in a threshold of logs, though, so others may cover it.
type coverage struct {
	archive *archive
	// recovered says that the anchor has read enough others since its start to have all that it ever confirmed.
	recovered bool
}

// enough reports whether the logs of so many of some terms' anchors have every stamp between them.
func enough(t *chain.Terms, logs int) bool { return len(t.Anchors)-logs < t.Threshold }

// needed returns the logs that the anchor lacks, and whose stamps may be in no other.
func (c coverage) needed() (heads []chain.LogHead) {
	terms := allTerms(c.archive.env.Net)
	for i, t := range terms[1:] {
		for _, head := range t.Logs {
			if !c.archive.serves(head) && !c.covers(terms[i:], head) {
				heads = append(heads, head)
			}
		}
	}
	for _, closed := range closedLogs(c.archive.env) {
		i := slices.IndexFunc(terms, func(t *chain.Terms) bool { return t.Number == closed.Revision })
		if i < 0 || c.archive.serves(closed.Head) {
			continue
		}
		others := c.closed(terms[i])
		closedAgain := others[closed.Owner.Key].Size >= closed.Head.Size
		delete(others, closed.Owner.Key)
		if !closedAgain && !enough(terms[i], len(others)) {
			heads = append(heads, closed.Head)
		}
	}
	return heads
}

// awaitsClosed reports whether stamps from after a draft may still be only with the anchors that it has replaced.
func (c coverage) awaitsClosed() bool {
	e := c.archive.env
	terms := allTerms(e.Net)
	for i, next := range terms[1:] {
		last := terms[i]
		closable := !last.SameAnchors(next) && e.Now.Before(e.Net.StampsEnd(last))
		if closable && !enough(last, len(c.closed(last))) {
			return true
		}
	}
	return false
}

// covers reports whether other logs have the stamps of one that an anchor of terms[0] kept, and terms[1] seals.
func (c coverage) covers(terms []*chain.Terms, lost chain.LogHead) bool {
	final := c.final(terms)
	if len(c.held(terms[1].Logs)) > 0 {
		return len(final) > 0
	}
	// All the anchors may have lost their disks at once. A later log is then no refill, and has only later stamps.
	drafted := terms[1].Expires.Add(-chain.RevisionLifetime)
	return slices.ContainsFunc(final, func(h chain.LogHead) bool { return h.Size >= lost.Size && c.begunBy(h, drafted) })
}

// final returns the last logs of the anchors of terms[0], or nil unless those can seal every stamp of theirs.
func (c coverage) final(terms []*chain.Terms) (heads []chain.LogHead) {
	change := slices.IndexFunc(terms, func(t *chain.Terms) bool { return !t.SameAnchors(terms[0]) })
	if change < 0 { // The next revision seals the anchors' own logs.
		if c.recovered {
			heads = append(heads, c.archive.own.head())
		}
		return heads
	}
	last, sealed := terms[change-1], terms[change].Logs
	if held := c.held(sealed); len(held) == len(sealed) || enough(last, len(held)) {
		heads = held
	}
	if closed := c.closed(last); enough(last, len(closed)) {
		for _, head := range closed {
			heads = append(heads, head)
		}
	}
	return heads
}

func (c coverage) held(heads []chain.LogHead) []chain.LogHead {
	return slices.DeleteFunc(slices.Clone(heads), func(h chain.LogHead) bool { return !c.archive.serves(h) })
}

// closed returns the longest log that is held of those that each anchor has closed after some terms.
func (c coverage) closed(t *chain.Terms) map[quorum.PublicKey]chain.LogHead {
	heads := map[quorum.PublicKey]chain.LogHead{}
	for _, closed := range closedLogs(c.archive.env) {
		longest := closed.Head.Size >= heads[closed.Owner.Key].Size
		if closed.Revision == t.Number && longest && c.archive.serves(closed.Head) {
			heads[closed.Owner.Key] = closed.Head
		}
	}
	return heads
}

// begunBy reports whether a log that is held has a stamp that is no later than some time.
func (c coverage) begunBy(head chain.LogHead, at time.Time) bool {
	page := new(peer.LogPage)
	if !kv.Load(c.archive.env.Store, pageKey(head), page) {
		page = c.archive.own.page(0, head.Size)
	}
	return slices.ContainsFunc(page.Entries, func(e peer.LogEntry) bool { return !e.Earliest.After(at) })
}
