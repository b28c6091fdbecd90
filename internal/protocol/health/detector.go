// Package health is a section's failure detector. It finds out which peers answer, and leaves the consequences to
// others: package roster evicts, and packages handover and recovery stop waiting.
//
// A node probes one peer each beat, in an order of its own, so between them the nodes probe everyone about once a
// beat. A node that gets no answer tells the members, and each member then probes for itself.
// So a node suspects a peer only for what it has seen at first hand.
package health

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/term"
	"github.com/lanternet/lanternet/internal/protocol/trust"
	"github.com/lanternet/lanternet/quorum"
)

// A Rider adds its own message to each probe, and so needs no timer or frame of its own.
type Rider interface {
	Accompany(probed chain.Contact)
}

// Detector is one node's failure detector.
type Detector struct {
	env      *env.Env
	trust    *trust.Trust
	standing *term.Standing
	term     *term.Term
	riders   []Rider

	peers term.PerPeer[watched]
	queue []*watched // the next to be probed comes first

	heard      time.Time // when any peer last was
	isolated   time.Time // when this node last failed to hear a quorum
	alarmed    time.Time // when it last told the members of a missing peer
	short      time.Time // since when too few members have been both up and serving, or zero
	loggedDown int       // how many members were down when that was last logged
}

// watched is what the detector knows of one peer.
type watched struct {
	chain.Contact
	heard time.Time

	// These are reset whenever the peer is heard.
	asked  time.Time // when it was first probed in vain
	broken bool      // its connection broke
	shared bool      // the other members have reason to probe it too
	retry  env.Timer

	skewed bool          // by the stamp on its last probe, so it refuses honest birth times
	unable bool          // to sign, by its own account in its last Hello
	halted bool          // it did not serve under this term's key, by its last Hello
	idle   time.Duration // for how long it has been unable while this node served
}

// New returns a detector that watches nobody yet.
func New(p term.Parts, riders ...Rider) *Detector {
	return &Detector{
		env: p.Env, trust: p.Trust, standing: p.Standing, term: p.Term, riders: riders, peers: term.PerPeer[watched]{},
	}
}

// Beat is how often ProbeNext is to be called.
func (d *Detector) Beat() time.Duration { return d.env.Net.Params.Silence / 6 }

// timeout is how long a probe's answer may take.
func (d *Detector) timeout() time.Duration { return d.Beat()/2 + d.env.LoadSlack() }

// Follow watches the peers of a new census. Each new one gets a random place in the queue.
func (d *Detector) Follow(peers []chain.Node) {
	added, removed := d.peers.Follow(peers)
	for _, key := range added {
		d.queue = slices.Insert(d.queue, d.env.Rand.IntN(len(d.queue)+1), d.peers[key])
	}
	for _, node := range peers {
		d.peers[node.Key].Contact, d.peers[node.Key].halted = node.Contact, false
	}
	d.short = time.Time{}
	for _, w := range removed {
		d.env.Stop(&w.retry)
	}
	d.queue = slices.DeleteFunc(d.queue, func(w *watched) bool { return removed[w.Key] != nil })
}

// ProbeNext probes the first peer in the queue that is not being probed already.
func (d *Detector) ProbeNext() {
	if i := slices.IndexFunc(d.queue, func(w *watched) bool { return w.asked.IsZero() }); i >= 0 {
		w := d.queue[i]
		d.queue = append(slices.Delete(d.queue, i, i+1), w)
		d.probe(w)
	}
}

// Probe probes a peer out of its turn.
func (d *Detector) Probe(node quorum.PublicKey) { d.probe(d.peers[node]) }

// probe asks a peer for a Hello, and asks again until the peer is heard.
func (d *Detector) probe(w *watched) {
	if !d.standing.Listed() {
		d.clear(w)
		return
	}
	if w.asked.IsZero() {
		w.asked = d.env.Now
	}
	hello := d.heartbeat()
	hello.Answer, hello.Stamp = true, d.env.Now.UnixMicro()
	d.env.Send(w.Contact, hello)
	for _, rider := range d.riders {
		rider.Accompany(w.Contact)
	}
	wait := d.timeout()
	if w.shared {
		wait = term.Tick(d.env)
	}
	d.env.Set(&w.retry, wait, func() { d.timedOut(w) })
}

// heartbeat returns a Hello for a peer. Each repeats who is missing, in case the alarm reached only some members.
func (d *Detector) heartbeat() *peer.Hello {
	hello := d.trust.NewHello(false)
	hello.Serving = d.term.Member && d.term.Synced()
	for _, w := range d.queue {
		if d.overdue(w.Key) && len(hello.Missing) < peer.MaxSilent {
			hello.Missing = append(hello.Missing, w.Key)
		}
	}
	return hello
}

