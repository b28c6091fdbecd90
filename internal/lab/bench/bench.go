// Package bench runs a workload on real node processes, through the real
// client, and has package check judge the record.
//
// A run on one machine and a run on a thousand are the same code. Each host
// works out the whole plan from the seed, carries out its share, and writes a
// summary. There is no controller, and hosts never talk to each other.
package bench

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/genesis"
	"github.com/lanternet/lanternet/internal/lab/check"
	"github.com/lanternet/lanternet/internal/lab/process"
	"github.com/lanternet/lanternet/internal/lab/report"
	"github.com/lanternet/lanternet/internal/lab/workload"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// difficulty makes a join cost a thousand hashes. The lab measures the protocol, not the work.
	difficulty = 10
	// startTime is how long a lone host waits for its nodes, and then for its clients.
	startTime = 3 * time.Minute
	// lightLoad is how many messages a second leave a host's applications well within one core.
	lightLoad = 50
	// margin lets a receipt that is just late be told from one that never comes.
	margin = 5 * time.Second
)

// Options are the choices that a workload file does not make.
type Options struct {
	// Dir holds the nodes' directories and logs, and is kept. With none, a temporary one is used and removed.
	Dir string
	// Record, if set, is given the whole check.Record as JSON.
	Record io.Writer
	// Progress may be nil.
	Progress io.Writer
	// Profiles is the number of nodes that write cpu.pprof in their directories.
	Profiles int
	Verbose  bool          // nodes log at debug level
	Linger   time.Duration // the nodes' setting
	// MortalAnchors lets churn and faults hit the anchors too.
	MortalAnchors bool
	// Patience is how much longer than the deadline to wait for receipts. They still count as late.
	Patience time.Duration
	// Save, if set, is given the summary as it stands every 10 s, and at the end, even after an error.
	Save func(file []byte) error
	// Share is set if other hosts take part.
	Share *Share
}

// Share is one host's place in a run. All hosts must be given the same, but for Index.
type Share struct {
	Layout
	Index int `json:"-"`
	// LoadHosts is how many hosts, from the first, run applications. The others
	// keep no record in memory, so they can be killed and started again.
	LoadHosts int
	Start     time.Time     // time 0
	Warmup    time.Duration // how long before it the nodes start
	Closing   time.Duration // how long after the last send or fault they stop
	// Outages are those that will be caused from outside.
	Outages []workload.Outage
}

// run is one host's part of a run.
type run struct {
	Options
	share    Share // a lone host's has one host in it
	plan     *workload.Plan
	director *workload.Director
	genesis  *genesis.Genesis
	zero     time.Time
	fleet    *fleet
	sections *sections
	load     *load

	mu      sync.Mutex
	summary *report.Summary
	record  check.Record
}

// Run carries out this host's share of a workload. A broken promise is in the
// summary; an error means that the run could not be made.
func Run(ctx context.Context, w *workload.Workload, options Options) (_ *report.Summary, err error) {
	r := &run{Options: options}
	if r.Dir == "" {
		if r.Dir, err = os.MkdirTemp("", "lanternet-lab"); err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, os.RemoveAll(r.Dir)) }()
	}
	if err := r.prepare(w); err != nil {
		return nil, err
	}
	err = r.perform(ctx)
	r.update(func(s *report.Summary) {
		if err != nil {
			s.Violations.Add(check.Broken, "host %d: %v", s.Host, err)
		} else {
			s.Unfinished = ""
		}
	})
	r.save()
	return r.summary, err
}

