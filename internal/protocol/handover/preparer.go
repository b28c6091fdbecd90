package handover

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/allowance"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/merge"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/recovery"
	"github.com/lanternet/lanternet/internal/protocol/registrant"
	"github.com/lanternet/lanternet/internal/protocol/repair"
	"github.com/lanternet/lanternet/internal/protocol/roster"
	"github.com/lanternet/lanternet/internal/protocol/term"
	"github.com/lanternet/lanternet/internal/protocol/trust"
	"github.com/lanternet/lanternet/quorum"
)

// preparer copies each leader's snapshot while the section still serves, and then answers with the node's Ready.
// A quorum's Readies seal the key, so a member gives none unless it knows that a handover is wanted.
type preparer struct {
	env      *env.Env
	trust    *trust.Trust
	standing *term.Standing
	term     *term.Term
	host     Host
	recovery *recovery.Recovery
	roster   *roster.Roster
	merge    *merge.Merge
	register *registrant.Registrant
	schedule *Schedule
	fetcher  *fetcher
	linker   *linker

	askers []*asker
}

// asker is a member that has sent a Prepare.
type asker struct {
	key      quorum.PublicKey
	snapshot peer.Tree
	final    bool
	copy     *repair.Copy
	answered bool
	sibling  quorum.Hash   // that its answer named. It is answered again once the node holds more of the sibling.
	next     *peer.Prepare // the latest, until its snapshot takes the place of the one above
}

// prepare notes a request. Call answer next.
func (p *preparer) prepare(from quorum.PublicKey, request *peer.Prepare) {
	i := slices.IndexFunc(p.askers, func(a *asker) bool { return a.key == from })
	if i < 0 {
		i, p.askers = len(p.askers), append(p.askers, &asker{key: from})
	}
	p.askers[i].next = request
	p.host.ApproachSeat(&request.Snapshot)
	p.schedule.Consider() // the same reason has most likely come up here
}

// nextSnapshot turns to an asker's latest Prepare. A final snapshot is described by its changes from the first.
// So a light copy of the first is finished before, since to start again from the top takes several round trips.
func (p *preparer) nextSnapshot(a *asker) {
	next := a.next
	if next == nil {
		return
	}
	if a.snapshot.Root != next.Snapshot.Root {
		if next.Snapshot.Base == a.snapshot.Root && a.copy.Running() && a.copy.Weight() <= allowance.Window {
			return
		}
		p.fetcher.stop(a.copy)
		a.snapshot, a.copy = next.Snapshot, nil
	}
	a.final, a.answered, a.next = next.Final, false, nil
}

// answer sends a Ready to each asker that can have one now.
func (p *preparer) answer() {
	t := p.term
	for _, a := range p.askers {
		p.nextSnapshot(a)
	}
	if !t.Synced() || t.Member && (!t.Agreement.Active() || !p.recovery.KeyCheck.Passed()) {
		return
	}
	for _, a := range p.askers {
		if a.answered && a.sibling == p.merge.Mirrored() {
			continue
		}
		// A member whose last Ready was missed does not wait, or junk could cost it its seat.
		// Too few members can have been missed to seal the key with a hostile third.
		missed := t.Member && p.roster.RollCall.Missed()
		if waits := p.copySnapshot(a) || t.Precopy.Holding(); waits && !missed {
			continue
		}
		if able := p.recovery.VoteCheck.PrepareToRequest() && p.register.MayRequest(); able {
			p.sendReady(a)
		}
	}
}

// sendReady answers an asker. A member's Ready is its request to close the key, and its evidence on who should sit.
func (p *preparer) sendReady(a *asker) {
	t, to := p.term, chain.Contact{Key: a.key}
	a.answered, a.sibling = true, p.merge.Mirrored()
	if _, accepted := p.merge.Partner(); !accepted {
		p.merge.AskForPlace() // this may be the yield, and nobody tells a reserve of the sibling's keys
	}
	ready := &peer.Ready{Node: p.env.Self.Key, Sibling: a.sibling, Rooted: p.trust.Rooted(t.Ref)}
	if listed, _ := t.Find(ready.Node); listed.Contact != p.env.Self {
		ready.Moved = new(p.env.Self)
	}
	if t.Member {
		p.noteRequest()
		p.roster.RollCall.PassOnReadies(to)
		p.merge.PassOnHeirs(to)
		ready.Time = p.env.Now.Truncate(time.Second) // so that a repeat is seldom signed again
		ready.Silent = p.roster.Evictor.Assess()
		p.roster.Candidates.Prune()
		ready.Recent, ready.Commitment = p.roster.Candidates.Digests(), p.linker.commit()
		exposable := p.standing.RolledBack || !p.recovery.Counters.Outlived()
		if exposable && len(ready.Recent) < peer.MaxRecent {
			ready.Recent = append(ready.Recent, p.recovery.Counters.Incarnation())
		}
	} else {
		p.roster.PassOnLeaves(to)
	}
	ready.Signature = p.env.Repeat(ready.Digest(p.env.Net, t.Ref.ID))
	p.env.Promise(to, ready)
}

// noteRequest records that the member has asked to close the key.
// Others may seal on its word, so it must go on wanting a successor after a restart.
func (p *preparer) noteRequest() {
	if p.term.Phase == term.Serving {
		p.term.Phase, p.standing.Requested = term.Requested, true
		p.standing.Save()
	}
}

// copySnapshot has an asker's snapshot copied, and reports whether to wait for that. The copy only shortens the pause,
// so it may fail. Nor is it waited for once an honest leader has had a turn, or junk could put a handover off for ever.
func (p *preparer) copySnapshot(a *asker) (wait bool) {
	t := p.term
	unseatable := !t.Member && a.snapshot.Root == t.Root
	if t.Phase == term.Sealed || unseatable || t.Precopy.Copying() {
		return false
	}
	own := a.key == p.env.Self.Key
	if affordable := a.copy == nil && !own && p.fetcher.charge(a.key, comparison); affordable {
		p.fetcher.expand(a.key, &a.snapshot)
		a.copy = p.fetcher.start(a.key, &repair.Copy{Purpose: repair.AntiEntropy, Root: a.snapshot.Root})
	}
	if !t.Member {
		return a.copy.Running()
	}
	late := int(t.Round()) >= t.Roster.Witnesses()
	if late || !a.copy.Running() || a.copy.Weight() > allowance.Window {
		t.Precopy.Start()
	}
	if a.final && t.Leader().Key == a.key && (own || a.copy != nil) {
		t.Precopy.Snapshot(a.snapshot.Root, a.copy)
	}
	return a.copy.Running() && !late
}

func (p *preparer) stopSnapshots() {
	for _, a := range p.askers {
		p.fetcher.stop(a.copy)
	}
}

func (p *preparer) dropAskers() {
	p.stopSnapshots()
	p.askers = nil
}
