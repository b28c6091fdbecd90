// Package stamp dates receipts, so that they outlast the keys that signed them.
//
// A digest goes from a member to its section's leader and on to one anchor. Each of the three
// puts it in a batch, and passes on only the root. So an anchor's work grows with the number of
// sections, and its log with time, but neither with the number of receipts.
//
// Every anchor appends every stamp to a log of its own, so the anchors need not agree on an order. A revision of
// the network file seals the heads of those logs, and its anchors copy all that has ever been sealed.
// Where there is only one anchor, the members of its section mirror its log and those copies.
package stamp

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Section is what the service needs to know of the node's own.
type Section interface {
	Leader() chain.Contact
	Lists(node quorum.PublicKey) bool
	Members() []chain.Node
	// Seated reports whether the node is a member, and has caught up.
	Seated() bool
	// RivalRevisions are those that the node has refused.
	RivalRevisions() []chain.Revision
}

// Service is one node's part in stamping.
type Service struct {
	env     *env.Env
	section Section
	// member batches the digests of the node's clients, and leader the roots of its fellows.
	member, leader *uplink
	seals          *sealFinder
	archive        *archive
	closer         *closer
	mirrors        *mirrors
	// The rest work only in an anchor.
	notary   *notary
	recovery recovery
	primary  *primary
	holders  []chain.Contact // the mirrors, present or former, that have reported since the last sync

	revision uint64 // the latest that the archive has been told of
	syncing  env.Timer
	reports  reports
}

// syncEvery is how often an anchor asks again for what its log or its archive lacks.
const syncEvery = 5 * time.Second

// maxFormerHolders bounds the nodes outside its section that an anchor asks in one sync.
const maxFormerHolders = 64

var errNoAnchors = fmt.Errorf("%w: too few of the anchors answer", mail.ErrUnavailable)

// New returns the service.
func New(e *env.Env, section Section) *Service {
	s := &Service{env: e, section: section, seals: newSealFinder(e), revision: 1}
	s.member = newUplink(e, section.Leader)
	s.leader = newUplink(e, nil)
	own := ownLog{e}
	s.primary = &primary{env: e, section: section, own: own, synced: map[quorum.PublicKey]*peer.Mirrored{}}
	s.notary, s.archive = newNotary(e, own, s.primary), &archive{env: e, section: section, own: own}
	s.closer = &closer{env: e, own: own, uplink: s.leader}
	s.recovery = newRecovery(e, own, s.archive)
	if inOffice(e) && len(s.recovery.others()) > 0 {
		s.beginRecovery()
		e.Set(&s.syncing, 0, s.sync)
	}
	if s.replicating() {
		e.Set(&s.syncing, 0, s.sync)
	}
	s.mirrors = &mirrors{env: e, archive: s.archive, closer: s.closer}
	s.mirrors.remind()
	s.Changed()
	return s
}

// Receive takes a peer's message, and ignores one that is not about stamps.
func (s *Service) Receive(from quorum.PublicKey, message peer.Message) {
	switch m := message.(type) {
	case *peer.AskStamp:
		s.askStamp(from, m)
	case *peer.Stamped:
		s.leader.stamped(from, m)
		s.member.stamped(from, m)
	case *peer.AskSeal:
		if inOffice(s.env) {
			s.serveSeal(chain.Contact{Key: from}, m)
		}
	case *peer.Seal:
		s.seals.answered(from, m)
	case *peer.Mirrored:
		s.mirrored(from, m)
	case *peer.LogPage:
		s.archive.takePage(from, m)
		s.recovery.hear(from)
	default:
		sole := s.mirrors.receive(from, message)
		anchor, present := s.env.Net.Latest().AnchorAt(from)
		s.receiveAsHolder(chain.Contact{Key: from}, sole || present, message)
		if present && s.env.Anchor != nil {
			s.receiveAsAnchor(anchor, message)
		}
	}
}

