package membership

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// A node probes one of its fellows each beat, in an order of its own, so between
// them they probe everyone about once a beat. Whoever gets no answer tells the
// members, and each then probes for itself: a report of silence is never hearsay.

// watch is a node's probing of its section.
type watch struct {
	fellows map[quorum.PublicKey]*fellow
	lap     []*fellow // whose turn is next comes first
	beat    env.Timer
	// loggedDown is how many members were down when that was last logged.
	loggedDown int

	alarmed time.Time // when it last told the members of a missing node
}

// fellow is another node of the section.
type fellow struct {
	chain.Contact
	heard time.Time

	// These are reset whenever it is heard.
	asked    time.Time // when it was first probed in vain
	down     bool      // its connection broke
	rumoured bool      // the other members have reason to try it too
	retry    env.Timer

	astray bool          // its last probe was stamped further from this node's clock than the skew, so it refuses honest births
	unable bool          // by its own account, in its last Hello
	idle   time.Duration // for how long it has said so while this node served

	called  bool          // it is a reserve whose Ready the last handover wanted, and lacked
	unready time.Duration // for how long this member has since asked it for one in vain

	unsigned bool          // it is a member whose Ready the last handover lacked, and that has not answered a roll call since
	mute     time.Duration // for how long this member has called it in vain
	absences absences

	mark    *peer.Mark // the last that it has given this node
	unsaved bool

	pleads   chain.Ref   // the last key that it has asked to have renewed
	renewals []time.Time // when it has been granted that lately
}

func (m *Membership) beatEvery() time.Duration { return m.env.Net.Params.Silence / 6 }

// patience is how long a probe's answer may take.
func (m *Membership) patience() time.Duration { return m.beatEvery()/2 + m.loadSlack() }

// watchOver follows a census. Members watch everyone, and reserves only the members.
func (m *Membership) watchOver(census *chain.Census) {
	nodes := census.Members
	if m.term.member {
		nodes = census.Nodes()
	}
	left := maps.Clone(m.fellows)
	for _, node := range nodes {
		if delete(left, node.Key); m.fellows[node.Key] == nil && node.Key != m.env.Self.Key {
			f := &fellow{Contact: node.Contact}
			m.loadMark(f)
			m.fellows[node.Key], m.lap = f, slices.Insert(m.lap, m.env.Rand.IntN(len(m.lap)+1), f)
		}
		if f, ok := m.fellows[node.Key]; ok {
			f.Contact = node.Contact
			if m.term.Roster.Has(node.Key) {
				f.called, f.unready = false, 0
			}
		}
	}
	for key, f := range left {
		m.env.Stop(&f.retry)
		m.env.Store.Delete(fellowMarkKey(key))
		delete(m.fellows, key)
	}
	m.lap = slices.DeleteFunc(m.lap, func(f *fellow) bool { return left[f.Key] != nil })
}

func (m *Membership) watching() bool { return m.Placed && m.atlas.Settled() }

// patrol probes the next fellow in turn that is not being probed already.
func (m *Membership) patrol() {
	m.env.Set(&m.beat, m.beatEvery(), m.patrol)
	m.logHeadcount()
	m.logAwaited()
	m.askForPads()
	if i := slices.IndexFunc(m.lap, func(f *fellow) bool { return f.asked.IsZero() }); i >= 0 {
		f := m.lap[i]
		m.lap = append(slices.Delete(m.lap, i, i+1), f)
		m.probe(f)
	}
}

// probe asks a fellow for a Hello, and again until it is heard.
func (m *Membership) probe(f *fellow) {
	if !m.watching() {
		m.clear(f)
		return
	}
	if f.asked.IsZero() {
		f.asked = m.env.Now
	}
	hello := m.heartbeat()
	hello.Answer, hello.Stamp = true, m.env.Now.UnixMicro()
	if m.env.Send(f.Contact, hello); m.synced != nil {
		m.env.Send(f.Contact, &peer.Marked{Mark: *m.synced})
	}
	m.givePad(f.Contact, true)
	wait := m.patience()
	if f.rumoured {
		wait = m.tickEvery()
	}
	m.env.Set(&f.retry, wait, func() { m.missed(f) })
}

// heartbeat is a Hello for a fellow. Each repeats who is missing, in case the alarm reached only some.
func (m *Membership) heartbeat() *peer.Hello {
	hello := m.trust.Greeting(false)
	hello.Serving = m.term.member && m.term.synced()
	for _, f := range m.lap {
		if m.overdue(f.Key) && len(hello.Missing) < peer.MaxSilent {
			hello.Missing = append(hello.Missing, f.Key)
		}
	}
	return hello
}

// missed acts on a probe that has had no answer.
func (m *Membership) missed(f *fellow) {
	if !f.rumoured && m.overdue(f.Key) {
		if f.rumoured = true; m.term.member && m.watching() && m.env.Now.Sub(m.alarmed) >= m.tickEvery() {
			m.alarmed = m.env.Now
			m.env.SendAll(m.term.Members, m.heartbeat())
		}
	}
	m.probe(f)
}

// suspect starts probing a fellow that others have reason to probe too.
func (m *Membership) suspect(f *fellow) {
	if f.rumoured = true; f.asked.IsZero() {
		m.probe(f)
	}
}

// clear ends any suspicion of a fellow.
func (m *Membership) clear(f *fellow) {
	f.heard, f.asked, f.down, f.rumoured = m.env.Now, time.Time{}, false, false
	m.env.Stop(&f.retry)
}

// greeted notes what a fellow says of itself, and tries those whom a member says are missing.
func (m *Membership) greeted(from *fellow, hello *peer.Hello) {
	if hello.Answer && hello.Stamp != 0 {
		from.astray = m.astray(hello)
	}
	from.unable = !hello.Able || from.astray || hello.Head.Generation < m.term.Generation
	if !from.unable {
		from.idle = 0
	}
	if !m.term.member || !m.term.Roster.Has(from.Key) {
		return
	}
	for _, key := range hello.Missing {
		// So a liar can cause one probe a tick at most.
		if f, ok := m.fellows[key]; ok && m.env.Now.Sub(f.heard) >= m.tickEvery() {
			m.suspect(f)
		}
	}
}

// astray reports whether the sender's time in a greeting is further from this node's than honest clocks may be.
func (m *Membership) astray(hello *peer.Hello) bool {
	return m.env.Now.Sub(time.UnixMicro(hello.Stamp)).Abs() > m.env.Net.Params.Skew
}
