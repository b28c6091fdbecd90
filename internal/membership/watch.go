package membership

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/env"
	"github.com/lanternet/lanternet/internal/lag"
	"github.com/lanternet/lanternet/internal/peer"
	"github.com/lanternet/lanternet/quorum"
)

// A node probes one of its fellows each beat, in an order of its own, so between
// them they probe everyone about once a beat. Whoever gets no answer tells the
// members, and each then probes for itself: a report of silence is never hearsay.
//
// The answers also feed the lag gauge, which needs half the members' to move.
// So an answer that surprises the gauge is followed by two more probes, as is a
// probe that goes unanswered. That dies out unless it is true of half the section.

const (
	// The first probe of a member pays for a handshake, and the second finds its best time.
	introductions = 2
	// Probes that do not wait for the beat are this far apart.
	hurryEvery = 200 * time.Millisecond
	// Doubt may cause a lap of them at once, but only one in doubtEvery for long, since it comes when machines are busy.
	doubtEvery = 2 * time.Second
	maxDoubt   = 8
)

// watch is a node's probing of its section.
type watch struct {
	fellows map[quorum.PublicKey]*fellow
	lap     []*fellow // whose turn is next comes first
	beat    env.Timer
	// loggedDown is how many members were down when that was last logged.
	loggedDown int

	doubt   int       // how many further probes are called for; negative if the lag seems to have fallen
	doubted time.Time // until when those that were made use up the allowance
	hurry   env.Timer
	alarmed time.Time // when it last told the members of a missing node
}

// fellow is another node of the section.
type fellow struct {
	chain.Contact
	probes int
	probed time.Time
	heard  time.Time

	// These are reset whenever it is heard.
	asked    time.Time // when it was first probed in vain
	down     bool      // its connection broke
	rumoured bool      // the other members have reason to try it too
	retry    env.Timer

	timing time.Time // the stamp of the probe whose answer is to be timed

	astray bool          // its last probe was stamped further from this node's clock than the skew, so it refuses honest births
	unable bool          // by its own account, in its last Hello
	idle   time.Duration // for how long it has said so while this node served

	called  bool          // it is a reserve whose Ready the last handover wanted, and lacked
	unready time.Duration // for how long this member has since asked it for one in vain

	unsigned bool          // it is a member whose Ready the last handover lacked, and that has not answered a roll call since
	mute     time.Duration // for how long this member has called it in vain
}

func (m *Membership) beatEvery() time.Duration { return m.env.Net.Params.Silence / 6 }

// patience is how long a probe's answer may take.
func (m *Membership) patience() time.Duration { return m.beatEvery()/2 + 4*m.env.Lag() }

// watchOver follows a census. Members watch everyone, and reserves only the members.
func (m *Membership) watchOver(census *chain.Census) {
	nodes := census.Members
	if m.term.member {
		nodes = census.Nodes()
	}
	left := maps.Clone(m.fellows)
	for _, node := range nodes {
		if delete(left, node.Key); m.fellows[node.Key] == nil && node.Key != m.env.Self.Key {
			f := new(fellow)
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
		delete(m.fellows, key)
	}
	m.lap = slices.DeleteFunc(m.lap, func(f *fellow) bool { return left[f.Key] != nil })
	m.hurryOn()
}

func (m *Membership) watching() bool { return m.Placed && m.atlas.Settled() }

// patrol probes the next fellow in turn that is not being probed already.
func (m *Membership) patrol() {
	m.env.Set(&m.beat, m.beatEvery(), m.patrol)
	m.logHeadcount()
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
	if f.probes, f.probed = f.probes+1, m.env.Now; f.asked.IsZero() {
		f.asked, f.timing = m.env.Now, m.env.Now
	}
	hello := m.heartbeat()
	hello.Answer, hello.Stamp = true, m.env.Now.UnixMicro()
	m.env.Send(f.Contact, hello)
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
	switch {
	case f.rumoured:
		if m.unanswered(f.Key) >= 2*m.tickEvery() {
			m.env.Gauge.Forget(f.Key)
		}
	case !m.overdue(f.Key):
		m.wonder(1)
	default:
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

// greeted times the answer to a probe, and tries those whom a member says are missing.
func (m *Membership) greeted(from *fellow, hello *peer.Hello) {
	if hello.Answer && hello.Stamp != 0 {
		from.astray = m.astray(hello)
	}
	from.unable = !hello.Able || from.astray || hello.Head.Generation < m.term.Generation
	if !from.unable {
		from.idle = 0
	}
	// Only the first of a run of probes is timed. A later one may have waited for the end of an outage.
	if !hello.Answer && !from.timing.IsZero() && hello.Stamp == from.timing.UnixMicro() {
		m.env.Gauge.Took(m.env.Now, from.Key, lag.Probe, m.env.Now.Sub(from.timing))
		from.timing = time.Time{}
		m.wonder(m.env.Gauge.Surprise(m.env.Now, from.Key))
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

// wonder calls for two more probes after a surprise. Surprises in opposite ways cancel.
func (m *Membership) wonder(surprise int) {
	if m.doubt = min(max(m.doubt+2*surprise, -maxDoubt), maxDoubt); m.doubt != 0 {
		m.hurryOn()
	}
}

func (m *Membership) hurryOn() {
	if !m.hurry.Running() {
		m.env.Set(&m.hurry, m.env.Jitter(hurryEvery), m.hasten)
	}
}

// hasten probes a member ahead of its turn, if one is new or there is doubt.
func (m *Membership) hasten() {
	now := m.env.Now
	f := m.stalest(func(f *fellow) bool { return f.probes < introductions })
	if f == nil && m.doubt != 0 && m.doubted.Sub(now) < quorum.MaxSeats*doubtEvery {
		if f = m.stalest(func(f *fellow) bool { return now.Sub(f.probed) >= m.beatEvery() }); f != nil {
			m.doubted = now.Add(max(0, m.doubted.Sub(now)) + doubtEvery)
		}
	}
	if f == nil || !m.watching() {
		m.doubt = 0
		return
	}
	m.doubt -= min(max(m.doubt, -1), 1)
	m.probe(f)
	m.hurryOn()
}

// stalest returns the member that was probed longest ago, of some that owe no answer.
func (m *Membership) stalest(among func(*fellow) bool) (stalest *fellow) {
	for _, f := range m.lap {
		if f.asked.IsZero() && among(f) && (stalest == nil || f.probed.Before(stalest.probed)) && m.term.Roster.Has(f.Key) {
			stalest = f
		}
	}
	return stalest
}
