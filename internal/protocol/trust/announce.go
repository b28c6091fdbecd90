package trust

import (
	"slices"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// Announcer has each distant anchor fetch the section's key, and repeats that until the anchor has the key.
// So an anchor that has missed a handover learns the real link, which refutes any from former members.
// Over a third of the members announce, and so an honest one.
type Announcer struct {
	view
	inclusions *Inclusions

	key   chain.Ref
	held  []quorum.PublicKey // the anchors that have the key on their disks
	ticks int                // since the key was first announced
}

// tick tells each distant anchor that has yet to answer. The members take turns, so that an anchor which is down gets
// one call a tick from a section.
func (an *Announcer) tick() {
	own := an.atlas.Own()
	if !an.atlas.Live(own.Key) {
		return
	}
	an.ticks++
	if own.Ref != an.key {
		an.key, an.held, an.ticks = own.Ref, nil, 0
	}
	for _, anchor := range an.env.Net.Latest().Anchors {
		if an.inclusions.heldBy(anchor, own.Ref) {
			continue
		}
		seats := func(section atlas.Section) bool { return section.Roster.Has(anchor.Key) }
		if slices.Contains(an.held, anchor.Key) || seats(*own) || slices.ContainsFunc(an.atlas.Neighbours(), seats) {
			continue
		}
		if Rank(own.Roster, an.env.Self.Key, anchor.Key) == an.ticks%own.Roster.Witnesses() {
			an.env.Send(anchor.Contact, &peer.Announce{Key: an.key})
		}
	}
}

// Held takes an anchor's answer.
func (an *Announcer) Held(from quorum.PublicKey, key chain.Ref) {
	_, listed := an.env.Net.Latest().AnchorAt(from)
	if listed && key == an.key && !slices.Contains(an.held, from) {
		an.held = append(an.held, from)
	}
}
