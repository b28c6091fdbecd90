package core_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

var recoverySeeds = flag.Uint64("recovery-seeds", 8, "how many seeds of old disks among other faults to run")

// recovery is a section in which a minority come back from old or empty disks, amid faults that end.
type recovery struct {
	*network
	random  *rand.Rand
	slowest map[*node]time.Duration // that a frame takes to each
	loss    float64
	cut     []*node
	letters map[call.ID]writer
}

func (r *recovery) upTo(d time.Duration) time.Duration {
	return time.Duration(r.random.Int64N(int64(d) + 1))
}

func (r *recovery) some(count int) []*node {
	nodes := slices.Clone(r.nodes)
	r.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes[:count]
}

func (r *recovery) delay(from *node, key quorum.PublicKey) []time.Duration {
	for _, to := range r.nodes {
		if to.Key == key && r.random.Float64() >= r.loss && slices.Contains(r.cut, from) == slices.Contains(r.cut, to) {
			return []time.Duration{to.waited + r.upTo(r.slowest[to])}
		}
	}
	return nil
}

// write runs for a while, with a letter every second or so.
func (r *recovery) write(d time.Duration) {
	for end := r.now.Add(d); r.now.Before(end); r.run(min(r.upTo(2*time.Second), end.Sub(r.now))) {
		if n := r.some(1)[0]; n.machine != nil && len(r.letters) < 200 {
			s := r.writer(byte(len(r.letters)))
			id := r.call(n, call.Send{Messages: s.write(1, 1)})
			r.letters[id] = s
		}
	}
}

func (r *recovery) startAll() {
	for _, n := range r.nodes {
		if n.machine == nil {
			r.startWith(n, core.Config{Place: &n.Address, Anchor: r.genesis.Anchor(n.Key)})
		}
	}
}

// waiting says who does not serve under the first member's key, and why.
func (r *recovery) waiting() (who []string) {
	first := r.status(r.nodes[0])
	for _, n := range r.nodes {
		if status := r.status(n); status.Stage != call.Member || status.Ref != first.Ref {
			who = append(who, fmt.Sprintf("%s is %s at %v, awaiting %d", n.Endpoint, status.Stage, status.Ref, len(status.Awaited)))
		}
	}
	return who
}

func TestASectionAlwaysRecoversFromAMinorityOfOldDisks(t *testing.T) {
	t.Parallel()
	for seed := range *recoverySeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 2))
			size := []int{7, 10, 7, 10, 7, 13, 7, 25}[seed%8]
			r := &recovery{network: restoringNetwork(t, 0, size), random: random, slowest: map[*node]time.Duration{}, letters: map[call.ID]writer{}}
			slow := []time.Duration{0, 50 * time.Millisecond, 400 * time.Millisecond}[random.IntN(3)]
			for _, n := range r.nodes {
				n.waited = r.upTo(slow)
				r.slowest[n] = 2*n.waited + 20*time.Millisecond
			}
			r.delays, r.loss = r.delay, []float64{0, 0, 0.05, 0.2}[random.IntN(4)]
			r.write(3 * time.Second)
			minority := (size - 1) / 2
			old, backups := r.some(minority-random.IntN(minority/2+1)), map[*node]*kv.Memory{}
			for _, n := range old {
				if backups[n] = n.store.Clone(); random.IntN(6) == 0 && n != r.nodes[0] {
					backups[n] = kv.NewMemory() // but not the only anchor's, since an empty disk needs a checkpoint
				}
			}
			r.cut = r.some(random.IntN(size / 3))
			r.write(r.upTo(15 * time.Second))
			r.cut = nil
			for steps := 1 + random.IntN(5); steps > 0 || len(old) > 0; steps-- {
				back := old[:random.IntN(len(old)+1)]
				if random.IntN(2) == 0 {
					back = old
				}
				for _, n := range back {
					n.store, n.machine = backups[n], nil
				}
				old = old[len(back):]
				r.startAll()
				switch some := r.some(random.IntN(size / 2)); random.IntN(4) {
				case 0:
					r.cut = some
				case 1:
					stop(some)
				}
				r.write(r.upTo([]time.Duration{time.Second, 4 * time.Second, 12 * time.Second}[random.IntN(3)]))
				r.cut = nil
			}
			r.startAll()
			r.loss = 0
			calm := r.now
			for steady := 0; steady < 15; r.run(time.Second) {
				if steady++; len(r.waiting()) > 0 {
					if steady = 0; r.now.Sub(calm) > 5*time.Minute {
						t.Fatalf("five minutes after the last fault, %v", r.waiting())
					}
				}
			}
			t.Logf("%d members, with lags of up to %v, all serve after %v", size, slow, r.now.Sub(calm)-15*time.Second)
			r.must("new mail", r.sendOnce(255))
			for id, s := range r.letters {
				lacks := func(n *node) bool { return stream.Open(r.Network, n.store).Get(mail.Inbox, s.stream).Head != s.at }
				if holders := slices.DeleteFunc(slices.Clone(r.nodes), lacks); r.outcome(id) == nil && len(holders) <= size/2 {
					t.Errorf("%d members hold a letter that has a receipt", len(holders))
				}
			}
		})
	}
}

// Every quorum needs one of the nine, who must sit out two rounds. On full machines each step of a round may wait over five seconds.
func TestRoundsThatOldDisksMustSitOutAreNotWaitedOut(t *testing.T) {
	t.Parallel()
	r := restoringIn(restoringNetwork(t, 0, 25), 0, 0)
	r.forgetful = r.nodes[1:10]
	r.snapshot()
	r.run(time.Minute)
	for _, n := range r.nodes {
		n.waited = 2 * time.Second
	}
	r.comeBack(true)
	if took := r.untilNewKey(); took > 10*time.Second {
		t.Errorf("the section has a new key only after %v", took)
	}
}

// untilNewKey runs until the first node's key has a successor, but for five minutes at most.
func (w *network) untilNewKey() time.Duration {
	first, start := w.status(w.nodes[0]).Ref, w.now
	for w.status(w.nodes[0]).Ref == first && w.now.Sub(start) < 5*time.Minute {
		w.run(time.Second)
	}
	return w.now.Sub(start)
}

// A leader waits for a straggler if all that it could do without it is to renew the key.
func TestALeaderOnAFullMachineDoesNotWaitOutItsOwnTurn(t *testing.T) {
	t.Parallel()
	w := restoringNetwork(t, 0, 7)
	w.run(w.status(w.nodes[0]).Key.Birth.Add(w.Params.Renewal).Sub(w.now) - time.Minute)
	for _, n := range w.nodes {
		n.waited = 4 * time.Second
	}
	w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
		return from != w.nodes[6] || !is[*peer.Ready](m)
	}
	if took := w.untilNewKey(); took > 90*time.Second {
		t.Errorf("the key is renewed %v late", took-time.Minute)
	}
}
