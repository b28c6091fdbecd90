package stamp

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// maxSearch bounds the pages that a search of one log reads. An honest log has
// at most 40 whose times overlap any one, even if another anchor's dates are as wild as they may be.
const maxSearch = 128

// archive is an anchor's or a mirror's copy of every log that a revision has sealed, or that its owner has closed.
// A page is stored only after all the pages below it, so whoever has a page has its whole subtree.
type archive struct {
	env     *env.Env
	section Section
	own     ownLog
	copies  []*copying
}

// copying is a log that is being fetched, depth first.
type copying struct {
	head   chain.LogHead
	open   []openPage // from the head down
	wanted peer.Subtree
	moved  bool // since the last sync
}

type openPage struct {
	tree peer.Subtree
	page *peer.LogPage
	held int // its first so many parts
}

func pageKey(head chain.LogHead) []byte {
	return recordKey(pageRecord, head.Root[:], ordered(head.Size))
}

func (a *archive) holds(head chain.LogHead) bool {
	if head.Size <= 1 {
		return true
	}
	_, found := a.env.Store.Get(pageKey(head))
	return found
}

func (a *archive) sealed() (heads []chain.LogHead) {
	for _, r := range a.env.Net.Revisions() {
		heads = append(heads, r.Logs...)
	}
	return heads
}

// wanted returns the heads of all the logs that the archive should hold.
func (a *archive) wanted() []chain.LogHead {
	heads := a.sealed()
	for _, closed := range closedLogs(a.env) {
		heads = append(heads, closed.Head)
	}
	return heads
}

// serves reports whether the node can give others a log, from the archive or from its own.
func (a *archive) serves(head chain.LogHead) bool { return a.holds(head) || a.own.startsWith(head) }

// served counts the wanted logs that the node serves. Those are at least as many as it has held.
func (a *archive) served() uint64 {
	return uint64(len(slices.DeleteFunc(a.wanted(), func(head chain.LogHead) bool { return !a.serves(head) })))
}

// fetching reports whether the node has a part of some log, and so knows that another holds the rest.
func (a *archive) fetching() bool {
	return slices.ContainsFunc(a.copies, func(c *copying) bool { return len(c.open) > 0 })
}

// held returns the logs that the node serves, and that the others should have too.
// Nodes may differ in which closed logs they keep of an owner who has reached maxClosings, so those are left out.
// So are the logs of a revision that has a rival, which the rival's holders do not take.
func (a *archive) held() (heads []chain.LogHead) {
	for _, r := range a.env.Net.Revisions() {
		if !a.hasRival(r.Number) {
			heads = append(heads, r.Logs...)
		}
	}
	all := closedLogs(a.env)
	for _, closed := range all {
		if len(closings(all, closed.Revision, closed.Owner.Key)) < maxClosings && !a.hasRival(closed.Revision) {
			heads = append(heads, closed.Head)
		}
	}
	return slices.DeleteFunc(heads, func(head chain.LogHead) bool { return !a.serves(head) })
}

func (a *archive) hasRival(number uint64) bool {
	return slices.ContainsFunc(a.section.RivalRevisions(), func(r chain.Revision) bool { return r.Number == number })
}

// sync asks some nodes for the next page of each copy that has stalled.
func (a *archive) sync(sources []chain.Contact) {
	for _, head := range a.wanted() {
		if !a.holds(head) && !slices.ContainsFunc(a.copies, func(c *copying) bool { return c.head == head }) {
			a.copies = append(a.copies, &copying{head: head, wanted: peer.Subtree{LogHead: head}})
		}
	}
	for _, c := range a.copies {
		for i := 0; i < len(sources) && !c.moved; i++ {
			a.env.Send(sources[i], &peer.AskLogPage{Subtree: c.wanted})
		}
		c.moved = false
	}
}

func (a *archive) servePage(to chain.Contact, tree peer.Subtree) {
	page := new(peer.LogPage)
	if !kv.Load(a.env.Store, pageKey(tree.LogHead), page) && a.own.has(tree.Start, tree.Size) {
		page = a.own.page(tree.Start, tree.Size)
	}
	if root, _ := hashPage(a.env.Net, page); root == tree.Root {
		a.env.Send(to, page)
	}
}

