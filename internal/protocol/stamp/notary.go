package stamp

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// logPace is the mean time between a log's entries under any load, while there are at most four anchors.
	logPace = 250 * time.Millisecond
	// slowestPace bounds the wait for one anchor's next batch. With three round
	// trips it must stay under core.StrangerIdle, after which the asker's connection may be closed.
	slowestPace = 4 * logPace
	// roundTimeout only frees memory. A round is never retried, since those who wait for it ask another anchor.
	roundTimeout = 10 * time.Second
)

// notary is an anchor's part in making stamps. It leads a round for each batch of its own, and signs in the others'.
// A round first gathers a threshold of cosignatures, and then has a threshold of anchors log the stamp.
// A sole anchor also waits for its mirrors: before its first round, and at the end of each.
type notary struct {
	env     *env.Env
	own     ownLog
	primary *primary
	batcher batcher
	rounds  map[quorum.Hash]*round
	// entries keeps each anchor from making the log grow at over twice its honest rate.
	entries map[quorum.PublicKey]pacer
}

type round struct {
	stamp     chain.LoggedStamp
	threshold int
	size      int64 // of a log that has the stamp, or zero until a threshold have logged it
	then      answer
	timer     env.Timer
}

func (r *round) logging() bool { return len(r.stamp.Cosignatures) == r.threshold }

func newNotary(e *env.Env, own ownLog, primary *primary) *notary {
	n := &notary{env: e, own: own, primary: primary}
	n.rounds, n.entries = map[quorum.Hash]*round{}, map[quorum.PublicKey]pacer{}
	n.batcher = batcher{env: e, interval: n.pace, pass: n.start}
	return n
}

func (n *notary) pace() time.Duration {
	return min(time.Duration(len(n.env.Net.Latest().Anchors))*logPace, slowestPace)
}

// timely is how far the time of a stamp may be from that at which it is logged, since logs are searched by time.
func timely(n *chain.Network) time.Duration { return 2*n.Params.Skew + roundTimeout }

func (n *notary) start(root quorum.Hash, then answer) {
	if r, running := n.rounds[root]; running {
		r.then = both(r.then, then)
		return
	}
	r := &round{threshold: n.env.Net.Latest().Threshold, then: then}
	n.rounds[root] = r
	n.env.Set(&r.timer, roundTimeout, func() { n.finish(root, nil) })
	if n.held() {
		n.primary.poll()
		return
	}
	sendToAnchors(n.env, &peer.AskCosign{Root: root})
}

// held reports whether rounds wait for the log to be restored.
func (n *notary) held() bool { return n.env.Net.Latest().Threshold == 1 && n.primary.restoring() }

// resume goes on with the rounds that need wait for the mirrors no longer.
func (n *notary) resume() {
	restored := n.primary.finishRestoring()
	byBytes := func(a, b quorum.Hash) int { return bytes.Compare(a[:], b[:]) }
	for _, root := range slices.SortedFunc(maps.Keys(n.rounds), byBytes) {
		if r := n.rounds[root]; r.size > 0 && n.primary.mirrored(r.size, 0) {
			n.finish(root, &r.stamp)
		} else if restored {
			sendToAnchors(n.env, &peer.AskCosign{Root: root})
		}
	}
}

func (n *notary) finish(root quorum.Hash, stamp *chain.LoggedStamp) {
	r := n.rounds[root]
	n.env.Stop(&r.timer)
	delete(n.rounds, root)
	r.then(stamp)
}

func (n *notary) cosign(asker chain.Anchor, m *peer.AskCosign) {
	cosignature := chain.NewCosignature(n.env.Net, n.env.Anchor, m.Root, n.env.Now)
	n.env.Send(asker.Contact, &peer.Cosigned{Root: m.Root, Cosignature: cosignature})
}

func (n *notary) cosigned(from chain.Anchor, m *peer.Cosigned) {
	r, running := n.rounds[m.Root]
	if !running || r.logging() || m.Cosignature.Key != from.Signer {
		return
	}
	repeated := slices.Contains(r.stamp.Signers(), from.Signer)
	ahead := m.Cosignature.Time.Sub(n.env.Now) > n.env.Net.Params.Skew
	if repeated || ahead || !m.Cosignature.Saw(n.env.Net, m.Root) {
		return
	}
	r.stamp.Cosignatures = append(r.stamp.Cosignatures, m.Cosignature)
	if r.logging() {
		sendToAnchors(n.env, &peer.LogStamp{Root: m.Root, Stamp: r.stamp.Stamp})
	}
}

// log checks no signature, since a false stamp is worthless even when it is sealed. It refuses
// the stamps of former anchors, so a closed log has every such stamp that its owner has confirmed.
func (n *notary) log(asker chain.Anchor, m *peer.LogStamp) {
	e, entries := n.env, n.entries[asker.Key]
	present := m.Stamp.Time().Sub(e.Now).Abs() <= timely(e.Net) && e.Net.Latest().Enough(m.Stamp.Signers())
	if !present || entries.wait(e.Now, n.pace()/2, 2*burst) > 0 {
		return
	}
	entries.spend(e.Now, n.pace()/2)
	n.entries[asker.Key] = entries
	id := m.Stamp.ID(e.Net, m.Root)
	n.own.add(peer.LoggedID{Time: m.Stamp.Time(), ID: id})
	signature := e.Net.Sign(e.Anchor, chain.LoggedDigest(e.Net, id))
	e.Promise(asker.Contact, &peer.StampLogged{Root: m.Root, Signature: signature})
}

func (n *notary) logged(from chain.Anchor, m *peer.StampLogged) {
	r, running := n.rounds[m.Root]
	same := func(e chain.Endorsement) bool { return e.Key == from.Signer }
	if !running || !r.logging() || slices.ContainsFunc(r.stamp.Logged, same) {
		return
	}
	if !n.env.Net.Signed(from.Signer, chain.LoggedDigest(n.env.Net, r.stamp.ID(n.env.Net, m.Root)), m.Signature) {
		return
	}
	r.stamp.Logged = append(r.stamp.Logged, chain.Endorsement{Key: from.Signer, Signature: m.Signature})
	if len(r.stamp.Logged) != r.threshold {
		return
	}
	r.size = n.own.size()
	if r.threshold > 1 || n.primary.mirrored(r.size, 0) {
		n.finish(m.Root, &r.stamp)
	} else {
		n.primary.push()
	}
}
