package journey

import (
	"maps"
	"time"
)

// Phase is a step of ARCHITECTURE.md's "One message".
type Phase int

// The phases, and their number. Relay is on the critical path only if the parcel is slower than the outbox's round.
const (
	Sign Phase = iota
	Forward
	Admit
	Certify
	Relay
	Fetch
	Record
	Release
	Phases
)

func (p Phase) String() string {
	return [...]string{"sign", "forward", "admit", "certify", "relay", "fetch", "record", "release"}[p]
}

// Activity is what a message waits for.
type Activity int

// The activities, and their number.
const (
	Network   Activity = iota // the emulated delay
	Sending                   // the rest of a frame's way: TLS, sockets, the real network, and any wait for a CPU before the write
	Computing                 // the CPU time of the nodes' turns
	CPUWait                   // from a frame's arrival until its turn, and the part of a turn that had no CPU
	Disk                      // from a turn's end until its frame may leave
	Batch                     // held for others to join it, or for room
	Client                    // the way to and from the first member, less the emulated delay, with any resends
	Handshake                 // Sending, if the frame had to wait for a connection
	Keys                      // held while the node heard of other sections' keys
	Handover                  // held while the node heard of a handover
	Retry                     // held until a repeat, or for a whole timeout
	Untraced                  // before a step whose cause was not recorded
	Activities
)

func (a Activity) String() string {
	return [...]string{
		"network", "sending", "computing", "CPU wait", "disk", "batch", "client", "handshake", "keys", "handover", "retry", "untraced",
	}[a]
}

// phases has, for each kind, the phase of the sender's work on it, and that of its way to the receiver.
var phases = map[Kind][2]Phase{
	forward: {Forward, Forward}, outboxProposal: {Admit, Certify}, outboxVote: {Certify, Certify},
	parcel: {Relay, Relay}, greeting: {Fetch, Fetch}, certified: {Fetch, Fetch},
	inboxProposal: {Record, Record}, inboxVote: {Record, Record},
	receipt: {Release, Release}, delivered: {Release, Release}, reply: {Release, Release},
}

// Journey is where one message spent its time. The parts add up to Wait.
type Journey struct {
	Scheduled, Wait time.Duration
	Spent           [Phases][Activities]time.Duration
}

// In returns the time of a phase.
func (j *Journey) In(p Phase) (sum time.Duration) {
	for _, d := range j.Spent[p] {
		sum += d
	}
	return sum
}

// On returns the time of an activity.
func (j *Journey) On(a Activity) (sum time.Duration) {
	for p := range Phases {
		sum += j.Spent[p][a]
	}
	return sum
}

func (j *Journey) add(p Phase, a Activity, ticks int64) { j.Spent[p][a] += time.Duration(ticks) * Tick }

// Trace returns the journey of each message.
func (l *Log) Trace() []Journey {
	journeys, _ := l.trace()
	return journeys
}

// Critical returns the log without the steps that are on no message's critical path. Its journeys are the same.
func (l *Log) Critical() Log {
	_, critical := l.trace()
	short := Log{Messages: l.Messages}
	for i := range l.Steps {
		if critical[&l.Steps[i]] {
			short.Steps = append(short.Steps, l.Steps[i])
		}
	}
	return short
}

func (l *Log) trace() (_ []Journey, critical map[*Step]bool) {
	byStream := map[int64][]*Step{}
	for i := range l.Steps {
		s := &l.Steps[i]
		byStream[s.Stream] = append(byStream[s.Stream], s)
	}
	journeys, critical := make([]Journey, len(l.Messages)), map[*Step]bool{}
	for i, m := range l.Messages {
		walked := map[*Step]bool{}
		journeys[i] = trace(m, byStream[m.Stream], walked)
		maps.Copy(critical, walked)
	}
	return journeys, critical
}

// trace walks back from a message's receipt to its call, and notes the steps that it has walked.
func trace(m Message, steps []*Step, walked map[*Step]bool) Journey {
	j := Journey{Scheduled: time.Duration(m.Scheduled) * Tick, Wait: time.Duration(m.Wait) * Tick}
	at := m.Scheduled + m.Wait
	s := latest(steps, at, func(s *Step) bool { return s.Kind == reply && s.Number == m.Number })
	if s == nil {
		j.add(Release, Untraced, m.Wait)
		return j
	}
	j.add(Release, Network, s.Back)
	j.add(Release, Client, at-s.left()-s.Back)
	for {
		walked[s] = true
		phase := phases[s.Kind][0]
		if s.admits() {
			phase = Admit
		}
		j.add(phase, CPUWait, s.Queued)
		j.add(phase, Computing, s.Computing)
		j.add(phase, Activity(s.Why), s.Held)
		j.add(phase, Disk, s.Disk)
		before := s.Arrived - m.Scheduled
		if s.Cause == call {
			j.begin(m, before, s.Leg)
			return j
		}
		cause := latest(steps, s.Arrived-s.Leg, func(c *Step) bool { return !walked[c] && c.causes(s) })
		if cause == nil {
			j.add(phase, Untraced, before)
			return j
		}
		j.add(phases[cause.Kind][1], Network, s.Leg)
		j.add(phases[cause.Kind][1], cause.transit(s), s.Arrived-s.Leg-cause.left())
		s = cause
	}
}

// begin enters the time before the call that a journey was traced to. If that is a later message's call,
// the message has waited for it.
func (j *Journey) begin(m Message, before, leg int64) {
	j.add(Sign, Network, leg)
	if m.Joined == 1 {
		j.add(Admit, Batch, before-leg)
	} else {
		j.add(Sign, Client, before-leg)
	}
}

// admits reports whether a step leaves with the outbox's proposal, so that its wait was for admission.
func (s *Step) admits() bool {
	if s.Kind == outboxVote {
		return s.Cause != outboxProposal
	}
	return s.Kind == parcel && s.Cause != parcel && Activity(s.Why) != Retry
}

func (s *Step) causes(next *Step) bool {
	return s.Node == next.From && s.Kind == next.Cause && s.Number == next.Number-next.Behind
}

// transit returns what a step's way to the next counts as, beyond the emulated delay.
func (s *Step) transit(next *Step) Activity {
	switch {
	case s.Node == next.Node && (s.Kind == outboxVote || s.Kind == inboxVote):
		return Disk // a coordinator's own vote waits for its sync
	case s.Dialled == 1:
		return Handshake
	}
	return Sending
}

// latest returns the last of some steps to have left by a time. If the clocks make them all later, it returns the first.
func latest(steps []*Step, by int64, among func(*Step) bool) (found *Step) {
	const skew = int64(5 * time.Millisecond / Tick)
	var first *Step
	for _, s := range steps {
		if !among(s) {
			continue
		}
		if first == nil || s.left() < first.left() {
			first = s
		}
		if s.left() <= by+skew && (found == nil || s.left() > found.left()) {
			found = s
		}
	}
	if found == nil {
		return first
	}
	return found
}
