package stamp

import (
	"fmt"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/mail"
)

// reports are the operators' calls that give the other anchors, or the mirrors, a moment to restore the log.
type reports struct {
	calls []call.ID
	timer env.Timer
}

// Report serves an operator.
func (s *Service) Report(id call.ID) {
	e := s.env
	if e.Anchor == nil {
		e.Refuse(id, fmt.Errorf("%w: this node has no anchor's key", mail.ErrUnavailable))
		return
	}
	s.reports.calls = append(s.reports.calls, id)
	if s.recovered() {
		s.answerReports()
	} else if !s.reports.timer.Running() {
		s.recovery.ask()
		if s.primary.restoring() {
			s.primary.poll()
		}
		e.Set(&s.reports.timer, anchorTimeout, s.answerReports)
	}
}

// recovered reports whether the log has all that the anchor confirmed before it last started.
// A former anchor has nobody left to read.
func (s *Service) recovered() bool {
	return (!inOffice(s.env) || s.recovery.sufficient()) && !s.primary.restoring()
}

// Lacks reports whether the node has yet to get back stamps that it may have held before its start.
// Operators wait for that before they take the next disk away.
func (s *Service) Lacks() bool {
	if inOffice(s.env) && s.recovery.lacks() {
		return true
	}
	if s.replicating() && (s.primary.restoring() || s.primary.behind(len(s.archive.held()))) {
		return true
	}
	return s.mirrors.lack()
}

func (s *Service) answerReports() {
	s.env.Stop(&s.reports.timer)
	for _, id := range s.reports.calls {
		s.env.ReplySynced(id, s.report())
	}
	s.reports.calls = nil
}

func (s *Service) report() call.LogReport {
	e := s.env
	r := call.LogReport{Time: chain.Millis(e.Now), Revision: e.Net.Latest().Number, Head: s.archive.own.head()}
	covered := coverage{s.archive, s.recovered()}
	r.Held, r.Lacking = s.archive.held(), covered.needed()
	switch {
	case !covered.recovered:
		r.State = call.LogRestoring
	case len(s.closer.due()) > 0:
		r.State = call.LogClosing
	case covered.awaitsClosed():
		r.State = call.LogAwaitingClosed
	case s.replicating() && !s.primary.mirrored(s.primary.polled, len(r.Held)), s.primary.behind(len(r.Held)):
		r.State = call.LogUnmirrored
	}
	r.Anchor = endorse(e, r.Digest(e.Net))
	return r
}
