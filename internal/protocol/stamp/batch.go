package stamp

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/timer"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// batchDepth is a batch's share of a stamp's path.
	batchDepth = chain.MaxPath / 4
	maxBatch   = 1 << batchDepth
	// burst is how many batches may leave ahead of the pace, so that a quiet network stamps without delay.
	burst = 256
	// maxFromPeer bounds one peer's digests in a batch. An honest peer sends little more than a burst.
	maxFromPeer = 2 * burst
)

// pacer allows one event for each interval on average.
type pacer struct{ spent time.Time }

// wait returns how long the next event must wait, if so many may come early.
func (p *pacer) wait(now time.Time, interval time.Duration, early int) time.Duration {
	return max(timer.Later(p.spent, now).Sub(now)-time.Duration(early)*interval, 0)
}

func (p *pacer) spend(now time.Time, interval time.Duration) {
	p.spent = timer.Later(p.spent, now).Add(interval)
}

// answer is given the stamp of a digest, or nil if there will be none.
type answer func(*chain.LoggedStamp)

// batcher puts digests in Merkle trees, and passes on their roots at a bounded rate.
type batcher struct {
	env      *env.Env
	interval func() time.Duration
	pass     func(root quorum.Hash, then answer)

	pacer    pacer
	timer    env.Timer
	digests  []quorum.Hash
	answers  []answer
	fromPeer map[quorum.PublicKey]int
}

func (b *batcher) addFrom(node quorum.PublicKey, digest quorum.Hash, then answer) {
	if b.fromPeer[node] == maxFromPeer || len(b.digests) == maxBatch {
		then(nil)
		return
	}
	if b.fromPeer == nil {
		b.fromPeer = map[quorum.PublicKey]int{}
	}
	b.fromPeer[node]++
	b.add(digest, then)
}

func (b *batcher) add(digest quorum.Hash, then answer) {
	if len(b.digests) == maxBatch {
		then(nil)
		return
	}
	b.digests, b.answers = append(b.digests, digest), append(b.answers, then)
	if !b.timer.Running() {
		b.env.Set(&b.timer, b.pacer.wait(b.env.Now, b.interval(), burst), b.flush)
	}
}

func (b *batcher) flush() {
	root, paths := chain.NewTree(b.env.Net, b.digests)
	answers := b.answers
	b.digests, b.answers, b.fromPeer = nil, nil, nil
	b.pacer.spend(b.env.Now, b.interval())
	b.pass(root, func(ofRoot *chain.LoggedStamp) {
		for i, then := range answers {
			if ofRoot == nil {
				then(nil)
				continue
			}
			stamp := *ofRoot
			stamp.Path = slices.Concat(paths[i], ofRoot.Path)
			then(&stamp)
		}
	})
}

// both returns an answer that is passed to two others, since equal roots share a request.
func both(first, second answer) answer {
	return func(stamp *chain.LoggedStamp) {
		first(stamp)
		second(stamp)
	}
}
