package sim

import (
	"math"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/quorum"
)

// Costs are sums over all nodes, idle costs included, divided by the messages sent.
type Costs struct {
	Frames, Bytes, Syncs, Handshakes float64
	// Checks are signatures verified: one for each on a list, and one for a joint signature.
	Checks float64
	// These count what nodes took in for themselves, and not what relays passed on.
	ProofBytes, Links, RepeatedLinks float64
	Retries, Forwarded, Deferred     float64
}

// spending is a reading of all meters. A node's own end with its process.
type spending struct {
	Figures
	counters map[*process]call.Counters
}

func (w *World) spent() spending {
	s := spending{counters: map[*process]call.Counters{}}
	for _, n := range w.nodes {
		if status, ok := n.Status(); ok {
			s.counters[n.process] = status.Counters
		}
	}
	s.Figures = w.figures
	return s
}

func (s spending) since(before spending, messages int) Costs {
	each := func(total int) float64 { return math.Round(1e4*float64(total)/float64(max(messages, 1))) / 1e4 }
	counted := func(counter func(call.Counters) uint64) float64 {
		total := 0
		for p, now := range s.counters {
			total += int(counter(now) - counter(before.counters[p]))
		}
		return each(total)
	}
	return Costs{
		Frames: each(s.Frames - before.Frames), Bytes: each(s.Bytes - before.Bytes), Syncs: each(s.Syncs - before.Syncs),
		Handshakes: each(s.Handshakes - before.Handshakes), Checks: each(s.Checks - before.Checks),
		ProofBytes:    counted(func(c call.Counters) uint64 { return c.ProofBytes }),
		Links:         counted(func(c call.Counters) uint64 { return c.Links }),
		RepeatedLinks: counted(func(c call.Counters) uint64 { return c.RepeatedLinks }),
		Retries:       counted(func(c call.Counters) uint64 { return c.Retries }),
		Forwarded:     counted(func(c call.Counters) uint64 { return c.Forwarded }),
		Deferred:      counted(func(c call.Counters) uint64 { return c.Deferred }),
	}
}

// metered counts the stamps that nodes check, as opposed to applications and the simulator itself.
type metered struct {
	stamps
	lane *lane
}

func (m metered) count(checks int) {
	if m.lane.running != nil {
		m.lane.figures.Checks += checks
	}
}

func (m metered) Verify(digest quorum.Hash, keys []quorum.PublicKey, signatures []quorum.Signature) bool {
	m.count(len(keys))
	return m.stamps.Verify(digest, keys, signatures)
}

func (m metered) Summed() quorum.Scheme { return m }

func (m metered) VerifyJoint(digest quorum.Hash, keys []quorum.PublicKey, signature quorum.Signature) bool {
	m.count(1)
	return m.stamps.VerifyJoint(digest, keys, signature)
}

func (m metered) VerifyStated(all []quorum.Stated) bool {
	m.count(len(all))
	return m.stamps.VerifyStated(all)
}
