package trust

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/quota"
	"github.com/lanternet/lanternet/internal/protocol/relay"
	"github.com/lanternet/lanternet/quorum"
)

const (
	maxFetches = 256
	maxWants   = 64 // remembered for one fetch; the rest ask again when they are resumed
	// Once this much waits on all the fetches together, each gets only its share.
	maxWaiting = 24 << 20
	// pollAttempts is how many sources a poll tries before it leaves it to the next tick.
	pollAttempts = 4
	// doubtEvery is how often a fetch makes sure that "nothing new" is the section's own word.
	doubtEvery = 4
	// firstLaggingWide is the last attempt that a poll or another's question gets.
	firstLaggingWide = 3
	// One attempt follows a chain for so many pages, and for twice its patience. Whoever kept an old
	// key can sign a branch without end, and must not keep the fetch to itself.
	maxPages = 8
)

// Nobody stands for the absence of a hint.
var Nobody quorum.PublicKey

// fetch is the one conversation in progress about the chain beyond one head.
type fetch struct {
	id      uint64 // of its first question, from which the others count up
	asked   uint64
	head    address.Prefix
	wants   []want
	waiters env.Waitlist
	ended   []*location // searches that will ask no more, but may yet be answered
	place   *quota.Hold // nil if the section was followed when it began
	holder  searcher
	heir    *searcher // who should hold it, of those that have joined since it was last resumed

	asking want
	beyond chain.Ref // the head at its place, when it was picked
	scope  address.Prefix
	source *chain.Contact // nil if the question is routed
	brief  bool           // a fellow's table, or the trail that convinced it, is worth trying
	// scouting says that the source is a scout, and scouts counts those that have been asked.
	scouting bool
	scouts   int
	// contested says that the answer was a rival of an expired head, so that only the anchors can help.
	contested bool
	// unseconded is the last key for which a second trail has been sought, and seconding says that this was in the present attempt.
	unseconded chain.Ref
	seconding  bool
	attempt    int
	unheard    int       // attempts in a row that brought no answer to believe
	began      time.Time // the last attempt
	pages      int       // asked for since the last attempt began
	heard      bool      // an answer has come since the last attempt began
	timer      env.Timer

	// A made-up key keeps a fetch going, and slowly, for as long as its maker likes.
	// So when there is reason to expect a real one, it does not wait for the next attempt.
	prompted []quorum.PublicKey // who have been asked out of turn, since the last attempt
}

type want struct {
	place  address.Address
	scope  address.Prefix
	hint   quorum.PublicKey // a peer that has shown that it holds the key
	census bool             // the members are wanted too, though the section is distant
	wide   int              // the attempt as which the question is routed, if not zero
}

// patience is how long an answer may take. It has further to go than a receipt.
func (t *Trust) patience() time.Duration {
	return load.Timeout(t.env.SteadyLag()) * 3 / 2
}

// patienceAt is that for a question about some address. On full machines one about a distant section
// waits at nodes that are busier than this one, and if it is repeated it is answered twice.
func (t *Trust) patienceAt(place address.Address) time.Duration {
	if t.env.Lagging() && !t.follows(t.atlas.Head(place).Prefix) {
		return t.env.Timeout() * 3 / 2
	}
	return t.patience()
}

// Await runs then once the verdict on a key is no longer "not yet provable":
// at once if it is not now, and never if fetching takes too long.
func (t *Trust) Await(ref chain.Ref, hint quorum.PublicKey, then func()) {
	if _, err := t.atlas.Key(t.env.Now, ref); !atlas.Missing(err) {
		then()
		return
	}
	place := ref.Prefix.First()
	if ref.Prefix.Contains(t.atlas.Home()) {
		place = t.atlas.Home()
	}
	t.need(want{place: place, scope: ref.Prefix, hint: hint}, func(*fetch) { t.Await(ref, hint, then) })
}

// Poll asks whether anything is new at an address, and runs then, if set, once it has heard.
func (t *Trust) Poll(place address.Address, then func()) {
	t.need(want{place: place, scope: t.atlas.Head(place).Prefix}, func(f *fetch) {
		switch {
		case f.heard && then != nil:
			then()
		case !f.heard && f.attempt < pollAttempts:
			t.Poll(place, then)
		}
	})
}

