package stamp

import (
	"encoding/binary"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/timer"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// The kinds of record in the table kv.Stamps.
const (
	sizeRecord     = 'n' // the size of the anchor's own log
	entryRecord    = 'e' // the entry of each of that log's full subtrees, by size and start
	indexRecord    = 'i' // that log's recent stamps, by time and ID
	progressRecord = 'r' // the recovery from each other anchor, by its key
	pageRecord     = 'p' // the pages of sealed and closed logs, by root and size
	closedRecord   = 'c' // closed logs, by name
	reopenRecord   = 'o' // the size of the anchor's own log when it last recovered a stamp from before its closing
	mirrorRecord   = 'm' // the state of the mirror of each sole anchor's log, by its key
	segmentRecord  = 's' // those mirrors' segments, by key and order of arrival
)

func recordKey(kind byte, parts ...[]byte) []byte {
	return kv.Key(kv.Stamps, append([][]byte{{kind}}, parts...)...)
}

func ordered(n int64) []byte { return binary.BigEndian.AppendUint64(nil, uint64(n)) }

// partSize returns the size of each part of a subtree of over one stamp. The last part has what is left.
// So a size fixes the shape of a log, and a longer log shares all the full subtrees of a shorter one.
func partSize(size int64) int64 {
	part := int64(1)
	for part*peer.LogFanout < size {
		part *= peer.LogFanout
	}
	return part
}

// partOf returns the subtree for which an entry of a page stands.
func partOf(tree peer.Subtree, page *peer.LogPage, i int) peer.Subtree {
	each := partSize(tree.Size)
	before := int64(i) * each
	head := chain.LogHead{Size: min(each, tree.Size-before), Root: page.Entries[i].Hash}
	return peer.Subtree{Start: tree.Start + before, LogHead: head}
}

// hashPage returns the root of a page, which covers its times too, and the path of each entry.
func hashPage(n *chain.Network, page *peer.LogPage) (quorum.Hash, []chain.Path) {
	hashes := make([]quorum.Hash, 0, len(page.Entries)+1)
	for _, entry := range page.Entries {
		hashes = append(hashes, entry.Hash)
	}
	return chain.NewTree(n, append(hashes, n.Digest("log-page", page)))
}

// ownLog is the append-only log of the stamps that this anchor has confirmed.
type ownLog struct{ env *env.Env }

func (l ownLog) size() int64 { return l.number(sizeRecord) }

func (l ownLog) number(kind byte) int64 {
	value, found := l.env.Store.Get(recordKey(kind))
	if !found {
		return 0
	}
	return int64(binary.BigEndian.Uint64(value))
}

func entryKey(start, size int64) []byte { return recordKey(entryRecord, ordered(size), ordered(start)) }

func (l ownLog) append(id quorum.Hash, at time.Time) {
	size := l.size() + 1
	l.env.Store.Put(recordKey(sizeRecord), ordered(size))
	l.env.Store.Put(entryKey(size-1, 1), wire.Encode(&peer.LogEntry{Hash: id, Earliest: at, Latest: at}))
	for full := int64(peer.LogFanout); size%full == 0; full *= peer.LogFanout {
		l.env.Store.Put(entryKey(size-full, full), wire.Encode(new(l.entry(size-full, full))))
	}
}

func (l ownLog) head() chain.LogHead { return l.headAt(l.size()) }

func (l ownLog) startsWith(head chain.LogHead) bool {
	return head.Size <= l.size() && l.headAt(head.Size) == head
}

func (l ownLog) headAt(size int64) chain.LogHead {
	if size == 0 {
		return chain.LogHead{}
	}
	return chain.LogHead{Size: size, Root: l.entry(0, size).Hash}
}

// has reports whether the log has, or once had, a subtree with a page at a place.
func (l ownLog) has(start, size int64) bool {
	return size > 1 && start+size <= l.size() && start%(partSize(size)*peer.LogFanout) == 0
}

func (l ownLog) entry(start, size int64) (entry peer.LogEntry) {
	if kv.Load(l.env.Store, entryKey(start, size), &entry) || size == 1 {
		return entry
	}
	page := l.page(start, size)
	entry = page.Entries[0]
	for _, part := range page.Entries {
		entry.Earliest = timer.Earlier(entry.Earliest, part.Earliest)
		entry.Latest = timer.Later(entry.Latest, part.Latest)
	}
	entry.Hash, _ = hashPage(l.env.Net, page)
	return entry
}

func (l ownLog) page(start, size int64) *peer.LogPage {
	page, each := new(peer.LogPage), partSize(size)
	for before := int64(0); before < size; before += each {
		page.Entries = append(page.Entries, l.entry(start+before, min(each, size-before)))
	}
	return page
}
