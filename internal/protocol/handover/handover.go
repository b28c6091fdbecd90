// Package handover closes a section's key, and has its members agree on the successor and on the closing state.
//
//	leader                          member
//	Prepare(snapshot)     ->        copies the snapshot, and goes on serving            preparer
//	Prepare(final one)    ->        does so again under a throttle (package precopy)
//	                      <-        Ready: its request to close
//	Close(a quorum's)     ->        seals, and freezes its state                        sealer
//	                      <-        Report(frozen state)                                reports
//	proposes a successor, and the union of a quorum's reports as the closing state      proposer
//	                                prevotes once it holds all of that state            reviewer
//	                      <-        LinkVote, once the agreement has decided            linker
//
// Schedule says when to begin, and timeouts says how long the agreement waits for each leader.
//
// The invariant: any certificate under the key has an honest signer among any quorum of reports, and a member that has
// sealed signs no more mail. So the closing state holds all mail that has a certificate. The link names that state by
// its root, so a member of the new key fetches it from anyone, and checks it by hashes alone.
package handover

import (
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/handoff"
	"github.com/lanternet/lanternet/internal/protocol/health"
	"github.com/lanternet/lanternet/internal/protocol/leader"
	"github.com/lanternet/lanternet/internal/protocol/merge"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/precopy"
	"github.com/lanternet/lanternet/internal/protocol/recovery"
	"github.com/lanternet/lanternet/internal/protocol/registrant"
	"github.com/lanternet/lanternet/internal/protocol/roster"
	"github.com/lanternet/lanternet/internal/protocol/successor"
	"github.com/lanternet/lanternet/internal/protocol/term"
	"github.com/lanternet/lanternet/quorum"
)

// Host is the rest of the node, as a handover sees it.
type Host interface {
	// ApproachSeat tells a reserve of a leader's snapshot, which may mean that it is about to get a seat.
	ApproachSeat(snapshot *peer.Tree)
	// Copied has all parts look again at the copies that they wait for. It ends with Handover.Copied.
	Copied()
}

// Sources are the other owners that a handover consults.
type Sources struct {
	Health   *health.Detector
	Recovery *recovery.Recovery
	Roster   *roster.Roster
	Merge    *merge.Merge
	Giver    *handoff.Giver
	Leaders  *leader.Leaders
	Register *registrant.Registrant
}

// Handover routes the messages of a handover to its steps, and drives the agreement.
type Handover struct {
	Schedule *Schedule

	env     *env.Env
	term    *term.Term
	parts   term.Parts
	sources Sources
	host    Host

	// The steps are made anew for each term.
	fetcher  *fetcher
	timeouts *timeouts
	preparer *preparer
	sealer   *sealer
	reports  *reports
	proposer *proposer
	reviewer *reviewer
	linker   *linker
}

// New returns a node's part in handovers.
func New(p term.Parts, sources Sources, host Host) *Handover {
	h := &Handover{env: p.Env, term: p.Term, parts: p, sources: sources, host: host}
	h.Schedule = &Schedule{env: p.Env, term: p.Term, roster: sources.Roster, renewals: sources.Recovery.Renewals}
	h.Schedule.register = sources.Register
	h.makeSteps(nil)
	return h
}

// Begin abandons the last term's handover, and sets up the next.
func (h *Handover) Begin() {
	h.Schedule.begin()
	h.timeouts.stop()
	h.reports.stop()
	h.proposer.stop()
	h.makeSteps(h.linker.stop())
}

// makeSteps wires the steps together. Each calls only those that are made before it.
func (h *Handover) makeSteps(unfinished *compaction) {
	e, t, p, s := h.env, h.term, h.parts, h.sources
	h.fetcher = &fetcher{repair: p.Repair, term: t}
	h.timeouts = &timeouts{env: e, term: t, health: s.Health}
	h.linker = &linker{
		env: e, atlas: p.Atlas, trust: p.Trust, term: t, merge: s.Merge, leaders: s.Leaders,
		early: map[quorum.PublicKey]*peer.LinkVote{}, compaction: unfinished,
	}
	h.preparer = &preparer{
		env: e, trust: p.Trust, standing: p.Standing, term: t, host: h.host,
		recovery: s.Recovery, roster: s.Roster, merge: s.Merge,
		register: s.Register, schedule: h.Schedule, fetcher: h.fetcher, linker: h.linker,
	}
	h.sealer = &sealer{
		env: e, atlas: p.Atlas, repair: p.Repair, ledger: p.Ledger, standing: p.Standing, term: t, recovery: s.Recovery,
		fetcher: h.fetcher, timeouts: h.timeouts, preparer: h.preparer,
	}
	h.reviewer = &reviewer{
		env: e, repair: p.Repair, door: p.Door, standing: p.Standing, term: t,
		health: s.Health, disk: s.Recovery.Disk, merge: s.Merge,
		fetcher: h.fetcher, timeouts: h.timeouts, sealer: h.sealer, judged: map[quorum.Hash]bool{},
	}
	h.reports = &reports{env: e, repair: p.Repair, standing: p.Standing, term: t, host: h.host, fetcher: h.fetcher}
	h.proposer = &proposer{
		env: e, repair: p.Repair, book: p.Book, term: t, merge: s.Merge, calls: s.Roster.RollCall,
		timeouts: h.timeouts, preparer: h.preparer, sealer: h.sealer, reports: h.reports,
		reviewer: h.reviewer, linker: h.linker,
		drafter: &drafter{
			env: e, atlas: p.Atlas, book: p.Book, term: t, health: s.Health, roster: s.Roster, merge: s.Merge,
			renewals: s.Recovery.Renewals, register: s.Register, reviewer: h.reviewer,
		},
	}
}