// fetchCensus asks for the census of a followed section. An answer without it does not end the fetch.
func (t *Trust) fetchCensus(place address.Address, hint quorum.PublicKey) {
	t.need(want{place: place, scope: t.atlas.Head(place).Prefix, hint: hint}, func(f *fetch) {
		head := t.atlas.Head(place)
		if f.attempt < pollAttempts && t.follows(head.Prefix) && t.atlas.CensusOf(head.Key) == nil {
			t.fetchCensus(place, Nobody)
		}
	})
}

// need joins the fetch beyond the head that holds a place, or starts it.
func (t *Trust) need(w want, again func(*fetch)) {
	if t.awaitsTable(w.place) {
		t.env.Wait(&t.unlisted, func() { again(new(fetch)) })
		return
	}
	head := t.atlas.Head(w.place).Prefix
	f, running := t.fetches[head]
	if !running {
		f = &fetch{id: t.env.Rand.Uint64(), head: head}
	}
	s := t.searcher()
	if t.crowded(f) || !running && !t.follows(head) && !t.takePlace(f, s) {
		t.owe(s, w.place)
		return
	}
	if running && f.place != nil && t.outranks(s, f.holder) {
		t.takePlace(f, s)
	}
	if f.heir == nil || s == f.holder || *f.heir != f.holder && t.outranks(s, *f.heir) {
		f.heir = &s
	}
	t.fetches[head] = f
	waiting := f.waiters.Len()
	t.env.Wait(&f.waiters, func() { again(f) })
	// Only this node asks for members, and made-up keys must not crowd that out.
	if (len(f.wants) < maxWants || w.census) && f.waiters.Len() > waiting {
		f.wants = append(f.wants, w)
	}
	if !running {
		t.attempt(f)
	} else if f.idling() && t.fellow(w.hint) && w.hint != t.env.Self.Key && !slices.Contains(f.prompted, w.hint) {
		f.prompted = append(f.prompted, w.hint)
		ask := t.question(f, w.place, w.scope)
		ask.Forward = true // it may hold the key without a trail
		t.env.Send(chain.Contact{Key: w.hint}, ask)
	} else if f.scouting && t.fellow(w.hint) && w.hint != t.env.Self.Key && (len(f.prompted) == 0 || w.hint == f.source.Key && !slices.Contains(f.prompted, w.hint)) {
		f.prompted = append(f.prompted, w.hint) // a scout keeps the chain back until it is asked for like this
		ask := t.question(f, w.place, w.scope)
		ask.Brief = f.brief
		t.env.Send(chain.Contact{Key: w.hint}, ask)
	}
}

// searcher is who has set the node to ask about a distant section: a stranger's or a client's host, a known node, or with neither the node itself.
type searcher struct {
	host quota.Host
	node quorum.PublicKey
}

func (t *Trust) searcher() searcher {
	if cause := t.env.Cause; cause.Host.Local() {
		return searcher{node: cause.Peer}
	}
	return searcher{host: t.env.Cause.Host}
}

// newPlaces returns room for searches. To name a key costs nothing, so whoever has the most places loses one, and a first always finds room.
func newPlaces() *quota.Pool[searcher] { return quota.NewPool[searcher](maxFetches, maxFetches, 1) }

// placesOf keeps known nodes apart from strangers, of whom there may be any number.
func (t *Trust) placesOf(s searcher) *quota.Pool[searcher] {
	if s.host.Local() {
		return t.fetching
	}
	return t.fetchingFar
}

// outranks reports whether a place is safer with one searcher than with another, who may have begun the fetch only to lose it.
func (t *Trust) outranks(s, other searcher) bool {
	if s.host.Local() != other.host.Local() {
		return s.host.Local()
	}
	return t.placesOf(s).Held(s)+1 < t.placesOf(s).Held(other)
}

// takePlace finds room for a fetch, instead of any that it has. The few followed sections need none, since without their keys the node can do nothing.
func (t *Trust) takePlace(f *fetch, s searcher) bool {
	place, former := new(quota.Hold), f.place
	place.Evicted = func() {
		if f.place == place {
			t.owe(s, f.asking.place)
			f.wants, f.waiters = nil, env.Waitlist{}
			t.attempt(f)
		}
	}
	// The former place may be the very one that makes room.
	if f.place = place; !t.placesOf(s).Take(s, place, 1) {
		f.place = former
		return false
	}
	if former != nil {
		t.placesOf(f.holder).Release(former)
	}
	f.holder = s
	return true
}

// idling reports whether a fetch is past its first attempt, and is not following a chain.
func (f *fetch) idling() bool { return f.attempt > 0 && f.pages == 0 && !f.scouting }

