package stamp

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// uplinkPace is the mean time between the batches of a member or a leader, at the least.
	uplinkPace = time.Second
	// anchorTimeout covers the wait for an anchor's next batch, and three round trips.
	anchorTimeout = slowestPace + 1500*time.Millisecond
	leaderTimeout = uplinkPace + anchorTimeout
	// lastTimeout is added before the node gives up, since an answer to any earlier try still counts.
	lastTimeout = 3 * time.Second
)

// uplink gets stamps for the roots of its batches: from the leader, if it has one, or else from each anchor in turn.
type uplink struct {
	env      *env.Env
	leader   func() chain.Contact // or nil
	batcher  batcher
	requests map[quorum.Hash]*request
	answered quorum.PublicKey // the anchor to try first
}

type request struct {
	root  quorum.Hash
	then  answer
	asked []quorum.PublicKey
	next  []chain.Contact // the anchors that are left
	timer env.Timer
}

func newUplink(e *env.Env, leader func() chain.Contact) *uplink {
	u := &uplink{env: e, leader: leader, requests: map[quorum.Hash]*request{}}
	u.batcher = batcher{env: e, interval: func() time.Duration { return uplinkPace }, pass: u.start}
	return u
}

func (u *uplink) start(root quorum.Hash, then answer) {
	if r, running := u.requests[root]; running {
		r.then = both(r.then, then)
		return
	}
	anchors := u.env.Net.Latest().Contacts()
	first := slices.IndexFunc(anchors, func(c chain.Contact) bool { return c.Key == u.answered })
	if first < 0 {
		first = u.env.Rand.IntN(len(anchors))
	}
	r := &request{root: root, then: then, next: slices.Concat(anchors[first:], anchors[:first])}
	u.requests[root] = r
	if u.leader != nil {
		u.ask(r, u.leader(), true, leaderTimeout)
	} else {
		u.askNext(r)
	}
}

func (u *uplink) askNext(r *request) {
	if len(r.next) == 0 {
		u.env.Set(&r.timer, lastTimeout, func() { u.finish(r, nil) })
		return
	}
	u.ask(r, r.next[0], false, anchorTimeout)
	r.next = r.next[1:]
}

func (u *uplink) ask(r *request, to chain.Contact, ofLeader bool, timeout time.Duration) {
	r.asked = append(r.asked, to.Key)
	u.env.Send(to, &peer.AskStamp{Root: r.root, OfLeader: ofLeader})
	u.env.Set(&r.timer, timeout, func() { u.askNext(r) })
}

// stamped checks one answer for each time that its sender was asked.
func (u *uplink) stamped(from quorum.PublicKey, m *peer.Stamped) {
	r, running := u.requests[m.Root]
	if !running || !slices.Contains(r.asked, from) {
		return
	}
	i := slices.Index(r.asked, from)
	r.asked = slices.Delete(r.asked, i, i+1)
	longest := batchDepth
	if u.leader != nil {
		longest += batchDepth
	}
	// A stamp that fails need not be a lie: one of the two nodes may lack a revision.
	if len(m.Stamp.Path) > longest || m.Stamp.Check(u.env.Net, m.Root, u.env.Now) != nil {
		u.askNext(r)
		return
	}
	if _, isAnchor := u.env.Net.Latest().AnchorAt(from); isAnchor {
		u.answered = from
	}
	u.finish(r, &m.Stamp)
}

func (u *uplink) finish(r *request, stamp *chain.LoggedStamp) {
	u.env.Stop(&r.timer)
	delete(u.requests, r.root)
	r.then(stamp)
}