// Activate starts a member's part. It restores the phase that the member had reached before a restart,
// before anything can be signed.
func (h *Handover) Activate() {
	t, s, check := h.term, h.parts.Standing, h.sources.Recovery.VoteCheck
	t.Precopy = precopy.New(h.env, h.parts.Repair, h.parts.Book, &t.Section)
	switch {
	case s.Frozen != nil:
		t.Phase = term.Sealed
		t.Precopy.Stop()
		h.parts.Atlas.Seal()
	case s.Requested:
		t.Phase = term.Requested
	}
	t.Agreement = t.LoadVotes(h.reviewer.review)
	t.Stir()
	if s.RolledBack || check.Pending() {
		t.Agreement.Beware()
		check.Update()
	}
	if s.Requested {
		t.Agreement.Wake(h.env.Now)
	}
	if t.Link != nil {
		h.Seal()
	}
	h.Flush()
}

// Seal stops the member signing under its key for good, if it can yet.
func (h *Handover) Seal() { h.sealer.seal() }

// Changed tells the handover that the atlas has.
func (h *Handover) Changed() {
	h.preparer.answer()
	h.Schedule.Consider()
}

// Copied tells the handover that a copy has ended.
func (h *Handover) Copied() {
	t := h.term
	t.Precopy.Copied()
	h.preparer.answer()
	if t.Agreement == nil || t.Decided != nil {
		return
	}
	if _, mirroring := h.sources.Merge.MirrorRoot(); mirroring || t.Interim() && t.Register != 0 {
		h.Schedule.Consider()
	}
	if t.Phase == term.Sealed {
		h.proposer.propose()
		t.Agreement.Rejudge()
		t.Stir()
	}
}

// Flush carries out what the agreement wants done.
func (h *Handover) Flush() {
	t := h.term
	if news := h.sources.Register.TakeNews(); news {
		h.Changed()
		h.signIfEntered()
	}
	for t.Agreement != nil && t.Link == nil && h.mayDrive() {
		if stirred := t.TakeStir(); !stirred && !t.Precopy.Due() {
			return
		}
		h.drive()
	}
}

// mayDrive reports whether the member may take part in the agreement. A restored section could decide on a second
// successor, so that waits for the KeyCheck. A decision that has been made gives the same link after any restore.
func (h *Handover) mayDrive() bool {
	_, decided := h.term.Agreement.Decision()
	return decided || h.sources.Recovery.KeyCheck.Passed()
}

// drive takes the pre-copy and the agreement one step on, and has the steps of the handover act on the result.
func (h *Handover) drive() {
	t, suspected := h.term, h.sources.Health.SuspectedSeats()
	h.flushPrecopy(suspected)
	repeating := h.flushAgreement(suspected)
	if value, decided := t.Agreement.Decision(); decided && t.Decided == nil {
		h.decide(value)
	} else if !decided && t.Agreement.Polka() {
		// That quorum has sealed, so no leader will ask again. Members that were rolled back wait until all have.
		h.Seal()
	}
	h.sealer.escalate(repeating)
	h.preparer.answer()
	h.proposer.follow()
}

func (h *Handover) flushPrecopy(suspected quorum.Seats) {
	t, r := h.term, h.sources.Recovery
	_, yielded := h.sources.Merge.Yielded()
	t.Precopy.Hurried = yielded || r.Renewals.Wanted() || r.VoteCheck.Pending()
	t.Precopy.Leader, t.Precopy.Trip = t.Leader(), h.sources.Leaders.Trip(h.sources.Leaders.Leader().Key)
	if ticked := t.Precopy.Flush(suspected); ticked && (t.Precopy.Holding() || t.Precopy.Copying()) {
		t.Agreement.Extend(h.env.Now)
	}
	if t.Precopy.Copying() {
		h.preparer.dropAskers() // the leader starts its turn again afterwards
	}
}