// crowded reports whether there is no room for the message being handled to wait on a fetch.
func (t *Trust) crowded(f *fetch) bool {
	if size := t.env.Cause.Bytes; size == 0 || f.waiters.Bytes()+size <= maxWaiting/maxFetches {
		return false
	}
	total := 0
	for _, other := range t.fetches {
		total += other.waiters.Bytes()
	}
	return total >= maxWaiting
}

// attempt picks something that is wanted and a source for it, or ends the fetch.
// Both are random, so that neither a bogus want nor a lying source holds up the rest.
func (t *Trust) attempt(f *fetch) {
	if len(f.wants) == 0 {
		t.env.Stop(&f.timer)
		if f.place != nil {
			t.placesOf(f.holder).Release(f.place)
		}
		if t.fetches[f.head] == f {
			delete(t.fetches, f.head)
		}
		return
	}
	f.asking = f.wants[t.env.Rand.IntN(len(f.wants))]
	f.beyond = t.atlas.Head(f.asking.place).Ref
	f.scope, f.source, f.heard = f.asking.scope, t.source(f), false
	f.began, f.pages, f.prompted, f.contested, f.seconding = t.env.Now, 0, nil, false, false
	t.enlist(f)
	f.brief = (f.attempt == 0 || f.scouting) && f.source != nil && t.fellow(f.source.Key) && !t.follows(f.scope)
	if _, unproved := t.atlas.Pending(f.asking.place); unproved || !t.atlas.TrustsTable() {
		f.brief = false // that may be what came with a proposal, and a brief answer may start at the table
	}
	if t.atlas.Unseconded(t.env.Now, f.unseconded) {
		t.seekSecond(f, f.unseconded) // or both ways would have to get past their liars in one attempt
		t.seekCheckpoint(f, f.unseconded)
	}
	t.ask(f)
}

func (t *Trust) fellow(node quorum.PublicKey) bool { return t.atlas.Own().Roster.Has(node) }

func (t *Trust) source(f *fetch) *chain.Contact {
	// Hints are tried again now and then, since all the nodes that are known here may have gone.
	if f.attempt%3 == 0 && f.asking.hint != Nobody && f.asking.hint != t.env.Self.Key {
		return &chain.Contact{Key: f.asking.hint}
	}
	own, target := t.atlas.Own(), t.atlas.Head(f.asking.place)
	var nodes []chain.Node
	switch choice := t.env.Rand.IntN(3); {
	case f.attempt%2 == 0 && t.atlas.CensusOf(target.Key) == nil && len(t.makers(target)) > 0:
		nodes = t.makers(target)
	case !t.atlas.Settled() || target.Ref == own.Ref:
		// Adrift, a neighbour's vouch may be the only help, since this node may itself be the anchor.
		if f.attempt == 0 || (choice > 0 && (f.attempt%2 == 0 || !t.adrift(f, target))) {
			nodes = own.Members
		}
	case f.attempt%2 == 1 && t.follows(target.Prefix) && len(t.vouchers(f.asking.place)) > 0:
		nodes = t.vouchers(f.asking.place)
	case !t.follows(target.Prefix) || (f.attempt > 0 && choice == 0):
		return nil
	case choice == 1 && t.atlas.Live(target.Key):
		nodes = t.atlas.Section(target).Members
	}
	if len(nodes) == 0 && t.atlas.Settled() && target.Ref != own.Ref {
		nodes = own.Members
	}
	if !t.atlas.Settled() {
		nodes = dialable(nodes)
	}
	seeds := slices.DeleteFunc(slices.Concat(t.seeds, t.env.Net.Latest().Contacts()), func(c chain.Contact) bool { return c.Key == t.env.Self.Key })
	if !t.atlas.Settled() && f.attempt%pollAttempts == pollAttempts-1 && len(seeds) > 0 {
		nodes = nil // all that a newcomer has heard of since may have gone
	} else if len(nodes) == 0 && f.attempt%2 == 1 {
		for _, neighbour := range t.atlas.Neighbours() {
			nodes = append(nodes, dialable(neighbour.Members)...) // the seeds may all have gone
		}
	}
	if contact, ok := t.env.Pick(nodes); ok {
		return &contact
	}
	if len(seeds) == 0 {
		return nil
	}
	return &seeds[t.env.Rand.IntN(len(seeds))]
}

