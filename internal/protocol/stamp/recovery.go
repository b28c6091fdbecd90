package stamp

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/timer"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// unsealedFor is for how long a stamp stays in the index. By then a revision has sealed it.
const unsealedFor = chain.RevisionLifetime + chain.RevisionNotice

// recovery refills the log of an anchor that has started again, since its disk may be old or empty.
// Without that, anchors that lost their disks one after another would lose every stamp that is not yet sealed.
type recovery struct {
	env     *env.Env
	own     ownLog
	archive *archive
	// since is just before the last stamp that the log had at the start.
	since time.Time
	begun map[quorum.PublicKey]*reading // since the start, by signer
}

// reading is what another anchor has shown in this run.
type reading struct {
	heard     time.Time // its last page, or the first question
	refilling bool      // at any of its pages, so its end is not the end of all that it has confirmed
	archived  uint64
	gave      bool // a stamp that the log lacked
}

// silentAfter is how long an anchor is waited for that sends no page. The archive asks for a lost one within two syncs.
const silentAfter = 3 * syncEvery

func newRecovery(e *env.Env, own ownLog, archive *archive) recovery {
	r := recovery{env: e, own: own, archive: archive, begun: map[quorum.PublicKey]*reading{}}
	if size := own.size(); size > 0 {
		r.since = timer.Earlier(own.entry(0, size).Latest, e.Now).Add(-2 * timely(e.Net))
	}
	return r
}

// progress is how far the anchor has read another's log. It is stored, so that a second restart skips nothing.
type progress struct {
	after   peer.LoggedID
	reading bool
	taken   int64 // in all recoveries, which bounds what a hostile anchor can add
}

func (p *progress) Code(c *wire.Coder) {
	p.after.Code(c)
	c.Bool(&p.reading)
	wire.Small(c, &p.taken, chain.MaxLogSize)
}

func indexKey(l peer.LoggedID) []byte {
	return recordKey(indexRecord, ordered(max(l.Time.UnixMilli(), 0)), l.ID[:])
}

// add appends a stamp to the log, unless the index shows it to be there. It reports whether it did.
func (l ownLog) add(stamp peer.LoggedID) bool {
	if _, found := l.env.Store.Get(indexKey(stamp)); found {
		return false
	}
	l.put(stamp)
	return true
}

// put appends a stamp to the log and its index.
func (l ownLog) put(stamp peer.LoggedID) {
	store := l.env.Store
	store.Put(indexKey(stamp), []byte{1})
	l.append(stamp.ID, stamp.Time)
	if l.size()%(peer.LogFanout/2) == 0 {
		for _, old := range l.indexed(peer.LoggedID{}) {
			if l.env.Now.Sub(old.Time) > unsealedFor {
				store.Delete(indexKey(old))
			}
		}
	}
}

// noteRecovered has the log closed again, if it was closed without the stamp that it has just got back.
func (l ownLog) noteRecovered(stamp peer.LoggedID) {
	l.env.Cause.Useful = true
	for _, closed := range closedLogs(l.env) {
		if isOwn(l.env, closed) && !stamp.Time.After(closed.Stamp.Time()) {
			l.env.Store.Put(recordKey(reopenRecord), ordered(l.size()))
		}
	}
}

// indexed returns a page of the index.
func (l ownLog) indexed(after peer.LoggedID) (stamps []peer.LoggedID) {
	prefix := recordKey(indexRecord)
	l.env.Store.Scan(append(indexKey(after), 0), kv.Beyond(prefix), func(key, _ []byte) bool {
		key = key[len(prefix):]
		at := time.UnixMilli(int64(binary.BigEndian.Uint64(key))).UTC()
		stamps = append(stamps, peer.LoggedID{Time: at, ID: quorum.Hash(key[8:])})
		return len(stamps) < peer.LogFanout
	})
	return stamps
}

func (r recovery) others() []chain.Anchor {
	self := func(a chain.Anchor) bool { return a.Key == r.env.Self.Key }
	return slices.DeleteFunc(slices.Clone(r.env.Net.Latest().Anchors), self)
}

func (r recovery) load(source chain.Anchor) (p progress) {
	kv.Load(r.env.Store, recordKey(progressRecord, source.Signer[:]), &p)
	return p
}

func (r recovery) save(source chain.Anchor, p progress) {
	r.env.Store.Put(recordKey(progressRecord, source.Signer[:]), wire.Encode(&p))
}

// begin notes that each other anchor is to be read, once in this run. The node may
// have started from an old network file, and learn only from a revision who those are.
func (r recovery) begin() {
	since := timer.Later(r.since, r.appointed())
	for _, source := range r.others() {
		if r.begun[source.Signer] != nil {
			continue
		}
		if p := r.load(source); !p.reading {
			r.save(source, progress{peer.LoggedID{Time: since}, true, p.taken})
		}
		r.begun[source.Signer] = &reading{heard: r.env.Now}
	}
}