// flushAgreement saves and sends the member's votes, and reports whether any is a retransmission.
func (h *Handover) flushAgreement(suspected quorum.Seats) (repeating bool) {
	t, r := h.term, h.sources.Recovery
	delay := h.timeouts.updateDelay(h.sealer.round, h.sealer.escalated())
	t.Agreement.Delay(delay)
	// The leader for mail is central, and is the first to need the link.
	if seat := t.Roster.Seat(h.sources.Leaders.Leader().Key); seat >= 0 {
		t.Agreement.Hub = 1 << seat
	}
	t.Agreement.Absent(h.env.Now, suspected)
	t.Agreement.Allow(h.timeouts.margin())
	out := t.Agreement.Flush(h.env.Now)
	if h.parts.Standing.RolledBack && !t.Agreement.Wary() {
		r.Disk.NoteNewest()
	}
	if out.Record != nil {
		t.SaveVotes(out.Record)
	}
	for _, send := range out.Sends {
		var to []chain.Node
		for seat := range send.To.All() {
			to = append(to, t.Members[seat])
		}
		if wait := h.timeouts.ownDiskWait(); wait > 0 {
			h.env.SendAll(to, &peer.SlowDisk{Key: t.Ref, By: wait})
		}
		h.env.PromiseAll(to, &peer.Ballot{Key: t.Ref, Unsure: !r.Sure(), Message: *send.Message})
		repeating = repeating || send.Message.Again
	}
	h.timeouts.wakeAt(out.WakeAt, delay)
	return repeating
}

// decide acts on the value that the members have agreed on, and signs its link.
func (h *Handover) decide(value []byte) {
	t := h.term
	p, statement, censuses, err := h.outcome(value)
	if err != nil {
		h.env.Log.Error("a quorum decided on an impossible link", "key", t.Ref, "err", err)
		return
	}
	h.env.Log.Debug("decided", "key", t.Ref, "kind", p.Kind)
	t.Decided = statement
	h.Seal()
	h.sources.Giver.NoteClosing(t, p.State, h.reviewer.covered(p.State))
	h.sources.Roster.NoteDecision(p)
	h.sources.Recovery.Rollback.NoteDecision(p.Readies)
	for i := range p.Leaves {
		h.Leave(&p.Leaves[i]) // or a notice shown only to a hostile leader would force a merge and cost no seat
	}
	for _, census := range censuses {
		atlas.PutCensus(h.env.Net, h.env.Store, census)
	}
	h.linker.unsigned = &unsignedLink{p.Plan, censuses}
	h.sources.Register.Submit()
	h.signIfEntered()
}

// signIfEntered signs the decided link, unless that has to wait for the register.
func (h *Handover) signIfEntered() {
	if link := h.linker.unsigned; link != nil && h.sources.Register.MaySign() {
		h.linker.unsigned = nil
		h.linker.sign(link.plan, link.next)
	}
}

// outcome reads a decided value.
func (h *Handover) outcome(value []byte) (*successor.Proposal, *chain.Statement, []*chain.Census, error) {
	p, err := successor.Decided(value, h.env.Store)
	if err != nil {
		return nil, nil, nil, err
	}
	statement, censuses, err := p.Outcome(h.env.Net, h.term.Trusted, h.term.Census)
	return p, statement, censuses, err
}

// Leading reports whether this member is in a turn as the leader.
func (h *Handover) Leading() bool { return h.proposer.turn != nil }

// Contested reports whether this member, as a leader, has found evidence in doubt, and so wants all reports.
func (h *Handover) Contested() bool { return h.reports.thorough }

// Unreported returns the members whose reports this one does not hold whole.
func (h *Handover) Unreported() []quorum.PublicKey { return h.reports.lacking() }

// ExpiredDecision returns the successor on which this member has decided, if its key has expired.
// It also returns the link, if the member has that.
func (h *Handover) ExpiredDecision() (*chain.Statement, *chain.Link) {
	t := h.term
	if !t.Member || t.Census == nil || h.parts.Atlas.Live(t.Key) {
		return nil, nil
	}
	value, _ := t.LoadVotes(nil).Decision()
	_, decided, _, err := h.outcome(value)
	switch {
	case err != nil:
		return nil, nil
	case t.Link != nil && t.Link.Digest(h.env.Net) == decided.Digest(h.env.Net):
		return decided, t.Link
	}
	return decided, nil
}

// Reoffer makes the link from an expired key a candidate again, for a checkpoint to confirm.
func (h *Handover) Reoffer() {
	if t := h.term; t.Link != nil && !h.parts.Atlas.Live(t.Key) {
		h.parts.Atlas.Accept(&chain.Proof{Links: []chain.Link{*t.Link}})
	}
}
