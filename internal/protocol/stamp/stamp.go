// Package stamp dates receipts, so that they outlast the keys that signed them.
//
// A digest goes from a member to its section's leader and on to one anchor. Each of the three
// puts it in a batch, and passes on only the root. So an anchor's work grows with the number of
// sections, and its log with time, but neither with the number of receipts.
//
// Every anchor appends every stamp to a log of its own, so the anchors need not agree on an order. A revision of
// the network file seals the heads of those logs, and its anchors copy all that has ever been sealed.
package stamp

import (
	"fmt"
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
	// The rest work only in an anchor.
	notary   *notary
	recovery recovery
	archive  *archive
	closer   *closer

	revision uint64 // the latest that the archive has been told of
	syncing  env.Timer
}

// syncEvery is how often an anchor asks again for what its log or its archive lacks.
const syncEvery = 5 * time.Second

var errNoAnchors = fmt.Errorf("%w: too few of the anchors answer", mail.ErrUnavailable)

// New returns the service.
func New(e *env.Env, section Section) *Service {
	s := &Service{env: e, section: section, seals: newSealFinder(e), revision: 1}
	s.member = newUplink(e, section.Leader)
	s.leader = newUplink(e, nil)
	own := ownLog{e}
	s.notary, s.archive = newNotary(e, own), &archive{env: e, section: section, own: own}
	s.closer = &closer{env: e, own: own, uplink: s.leader}
	s.recovery = recovery{e, own}
	if inOffice(e) && len(s.recovery.others()) > 0 {
		s.recovery.begin()
		e.Set(&s.syncing, 0, s.sync)
	}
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
			seal := peer.Seal{ID: m.Stamp.ID(s.env.Net, m.Root), Timestamp: s.archive.extend(m.Root, m.Stamp)}
			s.env.Send(chain.Contact{Key: from}, &seal)
		}
	case *peer.Seal:
		s.seals.answered(from, m)
	default:
		if s.env.Anchor != nil {
			s.receiveAsAnchor(from, message)
		}
	}
}

func (s *Service) receiveAsAnchor(from quorum.PublicKey, message peer.Message) {
	anchor, present := s.env.Net.Latest().AnchorAt(from)
	switch m := message.(type) {
	case *peer.LogPage:
		s.archive.takePage(from, m)
	case *peer.ClosedLog:
		if s.closer.take(m) {
			s.archive.sync()
		}
	}
	if !present {
		return
	}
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
	case *peer.AskLogPage:
		s.archive.servePage(anchor.Contact, m.Subtree)
	case *peer.AskClosedLogs:
		s.closer.serve(anchor.Contact, m)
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
	s.seals.find(request.Digest, request.Stamp, func(best *chain.Timestamp) {
		if best == nil {
			s.env.Refuse(id, errNoAnchors)
			return
		}
		s.env.Reply(id, call.Sealing{Timestamp: *best, Revisions: s.env.Net.RevisionsAfter(request.Revision)}, true)
	})
}

// Report serves an operator.
func (s *Service) Report(id call.ID) {
	e := s.env
	if e.Anchor == nil {
		e.Refuse(id, fmt.Errorf("%w: this node has no anchor's key", mail.ErrUnavailable))
		return
	}
	r := call.LogReport{Time: chain.Millis(e.Now), Revision: e.Net.Latest().Number, Head: s.archive.own.head()}
	r.Closing = len(s.closer.due()) > 0
	for _, head := range s.archive.wanted() {
		if s.archive.holds(head) {
			r.Held = append(r.Held, head)
		} else {
			r.Lacking = append(r.Lacking, head)
		}
	}
	r.Anchor = endorse(e, r.Digest(e.Net))
	e.ReplySynced(id, r)
}

// Changed tells the service that the network file may have a new revision.
func (s *Service) Changed() {
	if latest := s.env.Net.Latest().Number; s.env.Anchor != nil && latest != s.revision {
		s.revision = latest
		s.sync()
	}
}

func (s *Service) sync() {
	s.closer.close()
	s.closer.poll()
	s.archive.sync()
	recovering := s.recovery.ask()
	if recovering || s.revision > 1 {
		s.env.Set(&s.syncing, syncEvery, s.sync)
	}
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
