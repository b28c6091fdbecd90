package trust

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/atlas"
	"github.com/lanternet/lanternet/internal/env"
	"github.com/lanternet/lanternet/internal/peer"
	"github.com/lanternet/lanternet/quorum"
)

const (
	heritageStep  = time.Second
	heritageSteps = 10 // after which whatever is missing is fetched when it is needed
	// A node that meets a key this many links ahead asks its section for the table, which
	// is likely to bring it level with all sections at once. It waits for that so many steps.
	farBehind    = 32
	patientSteps = 2
)

// heritage is a table of trusted keys on its way from a section's members.
// An entry is taken once more than a third report it, since one of them is honest.
type heritage struct {
	from     atlas.Section
	reported quorum.Seats
	reports  map[chain.Ref]quorum.Seats
	wanted   []chain.Ref
	asked    map[quorum.Hash]bool
	blocking bool // the node has no table yet to speak of
	steps    int
	timer    env.Timer
}

// Inherit takes over the table of a section: a newcomer's own, or the sibling before a merge.
// It reports false if the key has expired, since then its members' word is worth nothing.
func (t *Trust) Inherit(from atlas.Section) bool {
	if !t.atlas.Live(from.Key) {
		return false
	}
	if t.heritage != nil {
		t.env.Stop(&t.heritage.timer)
	}
	t.beginHeritage(from, from.Ref == t.atlas.Own().Ref)
	return true
}

func (t *Trust) beginHeritage(from atlas.Section, blocking bool) {
	t.inherited = t.env.Now
	t.heritage = &heritage{from: from, blocking: blocking, reports: map[chain.Ref]quorum.Seats{}, asked: map[quorum.Hash]bool{}}
	t.pressHeritage()
}

// awaitTable reports whether it has put off the search for a distant key, because a table
// may bring it. Anyone can name such a key, so that is tried only once in a renewal.
func (t *Trust) awaitTable(ref chain.Ref, again func()) bool {
	own := t.atlas.Own()
	if t.heritage != nil && t.heritage.blocking && !ref.Prefix.Overlaps(own.Prefix) {
		t.env.Wait(&t.heirs, again) // a newcomer would have to fetch the whole chain, a neighbour's too
		return true
	}
	if ref.Generation < t.atlas.Head(ref.Prefix.First()).Generation+farBehind || t.follows(ref.Prefix) {
		return false
	}
	if t.heritage == nil && t.env.Now.Sub(t.inherited) > t.env.Net.Params.Renewal && t.atlas.Settled() && t.atlas.Live(own.Key) && len(own.Members) > 1 {
		t.beginHeritage(*own, false)
	}
	if t.heritage == nil || t.heritage.steps > patientSteps {
		return false
	}
	t.env.Wait(&t.heirs, again)
	return true
}

func (t *Trust) pressHeritage() {
	h := t.heritage
	if h.steps++; h.steps > heritageSteps {
		t.endHeritage()
		return
	}
	for _, member := range h.from.Members {
		if !h.reported.Has(h.from.Roster.Seat(member.Key)) && member.Key != t.env.Self.Key {
			t.env.Send(member.Contact, &peer.AskTable{})
		}
	}
	t.env.Set(&h.timer, heritageStep, t.pressHeritage)
	clear(h.asked)
	t.askKeys()
	t.env.Resume(&t.heirs)
}

// askKeys asks for each key that is agreed on, from one of those who reported it.
func (t *Trust) askKeys() {
	h := t.heritage
	h.wanted = slices.DeleteFunc(h.wanted, func(ref chain.Ref) bool { return !t.newer(ref) })
	others := len(h.from.Roster)
	if h.from.Roster.Has(t.env.Self.Key) {
		others--
	}
	if len(h.wanted) == 0 && h.reported.Len() >= min(h.from.Roster.Quorum(), others) {
		t.endHeritage()
		return
	}
	asks := make([][]quorum.Hash, len(h.from.Roster))
	for _, ref := range h.wanted {
		if !h.asked[ref.ID] {
			h.asked[ref.ID] = true
			seats := slices.Collect(h.reports[ref].All())
			seat := seats[t.env.Rand.IntN(len(seats))]
			asks[seat] = append(asks[seat], ref.ID)
		}
	}
	for seat, ids := range asks {
		for page := range slices.Chunk(ids, peer.MaxKeys) {
			t.env.Send(chain.Contact{Key: h.from.Roster[seat]}, &peer.AskKeys{IDs: page})
		}
	}
}

