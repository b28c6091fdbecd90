package handover

import (
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/agreement"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/term"
	"github.com/lanternet/lanternet/quorum"
)

// These check a message's sender and term, and pass it to the step that it belongs to.

// admit reports whether a message is for the present term. If the message is for a later term, again runs when the
// atlas has changed. If it is for an earlier term, its sender is told of the present key.
func (h *Handover) admit(from quorum.PublicKey, key chain.Ref, again func()) bool {
	t, p := h.term, h.parts
	switch {
	case !p.Standing.Placed || !key.Prefix.Contains(p.Standing.Address):
	case key == t.Ref && t.Census != nil:
		return true
	case key.Generation < t.Ref.Generation:
		if node, listed := t.Find(from); listed {
			h.env.Mention([]chain.Node{node}, p.Trust.NewHello(false))
		} else {
			p.Trust.SendHello(from) // a leaver goes on this word, so it must wait for the disk
		}
	default:
		p.Atlas.Await(again)
		if key != t.Ref && key != p.Atlas.Own().Ref {
			p.Trust.Await(key, from, func() {})
		}
	}
	return false
}

// admitMember is admit for a message that only a member may send.
func (h *Handover) admitMember(from quorum.PublicKey, key chain.Ref, again func()) bool {
	return h.admit(from, key, again) && h.term.Roster.Has(from)
}

// Leave takes a node's notice, which is a reason for a handover.
func (h *Handover) Leave(leave *peer.Leave) {
	if added := h.sources.Roster.AddLeave(leave); added {
		h.Schedule.ResetBackoff()
		h.Schedule.Consider()
	}
}

// Prepare takes a leader's snapshot, and its request for this node's Ready.
func (h *Handover) Prepare(from quorum.PublicKey, p *peer.Prepare) {
	if admitted := h.admitMember(from, p.Key, func() { h.Prepare(from, p) }); admitted {
		h.preparer.prepare(from, p)
		h.preparer.answer()
	}
}

// Level takes a member's word on how nearly it is in sync with the others.
func (h *Handover) Level(from quorum.PublicKey, level *peer.Level) {
	t, again := h.term, func() { h.Level(from, level) }
	if admitted := h.admitMember(from, level.Key, again); !admitted || !t.Member {
		return
	}
	if t.Precopy == nil {
		h.parts.Atlas.Await(again)
		return
	}
	t.Precopy.Level(from, level)
	if t.Precopy.Started() && !t.Agreement.Active() {
		t.Agreement.Wake(h.env.Now)
		t.Stir()
	}
}

// SlowDisk takes a member's word on its disk.
func (h *Handover) SlowDisk(from quorum.PublicKey, slow *peer.SlowDisk) {
	if t := h.term; t.Member && slow.Key == t.Ref && t.Roster.Has(from) {
		h.timeouts.noteSlowDisk(t.Roster.Seat(from), slow.By)
	}
}

// Ready takes a node's answer to a Prepare.
func (h *Handover) Ready(from quorum.PublicKey, ready *peer.Ready) { h.proposer.addReady(from, ready) }

// Close takes a quorum's request to seal the key.
func (h *Handover) Close(from quorum.PublicKey, c *peer.Close) {
	if admitted := h.admitMember(from, c.Key, func() { h.Close(from, c) }); admitted && h.term.Agreement != nil {
		h.sealer.close(from, c)
	}
}

// Report takes a sealed member's report of its state. It waits until this member has sealed too.
func (h *Handover) Report(from quorum.PublicKey, report *peer.Report) {
	again := func() { h.Report(from, report) }
	if admitted := h.admitMember(from, report.Key, again); !admitted {
		return
	}
	if h.term.Phase != term.Sealed {
		h.parts.Atlas.Await(again)
		return
	}
	h.proposer.addReport(from, report)
}

// Preview takes the description of a closing state. A reserve copies the state, since it may be about to need it.
// A member fetches a large state from those who reported it, to spare the leader's line.
func (h *Handover) Preview(from quorum.PublicKey, p *peer.Preview) {
	t := h.term
	if !t.Member {
		h.Prepare(from, &peer.Prepare{Key: p.Key, Snapshot: p.State})
		return
	}
	if p.Key != t.Ref || t.Phase != term.Sealed || t.Leader().Key != from {
		return
	}
	h.fetcher.expand(from, &p.State)
	if p.Large && h.sealer.escalation != askedForReports && !h.reports.settled {
		h.timeouts.startFetching()
		h.sealer.askAllForReports()
		h.timeouts.restartRound()
	}
}

// Ballot takes a step of the agreement from a member.
func (h *Handover) Ballot(from quorum.PublicKey, b *peer.Ballot) {
	t, again := h.term, func() { h.Ballot(from, b) }
	if admitted := h.admitMember(from, b.Key, again); !admitted || !t.Member {
		return
	}
	if t.Link != nil {
		if b.Message.Again {
			h.env.Send(chain.Contact{Key: from}, &peer.Linked{Link: *t.Link})
		}
		return
	}
	if t.Agreement == nil {
		h.parts.Atlas.Await(again)
		return
	}
	if b.Unsure {
		h.sources.Recovery.VoteCheck.NoteUnsure(t.Roster.Seat(from))
	}
	t.Agreement.Receive(h.env.Now, from, &b.Message)
	t.Stir()
	if b.Message.Position == (agreement.Position{}) {
		h.Schedule.Consider() // the same reason has most likely come up here, and the sender will not wait for a tick
	}
}

// LinkVote takes a member's signature on the link. Its share may still count when the term is over.
func (h *Handover) LinkVote(from quorum.PublicKey, vote *peer.LinkVote) {
	t := h.term
	h.linker.addShare(from, vote)
	past := vote.Key.Generation < t.Ref.Generation
	if vote.Again && past {
		h.parts.Trust.SendHello(from) // the sender is sealed until it hears of the new key
	}
	if vote.Key != t.Ref && (!vote.Again || past) {
		return
	}
	if admitted := h.admitMember(from, vote.Key, func() { h.LinkVote(from, vote) }); admitted {
		h.linker.addVote(from, vote)
	}
}

// Half takes a question about half of a merge.
func (h *Handover) Half(from quorum.PublicKey, half *peer.Half) { h.linker.exchangeHalf(from, half) }

// Linked takes a link that has not made a trusted key yet.
func (h *Handover) Linked(from quorum.PublicKey, linked *peer.Linked) { h.linker.addLink(from, linked) }