// vouchers returns the neighbours who could vouch for a key that a place's links lead to, but do not prove.
// A neighbour that merged while this node was away has such a key, and no relay on the way to add a vouch.
func (t *Trust) vouchers(place address.Address) (nodes []chain.Node) {
	key, unproved := t.atlas.Pending(place)
	for _, neighbour := range t.atlas.Neighbours() {
		if unproved && neighbour.Prefix.Neighbours(key.Prefix) && t.atlas.Live(neighbour.Key) {
			nodes = append(nodes, neighbour.Members...)
		}
	}
	return nodes
}

// dialable leaves out the members that are known only from a roster, which has no addresses.
func dialable(nodes []chain.Node) []chain.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node chain.Node) bool { return node.Endpoint == "" })
}

// makers returns the members of a key's parents. After a split they may be
// the only ones with its census, if the half is made up of former reserves.
func (t *Trust) makers(key chain.Trusted) (nodes []chain.Node) {
	parents, _ := t.atlas.Parents(key.Key)
	for _, parent := range parents {
		if census := t.atlas.CensusOf(parent.Key); census != nil {
			nodes = append(nodes, census.Members...)
		}
	}
	return nodes
}

func (t *Trust) question(f *fetch, place address.Address, scope address.Prefix) *peer.Ask {
	f.asked++
	return &peer.Ask{
		ID: f.id + f.asked - 1, Address: place, Known: t.atlas.Known(scope), Revision: t.env.Net.LatestID(),
		Long: true, Census: t.follows(t.atlas.Head(place).Prefix),
	}
}

func (t *Trust) ask(f *fetch) {
	ask := t.question(f, f.asking.place, f.scope)
	ask.Brief, ask.Forward = f.brief, f.asking.hint == Nobody || f.attempt > 0 || f.scouting
	ask.Checkpoint = ask.Census && t.adrift(f, t.atlas.Head(f.asking.place))
	ask.Start = ask.Checkpoint && t.mayStart(ask.Address)
	// One of the two ways may be blocked. An answer with a checkpoint has no trail, so the two take turns.
	ask.Checkpoint = ask.Checkpoint || f.attempt > 2 && f.attempt%2 == 1 && t.atlas.Unseconded(t.env.Now, f.unseconded)
	ask.Census = ask.Census || slices.ContainsFunc(f.wants, func(w want) bool { return w.census })
	if f.contested {
		ask.Checkpoint, ask.Start, ask.Known.Tips = true, true, nil
	}
	thirds := time.Duration(3 + min(f.attempt, 4))
	t.env.Set(&f.timer, t.patienceAt(ask.Address)*thirds/3, func() { t.overdue(f, 1) })
	if f.source != nil {
		t.env.Send(*f.source, ask)
		return
	}
	t.route(ask, f.effort(), func(tell *peer.Tell) { t.told(f, tell) })
}

// effort is the attempt as which a question is routed. Naming a key that does not
// exist costs nothing, so the search for one must not widen while the section keeps
// answering. A relay may be answering in its stead, so now and then it does anyway.
func (f *fetch) effort() int {
	for _, w := range f.wants {
		if w.wide > 0 && f.pages == 0 {
			return w.wide
		}
	}
	if f.attempt%doubtEvery == relay.FirstGuarded && f.pages == 0 {
		return max(f.unheard, relay.FirstGuarded)
	}
	return f.unheard
}

// adrift reports whether only the anchors can help: trust has lapsed on both sides
// of a border, or in the node's own section, or in a sibling that it has merged with.
func (t *Trust) adrift(f *fetch, target chain.Trusted) bool {
	if target.Ref != t.atlas.Own().Ref {
		return !t.atlas.Live(target.Key) && f.attempt > 2
	}
	_, unproved := t.atlas.Pending(f.asking.place)
	return !t.atlas.Live(target.Key) || (unproved && f.attempt > 0)
}

// widening returns the attempt as which a question goes. Every node has credit for one wide packet when
// the machines fill, and would spend it on an answer that is only late. So there the first few go narrow.
func (t *Trust) widening(attempt int) int {
	if t.env.Lagging() && attempt < firstLaggingWide {
		return 0
	}
	return attempt
}

func (t *Trust) route(ask *peer.Ask, attempt int, told func(*peer.Tell)) {
	t.relay.Send(ask.Address, ask, t.widening(attempt), func(answer *peer.Answer) {
		if tell, ok := peer.DecodeAs[*peer.Tell](answer.Body); ok {
			tell.Proof.Trail = answer.Trail
			told(tell)
		}
	})
}

