package inbox

import (
	"maps"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/mail"
)

// If all of a section's disks have gone back, a stream's next mail follows a gap that its source cannot fill.
// A member that has met the same gap for gapFor asks the source to sign that the missing mail has had its receipt.
// With that word the section records the mail behind the gap in a sequel (sequel.go).
//
// If no mail lies behind the gap, a sender is asking for the receipt of lost mail. A quorum then signs that it lacks
// that mail (round.considerLoss), and the source passes the claim to the sender.

const (
	// gapFor lets repair, or a member that is restarting with the mail, fill a gap first.
	gapFor = 90 * time.Second
	// A node watches maxGaps at once, each until it has not met that for gapKeptFor. The other sources come again.
	maxGaps    = 4096
	gapKeptFor = 10 * time.Minute
)

// gap is mail that a stream's inboxes lack, and that its source has not brought.
type gap struct {
	after      uint64 // how far the inboxes had come when it was first met
	since, met time.Time
	released   *mail.Attestation // the source's latest word
}

// watchGap returns the gap of a stream, or nil if there are too many.
func (in *Inbox) watchGap(name mail.Stream) *gap {
	g, after := in.gaps[name], in.reached(name)
	if g == nil && len(in.gaps) >= maxGaps {
		return nil
	}
	if g == nil || g.after != after {
		g = &gap{after: after, since: in.Env.Now}
		in.gaps[name] = g
	}
	g.met = in.Env.Now
	return g
}

// reached returns the number after which a stream's next mail is expected.
func (in *Inbox) reached(name mail.Stream) uint64 {
	furthest := in.Ledger.Sequels.Furthest(name)
	return furthest.Stream.Base.Number + furthest.Head.Number
}

// meetGap is for a parcel whose certified mail follows none of its stream's inboxes.
func (in *Inbox) meetGap(a *arrival, m *peer.Certified) {
	g, now := in.watchGap(a.Stream), in.Env.Now
	if g == nil || now.Sub(g.since) < gapFor || now.Before(in.Atlas.Own().HandInEnds(in.Env.Net)) {
		return
	}
	if len(m.Messages) == 0 {
		if word := in.wordFor(a.Stream, g.after+1); word != nil {
			in.attest(a, &peer.Certified{Attestation: *word}, g.after, nil)
		}
		return
	}
	if base := m.Messages[0].After; base.Number > g.after {
		if word := in.wordFor(a.Stream, base.Number); word != nil {
			in.extend(a, m, a.Stream.Sequel(base), word)
		}
	}
}

// wordFor returns a source's live word that a message has had its receipt. If the node has none, it asks for one.
func (in *Inbox) wordFor(name mail.Stream, number uint64) *mail.Attestation {
	g, position := in.watchGap(name), mail.ReleasedPosition(number)
	if g == nil {
		return nil
	}
	if g.released != nil && g.released.Position == position && in.Atlas.Attested(g.released) == nil {
		return g.released
	}
	in.reclaim(name, position)
	return nil
}

// takeReleased keeps a source's word, which has been checked, if the node has asked for it.
func (in *Inbox) takeReleased(word *mail.Attestation) {
	if g := in.gaps[word.Stream]; g != nil && in.reclaims[reclaim{word.Stream, word.Position}] != nil {
		g.released = word
	}
}

func (in *Inbox) shedGaps() {
	maps.DeleteFunc(in.gaps, func(_ mail.Stream, g *gap) bool { return in.Env.Now.Sub(g.met) > gapKeptFor })
}
