package repair

import (
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
)

// This file is a member's part in a former member's offer, for the boxes that it cannot simply copy.

// forgotten counts the inboxes of an offer that the section has forgotten. An honest giver can have very many of them.
type forgotten struct{ all, unread int }

// skips counts one, and reports whether the copy goes on.
func (f *forgotten) skips(w *want) bool {
	f.all++
	if w.to.Held() > 0 {
		f.unread++
	}
	return f.all <= maxForgotten && f.unread <= maxForgottenUnread
}

// seek asks the source about an inbox that has been offered, and that could not be taken. It leaves one of which it has
// all that the source can certify. It returns how far the source has lately certified the inbox again.
func (o *Orphans) seek(c *Copy, w *want) (part mail.Position, asked bool) {
	if o.leaves(w) {
		c.left = append(c.left, w.slot)
		return part, false
	}
	c.skippedMail, o.sought = true, o.env.Now
	if !w.forgotten {
		c.sought++
	}
	// The source of a forgotten inbox has most likely closed the stream, and then answers nothing but a question.
	if w.forgotten || c.sought <= offerQuestions {
		o.hooks.Question(w.to.Stream, w.to.Head)
	} else {
		o.hooks.Reclaim(w.to.Stream, w.to.Head)
	}
	return o.recertified[w.slot], true
}

// leaves reports whether the ledger has all of an offered inbox that its source can certify.
func (o *Orphans) leaves(w *want) bool {
	last, abandoned := o.abandoned[offer{w.slot, w.to.Head}]
	return abandoned && last <= max(o.live(w).Witnessed().Number, w.to.Released.Number)
}

// Abandoned takes the word of a quorum of a stream's source that it cannot certify a position, nor any of that chain
// beyond a number.
func (o *Orphans) Abandoned(name mail.Stream, head mail.Position, beyond uint64) {
	if len(o.abandoned) >= 2*peer.MaxLeft || o.abandoned == nil {
		o.abandoned = map[offer]uint64{}
	}
	o.abandoned[offer{stream.SlotOf(mail.Inbox, name), head}] = beyond
}

// lacksReadMail reports whether an offered inbox has come further than the ledger's, with mail that has been read.
// Nobody is owed that mail, but its stream's next message would wait for it.
func (im *importer) lacksReadMail(c *Copy, w *want) bool {
	if !c.Stale || w.entry != nil || w.to.Box != mail.Inbox {
		return false
	}
	ended := w.to.IsTally() || im.ledger.Forgotten(mail.Inbox, w.to.Stream)
	return !ended && w.to.Witnessed().Number > im.live(w).Head.Number
}

// lacksAccepted reports whether an offered outbox has accepted mail that the ledger's lacks, and could yet take.
func (im *importer) lacksAccepted(c *Copy, w *want) bool {
	if !c.Stale || w.entry != nil || w.to.Box != mail.Outbox {
		return false
	}
	return grows(im.live(w), w.to) && !im.live(w).Forked
}

// takePart seeks an inbox that has been offered, and copies as much as its source has certified again, if that is only
// a part.
func (im *importer) takePart(c *Copy, w *want) {
	certified, asked := im.orphans.seek(c, w)
	if !asked {
		return
	}
	part := *w.to
	part.Head = certified
	if number := part.Head.Number; number < w.to.Head.Number && number >= part.Released.Number && number > im.live(w).Head.Number {
		_ = im.settle(c, &want{slot: w.slot, from: w.from, to: &part, next: part.Head}) // the whole is lacking in any case
	}
}