// appointed returns a time before the node was first an anchor, so that a new one does not copy a year of stamps.
func (r recovery) appointed() time.Time {
	const clockSlack = 24 * time.Hour // of the machine that drafted the revision
	for _, t := range allTerms(r.env.Net) {
		if _, named := signerUnder(r.env, t); !named {
			continue
		}
		if drafted := t.Expires.Add(-chain.RevisionLifetime - clockSlack); drafted.Before(r.env.Now) {
			return drafted
		}
		break
	}
	return time.Time{}
}

// ask asks each anchor that has yet to be read to its end, and reports whether there was one.
func (r recovery) ask() (reading bool) {
	for _, source := range r.others() {
		if p := r.load(source); p.reading {
			r.env.Send(source.Contact, &peer.AskLogged{After: p.after})
			reading = true
		}
	}
	return reading
}

// sufficient reports whether the anchors that have been read to their ends have every stamp that this one may have lost.
func (r recovery) sufficient() bool {
	return r.enough(func(source chain.Anchor) bool { return r.read(source) && !r.shown(source).refilling })
}

// whole is like sufficient, but the archive must also hold as many logs as each of those anchors.
func (r recovery) whole() bool {
	return r.enough(func(source chain.Anchor) bool { return r.copied(source) && !r.shown(source).refilling })
}

// lacks reports whether the anchor may have lost stamps that it has yet to get back.
// If too few anchors answer, it goes on waiting only if its log has turned out to be behind, or is empty and unchecked.
func (r recovery) lacks() bool {
	if r.whole() {
		return false
	}
	gave := slices.ContainsFunc(r.others(), func(source chain.Anchor) bool { return r.shown(source).gave })
	unchecked := r.own.size() == 0 && !slices.ContainsFunc(r.others(), r.read)
	return gave || unchecked || slices.ContainsFunc(r.others(), r.awaited)
}

func (r recovery) enough(counts func(chain.Anchor) bool) bool {
	counted := slices.DeleteFunc(r.others(), func(source chain.Anchor) bool { return !counts(source) })
	return len(r.others()) == 0 || enough(r.env.Net.Latest(), len(counted))
}

func (r recovery) shown(source chain.Anchor) *reading {
	return cmp.Or(r.begun[source.Signer], new(reading))
}

func (r recovery) read(source chain.Anchor) bool { return !r.load(source).reading }

func (r recovery) copied(source chain.Anchor) bool {
	return r.read(source) && r.shown(source).archived <= r.archive.served()
}

// awaited reports whether an anchor has more to give, and is not silent.
func (r recovery) awaited(source chain.Anchor) bool {
	return !r.copied(source) && r.env.Now.Sub(r.shown(source).heard) < silentAfter
}

// hear notes that a node has sent a page of the archive.
func (r recovery) hear(from quorum.PublicKey) {
	if source, present := r.env.Net.Latest().AnchorAt(from); present {
		r.shown(source).heard = r.env.Now
	}
}

// settle counts the anchors that were refilling too, once no anchor has more to give.
// Otherwise anchors that have started together would wait for each other.
func (r recovery) settle() {
	if slices.ContainsFunc(r.others(), r.awaited) {
		return
	}
	for _, source := range r.others() {
		r.shown(source).refilling = false
	}
}

func (r recovery) serve(to chain.Anchor, m *peer.AskLogged) {
	r.env.Send(to.Contact, &peer.Logged{
		After: m.After, Stamps: r.own.indexed(m.After), Refilling: !r.whole(), Archived: uint64(len(r.archive.held())),
	})
}

func (r recovery) take(source chain.Anchor, m *peer.Logged) {
	p := r.load(source)
	if !p.reading || m.After.ID != p.after.ID || !m.After.Time.Equal(p.after.Time) {
		return
	}
	most, shown := mostFromOne(r.env.Net, r.env.Now), r.shown(source)
	shown.heard, shown.refilling, shown.archived = r.env.Now, shown.refilling || m.Refilling, m.Archived
	for _, stamp := range m.Stamps {
		p.after = stamp
		if p.taken < most && r.own.add(stamp) {
			p.taken, shown.gave = p.taken+1, true
			r.own.noteRecovered(stamp)
		}
	}
	p.reading = len(m.Stamps) == peer.LogFanout && p.taken < most
	r.save(source, p)
	if p.reading {
		r.env.Send(source.Contact, &peer.AskLogged{After: p.after})
	}
	r.settle()
}

// mostFromOne is all that honest anchors can have logged by now.
func mostFromOne(n *chain.Network, now time.Time) int64 {
	const bursts = 1 << 18
	return bursts + int64(now.Sub(n.Founded)/logPace)
}

// Plausible reports whether an honest log can have grown to a head by now, whatever the other anchors have sent it.
// All anchors copy what is sealed, so one could fill their disks with a larger log.
func Plausible(n *chain.Network, under *chain.Terms, head chain.LogHead, now time.Time) bool {
	return head.Size <= 2*int64(len(under.Anchors))*mostFromOne(n, now)
}
