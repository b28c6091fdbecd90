package handover

import (
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/recovery"
	"github.com/lanternet/lanternet/internal/protocol/repair"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/internal/protocol/successor"
	"github.com/lanternet/lanternet/internal/protocol/term"
	"github.com/lanternet/lanternet/quorum"
)

// escalation is what a sealed member has asked of all the others, beside the leader. It only grows.
type escalation uint8

const (
	askedNothing escalation = iota
	askedToSeal
	askedForReports
)

// sealer stops a member signing mail on a quorum's request, and reports the state with which it stopped.
// The seal is on the disk before the report leaves, so the report covers all that the member signs under the key.
type sealer struct {
	env      *env.Env
	atlas    *atlas.Atlas
	repair   *repair.Repair
	ledger   *stream.Ledger
	standing *term.Standing
	term     *term.Term
	recovery *recovery.Recovery
	fetcher  *fetcher
	timeouts *timeouts
	preparer *preparer

	snapshot   quorum.Hash  // that the last Close named
	readies    []peer.Ready // on which the member sealed
	round      uint32       // of the agreement, in which it sealed
	signed     *peer.Report
	escalation escalation
}

// close seals the key on a quorum's request, and reports to the member that asks.
func (s *sealer) close(from quorum.PublicKey, c *peer.Close) {
	t := s.term
	if t.Phase != term.Sealed {
		if err := successor.CheckReadies(s.env.Net, t.Trusted, t.Census, c.Readies); err != nil {
			s.env.Reject("request to close", err)
			return
		}
		s.readies = c.Readies
	}
	if affordable := c.Snapshot != s.snapshot && s.fetcher.charge(from, comparison); affordable {
		s.snapshot = c.Snapshot
	}
	if sealed := s.seal(); sealed && !c.SealOnly {
		s.env.Promise(chain.Contact{Key: from}, s.report())
	}
}

// sealOn is seal, on the word of some Readies that have been checked.
func (s *sealer) sealOn(readies []peer.Ready) (sealed bool) {
	s.readies = successor.MembersOf(s.term.Roster, readies)
	return s.seal()
}

// seal stops the member signing under the key for good, and freezes its state.
// It fails if the disk has failed, or if the state may not be whole yet.
func (s *sealer) seal() (sealed bool) {
	t := s.term
	if t.Phase == term.Sealed {
		return true
	}
	if whole := s.recovery.Rollback.PrepareToSeal(); !whole {
		return false
	}
	s.atlas.Seal()
	frozen, err := s.repair.States.Commit(t.Prefix)
	if err != nil {
		return false
	}
	t.Phase, s.round = term.Sealed, t.Round()
	s.standing.Requested, s.standing.Frozen = true, &frozen
	s.standing.Save()
	s.ledger.Versions.Retain(true)
	s.recovery.Counters.Owe(t.Members) // its report and its votes may go to the leader alone
	t.Precopy.Sealed()
	s.preparer.stopSnapshots()
	// Mail waits from now on, so the leader has no more time than it needs to collect reports.
	s.timeouts.restartRound()
	t.Agreement.Wake(s.env.Now)
	s.env.Log.Debug("sealed", "key", t.Ref)
	return true
}

// report describes the frozen state by its changes from the leader's snapshot, and signs it.
func (s *sealer) report() *peer.Report {
	if s.signed == nil || s.signed.State.Base != s.snapshot {
		frozen := *s.standing.Frozen
		s.signed = &peer.Report{Key: s.term.Ref, State: s.repair.States.Furnish(frozen, s.snapshot)}
		s.signed.Signature = s.env.Sign(peer.ReportDigest(s.env.Net, s.term.Ref.ID, frozen))
	}
	return s.signed
}

// request returns the Close on which this member has sealed, for others to seal on.
func (s *sealer) request() *peer.Close {
	return &peer.Close{Key: s.term.Ref, Snapshot: s.snapshot, Readies: s.readies}
}

// escalate acts if the leader has been slow since the seal. The leader may have had only some members seal, so that the
// rest do not know that mail waits. Or the reports were too large to copy in one turn.
//
// So a member that will lead soon starts on the reports now. Any other member, and a lagging one, only has the others
// seal. On full machines a retransmission says nothing against the leader, and a report from each member to each would
// cost more than the whole handover.
func (s *sealer) escalate(repeating bool) {
	t := s.term
	failed := t.Round() > s.round
	slow := failed || repeating && !s.env.Lagging()
	switch {
	case t.Phase != term.Sealed || s.escalation == askedForReports:
	case slow && !s.env.Lagging() && t.Agreement.LeadsSoon():
		s.askAllForReports()
	case slow && s.escalation == askedNothing:
		s.escalation = askedToSeal
		request := s.request()
		request.SealOnly = true
		s.env.SendAll(t.Members, request)
	}
}

func (s *sealer) escalated() bool { return s.escalation != askedNothing }

func (s *sealer) askAllForReports() {
	s.escalation = askedForReports
	request := s.request()
	s.env.SendAll(s.term.Members, request)
	s.close(s.env.Self.Key, request)
}
