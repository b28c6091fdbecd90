package recovery

import (
	"crypto/hmac"
	"crypto/sha256"
	"slices"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/term"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

var counterKey = kv.Key(kv.Self, []byte("mark"))

func peerCounterKey(node quorum.PublicKey) []byte {
	return kv.Key(kv.Self, []byte("mark of "), node[:])
}

// Counters keeps the rollback counters, which the wire calls marks: the node's own, and the last of each peer's.
//
// The node writes its counter to the disk, and gives it to a peer after the sync. Every promise to a peer carries one,
// and so does each probe, in case the promises went to liars. After a restart, the peers show the node the last that
// they have had. Only the node can make its counters, so one that is later than the disk's proves a rollback.
type Counters struct {
	env *env.Env

	run       uint64
	written   peer.Mark
	synced    *peer.Mark   // the last that the node has sent to itself, for the probes, which wait for no sync
	started   int64        // the value that the disk had at the start
	inherited int64        // that, or the last proof of a rollback
	outlived  bool         // see Outlived
	owed      []chain.Node // are to have a counter in this turn, though the node has no promise for them
	peers     term.PerPeer[kept]
	gaps      gaps
}

// kept is the last counter that a peer has given this node.
type kept struct {
	chain.Contact
	counter *peer.Mark
	unsaved bool
}

// NewCounters reads the node's counter, and starts a new run.
func NewCounters(e *env.Env) *Counters {
	c := &Counters{env: e, peers: term.PerPeer[kept]{}}
	kv.Load(e.Store, counterKey, &c.written)
	c.gaps = loadGaps(e.Store)
	c.run, c.started, c.inherited = e.Rand.Uint64(), c.written.At, c.written.At
	return c
}

// Follow reads the counters of new peers, and deletes those of nodes that are no longer peers.
func (c *Counters) Follow(peers []chain.Node) {
	added, removed := c.peers.Follow(peers)
	for _, key := range added {
		if counter := new(peer.Mark); kv.Load(c.env.Store, peerCounterKey(key), counter) {
			c.peers[key].counter = counter
		}
	}
	for _, node := range peers {
		c.peers[node.Key].Contact = node.Contact
	}
	for key := range removed {
		c.env.Store.Delete(peerCounterKey(key))
	}
}

// tagged returns a counter with the tag that only this node can make.
func (c *Counters) tagged(at int64, run uint64) peer.Mark {
	counter, seed := peer.Mark{At: at, Run: run}, c.env.Secret.Seed()
	mac, digest := hmac.New(sha256.New, seed[:]), c.env.Net.Digest("disk mark", &counter)
	mac.Write(digest[:])
	copy(counter.Tag[:], mac.Sum(nil))
	return counter
}

// advance writes a counter that is later than any that the disk has had, and than some other value.
func (c *Counters) advance(after int64) {
	next := c.tagged(max(c.written.At+1, after+1, c.env.Now.UnixMilli()), c.run)
	if c.written.Run != c.run {
		c.gaps.add(gap{uint64(c.written.At), uint64(next.At)})
	}
	c.written = next
	c.env.Store.Put(counterKey, wire.Encode(&c.written))
}

// Incarnation returns a value that nobody knew before this run. A member that was or may have been rolled back puts it
// in its Ready.
func (c *Counters) Incarnation() quorum.Hash { return c.env.Net.Digest("run", new(c.tagged(0, c.run))) }

// Outlived reports whether the node has come to a key that was made with its Incarnation. No earlier run can have signed
// under that key or a later one, so proof of a rollback no longer matters.
func (c *Counters) Outlived() bool { return c.outlived }

// Owe names the nodes that are to have a counter at the end of this turn, besides those that get promises.
func (c *Counters) Owe(nodes []chain.Node) { c.owed = slices.Clone(nodes) }

// EndTurn adds a new counter to the turn's promises. A node that has not caught up gives out none,
// since that would only bury the proof of a rollback.
func (c *Counters) EndTurn(caughtUp bool) {
	owed := c.owed
	c.owed = nil
	for _, to := range c.env.Promised() {
		same := func(other chain.Node) bool { return other.Key == to.Key }
		if c.peers[to.Key] != nil && !slices.ContainsFunc(owed, same) {
			owed = append(owed, chain.Node{Contact: to})
		}
	}
	if len(owed) > 0 && caughtUp {
		c.advance(0)
		c.env.PromiseAll(owed, &peer.Marked{Mark: c.written})
	}
}

// Accompany implements health.Rider.
func (c *Counters) Accompany(probed chain.Contact) {
	if c.synced != nil {
		c.env.Send(probed, &peer.Marked{Mark: *c.synced})
	}
}

// Refresh saves the counters of some peers, and has a new one made for the probes.
func (c *Counters) Refresh(peers []chain.Contact) {
	c.owed = append(c.owed, chain.Node{Contact: c.env.Self})
	for _, node := range peers {
		if k := c.peers[node.Key]; k.unsaved {
			k.unsaved = false
			c.env.Store.Put(peerCounterKey(node.Key), wire.Encode(k.counter))
		}
	}
}

// Receive keeps a peer's counter. If the message may be bringing back one of this node's own, it returns that for
// Check.
func (c *Counters) Receive(from quorum.PublicKey, marked *peer.Marked) (own *peer.Mark) {
	if from == c.env.Self.Key && marked.Run == c.run {
		c.synced = new(marked.Mark)
		return nil
	}
	k := c.peers[from]
	if marked.Back || k == nil {
		return &marked.Mark
	}
	// The peer has restarted, and may have caught up without this node.
	if k.counter != nil && k.counter.Run != marked.Run {
		c.env.Send(k.Contact, &peer.Marked{Mark: *k.counter, Back: true})
	}
	if k.counter == nil || k.counter.At < marked.At {
		k.counter, k.unsaved = new(marked.Mark), true
	}
	return nil
}

// Of returns the last counter that a peer has given this node, or nil.
func (c *Counters) Of(node quorum.PublicKey) *peer.Mark {
	if k := c.peers[node]; k != nil {
		return k.counter
	}
	return nil
}

// outdates reports whether a counter is a genuine one of an earlier run's, and is later than some value.
func (c *Counters) outdates(shown *peer.Mark, at int64) bool {
	return shown.Run != c.run && shown.At > at && *shown == c.tagged(shown.At, shown.Run)
}

// Check takes a counter that is said to be this node's, or nil, and reports whether it proves a rollback.
// The node's own counter then moves beyond it. Proof counts until the earlier runs are Outlived.
func (c *Counters) Check(shown *peer.Mark) (rolledBack bool) {
	if shown == nil || !c.outdates(shown, c.inherited) {
		return false
	}
	c.inherited = shown.At
	c.advance(shown.At)
	return !c.outlived
}