// serveSeal sends first any revisions that the asker lacks, without which it would take the seal for a false one.
func (s *Service) serveSeal(to chain.Contact, m *peer.AskSeal) {
	if revisions := s.env.Net.RevisionsAfter(m.Revision); len(revisions) > 0 {
		s.env.Send(to, &peer.Revised{Revisions: revisions})
	}
	s.env.Send(to, &peer.Seal{ID: m.Stamp.ID(s.env.Net, m.Root), Timestamp: s.archive.extend(m.Root, m.Stamp)})
}

func (s *Service) mirrored(from quorum.PublicKey, m *peer.Mirrored) {
	if !s.primary.active() {
		return
	}
	holder := chain.Contact{Key: from}
	if !slices.Contains(s.holders, holder) && (len(s.holders) < maxFormerHolders || s.primary.isMirror(from)) {
		s.holders = append(s.holders, holder)
	}
	restoring := s.primary.restoring()
	s.primary.take(from, m)
	s.resume()
	if restoring && !s.primary.restoring() || !s.syncing.Running() && s.replicating() {
		s.sync()
	}
}

// receiveAsHolder takes the messages by which anchors and mirrors copy each other's archives.
func (s *Service) receiveAsHolder(from chain.Contact, ofAnchor bool, message peer.Message) {
	entitled := func() bool { return ofAnchor || s.primary.isMirror(from.Key) && s.primary.active() }
	switch m := message.(type) {
	case *peer.ClosedLog:
		if (ofAnchor || s.env.Anchor != nil) && s.closer.take(m) {
			s.archive.sync([]chain.Contact{from})
		}
	case *peer.AskLogPage:
		if entitled() {
			s.archive.servePage(from, m.Subtree)
		}
	case *peer.AskClosedLogs:
		if entitled() {
			s.closer.serve(from, m)
		}
	}
}

func (s *Service) receiveAsAnchor(anchor chain.Anchor, message peer.Message) {
	switch m := message.(type) {
	case *peer.AskCosign:
		s.notary.cosign(anchor, m)
	case *peer.Cosigned:
		s.notary.cosigned(anchor, m)
	case *peer.LogStamp:
		s.notary.log(anchor, m)
	case *peer.StampLogged:
		s.notary.logged(anchor, m)
	case *peer.AskLogged:
		s.recovery.serve(anchor, m)
	case *peer.Logged:
		s.recovery.take(anchor, m)
		s.resume()
	}
}

func (s *Service) askStamp(from quorum.PublicKey, m *peer.AskStamp) {
	answer := func(stamp *chain.LoggedStamp) {
		if stamp != nil {
			s.env.Send(chain.Contact{Key: from}, &peer.Stamped{Root: m.Root, Stamp: *stamp})
		}
	}
	switch {
	case m.OfLeader && s.section.Lists(from):
		s.leader.batcher.addFrom(from, m.Root, answer)
	case !m.OfLeader && inOffice(s.env):
		s.notary.batcher.addFrom(from, m.Root, answer)
	}
}

// Stamp serves a client.
func (s *Service) Stamp(id call.ID, request call.Stamp) {
	s.member.batcher.add(request.Digest, func(stamp *chain.LoggedStamp) {
		if stamp == nil {
			s.env.Refuse(id, errNoAnchors)
			return
		}
		s.env.Reply(id, call.Stamped{Stamp: *stamp, Revisions: s.env.Net.RevisionsAfter(request.Revision)}, true)
	})
}

// Seal serves a client.
func (s *Service) Seal(id call.ID, request call.Seal) {
	if n := s.env.Net; len(n.Revisions()) == 0 && n.Knows(request.Revision) { // so neither has heard of any seal
		s.env.Reply(id, call.Sealing{Timestamp: chain.Timestamp{Stamp: request.Stamp}}, true)
		return
	}
	s.seals.find(request.Digest, request.Stamp, func(best *chain.Timestamp) {
		if best == nil {
			s.env.Refuse(id, errNoAnchors)
			return
		}
		s.env.Reply(id, call.Sealing{Timestamp: *best, Revisions: s.env.Net.RevisionsAfter(request.Revision)}, true)
	})
}

