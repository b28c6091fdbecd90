package clientcore

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/dossier"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// StampTime is how long a member has to bring a stamp. It covers a busy network with one anchor silent.
	StampTime = 10 * time.Second
	// stampBatch is the most dossiers under one request, and ownPath their share of a stamp's path.
	stampBatch, ownPath = 1 << ownPath, 12
	// maxDenials is how many members must lack the seal of a stamp that needs one, since any of them may withhold it.
	maxDenials = 4
	// stampRounds allows for anchors that are retired between giving a checkpoint and its stamp.
	stampRounds = 2
)

var errNoSeal = fmt.Errorf("%w: it has no seal for the stamp", mail.ErrUnavailable)

// ErrTooLate fails a receipt whose key has expired, or whose anchors have retired, without a stamp.
var ErrTooLate = errors.New("the receipt has expired, so it is too late to stamp it")

// Stamp gives each receipt of a batch the stamp or the seal that it lacks. It waits for the anchors without a limit.
type Stamp struct {
	Task  *Task
	Batch *Batch
}

// stamper is a Stamp under way. It works on drafts of the dossiers, and hashes and verifies only beside the turns.
type stamper struct {
	Stamp
	m         *Machine
	drafts    group // that may still need a stamp
	originals map[*dossier.Dossier]*dossier.Dossier
	rounds    int
}

func (in Stamp) apply(m *Machine) {
	s := &stamper{Stamp: in, m: m, drafts: copiesOf(in.Batch.Dossiers)}
	s.originals = map[*dossier.Dossier]*dossier.Dossier{}
	var revisions []chain.Revision
	for i, d := range s.drafts {
		s.originals[d] = in.Batch.Dossiers[i]
		if len(d.Revisions) > len(revisions) {
			revisions = d.Revisions
		}
	}
	n := s.revised(revisions)
	stamped := func(d *dossier.Dossier) bool { return !d.Unstamped(n) }
	s.serve(stamped, s.stampOf, s.fetchSeal, func(group) { s.round() })
}

// revised returns the network as the client knows it, once it has taken the good ones of some revisions.
func (s *stamper) revised(revisions []chain.Revision) *chain.Network {
	_ = s.m.trust.verifier.Revise(revisions) // a stamp that rests on one that is refused is invalid
	return s.m.trust.verifier.Network()
}

// serve takes some of the drafts through a step, in groups.
func (s *stamper) serve(
	which func(*dossier.Dossier) bool, needOf func(*dossier.Dossier) quorum.Hash,
	step func(*Task, group, func(error)), then func(served group),
) {
	var groups []group
	s.m.check(&s.Task.scope, func() error {
		chosen := slices.DeleteFunc(slices.Clone(s.drafts), func(d *dossier.Dossier) bool { return !which(d) })
		groups = groupBy(chosen, needOf)
		return nil
	}, func(error) { s.Batch.eachGroup(s.m, s.Task, groups, step, then) })
}

// amend has copies of some drafts changed beside the turns. Unless that fails, the copies replace the drafts, and
// their originals too. But an original keeps a stamp that has ended until there is another, since its seal may come.
func (s *stamper) amend(t *Task, drafts group, change func(copies group) error, then func(error)) {
	copies := copiesOf(drafts)
	s.m.check(&t.scope, func() error { return change(copies) }, func(err error) {
		for i := 0; i < len(drafts) && err == nil; i++ {
			*drafts[i] = *copies[i]
			original := s.originals[drafts[i]]
			if copies[i].Stamp != nil || original.Unstamped(s.m.trust.verifier.Network()) {
				*original = *copies[i]
			}
		}
		then(err)
	})
}

// stampOf names the stamp whose seal a dossier needs.
func (s *stamper) stampOf(d *dossier.Dossier) quorum.Hash {
	return d.Stamp.Stamp.ID(s.m.network, d.Digest(s.m.network))
}

// proofOf names the proof with which a dossier is to be stamped: its own if that has had no stamp yet, or its key's.
func (s *stamper) proofOf(d *dossier.Dossier) quorum.Hash {
	if d.Stamp == nil && len(d.Pages) > 0 {
		return d.Digest(s.m.network)
	}
	return d.Receipt.Attestation.Key.ID
}

// round stamps the drafts that need it.
func (s *stamper) round() {
	if s.rounds == stampRounds {
		var err error
		unstamped := func(d *dossier.Dossier) bool { return d.Stamp == nil }
		if len(s.Batch.Failures) == 0 && slices.ContainsFunc(s.drafts, unstamped) {
			err = ErrTooLate
		}
		s.m.finish(s.Task, err)
		return
	}
	s.rounds++
	n, now := s.revised(nil), s.m.now
	s.serve(func(d *dossier.Dossier) bool { return d.NeedsStamp(n, now) }, s.proofOf, s.prepare, func(ready group) {
		s.drafts = ready
		s.stampFrom(0)
	})
}

