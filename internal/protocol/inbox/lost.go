package inbox

import (
	"maps"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
)

// If all of a section's disks have gone back, a stream's next mail follows a gap that its source cannot fill.
// That would hold up all its sender's mail to the recipient for ever. So the section gives the stream up:
//
//  1. A member that has met the same gap for gapFor asks the source to sign that the missing message has had its receipt.
//  2. With that word, a quorum signs that it lacks the message. See round.considerLoss.
//  3. That claim answers the next parcel. The source takes it as it does the receipt for a rival: it empties the
//     outbox, and passes the claim to the sender. See outbox/lost.go for when it does.

const (
	// gapFor lets repair, or a member that is restarting with the mail, fill a gap first.
	gapFor = 90 * time.Second
	// A node watches maxGaps at once, each until it has not met that for gapKeptFor. The other sources come again.
	maxGaps    = 4096
	gapKeptFor = 10 * time.Minute
)

// gap is mail that an inbox lacks, and that its source has not brought.
type gap struct {
	first      uint64 // the number after the inbox's head
	since, met time.Time
	released   *mail.Attestation // the source's word, until it is used
}

// meetGap is for a parcel whose certified mail does not follow its inbox's.
func (in *Inbox) meetGap(a *arrival, inbox *stream.Entry) {
	now, first := in.Env.Now, inbox.Head.Number+1
	g := in.gaps[a.Stream]
	if g == nil && len(in.gaps) >= maxGaps {
		return
	}
	if g == nil || g.first != first {
		g = &gap{first: first, since: now}
		in.gaps[a.Stream] = g
	}
	g.met = now
	switch {
	case now.Sub(g.since) < gapFor || now.Before(in.Atlas.Own().HandInEnds(in.Env.Net)):
	case g.released == nil:
		in.reclaim(a.Stream, mail.ReleasedPosition(first))
	default:
		in.attest(a, &peer.Certified{Attestation: *g.released}, inbox.Head.Number, nil)
		g.released = nil
	}
}

// takeReleased keeps a source's word, which has been checked, if it is the one that a gap awaits.
func (in *Inbox) takeReleased(word *mail.Attestation) {
	if g := in.gaps[word.Stream]; g != nil && word.Position == mail.ReleasedPosition(g.first) {
		g.released = word
	}
}

func (in *Inbox) shedGaps() {
	maps.DeleteFunc(in.gaps, func(_ mail.Stream, g *gap) bool { return in.Env.Now.Sub(g.met) > gapKeptFor })
}