// Changed tells the service that its section has, or that the network file may have a new revision.
func (s *Service) Changed() {
	if s.primary.restoring() {
		s.resume()
	}
	if !s.syncing.Running() && s.replicating() { // It may have stamped while it was the section's only member.
		s.env.Set(&s.syncing, 0, s.sync)
	}
	latest := s.env.Net.Latest().Number
	if latest == s.revision {
		return
	}
	s.revision = latest
	s.mirrors.update()
	s.beginRecovery()
	if s.env.Anchor != nil {
		s.sync()
	}
}

// Restarted tells a mirror that has started again how long the log is, so that it need not wait for the next poll.
func (s *Service) Restarted(member quorum.PublicKey) {
	if s.replicating() && s.primary.isMirror(member) {
		s.env.Send(chain.Contact{Key: member}, s.primary.question())
	}
}

func (s *Service) beginRecovery() {
	if inOffice(s.env) {
		s.recovery.begin()
	}
}

// replicating reports whether the node is a sole anchor with something to mirror. A network without stamps pays nothing.
// An anchor that has lost everything need not ask, since its mirrors report by themselves.
func (s *Service) replicating() bool {
	if !s.primary.active() {
		return false
	}
	return s.primary.own.size() > 0 || len(s.archive.sealed()) > 0 || s.env.Net.FormerAnchors() != nil
}

// resume goes on with whatever has waited for the mirrors.
func (s *Service) resume() {
	s.notary.resume()
	if len(s.reports.calls) > 0 && s.recovered() {
		s.answerReports()
	}
}

func (s *Service) sync() {
	s.recovery.settle()
	if !s.primary.restoring() {
		s.closer.close()
	}
	if inOffice(s.env) || s.primary.active() { // A sole anchor's successors copy through it from its mirrors.
		s.syncArchive()
	}
	recovering, sole := s.recovery.ask(), s.replicating()
	if sole {
		s.primary.poll(s.primary.upToDate(s.holders, len(s.archive.held()))...)
	}
	s.holders = nil
	if recovering || sole || s.revision > 1 {
		s.env.Set(&s.syncing, syncEvery, s.sync)
	}
}

// syncArchive asks one anchor and one mirror for closed logs, and all of both for the pages that the archive lacks.
func (s *Service) syncArchive() {
	n := s.env.Net
	anchors, holders := n.Latest().Contacts(), s.holders
	former := n.FormerAnchors()
	succeedsSole := former != nil && len(former.Anchors) == 1
	if succeedsSole && len(holders) == 0 && len(s.archive.sealed()) > 0 {
		for _, member := range s.primary.mirrors() { // They may have mirrored a predecessor that is lost for good.
			holders = append(holders, member.Contact)
		}
	}
	all := slices.Clone(anchors)
	for _, departed := range n.DepartedAnchors() {
		all = append(all, departed.Contact)
	}
	if former != nil {
		if s.env.Now.Before(n.StampsEnd(former)) {
			anchors = all
		}
		s.closer.ask(anchors[s.env.Rand.IntN(len(anchors))])
		if len(holders) > 0 {
			s.closer.ask(holders[s.env.Rand.IntN(len(holders))])
		}
	}
	s.archive.sync(append(all, holders...))
}

// inOffice reports whether the node is an anchor of the latest revision.
func inOffice(e *env.Env) bool {
	anchor, listed := e.Net.Latest().AnchorAt(e.Self.Key)
	return listed && e.Anchor != nil && anchor.Signer == e.Anchor.Public()
}

func sendToAnchors(e *env.Env, m peer.Message) {
	for _, anchor := range e.Net.Latest().Anchors {
		e.Send(anchor.Contact, m)
	}
}

func endorse(e *env.Env, digest quorum.Hash) chain.Endorsement {
	return chain.Endorsement{Key: e.Anchor.Public(), Signature: e.Net.Sign(e.Anchor, digest)}
}
