package clientcore

import "time"

// A salvaged job cannot die, and comes again once its section has a quorum. The proved job then replaces its salvaged
// twin, which would otherwise hold up their line for as long as it fails.

// twinOf returns the salvaged job that a proved one replaces, or nil.
func (q *WorkQueue[L]) twinOf(j *Job[L]) *Job[L] {
	if j.Provisional {
		return nil
	}
	return q.salvaged[j.Position.Hash]
}

// placeBehind returns where a job goes in its line: behind its twin, unless it would then overtake a proved job.
func placeBehind[L any](twin *Job[L], line []*Job[L]) int {
	for i := len(line); twin != nil && i > 0 && line[i-1].Salvaged; i-- {
		if line[i-1] == twin {
			return i
		}
	}
	return len(line)
}

// replace ends a salvaged job, or has it end with its attempt.
func (q *WorkQueue[L]) replace(now time.Time, twin *Job[L]) {
	if twin.state == jobLent {
		twin.lending.replaced = true
		return
	}
	q.end(now, twin)
}
