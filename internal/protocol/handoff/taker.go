package handoff

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/repair"
	"github.com/lanternet/lanternet/internal/protocol/term"
	"github.com/lanternet/lanternet/quorum"
)

// maxOffers bounds the offers that a member copies at once.
const maxOffers = 2 * quorum.MaxSeats

// unprovedOffers is the room for offers under keys that the member does not know. Those push out no others.
const unprovedOffers = maxOffers / 8

// Taker copies the mail that former members offer to this member, and tells them once it is on the disk.
type Taker struct {
	env    *env.Env
	atlas  *atlas.Atlas
	repair *repair.Repair
	term   *term.Term

	offers []*offered // in this term
}

// offered is the copy of what one node has offered.
type offered struct {
	from   quorum.PublicKey
	room   int // see Taker.room
	since  time.Time
	copy   *repair.Copy
	answer *peer.Bequest // until it has been sent
}

// NewTaker returns a taker that has been offered nothing.
func NewTaker(p term.Parts) *Taker {
	return &Taker{env: p.Env, atlas: p.Atlas, repair: p.Repair, term: p.Term}
}

// Begin drops the offers that were made to the last term's key.
func (k *Taker) Begin() { k.offers = nil }

// Offered starts to copy an offer, if its sender was a member for some of this section's addresses.
func (k *Taker) Offered(from quorum.PublicKey, offer *peer.Bequest) {
	t := k.term
	if !t.Member || !t.Synced() || offer.Heir != t.Ref {
		return
	}
	room := k.room(from, offer.Sat)
	if room == 0 {
		return
	}
	same := func(o *offered) bool { return o.from == from }
	crowded := len(k.offers) >= room && !slices.ContainsFunc(k.offers, same)
	// A copy that is running, or that has the mail of this very offer, is never made again. Any other is after a tick.
	k.offers = slices.DeleteFunc(k.offers, func(o *offered) bool {
		useful := o.copy.Running() || o.copy.HasTheMail() && o.copy.Root == offer.Root && len(o.copy.Left()) == 0
		yields := crowded && (room > unprovedOffers || o.room == unprovedOffers)
		over := k.env.Now.Sub(o.since) > term.Tick(k.env) && (yields || same(o) && !useful)
		if over {
			k.repair.Copies.Stop(o.copy)
		}
		return over
	})
	i := slices.IndexFunc(k.offers, same)
	if i < 0 && len(k.offers) >= room {
		return
	}
	if i < 0 {
		c := k.repair.Copies.Start(&repair.Copy{
			Purpose: repair.AntiEntropy, Stale: true, Background: true,
			Root: offer.Root, Scope: t.Prefix, Sources: []chain.Contact{{Key: from}},
		})
		i, k.offers = len(k.offers), append(k.offers, &offered{from: from, room: room, since: k.env.Now, copy: c})
	}
	k.offers[i].answer = &peer.Bequest{Sat: offer.Sat, Heir: t.Ref, Root: k.offers[i].copy.Root, Taken: true}
	k.Answer()
}

// room returns the number of offers beyond which there is no place for one from a node that says it sat under a key.
func (k *Taker) room(from quorum.PublicKey, under chain.Ref) int {
	switch sat, known := k.atlas.Lookup(under.ID); {
	case !known && k.atlas.ForkCount() > 0:
		return unprovedOffers // it may have sat on the branch that has lost
	case !known || !sat.Roster.Has(from) || !sat.Prefix.Overlaps(k.term.Prefix):
		return 0
	case !k.atlas.Live(sat.Key):
		return maxOffers / 2 // so that all who have ever sat here cannot crowd out those who just have
	}
	return maxOffers
}

// Answer tells the givers whose mail this member now holds. A member that has sealed tells nobody,
// since it has reported a state without that mail.
func (k *Taker) Answer() {
	for _, o := range k.offers {
		if o.answer != nil && o.copy.HasTheMail() && k.term.Phase != term.Sealed {
			o.answer.Left = o.copy.Left()
			k.env.Promise(chain.Contact{Key: o.from}, o.answer)
			o.answer = nil
		}
	}
}
