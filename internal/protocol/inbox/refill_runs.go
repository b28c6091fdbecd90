package inbox

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/delivery"
	"github.com/lanternet/lanternet/internal/protocol/round"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
)

// refillRuns puts the messages that a Refill fetches in their inboxes. They come latest first, and only the latest of
// each stream needs a new certificate. Its source remembers that hash, however long the run is.
type refillRuns struct {
	*delivery.Member
	reclaim func(mail.Stream, mail.Position)

	byStream map[mail.Stream]*refillRun
	order    []*refillRun
	grown    time.Time // when a run last did
}

// refillRun is the messages that an inbox lacks, up to an end.
type refillRun struct {
	stream      mail.Stream
	end         mail.Position
	certificate *mail.Attestation // of the end
	bodies      *stream.Backfill  // nil until there is a certificate
}

// lacks reports whether a message is for an inbox of this section, and beyond its head.
func (rs *refillRuns) lacks(name mail.Stream, number uint64) bool {
	ours := rs.Atlas.Own().Prefix.Contains(name.Recipient)
	return ours && number > rs.Ledger.Get(mail.Inbox, name).Head.Number
}

// add takes a message, or reports that it must be given again once its stream has a certificate.
func (rs *refillRuns) add(m *mail.Message) (waits bool) {
	if !rs.lacks(m.Stream, m.Number()) {
		return false
	}
	run := rs.byStream[m.Stream]
	switch {
	case run == nil:
		return rs.open(m)
	case run.bodies == nil:
		return true
	case !rs.Space.TurnsAway():
		if written := run.bodies.Add(m); written {
			rs.grown = rs.Env.Now
		}
		rs.record(run)
	}
	return false
}

// open begins a run at a message, and reports whether it has. The message must have its sender's signature.
func (rs *refillRuns) open(m *mail.Message) bool {
	end, err := rs.Ledger.Signatures.Check(m)
	if err != nil {
		rs.Env.Reject("retained mail", err)
		return false
	}
	if rs.byStream == nil {
		rs.byStream = map[mail.Stream]*refillRun{}
	}
	run := &refillRun{stream: m.Stream, end: end}
	rs.byStream[m.Stream], rs.order = run, append(rs.order, run)
	rs.reclaim(run.stream, run.end)
	return true
}

// certified takes a checked certificate, and reports whether it is a run's first.
func (rs *refillRuns) certified(a *mail.Attestation) (first bool) {
	run := rs.byStream[a.Stream]
	if run == nil || a.Box != mail.Outbox || a.Position != run.end {
		return false
	}
	run.certificate, first = a, run.bodies == nil
	if first {
		run.bodies = rs.Ledger.Backfill(run.stream, run.end)
	}
	rs.record(run)
	return first
}

// record puts a run that is whole in its inbox, and gives it to the other members.
func (rs *refillRuns) record(run *refillRun) {
	if !run.bodies.Whole() || rs.Serves(run.stream.Recipient) != nil {
		return
	}
	if rs.Space.TurnsAway() || rs.Book.Throttle.Imposed() {
		return // retry comes again
	}
	if rs.Atlas.Storable(run.certificate) != nil {
		rs.reclaim(run.stream, run.end)
		return
	}
	defer rs.drop(run)
	before := rs.Ledger.Get(mail.Inbox, run.stream).Head.Number
	update := &stream.Update{Box: mail.Inbox, Stream: run.stream}
	update.Attestation = run.certificate
	if _, err := rs.Ledger.Apply(update, run.end); err == nil {
		rs.Rounds.Ask(&round.Request{
			Box: mail.Inbox, Stream: run.stream, After: before, Position: run.end, Evidence: run.certificate,
			Everyone: true, Takeover: true, StandIn: true, Done: func(*mail.Attestation, error) {},
		})
	}
}

// retry drops the runs that other members have brought, and takes up the rest.
func (rs *refillRuns) retry() {
	rs.order = slices.DeleteFunc(rs.order, func(run *refillRun) bool { return rs.byStream[run.stream] != run })
	for _, run := range rs.order {
		switch {
		case !rs.lacks(run.stream, run.end.Number):
			rs.drop(run)
		case run.bodies == nil:
			rs.reclaim(run.stream, run.end)
		default:
			rs.record(run)
		}
	}
}

// dropUncertified gives a stream's run up, unless that has a certificate.
func (rs *refillRuns) dropUncertified(name mail.Stream) {
	if run := rs.byStream[name]; run != nil && run.bodies == nil {
		rs.drop(run)
	}
}

func (rs *refillRuns) drop(run *refillRun) {
	if run.bodies != nil {
		run.bodies.Close()
	}
	delete(rs.byStream, run.stream)
}

func (rs *refillRuns) dropAll() {
	for _, run := range rs.order {
		rs.drop(run)
	}
	rs.order = nil
}
