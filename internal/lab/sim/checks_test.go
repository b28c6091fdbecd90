package sim

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/peer"
)

// These give an honest node a fault, and see that a check of every seed notices.

func mustBreak(t *testing.T, w *World, promise Promise) {
	t.Helper()
	if !w.failed() || w.violation.Promise != promise {
		t.Errorf("want a failure of %s, and the checks say %v", promise, w.violation)
	}
}

// hoarder keeps a mebibyte more than a node may, from its first input on.
type hoarder struct {
	core.Machine
	kept map[int][]byte
}

func (h hoarder) Step(now time.Time, in core.Input) {
	for len(h.kept)<<20 <= fixedMemory {
		h.kept[len(h.kept)] = make([]byte, 1<<20)
	}
	h.Machine.Step(now, in)
}

func TestANodeThatHoldsTooMuchIsCaught(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*Node){
		"in memory": func(n *Node) { n.machine = hoarder{n.machine, map[int][]byte{}} },
		"on disk":   func(n *Node) { n.disk.Put([]byte("litter"), make([]byte, 2*fixedDisk)) },
	} {
		t.Run(name, func(t *testing.T) {
			w := fourSmallSections()
			w.Run(time.Second)
			w.holdings.checkLimits()
			if w.failed() {
				t.Fatal(w.violation)
			}
			fault(w.nodes[3])
			w.Run(20 * time.Second)
			w.holdings.checkLimits()
			mustBreak(t, w, Bounded)
		})
	}
}

// careless alters the proofs that its node gives to clients.
type careless struct {
	core.Machine
	alter func(*chain.Proof)
}

func (c careless) Flush(now time.Time) core.Effects {
	effects := c.Machine.Flush(now)
	for i, reply := range effects.Replies {
		if proved, ok := reply.Event.(call.Proved); ok && len(proved.Proof.Links) > 0 {
			tell, _ := peer.DecodeAs[*peer.Tell](peer.Encode(&peer.Tell{Proof: proved.Proof})) // a copy
			c.alter(&tell.Proof)
			proved.Proof = tell.Proof
			effects.Replies[i].Event = proved
		}
	}
	return effects
}

// No application looks at these proofs.
func TestAnInvalidProofFromAnHonestNodeIsCaught(t *testing.T) {
	t.Parallel()
	for name, alter := range map[string]func(*chain.Proof){
		"nothing":                nil,
		"a link's signature":     func(p *chain.Proof) { p.Links[0].Certificate.Signatures[0][0] ^= 1 },
		"a link's statement":     func(p *chain.Proof) { p.Links[0].Birth = p.Links[0].Birth.Add(time.Second) },
		"a vouch's signature":    func(p *chain.Proof) { p.Trail[0].Certificate.Signatures[0][0] ^= 1 },
		"a vouch's subject":      func(p *chain.Proof) { p.Trail[0].For.Generation++ },
		"an unsigned checkpoint": func(p *chain.Proof) { p.Checkpoint = new(chain.Checkpoint) },
	} {
		t.Run(name, func(t *testing.T) {
			w := fourSmallSections()
			w.Run(5 * time.Second)
			n := w.ordinary("00")[0]
			if alter != nil {
				n.machine = careless{n.machine, alter}
			}
			known := chain.Known{Heads: []chain.Ref{w.Network.Genesis().Ref(w.Network)}}
			n.input(core.Call{ID: n.host.newCall(), Request: call.Prove{Address: Prefix("11").First(), Known: known}})
			w.Run(5 * time.Second)
			if alter != nil {
				mustBreak(t, w, Genuine)
			} else if w.failed() {
				t.Error(w.violation)
			}
		})
	}
}

// deaf never hears of an agreement. A section of those works until it must hand over.
type deaf struct{ core.Machine }

func (d deaf) Step(now time.Time, in core.Input) {
	if frame, ok := in.(core.Frame); ok {
		messages, _ := peer.Decode(frame.Data)
		for _, message := range messages {
			if _, ballot := message.(*peer.Ballot); ballot {
				return
			}
		}
	}
	d.Machine.Step(now, in)
}

func TestHarmThatLiesInWaitForAHandoverIsCaught(t *testing.T) {
	t.Parallel()
	run := func(end func(*World) Result) *World {
		w := fourSmallSections()
		w.Load(4, 1, 5*time.Second)
		w.Run(5 * time.Second)
		for _, n := range w.ordinary("10") {
			n.machine = deaf{n.machine}
		}
		end(w)
		return w
	}
	if w := run((*World).Finish); w.failed() {
		t.Errorf("the harm showed without a handover: %v", w.violation)
	}
	mustBreak(t, run((*World).Outlive), Liveness)
}
