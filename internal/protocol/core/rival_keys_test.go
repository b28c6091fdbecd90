package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/kv"
)

// restoredFork is a network of one section, all of whose members but one have been restored, and have forked its key.
type restoredFork struct {
	size   int
	lost   int           // keys that only the holder has
	away   time.Duration // how long after the fork the holder returns
	joins  bool          // the holder got its seat only on the lost branch
	pauses bool          // the others are down for so long that they are still behind when its key expires
	reboot bool          // the others start again just before it returns
}

// make leaves two letters with receipts, of which only the holder has the second.
func (c restoredFork) make(t *testing.T) (w *network, holder *node) {
	p := chain.DefaultParams()
	p.Renewal, p.Lifetime, p.Grace, p.Skew = 3*time.Minute, 22*time.Minute, 20*time.Second, 20*time.Second
	w = restoringNetworkWith(t, 0, c.size, p)
	w.must("the first letter", w.sendOnce(1))
	backups := map[*node]*kv.Memory{}
	for _, n := range w.nodes {
		backups[n] = n.store.Clone()
	}
	if c.joins {
		w.start(w.add(address.Address{}))
	}
	for range c.lost {
		w.untilNewKey()
	}
	w.must("the second letter", w.sendOnce(2))
	most, holder := w.nodes[:len(w.nodes)-1], w.nodes[len(w.nodes)-1]
	stop(w.nodes)
	for _, n := range most {
		n.store = backups[n]
	}
	w.startAll(most)
	w.untilNewKey()
	w.run(c.away)
	for i := 0; c.pauses && i < 2; i++ {
		stop(most)
		w.run(15 * time.Minute)
		w.startAll(most)
		w.untilNewKey()
	}
	if c.reboot {
		w.startAll(most)
		w.run(5 * time.Second)
	}
	w.start(holder)
	return w, holder
}

func TestAMemberOnTheLostBranchComesOverWithItsMail(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]restoredFork{
		"OneGeneration":       {size: 5, lost: 1, away: 2 * time.Second},
		"OneGenerationOfFour": {size: 4, lost: 1, away: time.Minute},
		"AfterARestart":       {size: 4, lost: 1, away: time.Minute, reboot: true},
		"OfSeven":             {size: 7, lost: 1, away: 2 * time.Second},
		"Behind":              {size: 5, lost: 1, away: 7 * time.Minute},
		"BehindAndSeated":     {size: 4, lost: 1, away: 7 * time.Minute},
		"Ahead":               {size: 5, lost: 6, away: 2 * time.Second},
		"AheadAndEvicted":     {size: 5, lost: 6, away: 4 * time.Minute},
		"AheadAndExpired":     {size: 5, lost: 6, away: time.Minute, pauses: true},
		"Expired":             {size: 5, lost: 1, away: 30 * time.Minute},
		"JoinedSince":         {size: 4, lost: 3, away: time.Minute, joins: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, holder := c.make(t)
			w.run(time.Minute)
			w.mustReportAFork(w.nodes)
			w.must("a letter while the branches differ", w.sendOnce(3))

			w.run(w.Params.Lifetime + 2*w.Params.Renewal)
			chosen := w.status(w.nodes[0]).Ref
			if s := w.status(holder); s.Stage != call.Member || s.Ref != chosen || s.Lacks != "" {
				t.Errorf("the holder is %s under %v and lacks %q, and the others have %v", s.Stage, s.Ref, s.Lacks, chosen)
			}
			if letters, complete := w.drain(w.nodes[0]); letters != 3 || !complete {
				t.Errorf("a drain has %d letters of 3, and is complete: %v", letters, complete)
			}
			w.mustProveFromTheFirstKey(holder, chosen)
		})
	}
}

// The members need some 20 s to hear from the source about each few streams, and their keys last less.
func TestAHandoffOutlastsTheKeysOfItsSection(t *testing.T) {
	t.Parallel()
	for _, renewal := range []time.Duration{8 * time.Second, 20 * time.Second} {
		for _, streams := range []int{1, 30} {
			t.Run(fmt.Sprint(renewal, "/", streams), func(t *testing.T) {
				t.Parallel()
				p := chain.DefaultParams()
				p.Renewal, p.Lifetime, p.Grace, p.Skew = renewal, 6*renewal, 4*time.Second, time.Second
				w, backups := restoringNetworkWith(t, 0, 5, p), map[*node]*kv.Memory{}
				most, holder, lost := w.nodes[:4], w.nodes[4], make([]writer, streams)
				for _, n := range most {
					backups[n] = n.store.Clone()
				}
				w.untilNewKey()
				for i := range lost {
					lost[i] = w.writer(byte(i))
					w.must("a letter", w.try(lost[i].write(1, 1)))
				}
				stop(w.nodes)
				for _, n := range most {
					n.store = backups[n]
				}
				w.startAll(most)
				w.run(p.Lifetime + time.Minute)

				w.start(holder)
				for end := w.now.Add(5 * time.Minute); !w.status(most[0]).Key.Roster.Has(holder.Key); w.run(time.Second) {
					if w.now.After(end) {
						t.Fatal("the holder stays evicted")
					}
				}
				w.run(10 * time.Second)
				for i := range lost {
					if w.recordedAt(most, &lost[i]) < len(most) {
						t.Fatalf("the holder has its seat again, and letter %d is not back", i)
					}
				}
			})
		}
	}
}

// mustProveFromTheFirstKey demands that a node's archive leads a new verifier to a key.
func (w *network) mustProveFromTheFirstKey(n *node, key chain.Ref) {
	v, err := chain.NewVerifier(w.Network, kv.NewMemory())
	w.must("a verifier", err)
	proof, _ := w.reopen(n).Prove(key, v.Known(key.Prefix))
	proof.Checkpoint = new(w.checkpointFor(key))
	_, err = v.Add(w.now, &proof)
	w.must("the node's chain", err)
}

func TestANodeWithALiveRivalRefusesACheckpoint(t *testing.T) {
	t.Parallel()
	w, holder := restoredFork{size: 5, lost: 1, away: 2 * time.Second}.make(t)
	id := w.call(holder, call.Revive{Checkpoint: w.checkpointFor(w.status(w.nodes[0]).Ref)})
	if _, taken := w.events[id][0].(call.Done); taken {
		t.Error("the node says that it has taken the checkpoint")
	}
}