// Tell takes a direct answer.
func (t *Trust) Tell(from quorum.PublicKey, m *peer.Tell) {
	for _, f := range t.fetches {
		if m.ID-f.id >= f.asked {
			continue
		}
		place, scope := f.asking.place, f.scope
		t.told(f, m)
		if _, reached := t.atlas.Lookup(m.Key.ID); m.Late && !reached && t.fetches[f.head] == f && !slices.Contains(f.prompted, from) {
			f.prompted = append(f.prompted, from)
			ask := t.question(f, place, scope)
			ask.Brief = f.brief
			t.env.Send(chain.Contact{Key: from}, ask)
		}
		return
	}
	// A member that lacks the census too may have answered first. A census is checked by its hash, so a late one counts.
	if m.Census != nil && t.atlas.Own().Census == nil && t.atlas.OfferCensus(m.Census) {
		t.moves.Take(m.Moves)
	}
}

func (t *Trust) told(f *fetch, m *peer.Tell) {
	if t.fetches[f.head] != f {
		t.toldLate(f, m)
		return
	}
	before := t.atlas.Known(f.scope)
	news := t.learn(m)
	if m.Census != nil {
		news = t.atlas.OfferCensus(m.Census) || t.list(m) || news
		t.moves.Take(m.Moves)
	}
	after := t.atlas.Known(f.scope)
	moved := !slices.Equal(before.Tips, after.Tips) || !slices.Equal(before.Heads, after.Heads)
	_, reached := t.atlas.Lookup(m.Key.ID)
	wanted, wanting := t.atlas.Wanting(t.env.Now, m.Key)
	early := t.env.Now.Sub(f.began) < 2*t.patienceAt(f.asking.place)
	switch widen := m.Proof.Widen; {
	case widen != nil && widen.Len() < f.scope.Len() && widen.Covers(f.scope) && early:
		f.scope = *widen
		t.ask(f)
	case moved && !reached && !atlas.LastPage(&m.Proof) && f.pages < maxPages && early:
		f.pages, f.unheard = f.pages+1+len(m.Earlier), 0
		t.ask(f)
	case reached && f.scouting && t.lapsed(t.atlas.Head(f.asking.place)):
		t.conclude(f) // only the far section can say that nothing is new
	case reached && (news || !f.heard):
		f.heard = true
		if news || f.attempt == 0 {
			t.conclude(f)
		} else {
			t.resume(f) // a source with nothing new must not make the fetch spin
		}
	case !f.contested && t.atlas.Contested(m.Key):
		f.contested = true
		t.ask(f)
	case wanting && !wanted.Prefix.Contains(t.atlas.Home()):
		t.seekSecond(f, wanted)
	case f.brief && len(m.Proof.Trail) > 0:
		f.brief = false
		t.ask(f)
	case f.attempt == 0, f.source == nil && f.attempt < relay.FirstGuarded && !reached && atlas.LastPage(&m.Proof):
		t.conclude(f)
	}
}

// learn takes the pages of an answer, and reports whether they made any key trusted.
func (t *Trust) learn(m *peer.Tell) (news bool) {
	for i := range m.Earlier {
		news = t.atlas.Learn(&m.Earlier[i]) || news
	}
	news = t.atlas.Learn(&m.Proof) || news
	for _, trail := range m.Trails {
		news = t.atlas.Learn(&chain.Proof{Trail: trail}) || news
	}
	return news
}

// resume lets the waiters go on. Those that still lack something join again.
func (t *Trust) resume(f *fetch) {
	f.wants, f.heir = nil, nil
	t.env.Resume(&f.waiters)
	// Others must not fill a searcher's places by keeping its fetches going.
	if f.place != nil && len(f.wants) > 0 && *f.heir != f.holder && !t.takePlace(f, *f.heir) {
		t.owe(*f.heir, f.asking.place)
		f.wants, f.waiters = nil, env.Waitlist{}
	}
	if len(f.wants) == 0 {
		t.attempt(f)
	}
}

func (t *Trust) conclude(f *fetch) {
	if !f.scouting { // that says nothing about the way, and a poll must not be used up on scouts
		f.attempt, f.unheard = f.attempt+1, f.unheard+1
	}
	if f.heard {
		f.unheard = 0
	}
	if t.resume(f); len(f.wants) > 0 {
		t.attempt(f)
	}
}