// prepare gives a group the proof of its key, and checks that there is time.
func (s *stamper) prepare(t *Task, g group, done func(error)) {
	m, p := s.m, *g[0]
	share := func() {
		n, now := s.revised(p.Revisions), m.now
		s.amend(t, g, func(copies group) error {
			finding, err := p.Verify(n)
			if err != nil && !errors.Is(err, dossier.ErrUnprovenFounders) {
				return err
			}
			if !now.Before(finding.Expiry) {
				return ErrTooLate
			}
			for _, d := range copies {
				d.Network, d.Key, d.Revisions, d.Pages, d.Made = p.Network, p.Key, p.Revisions, p.Pages, p.Made
				d.Stamp = nil
			}
			return nil
		}, done)
	}
	p.Stamp = nil
	switch {
	case p.ExpiredAt(m.network, m.now):
		done(ErrTooLate)
	case m.now.Before(p.AnchorsEnd(s.revised(nil))):
		share()
	default:
		m.prover.prove(t, &p, share)
	}
}

// stampFrom has the drafts from an index on stamped, a batch at a time.
func (s *stamper) stampFrom(first int) {
	if first >= len(s.drafts) {
		s.round()
		return
	}
	m, batch := s.m, s.drafts[first:min(first+stampBatch, len(s.drafts))]
	var root quorum.Hash
	var paths []chain.Path
	m.check(&s.Task.scope, func() error {
		digests := make([]quorum.Hash, len(batch))
		for i, d := range batch {
			digests[i] = d.Digest(m.network)
		}
		root, paths = chain.NewTree(m.network, digests)
		return nil
	}, func(error) {
		askStamp := func(a trial) { s.askStamp(a, batch, root, paths) }
		m.steps.tryEach(s.Task, StampTime, askStamp, func() { s.stampFrom(first + stampBatch) })
	})
}

// askStamp leaves out each dossier for which the stamp has come too late.
func (s *stamper) askStamp(a trial, batch group, root quorum.Hash, paths []chain.Path) {
	request := call.Stamp{Digest: root, Revision: s.revised(nil).LatestID()}
	ask(s.m, &a.scope, a.with, request, 2*StampTime, func(answer call.Stamped, err error) {
		if err != nil {
			a.done(err)
			return
		}
		n, stamp, now := s.revised(answer.Revisions), answer.Stamp, s.m.now
		s.amend(a.Task, batch, func(copies group) error {
			if len(stamp.Path) > chain.MaxPath-ownPath {
				return fmt.Errorf("%w: the stamp's path is too long", chain.ErrInvalid)
			}
			if err := stamp.Check(n, root, now); err != nil {
				return err
			}
			for i, d := range copies {
				own := chain.Stamp{Path: slices.Concat(paths[i], stamp.Path), Cosignatures: stamp.Cosignatures}
				d.Stamp, d.Revisions = &chain.Timestamp{Stamp: own}, n.Revisions()
				if d.ExpiredAt(n, stamp.Time()) || d.NeedsStamp(n, now) {
					d.Stamp = nil
				}
			}
			return nil
		}, a.done)
	})
}

// fetchSeal gives a group a timestamp that lasts longer, if there is one.
func (s *stamper) fetchSeal(t *Task, g group, done func(error)) {
	n := s.revised(nil)
	var request call.Seal
	var sealed bool
	var flaw error
	s.amend(t, g, func(copies group) error {
		first := copies[0]
		dating, err := dossier.Extend(n, copies, first.Stamp)
		request = call.Seal{Digest: first.Digest(n), Stamp: first.Stamp.Stamp}
		if sealed = err == nil && dating.Sealed(); !sealed {
			_, flaw = first.Unsealed().Check(n, request.Digest)
		}
		return nil
	}, func(error) {
		if sealed || flaw != nil {
			done(flaw)
			return
		}
		denials := 0
		s.m.steps.tryEach(t, StampTime, func(a trial) { s.askSeal(a, g, request, &denials) }, func() { done(nil) })
	})
}

func (s *stamper) askSeal(a trial, g group, request call.Seal, denials *int) {
	request.Revision = s.revised(nil).LatestID()
	ask(s.m, &a.scope, a.with, request, 2*StampTime, func(answer call.Sealing, err error) {
		if err != nil {
			a.done(err)
			return
		}
		n := s.revised(answer.Revisions)
		var dating chain.Dating
		s.amend(a.Task, g, func(copies group) (err error) {
			dating, err = dossier.Extend(n, copies, &answer.Timestamp)
			return err
		}, func(err error) {
			if err == nil && dating.Until.Before(n.Latest().Expires) {
				if *denials++; *denials < maxDenials {
					err = errNoSeal
				}
			}
			a.done(err)
		})
	})
}