// newer reports whether a key of another section would be news.
func (t *Trust) newer(ref chain.Ref) bool {
	return !ref.Prefix.Overlaps(t.atlas.Own().Prefix) &&
		slices.ContainsFunc(t.atlas.Heads(ref.Prefix), func(head chain.Trusted) bool { return head.Generation < ref.Generation })
}

func (t *Trust) endHeritage() {
	t.env.Stop(&t.heritage.timer)
	t.heritage = nil
	t.follow()
	t.env.Resume(&t.heirs)
}

// Table takes one member's report.
func (t *Trust) Table(from quorum.PublicKey, m *peer.Table) {
	h := t.heritage
	if h == nil {
		return
	}
	seat := h.from.Roster.Seat(from)
	if seat < 0 || h.reported.Has(seat) {
		return
	}
	h.reported = h.reported.With(seat)
	for _, ref := range m.Heads {
		if seats := h.reports[ref]; !seats.Has(seat) && t.newer(ref) {
			h.reports[ref] = seats.With(seat)
			if seats.Len()+1 == h.from.Roster.Witnesses() {
				h.wanted = append(h.wanted, ref)
			}
		}
	}
	t.askKeys()
}

// Keys takes the keys that were asked for.
func (t *Trust) Keys(m *peer.Keys) {
	h := t.heritage
	if h == nil {
		return
	}
	var keys []*chain.Key
	for i := range m.Keys {
		ref := m.Keys[i].Ref(t.env.Net)
		if h.reports[ref].Len() >= h.from.Roster.Witnesses() && t.newer(ref) {
			keys = append(keys, &m.Keys[i])
		}
	}
	t.atlas.Inherit(keys)
	t.askKeys()
	t.env.Resume(&t.heirs)
}

// Kin reports whether a node may see what this one holds under a prefix: it belongs
// to this section, to the other side of its parent, or to a section that has taken that part over.
func (t *Trust) Kin(node quorum.PublicKey, scope address.Prefix) bool {
	own := t.atlas.Own()
	if _, ok := own.Find(node); ok || own.Roster.Has(node) {
		return true
	}
	return slices.ContainsFunc(t.atlas.Neighbours(), func(s atlas.Section) bool {
		_, ok := s.Find(node)
		return (own.Prefix.Sibling().Covers(s.Prefix) || s.Prefix.Covers(scope)) && (ok || s.Roster.Has(node))
	})
}

// Related reports whether a node is listed by this node's section or by a neighbour.
func (t *Trust) Related(node quorum.PublicKey) bool {
	lists := func(s atlas.Section) bool {
		_, listed := s.Find(node)
		return listed || s.Roster.Has(node)
	}
	return lists(*t.atlas.Own()) || slices.ContainsFunc(t.atlas.Neighbours(), lists)
}

// AskTable reports the keys that this node trusts.
func (t *Trust) AskTable(from quorum.PublicKey) {
	if !t.Kin(from, t.atlas.Own().Prefix) {
		return
	}
	table := new(peer.Table)
	for _, head := range t.atlas.Heads(t.atlas.Own().Prefix.Shorten(0)) {
		table.Heads = append(table.Heads, head.Ref)
	}
	table.Heads = table.Heads[:min(len(table.Heads), peer.MaxTable)]
	t.env.Send(chain.Contact{Key: from}, table)
}

// AskKeys sends keys that this node has reported.
func (t *Trust) AskKeys(from quorum.PublicKey, m *peer.AskKeys) {
	if !t.Kin(from, t.atlas.Own().Prefix) {
		return
	}
	keys := new(peer.Keys)
	for _, id := range m.IDs {
		if key, ok := t.atlas.Lookup(id); ok {
			keys.Keys = append(keys.Keys, *key.Key)
		}
	}
	t.env.Send(chain.Contact{Key: from}, keys)
}
