package membership

import (
	"crypto/hmac"
	"crypto/sha256"
	"slices"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// A node finds out that its disk is an old one by a mark, which it writes to the disk and gives to a fellow after the sync.
// Every promise to a fellow carries one, and so does each probe, in case the promises went to liars.
// A fellow shows the node the last that it has had after a restart. One that is later than the disk's is proof, and only the node can make one.

var markKey = kv.Key(kv.Self, []byte("mark"))

func fellowMarkKey(fellow quorum.PublicKey) []byte {
	return kv.Key(kv.Self, []byte("mark of "), fellow[:])
}

// marks are a node's own.
type marks struct {
	run       uint64
	written   peer.Mark
	synced    *peer.Mark   // the last that the node has sent to itself, for the probes, which wait for no sync
	inherited int64        // the time of the last mark that the disk had at the start
	exposed   bool         // it has found out in this run that it has forgotten
	unmarked  []chain.Node // are to have a mark in this turn, though it has no promise for them
}

func (m *Membership) restoreMarks() {
	kv.Load(m.env.Store, markKey, &m.written)
	m.run, m.inherited = m.env.Rand.Uint64(), m.written.At
}

func (m *Membership) markAt(at int64, run uint64) peer.Mark {
	mark, seed := peer.Mark{At: at, Run: run}, m.env.Secret.Seed()
	mac, digest := hmac.New(sha256.New, seed[:]), m.env.Net.Digest("disk mark", &mark)
	mac.Write(digest[:])
	copy(mark.Tag[:], mac.Sum(nil))
	return mark
}

// writeMark writes a mark that is later than any that the disk has had, and than some other.
func (m *Membership) writeMark(after int64) {
	m.written = m.markAt(max(m.written.At+1, after+1, m.env.Now.UnixMilli()), m.run)
	m.env.Store.Put(markKey, wire.Encode(&m.written))
}

// Mark ends a turn, and adds a new mark to its promises. Until the node has caught up it gives out none, which would only bury the proof.
func (m *Membership) Mark() {
	owed := m.unmarked
	m.unmarked = nil
	for _, to := range m.env.Promised() {
		if m.fellows[to.Key] != nil && !slices.ContainsFunc(owed, func(other chain.Node) bool { return other.Key == to.Key }) {
			owed = append(owed, chain.Node{Contact: to})
		}
	}
	if len(owed) > 0 && (m.current || m.term.synced()) {
		m.writeMark(0)
		m.env.PromiseAll(owed, &peer.Marked{Mark: m.written})
	}
}

// Marked takes a fellow's mark, or one of this node's own that comes back.
func (m *Membership) Marked(from quorum.PublicKey, marked *peer.Marked) {
	if from == m.env.Self.Key && marked.Run == m.run {
		m.synced = new(marked.Mark)
		return
	}
	f := m.fellows[from]
	if marked.Back || f == nil {
		m.Shown(&marked.Mark)
		return
	}
	// It may have caught up without this node.
	if f.mark != nil && f.mark.Run != marked.Run {
		m.env.Send(f.Contact, &peer.Marked{Mark: *f.mark, Back: true})
	}
	if f.mark == nil || f.mark.At < marked.At {
		f.mark, f.unsaved = new(marked.Mark), true
	}
}

// markOf returns the last mark that a fellow has given this node, or nil.
func (m *Membership) markOf(node quorum.PublicKey) *peer.Mark {
	if f := m.fellows[node]; f != nil {
		return f.mark
	}
	return nil
}

func (m *Membership) loadMark(f *fellow) {
	if mark := new(peer.Mark); kv.Load(m.env.Store, fellowMarkKey(f.Key), mark) {
		f.mark = mark
	}
}

// renewMarks saves the fellows' marks, and has a new one made for the probes.
func (m *Membership) renewMarks() {
	m.unmarked = append(m.unmarked, chain.Node{Contact: m.env.Self})
	for _, f := range m.lap {
		if f.unsaved {
			f.unsaved = false
			m.env.Store.Put(fellowMarkKey(f.Key), wire.Encode(f.mark))
		}
	}
}

// Shown takes a mark of this node's, which may be nil. It counts however late it comes, but only once in a run.
func (m *Membership) Shown(mark *peer.Mark) {
	if mark == nil || mark.Run == m.run || mark.At <= m.inherited || *mark != m.markAt(mark.At, mark.Run) {
		return
	}
	m.inherited = mark.At
	if m.writeMark(mark.At); m.exposed || m.drew {
		return
	}
	m.forget()
	m.save()
	m.atlas.Seal()
	m.atlas.Unseat()
	if t := m.term; t.synced() || t.distant {
		m.begin(*m.atlas.Own())
	}
}
