package sim

import (
	"fmt"
	"time"
)

// Promise names what a check guards.
type Promise string

// The five promises, and what else a network must do to deserve them.
const (
	Genuine     Promise = "P1"       // nothing is accepted without a valid chain
	OneChain    Promise = "P2"       // no two honest parties accept rival successors
	Durable     Promise = "P3"       // delivered means on disk, once and in order
	Timely      Promise = "P4"       // all is delivered within 30 s of healing
	OnlyNew     Promise = "P5"       // proofs carry only new links
	Shape       Promise = "shape"    // each address has one section, of the right size
	Liveness    Promise = "liveness" // nodes keep running, and the network comes to rest
	Bounded     Promise = "bounds"   // nobody can make a node hold more than its limits
	Drains      Promise = "drain"    // a backlog goes once the overload that made it has
	Assumptions Promise = "assumptions"
)

// Violation is the first check that failed in a run. If its promise is
// Assumptions, the faults went further than the network is meant to bear,
// and the run says nothing about what came after.
type Violation struct {
	Promise Promise
	At      time.Duration
	Detail  string
}

func (v *Violation) Error() string {
	return fmt.Sprintf("%s at %.3fs: %s", v.Promise, v.At.Seconds(), v.Detail)
}

// Figures say how much happened.
type Figures struct {
	Simulated                 time.Duration
	Turns, Syncs              int
	Frames, Bytes             int
	Handshakes, Checks        int
	Dropped                   int // frames that met a full queue
	Messages, Receipts, Reads int
	Handovers, Splits, Merges int
	Archived, Lists           int            // the copies that nodes end up with of the run's links, and those of them that are not joint
	Hops                      int            // the most sections that one message crossed
	Memory, Disk              int            // the most that a node held beyond what honest mail and links account for
	Faults                    map[string]int // by kind
	Attacks                   map[string]int // what attackers tried and saw, as in "forge: parcels"
}

// Add includes the figures of another run.
func (f *Figures) Add(o Figures) {
	f.Simulated += o.Simulated
	f.Turns, f.Syncs, f.Frames, f.Bytes = f.Turns+o.Turns, f.Syncs+o.Syncs, f.Frames+o.Frames, f.Bytes+o.Bytes
	f.Messages, f.Receipts, f.Reads = f.Messages+o.Messages, f.Receipts+o.Receipts, f.Reads+o.Reads
	f.Handovers, f.Splits, f.Merges = f.Handovers+o.Handovers, f.Splits+o.Splits, f.Merges+o.Merges
	f.Handshakes, f.Checks, f.Dropped = f.Handshakes+o.Handshakes, f.Checks+o.Checks, f.Dropped+o.Dropped
	f.Archived, f.Lists = f.Archived+o.Archived, f.Lists+o.Lists
	f.Hops, f.Memory, f.Disk = max(f.Hops, o.Hops), max(f.Memory, o.Memory), max(f.Disk, o.Disk)
	for kind, n := range o.Faults {
		f.count(kind, n)
	}
	for what, n := range o.Attacks {
		f.countAttack(what, n)
	}
}

func (f *Figures) countAttack(what string, n int) {
	if f.Attacks == nil {
		f.Attacks = map[string]int{}
	}
	f.Attacks[what] += n
}

func (f *Figures) count(kind string, n int) {
	if f.Faults == nil {
		f.Faults = map[string]int{}
	}
	f.Faults[kind] += n
}

// Result is the outcome of a run.
type Result struct {
	Seed      uint64
	Mix       string        // what Random drew
	RealSize  bool          // whether that had sections of 20 to 30
	Redrawn   []string      // how earlier draws outran the assumptions
	Violation *Violation    // nil if no check failed
	Raised    []string      // why nodes that had crashed for good had to be brought back
	Trace     uint64        // a hash of every frame and its time
	Took      time.Duration // by the wall clock, in a campaign
	Figures
}

// Passed reports whether the network kept its promises without any help that a real one would lack.
func (r *Result) Passed() bool { return r.Violation == nil && len(r.Raised) == 0 }

// Result returns the outcome so far.
func (w *World) Result() Result {
	w.figures.Simulated, w.figures.Attacks = w.now, w.enemy.counts()
	trace := w.trace
	for _, l := range w.scheduler.lanes {
		trace = fold(trace, l.trace)
	}
	return Result{Seed: w.setup.Seed, Violation: w.violation, Raised: w.operator.raised, Trace: trace,
		Figures: w.figures}
}
