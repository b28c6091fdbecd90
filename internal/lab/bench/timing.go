package bench

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/lab/journey"
	"github.com/lanternet/lanternet/internal/lab/process"
	"github.com/lanternet/lanternet/internal/lab/report"
	"github.com/lanternet/lanternet/internal/lab/trial"
	"github.com/lanternet/lanternet/internal/lab/workload"
)

// followed is the sample of streams that the nodes of all hosts follow.
func (r *run) followed() journey.Sample {
	return journey.SampleOf(r.Plan.Rate * r.Plan.Duration.Duration().Seconds())
}

// followSteps empties the nodes' rings, often enough for a busy section's leader, until the measured part is over.
func (r *run) followSteps(over <-chan struct{}) {
	ticker := time.NewTicker(time.Second / 2)
	defer ticker.Stop()
	for last := false; !last; {
		select {
		case <-ticker.C:
		case <-over:
			last = true
		}
		r.takeSteps()
	}
}

func (r *run) takeSteps() {
	var log journey.Log
	for _, l := range r.fleet.all(func(*life) bool { return true }) {
		log.Steps = append(log.Steps, l.Steps(r.Zero)...)
	}
	r.Update(func(s *report.Summary) { s.Journeys.Add(log) })
}

// coreTimes returns clocks of all the cores that the nodes and the runner may use.
func (r *run) coreTimes() report.Counts {
	var counts report.Counts
	now, cores := time.Since(r.machines.began), process.Cores()
	for _, cpu := range slices.Concat(process.OwnCPUs(), r.NodeCPUs) {
		core := cores[cpu]
		counts.Add(report.Counts{report.CoreTime: int64(now), report.Idle: int64(core.Idle), report.Stolen: int64(core.Stolen)}, 1)
	}
	return counts
}

// strained fills in how busy a machine was, from what its cores' clocks have counted.
func strained(f report.Finish, c report.Counts) report.Finish {
	all := max(c[report.CoreTime], 1)
	f.Busy, f.Stolen = int(100*max(c[report.CoreTime]-c[report.Idle], 0)/all), int(100*c[report.Stolen]/all)
	return f
}

// timed starts to time a phase that this host goes through as a whole. The caller ends it, and says how much work it had.
func (r *run) timed(phase string) (finish func(work int)) {
	began, before := time.Now(), r.coreTimes()
	return func(work int) {
		counts := r.coreTimes()
		counts.Add(before, -1)
		f := report.Finish{Phase: phase, Took: time.Since(began).Round(time.Millisecond), Work: work}
		f.Began = began.Unix()
		r.Update(func(s *report.Summary) { s.Finishes = append(s.Finishes, strained(f, counts)) })
	}
}

// timedDrain is the first reading of all mailboxes at the end.
func (r *run) timedDrain(ctx context.Context, readers []*trial.Reader) {
	finish, before := r.timed("the closing read"), r.load.read.Load()
	r.load.drain(ctx, readers)
	finish(int(r.load.read.Load() - before))
}

// mailPhase is the mail that was scheduled before some time. A machine has finished when all of its own has receipts.
type mailPhase struct {
	name        string
	from, until time.Duration
	// since is what its time is counted from.
	since time.Duration
}

// mailPhases has each stretch, counted from its end, and the backlog of each fault, counted from the fault.
func (r *run) mailPhases() (phases []mailPhase) {
	// A fault's backlog includes the mail that meets it just afterwards.
	const aftermath = 2 * time.Second
	end := r.Plan.Duration.Duration()
	if len(r.Plan.Stretches) == 0 {
		phases = append(phases, mailPhase{"all mail, after its end", 0, end, end})
	}
	for i, s := range r.Plan.Stretches {
		until := end
		if i+1 < len(r.Plan.Stretches) {
			until = min(end, r.Plan.Stretches[i+1].At.Duration())
		}
		phases = append(phases, mailPhase{s.Name + ", after its end", s.At.Duration(), until, until})
	}
	for _, f := range r.Plan.Faults {
		at := f.At.Duration()
		phases = append(phases, mailPhase{fmt.Sprintf("backlog of %s %s at %.0f s", f.Do, f.Group, at.Seconds()), 0, at + aftermath, at})
	}
	return phases
}

// timeMail enters the followed messages, and when each machine finished each phase of its mail.
func (r *run) timeMail() {
	r.takeSteps() // other hosts' messages may have passed since this one's last
	var log journey.Log
	byMachine := map[int][]*trial.Message{}
	for _, s := range r.load.Streams {
		byMachine[s.Sender.Host] = append(byMachine[s.Sender.Host], s.Messages...)
		for i, m := range s.Messages {
			name, followed := r.followed().Name(&m.Stream)
			if !followed || m.Receipt == nil {
				continue
			}
			entry := journey.Message{
				Stream: name, Scheduled: journey.Ticks(m.At), Wait: journey.Ticks(m.Delivered.Sub(r.Zero) - m.At),
				Number: int64(m.Receipt.Attestation.Position.Number),
			}
			if i+1 < len(s.Messages) && entry.Number > int64(i+1) {
				entry.Joined = 1
			}
			log.Messages = append(log.Messages, entry)
		}
	}
	r.Update(func(s *report.Summary) {
		s.Journeys.Add(log)
		for _, machine := range slices.Sorted(maps.Keys(byMachine)) {
			for _, phase := range r.mailPhases() {
				if f, ok := r.finishOf(phase, byMachine[machine], s); ok {
					s.Finishes = append(s.Finishes, f)
				}
			}
		}
	})
}

// finishOf returns when a machine finished a phase, unless it had no mail then. A missing receipt counts as coming when it was given up.
func (r *run) finishOf(phase mailPhase, messages []*trial.Message, s *report.Summary) (_ report.Finish, ok bool) {
	f := report.Finish{Phase: phase.name, Began: r.Zero.Add(phase.since).Unix()}
	var lastSent, lastDone time.Duration
	for _, m := range messages {
		done := m.Delivered.Sub(r.Zero)
		if m.Receipt == nil {
			done = r.GiveUp().Sub(r.Zero)
		}
		if m.At < phase.from || m.At >= phase.until {
			continue
		}
		if f.Work++; done > lastDone {
			lastSent, lastDone = m.At, done
		}
	}
	f.Took = max(lastDone-phase.since, 0).Round(time.Millisecond)
	f.Faulted = slices.ContainsFunc(r.Plan.Faults, func(fault workload.Fault) bool {
		return lastSent <= fault.At.Duration() && fault.At.Duration() <= lastDone
	})
	return strained(f, s.Window(report.WindowAt(lastSent)).Counts), f.Work > 0
}