// timedOut probes a peer again. Once the peer is overdue, a member raises the alarm, but at most once a tick.
func (d *Detector) timedOut(w *watched) {
	if !w.shared && d.overdue(w.Key) {
		w.shared = true
		if d.term.Member && d.standing.Listed() && d.env.Now.Sub(d.alarmed) >= term.Tick(d.env) {
			d.alarmed = d.env.Now
			d.env.SendAll(d.term.Members, d.heartbeat())
		}
	}
	d.probe(w)
}

// verify starts to probe a peer that the other members have reason to probe too.
func (d *Detector) verify(w *watched) {
	w.shared = true
	if w.asked.IsZero() {
		d.probe(w)
	}
}

// clear ends any suspicion of a peer.
func (d *Detector) clear(w *watched) {
	w.heard, w.asked, w.broken, w.shared = d.env.Now, time.Time{}, false, false
	d.env.Stop(&w.retry)
}

// Lost notes a broken connection, and reports whether that makes a peer newly suspected.
func (d *Detector) Lost(node quorum.PublicKey) bool {
	w, ok := d.peers[node]
	if !ok || w.broken {
		return false
	}
	w.broken = true
	if !w.retry.Running() {
		d.env.Set(&w.retry, d.env.Jitter(d.timeout()), func() { d.verify(w) })
	}
	return true
}

// Heard notes a message, and reports whether it was a peer's Hello. Only the section's own business is a sign of life,
// since a node that has lost its disk may be busy in a neighbouring section under the same public key.
func (d *Detector) Heard(node quorum.PublicKey, message peer.Message) (greeted bool) {
	w, ok := d.peers[node]
	if !ok {
		return false
	}
	about := d.term.Ref
	switch message := message.(type) {
	case *peer.Vote, *peer.Ready: // these answer this node
	case *peer.Propose:
		about = message.Key
	case *peer.Ballot:
		about = message.Key
	case *peer.Hello:
		about = message.Head
	default:
		return false
	}
	if !about.Prefix.Overlaps(d.term.Ref.Prefix) {
		return false
	}
	hello, greeted := message.(*peer.Hello)
	if greeted {
		d.noteHello(w, hello)
	}
	if d.alone() {
		d.isolated = d.env.Now
	}
	d.heard = d.env.Now
	d.clear(w)
	return greeted
}

// noteHello notes what a peer says of itself, and probes the peers that a member says are missing.
func (d *Detector) noteHello(from *watched, hello *peer.Hello) {
	if hello.Answer && hello.Stamp != 0 {
		from.skewed = Skewed(d.env, hello)
	}
	from.unable = !hello.Able || from.skewed || hello.Head.Generation < d.term.Generation
	from.halted = !hello.Serving || !hello.Able
	if !from.unable {
		from.idle = 0
	}
	if !d.term.Member || !d.term.Roster.Has(from.Key) {
		return
	}
	for _, key := range hello.Missing {
		// A liar can cause one probe a tick at most.
		if w, ok := d.peers[key]; ok && d.env.Now.Sub(w.heard) >= term.Tick(d.env) {
			d.verify(w)
		}
	}
}

// Skewed reports whether the sender's time in a Hello is further from this node's than honest clocks may be.
func Skewed(e *env.Env, hello *peer.Hello) bool {
	return e.Now.Sub(time.UnixMicro(hello.Stamp)).Abs() > e.Net.Params.Skew
}

// IdleSilences is how many times longer than a silent member a member keeps its seat that answers, but cannot sign.
// Such a member may be catching up with a large state.
const IdleSilences = 20

// CountIdle adds a tick to the time of each member that cannot sign. Call it once a tick while this node can sign.
func (d *Detector) CountIdle() {
	for _, w := range d.queue {
		if !w.unable || !d.term.Roster.Has(w.Key) {
			continue
		}
		w.idle += term.Tick(d.env)
		// Hellos are rare, and the member's last few may all have come in the pauses of handovers.
		if w.idle >= IdleSilences*d.env.Net.Params.Silence/2 && w.asked.IsZero() {
			d.probe(w)
		}
	}
}

// CheckIsolation notes the time if the node does not hear a quorum, and so may itself be the one that is cut off.
func (d *Detector) CheckIsolation() {
	answering := 0
	for _, member := range d.term.Roster {
		if d.Unanswered(member) < term.Tick(d.env) {
			answering++
		}
	}
	if d.alone() || answering < d.term.Roster.Quorum() {
		d.isolated = d.env.Now
	}
}

// LogHeadcount tells the operator whenever the number of members that are down has changed.
func (d *Detector) LogHeadcount() {
	if !d.standing.Listed() {
		return // a newcomer has no section yet
	}
	members := d.term.Roster
	down := d.Down(members)
	if down == d.loggedDown {
		return
	}
	d.loggedDown = down
	count := call.Headcount{Up: len(members) - down, Members: len(members), Needed: members.Quorum()}
	if count.Short() {
		d.env.Log.Error("the section has no quorum, or this node is cut off from it", "members", count)
	} else {
		d.env.Log.Info("the section has a quorum", "members", count)
	}
}