// takePage goes on with each copy that wants a page, from the node that has sent it.
func (a *archive) takePage(from quorum.PublicKey, page *peer.LogPage) {
	if len(a.copies) == 0 {
		return
	}
	root, _ := hashPage(a.env.Net, page)
	for _, c := range slices.Clone(a.copies) {
		parts := (c.wanted.Size-1)/partSize(c.wanted.Size) + 1
		if c.wanted.Root != root || int64(len(page.Entries)) != parts {
			continue
		}
		a.env.Cause.Useful = true
		c.open, c.moved = append(c.open, openPage{tree: c.wanted, page: page}), true
		if a.advance(c) {
			a.env.Send(chain.Contact{Key: from}, &peer.AskLogPage{Subtree: c.wanted})
		} else {
			a.copies = slices.DeleteFunc(a.copies, func(other *copying) bool { return other == c })
		}
	}
}

// advance stores the open pages that are whole, and reports whether the copy wants another.
func (a *archive) advance(c *copying) bool {
	for ; len(c.open) > 0; c.open = c.open[:len(c.open)-1] {
		last := &c.open[len(c.open)-1]
		for ; last.held < len(last.page.Entries); last.held++ {
			c.wanted = partOf(last.tree, last.page, last.held)
			if !a.holds(c.wanted.LogHead) {
				return true
			}
		}
		a.env.Store.Put(pageKey(last.tree.LogHead), wire.Encode(last.page))
	}
	return false
}

// search looks for one stamp in one log.
type search struct {
	env   *env.Env
	id    quorum.Hash
	at    time.Time
	pages int
}

// find returns the path from a digest's stamp to the head of a log, if the archive has it there.
func (a *archive) find(head chain.LogHead, digest quorum.Hash, stamp *chain.Stamp) (chain.Path, bool) {
	s := search{env: a.env, id: stamp.ID(a.env.Net, digest), at: stamp.Time()}
	return s.under(head)
}

func (s *search) under(head chain.LogHead) (chain.Path, bool) {
	if head.Size <= 1 {
		return nil, head.Root == s.id
	}
	s.pages++
	page := new(peer.LogPage)
	if s.pages > maxSearch || !kv.Load(s.env.Store, pageKey(head), page) {
		return nil, false
	}
	for i, entry := range page.Entries {
		if s.at.Before(entry.Earliest) || s.at.After(entry.Latest) {
			continue
		}
		if path, found := s.under(partOf(peer.Subtree{LogHead: head}, page, i).LogHead); found {
			_, paths := hashPage(s.env.Net, page)
			return append(path, paths[i]...), true
		}
	}
	return nil, false
}

// seal returns the path from a digest's stamp to a head in a revision, or nil. It prefers one that came in time.
//
// Some verifiers refuse a revision that has a rival, so one without is preferred. Among equals the latest
// is: rivals are cured by a successor, and this anchor may never have heard of them.
func (a *archive) seal(digest quorum.Hash, stamp *chain.Stamp) *chain.Path {
	var sealers, disputed, untimely []*chain.Terms
	before := &a.env.Net.First
	for _, r := range a.env.Net.Revisions() {
		switch {
		case !before.Enough(stamp.Signers()) && !r.Enough(stamp.Signers()):
			untimely = append(untimely, &r.Terms)
		case a.hasRival(r.Number):
			disputed = append(disputed, &r.Terms)
		default:
			sealers = append(sealers, &r.Terms)
		}
		before = &r.Terms
	}
	for _, r := range slices.Backward(slices.Concat(untimely, disputed, sealers)) {
		for _, head := range r.Logs {
			if path, found := a.find(head, digest, stamp); found {
				return &path
			}
		}
	}
	return nil
}

// extend returns the longest-lasting timestamp that the archive can make of a digest's stamp.
func (a *archive) extend(digest quorum.Hash, stamp chain.Stamp) chain.Timestamp {
	n, best := a.env.Net, longest{Timestamp: chain.Timestamp{Stamp: stamp}}
	if seal := a.seal(digest, &stamp); seal != nil {
		best.offer(n, digest, chain.Timestamp{Stamp: stamp, Seal: seal})
	}
	for _, closed := range closedLogs(a.env) {
		if best.dating.Sealed() {
			break
		}
		path, found := a.find(closed.Head, digest, &stamp)
		restamp := &chain.Stamp{Path: append(path, closed.Stamp.Path...), Cosignatures: closed.Stamp.Cosignatures}
		if found && len(restamp.Path) <= chain.MaxPath {
			seal := a.seal(stamp.ID(n, digest), restamp)
			best.offer(n, digest, chain.Timestamp{Stamp: stamp, Restamp: restamp, Seal: seal})
		}
	}
	return best.Timestamp
}