func (r *run) perform(ctx context.Context) error {
	defer r.fleet.kill()
	defer r.load.close()
	var monitor sync.WaitGroup
	defer monitor.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	monitor.Go(func() { r.monitor(ctx) })
	for _, phase := range []struct {
		name string
		do   func(context.Context) error
	}{
		{"seeding", r.seed}, {"starting the nodes", r.start}, {"connecting", r.connect}, {"sending", r.play},
		{"reading the mailboxes", r.read}, {"waiting to stop", r.finish}, {"examining the disks", r.examineDisks}, {"checking the record", r.judge},
	} {
		r.progress("%s", phase.name)
		r.update(func(s *report.Summary) { s.Unfinished = phase.name })
		if err := errors.Join(phase.do(ctx), context.Cause(ctx)); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) save() {
	if r.Save == nil {
		return
	}
	var file []byte
	r.update(func(s *report.Summary) { file = s.File() })
	if err := r.Save(file); err != nil {
		r.progress("cannot save the summary: %v", err)
	}
}

func (r *run) alone() bool { return r.Share == nil }

// prepare draws the plan and forms the network, in memory.
func (r *run) prepare(w *workload.Workload) (err error) {
	params := chain.DefaultParams()
	params.Difficulty = difficulty
	if least := params.SplitSeats * len(workload.LopsidedTree(w.Lopsided)); w.Lopsided > 0 && w.Nodes < least {
		return fmt.Errorf("a lopsided tree of depth %d takes %d nodes", w.Lopsided, least)
	}
	r.plan = w.Plan(params)
	r.director = r.plan.Direct(r.MortalAnchors)
	if r.alone() {
		r.share = Share{Layout: loopback(), LoadHosts: 1, Start: time.Now()}
	} else {
		r.share = *r.Share
	}
	r.share.deal = r.plan.Deal(len(r.share.Hosts))
	nodes := slices.Clone(r.plan.Seeded)
	for slot := range nodes {
		nodes[slot].Endpoint, nodes[slot].API = r.share.endpoint(slot), r.share.url(slot)
	}
	r.genesis, err = genesis.New(genesis.Config{
		Name: "lab", Params: params, Scheme: quorum.Ed25519(), Seed: w.Derive("genesis", 0),
		Now: r.share.Start.Add(-r.share.Warmup), Nodes: nodes, Links: w.History.Links,
	})
	if err != nil {
		return err
	}
	given, err := json.Marshal([]any{w, w.Lopsided, r.share, r.MortalAnchors, r.Patience})
	r.summary = report.NewSummary(fmt.Sprintf("%.8x", sha256.Sum256(given)), r.share.Index, len(r.share.Hosts))
	for _, s := range w.Stretches {
		r.summary.Stretches = append(r.summary.Stretches, report.Stretch{Name: s.Name, First: report.WindowAt(s.At.Duration())})
	}
	r.fleet, r.sections, r.load = newFleet(r), newSections(r), newLoad(r)
	r.plan.SenderIDs, r.plan.RecipientIDs = nil, slices.Clone(r.plan.RecipientIDs[:1]) // all else is some other host's, or the load's
	return err
}

// seed makes this host's nodes' directories, and its clients.
func (r *run) seed(context.Context) error {
	if !r.alone() {
		r.zero = r.share.Start
		r.director.Assume(r.sections.list())
		r.catchUp()
	}
	if err := r.fleet.makeDirs(); err != nil {
		return err
	}
	if !r.alone() && time.Since(r.zero) > check.Deadline && r.load.abandon() {
		r.violate(check.Broken, "host %d runs applications, but was not ready in time", r.share.Index)
	}
	err := r.load.openAll()
	debug.FreeOSMemory()
	r.progress("seeded its share of %d nodes in %d sections, with %.0f s of CPU", r.plan.Nodes, len(r.genesis.Sections), process.OwnCPU().Seconds())
	return err
}

// start starts the nodes. On a host that comes back in mid-run, it starts
// those that should be running by now, from their directories.
func (r *run) start(ctx context.Context) error {
	if late := time.Since(r.share.Start.Add(-r.share.Warmup)); !r.alone() && late > 0 {
		r.note("host %d started its nodes %.0f s late, or again; what they had used before is not counted", r.share.Index, late.Seconds())
	}
	if err := r.fleet.startAll(ctx); err != nil {
		return err
	}
	if r.alone() {
		return r.fleet.awaitReady(ctx, time.Now().Add(startTime))
	}
	// Until then, clients would measure the start-up and not the distance.
	sleepUntil(ctx, r.zero.Add(-r.share.Warmup/3))
	return nil
}

func (r *run) connect(ctx context.Context) error {
	if r.alone() {
		err := r.load.connect(ctx, time.Now().Add(startTime))
		r.zero = time.Now().Add(time.Second) // for the readers' subscriptions to arrive
		return err
	}
	by := r.zero.Add(-statusTime)
	if err := errors.Join(r.load.connect(ctx, by), r.fleet.awaitReady(ctx, by)); err != nil {
		r.note("host %d, just before time 0: %v", r.share.Index, err)
	}
	return nil
}

// play is the measured part: from time 0 until the sending and the faults are
// over and the last receipt is in.
func (r *run) play(ctx context.Context) error {
	outages := slices.Concat(r.plan.Outages(), r.share.Outages)
	slices.SortFunc(outages, func(a, b workload.Outage) int { return int(a.From - b.From) })
	for _, o := range outages {
		r.record.Outages = append(r.record.Outages, check.Outage{From: r.zero.Add(o.From), To: r.zero.Add(o.To)})
	}
	if !r.alone() && r.plan.Rate < lightLoad*float64(r.share.LoadHosts) {
		runtime.GOMAXPROCS(1) // with more, each hand-off between goroutines would wake a thread
		defer runtime.SetDefaultGOMAXPROCS()
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	over := make(chan struct{})
	var sending, sampling sync.WaitGroup
	sending.Go(func() { r.load.send(ctx, r.giveUp()) })
	sleepUntil(ctx, r.zero)
	r.fleet.profile(true)
	sampling.Go(func() { r.sample(ctx, over) })

	err := r.direct(ctx)
	if err != nil {
		cancel()
	}
	sleepUntil(ctx, r.zero.Add(r.director.End()))
	sending.Wait()
	r.load.awaitReaders(ctx)
	close(over)
	sampling.Wait()
	r.fleet.profile(false)
	return err
}

// end returns when the sending and all faults are over.
func (r *run) end() time.Time {
	end := r.director.End()
	for _, o := range r.share.Outages {
		end = max(end, o.To)
	}
	return r.zero.Add(end)
}

// giveUp returns when no receipt can be in time any more.
func (r *run) giveUp() time.Time { return r.end().Add(check.Deadline + margin + r.Patience) }

// closing returns when hosts that share a run can no longer count on each other's nodes.
func (r *run) closing() time.Time { return r.end().Add(r.share.Closing + r.Patience) }

// read reads every mailbox to its end. One host of many cannot know when the others have
// their receipts. So it starts early, and reads again, once they must have, what it found short.
func (r *run) read(ctx context.Context) error {
	readers := slices.Collect(maps.Values(r.load.readers))
	if r.alone() {
		r.load.drain(ctx, readers)
		return nil
	}
	ctx, cancel := context.WithDeadline(ctx, r.closing())
	defer cancel()
	sleepUntil(ctx, r.end().Add(margin))
	early := time.Now().Before(r.giveUp())
	if readers = r.load.drain(ctx, readers); early && len(readers) > 0 && sleepUntil(ctx, r.giveUp()) {
		r.load.drain(ctx, readers)
	}
	return nil
}

func (r *run) judge(context.Context) error {
	r.update(func(*report.Summary) { r.load.report() })
	violations := r.record.Check()
	r.update(func(s *report.Summary) {
		s.Violations.Merge(violations)
		for _, shortfall := range r.director.Shortfalls {
			s.Note(shortfall)
		}
	})
	if r.Record == nil {
		return nil
	}
	return json.NewEncoder(r.Record).Encode(&r.record)
}

func (r *run) progress(format string, args ...any) {
	if r.Progress != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		fmt.Fprintf(r.Progress, time.Now().UTC().Format("15:04:05 ")+format+"\n", args...)
	}
}

// update changes the summary.
func (r *run) update(change func(*report.Summary)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change(r.summary)
}

func (r *run) violate(kind check.Kind, format string, args ...any) {
	r.progress(format, args...)
	r.update(func(s *report.Summary) { s.Violations.Add(kind, format, args...) })
}

func (r *run) note(format string, args ...any) {
	r.progress(format, args...)
	r.update(func(s *report.Summary) { s.Note(fmt.Sprintf(format, args...)) })
}

// sleepUntil reports whether ctx is still alive.
func sleepUntil(ctx context.Context, t time.Time) bool {
	select {
	case <-time.After(time.Until(t)):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
