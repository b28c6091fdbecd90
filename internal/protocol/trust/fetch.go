package trust

import (
	"maps"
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
	// confirmEvery is how often a fetch makes sure that "nothing new" is the section's own word.
	confirmEvery = 4
	// firstLaggingWide is the last attempt that a poll or another's question gets.
	firstLaggingWide = 3
	// One attempt follows a chain for so many pages, and for twice its timeout. Whoever kept an old
	// key can sign a branch without end, and must not keep the fetch to itself.
	maxPages = 8
)

// Nobody stands for the absence of a hint.
var Nobody quorum.PublicKey

// fetcher gets the keys and censuses that the node lacks. It runs at most one fetch for each head.
type fetcher struct {
	view
	sources      sources
	censuses     *censusCache
	checkpoints  *Checkpoints
	tableWaiters *env.Waitlist // is resumed when the section's table moves

	fetches map[address.Prefix]*fetch
	// fetching has the places of the fetches for distant sections that known nodes want.
	// fetchingFar has those that only strangers want.
	fetching, fetchingFar *quota.Pool[searcher]
	owed                  owed
}

func newFetcher(v view, seeds []chain.Contact, censuses *censusCache, cs *Checkpoints, waiters *env.Waitlist) *fetcher {
	return &fetcher{
		view: v, sources: sources{v, seeds}, censuses: censuses, checkpoints: cs, tableWaiters: waiters,
		fetches: map[address.Prefix]*fetch{}, fetching: newPlaces(), fetchingFar: newPlaces(),
		owed: owed{places: map[address.Prefix]address.Address{}},
	}
}

// fetch is the one conversation in progress about the chain beyond one head.
type fetch struct {
	id         uint64 // of its first question, from which the others count up
	asked      uint64
	head       address.Prefix
	wants      []want
	waiters    env.Waitlist
	ended      []*location // searches that will ask no more, but may yet be answered
	place      *quota.Hold // nil if the section was followed when it began
	holder     searcher
	nextHolder *searcher // who should hold it, of those that have joined since it was last resumed

	asking want
	beyond chain.Ref // the head at its place, when it was picked
	scope  address.Prefix
	source *chain.Contact // nil if the question is routed
	brief  bool           // the table of a member of this section, or the trail that convinced it, is worth trying
	// delegated says that the source is a delegate, and delegates counts those that have been asked.
	delegated bool
	delegates int
	// contested says that the answer was a rival of an expired head, so that only the anchors can help.
	contested bool
	// leapFailed says that a leap has come with a trail, and was not taken. Leaps and walks then take turns.
	leapFailed bool
	// unseconded is the last key for which a second trail has been sought, and seconded has those of the present attempt.
	unseconded chain.Ref
	seconded   []chain.Ref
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
	shower quorum.PublicKey // the peer whose message has named the key, if any
	census bool             // the members are wanted too, though the section is distant
	wide   int              // the attempt as which the question is routed, if not zero
}

// await fetches a key for as long as it is not yet provable, and then runs then.
func (fr *fetcher) await(ref chain.Ref, hint quorum.PublicKey, then func()) {
	if _, err := fr.atlas.Key(fr.env.Now, ref); !atlas.Missing(err) {
		then()
		return
	}
	place := fr.atlas.Within(ref.Prefix)
	w := want{place: place, scope: ref.Prefix, hint: hint, shower: fr.env.Cause.Peer}
	fr.need(w, func(*fetch) { fr.await(ref, hint, then) })
}

// poll asks whether anything is new at an address, and runs then, if set, once it has heard.
func (fr *fetcher) poll(place address.Address, then func()) {
	fr.need(want{place: place, scope: fr.atlas.Head(place).Prefix}, func(f *fetch) {
		switch {
		case f.heard && then != nil:
			then()
		case !f.heard && f.attempt < pollAttempts:
			fr.poll(place, then)
		}
	})
}

// fetchCensus asks for the census of a followed section. An answer without it does not end the fetch.
func (fr *fetcher) fetchCensus(place address.Address, hint quorum.PublicKey) {
	fr.need(want{place: place, scope: fr.atlas.Head(place).Prefix, hint: hint}, func(f *fetch) {
		head := fr.atlas.Head(place)
		if f.attempt < pollAttempts && fr.follows(head.Prefix) && fr.atlas.CensusOf(head.Key) == nil {
			fr.fetchCensus(place, Nobody)
		}
	})
}

// need joins the fetch beyond the head that holds a place, or starts it.
func (fr *fetcher) need(w want, again func(*fetch)) {
	if fr.awaitsTable(w.place) {
		fr.env.Wait(fr.tableWaiters, func() { again(new(fetch)) })
		return
	}
	head := fr.atlas.Head(w.place).Prefix
	f, running := fr.fetches[head]
	if !running {
		f = &fetch{id: fr.env.Rand.Uint64(), head: head}
	}
	s := fr.searcher()
	if fr.crowded(f) || !running && !fr.follows(head) && !fr.takePlace(f, s) {
		fr.owe(s, w.place)
		return
	}
	if running && f.place != nil && fr.outranks(s, f.holder) {
		fr.takePlace(f, s)
	}
	if f.nextHolder == nil || s == f.holder || *f.nextHolder != f.holder && fr.outranks(s, *f.nextHolder) {
		f.nextHolder = &s
	}
	fr.fetches[head] = f
	waiting := f.waiters.Len()
	fr.env.Wait(&f.waiters, func() { again(f) })
	// Only this node asks for members, and made-up keys must not crowd that out.
	if (len(f.wants) < maxWants || w.census) && f.waiters.Len() > waiting {
		f.wants = append(f.wants, w)
	}
	if !running {
		fr.attempt(f)
	} else if fr.prompts(f, w.hint) && w.hint != fr.env.Self.Key && !slices.Contains(f.prompted, w.hint) {
		f.prompted = append(f.prompted, w.hint)
		ask := fr.question(f, w.place, w.scope)
		ask.Forward = true // it may hold the key without a trail
		fr.env.Send(chain.Contact{Key: w.hint}, ask)
	} else if f.delegated && fr.inRoster(w.hint) && w.hint != fr.env.Self.Key && (len(f.prompted) == 0 || w.hint == f.source.Key && !slices.Contains(f.prompted, w.hint)) {
		f.prompted = append(f.prompted, w.hint) // a delegate keeps the chain back until it is asked for like this
		ask := fr.question(f, w.place, w.scope)
		ask.Brief = f.brief
		fr.env.Send(chain.Contact{Key: w.hint}, ask)
	}
}

// searcher is who has set the node to ask about a distant section: a stranger's or a client's host, a known node, or
// with neither the node itself.
type searcher struct {
	host quota.Host
	node quorum.PublicKey
}

// newPlaces returns room for searches. To name a key costs nothing, so whoever has the most places loses one, and a
// first always finds room.
func newPlaces() *quota.Pool[searcher] { return quota.NewPool[searcher](maxFetches, maxFetches, 1) }

// placesOf keeps known nodes apart from strangers, of whom there may be any number.
func (fr *fetcher) placesOf(s searcher) *quota.Pool[searcher] {
	if s.host.Local() {
		return fr.fetching
	}
	return fr.fetchingFar
}

// outranks reports whether a place is safer with one searcher than with another, who may have begun the fetch only to
// lose it.
func (fr *fetcher) outranks(s, other searcher) bool {
	if s.host.Local() != other.host.Local() {
		return s.host.Local()
	}
	return fr.placesOf(s).Held(s)+1 < fr.placesOf(s).Held(other)
}

// takePlace finds room for a fetch, instead of any that it has. The few followed sections need none, since without
// their keys the node can do nothing.
func (fr *fetcher) takePlace(f *fetch, s searcher) bool {
	place, former := new(quota.Hold), f.place
	place.Evicted = func() {
		if f.place == place {
			fr.owe(s, f.asking.place)
			f.wants, f.waiters = nil, env.Waitlist{}
			fr.attempt(f)
		}
	}
	// The former place may be the very one that makes room.
	if f.place = place; !fr.placesOf(s).Take(s, place, 1) {
		f.place = former
		return false
	}
	if former != nil {
		fr.placesOf(f.holder).Release(former)
	}
	f.holder = s
	return true
}

// idling reports whether a fetch is past its first attempt, and is not following a chain.
func (f *fetch) idling() bool { return f.attempt > 0 && f.pages == 0 && !f.delegated }

// prompts reports whether a hint is worth asking out of turn. A lone member has no source but those who call it.
func (fr *fetcher) prompts(f *fetch, hint quorum.PublicKey) bool {
	if fr.inRoster(fr.env.Self.Key) && len(fr.atlas.Own().Roster) == 1 {
		return hint != Nobody
	}
	return f.idling() && fr.inRoster(hint)
}

// crowded reports whether there is no room for the message being handled to wait on a fetch.
func (fr *fetcher) crowded(f *fetch) bool {
	if size := fr.env.Cause.Bytes; size == 0 || f.waiters.Bytes()+size <= maxWaiting/maxFetches {
		return false
	}
	total := 0
	for _, other := range fr.fetches {
		total += other.waiters.Bytes()
	}
	return total >= maxWaiting
}

// attempt picks something that is wanted and a source for it, or ends the fetch.
// Both are random, so that neither a bogus want nor a lying source holds up the rest.
func (fr *fetcher) attempt(f *fetch) {
	if len(f.wants) == 0 {
		fr.env.Stop(&f.timer)
		if f.place != nil {
			fr.placesOf(f.holder).Release(f.place)
		}
		if fr.fetches[f.head] == f {
			delete(fr.fetches, f.head)
		}
		return
	}
	f.asking = f.wants[fr.env.Rand.IntN(len(f.wants))]
	f.beyond = fr.atlas.Head(f.asking.place).Ref
	f.scope, f.source, f.heard = f.asking.scope, fr.sources.pick(f), false
	f.began, f.pages, f.prompted, f.contested, f.seconded = fr.env.Now, 0, nil, false, nil
	fr.enlist(f)
	f.brief = (f.attempt == 0 || f.delegated) && f.source != nil && fr.inRoster(f.source.Key) && !fr.follows(f.scope)
	if _, unproved := fr.atlas.Pending(f.asking.place); unproved || !fr.atlas.TrustsTable() {
		f.brief = false // that may be what came with a proposal, and a brief answer may start at the table
	}
	if fr.atlas.Unseconded(fr.env.Now, f.unseconded) {
		fr.seekSecond(f, f.unseconded) // or both ways would have to get past their liars in one attempt
		fr.seekCheckpoint(f, f.unseconded)
	}
	fr.bypass(f)
	fr.ask(f)
}

func (fr *fetcher) question(f *fetch, place address.Address, scope address.Prefix) *peer.Ask {
	f.asked++
	return &peer.Ask{
		ID: f.id + f.asked - 1, Address: place, Known: fr.atlas.Known(scope), Revision: fr.env.Net.LatestID(),
		Long: true, Census: fr.follows(fr.atlas.Head(place).Prefix),
		Leap: fr.atlas.Leaps.Wanted(scope) && (!f.leapFailed || f.attempt%2 == 0),
	}
}

func (fr *fetcher) ask(f *fetch) {
	ask := fr.question(f, f.asking.place, f.scope)
	ask.Brief, ask.Forward = f.brief, f.asking.hint == Nobody || f.attempt > 0 || f.delegated
	ask.Checkpoint = ask.Census && fr.sources.adrift(f, fr.atlas.Head(f.asking.place))
	ask.Start = ask.Checkpoint && fr.mayStart(ask.Address)
	// One of the two ways may be blocked. An answer with a checkpoint has no trail, so the two take turns.
	ask.Checkpoint = ask.Checkpoint || f.attempt > 2 && f.attempt%2 == 1 && fr.atlas.Unseconded(fr.env.Now, f.unseconded)
	ask.Census = ask.Census || slices.ContainsFunc(f.wants, func(w want) bool { return w.census })
	ask.Word = f.attempt < relay.FirstGuarded && fr.takesWord(f.scope)
	if f.contested {
		ask.Checkpoint, ask.Start, ask.Known.Tips = true, true, nil
	}
	fr.env.Set(&f.timer, f.backoff(fr.answerTimeoutAt(ask.Address)), func() { fr.timedOut(f, 1) })
	if f.source != nil {
		fr.env.Send(*f.source, ask)
		return
	}
	fr.route(ask, f.effort(), func(tell *peer.Tell) { fr.told(f, tell) })
}

// backoff returns how long the present attempt lasts, if a first one lasts for some timeout.
func (f *fetch) backoff(timeout time.Duration) time.Duration {
	return timeout * time.Duration(3+min(f.attempt, 4)) / 3
}

// hasten shortens an anchor's attempt to that of a calm machine, if the anchor has the links to an expired head's
// successor and lacks only trails. Those are small. Until most anchors have the key, every stale section must walk.
func (fr *fetcher) hasten(f *fetch, key chain.Ref) {
	pending, held := fr.atlas.Pending(f.asking.place)
	if !held || pending.Ref != key {
		return
	}
	if fr.atlas.Anchor() && fr.lapsed(fr.atlas.Head(f.asking.place)) {
		left := f.began.Add(f.backoff(load.Timeout(0) * 3 / 2)).Sub(fr.env.Now)
		fr.env.Set(&f.timer, max(left, 0), func() { fr.conclude(f) })
	}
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
	if f.attempt%confirmEvery == relay.FirstGuarded && f.pages == 0 {
		return max(f.unheard, relay.FirstGuarded)
	}
	return f.unheard
}

// takeTell takes a direct answer.
func (fr *fetcher) takeTell(from quorum.PublicKey, m *peer.Tell) {
	for _, f := range fr.fetches {
		if m.ID-f.id >= f.asked {
			continue
		}
		place, scope := f.asking.place, f.scope
		fr.told(f, m)
		if _, reached := fr.atlas.Lookup(m.Key.ID); m.Late && !reached && fr.fetches[f.head] == f && !slices.Contains(f.prompted, from) {
			f.prompted = append(f.prompted, from)
			ask := fr.question(f, place, scope)
			ask.Brief = f.brief
			fr.env.Send(chain.Contact{Key: from}, ask)
		}
		return
	}
	// A member that lacks the census too may have answered first. A census is checked by its hash, so a late one
	// counts.
	if m.Census != nil && fr.atlas.Own().Census == nil && fr.atlas.OfferCensus(m.Census) {
		fr.moves.Take(m.Moves)
	}
}

func (fr *fetcher) told(f *fetch, m *peer.Tell) {
	if fr.fetches[f.head] != f {
		fr.toldLate(f, m)
		return
	}
	before := fr.atlas.Known(f.scope)
	news := fr.learn(m)
	if m.Census != nil {
		news = fr.atlas.OfferCensus(m.Census) || fr.censuses.list(m) || news
		fr.moves.Take(m.Moves)
	}
	after := fr.atlas.Known(f.scope)
	moved := !slices.Equal(before.Tips, after.Tips) || !slices.Equal(before.Heads, after.Heads)
	_, reached := fr.atlas.Lookup(m.Key.ID)
	if !reached {
		f.leapFailed = f.leapFailed || m.Leap != nil && len(m.Proof.Trail) > 0 && !f.brief
		fr.atlas.Leaps.NoteSkipped(f.asking.place, m.Links())
		fr.hasten(f, m.Key)
	}
	wanted, wanting := fr.atlas.Wanting(fr.env.Now, m.Key)
	early := fr.env.Now.Sub(f.began) < 2*fr.answerTimeoutAt(f.asking.place)
	switch widen := m.Proof.Widen; {
	case widen != nil && widen.Len() < f.scope.Len() && widen.Covers(f.scope) && early:
		f.scope = *widen
		fr.ask(f)
	case moved && !reached && !atlas.LastPage(&m.Proof) && f.pages < maxPages && early:
		f.pages, f.unheard = f.pages+1+len(m.Earlier), 0
		fr.ask(f)
	case reached && f.delegated && fr.lapsed(fr.atlas.Head(f.asking.place)):
		fr.conclude(f) // only the far section can say that nothing is new
	case reached && (news || !f.heard):
		f.heard = true
		if news || f.attempt == 0 {
			fr.conclude(f)
		} else {
			fr.resume(f) // a source with nothing new must not make the fetch spin
		}
	case !f.contested && fr.atlas.Contested(m.Key):
		f.contested = true
		fr.ask(f)
	case wanting && !wanted.Prefix.Contains(fr.atlas.Home()):
		fr.seekSecond(f, wanted)
	case f.brief && len(m.Proof.Trail) > 0:
		f.brief = false
		fr.ask(f)
	case f.attempt == 0, f.source == nil && f.attempt < relay.FirstGuarded && !reached && atlas.LastPage(&m.Proof):
		fr.conclude(f)
	}
}

// learn takes the pages of an answer, and reports whether they made any key trusted.
func (fr *fetcher) learn(m *peer.Tell) (news bool) {
	if m.Leap != nil {
		return fr.atlas.Leaps.Take(m.Leap, m.Proof.Trail)
	}
	if len(m.Links()) > chain.MinLeap {
		if _, leapt := fr.atlas.Leapt(m.Key); leapt {
			return false // Another member's answer has come first.
		}
	}
	for i := range m.Earlier {
		news = fr.atlas.Learn(&m.Earlier[i]) || news
	}
	news = fr.atlas.Learn(&m.Proof) || news
	for _, trail := range m.Trails {
		news = fr.atlas.Learn(&chain.Proof{Trail: trail}) || news
	}
	return news
}

// resume lets the waiters go on. Those that still lack something join again.
func (fr *fetcher) resume(f *fetch) {
	f.wants, f.nextHolder = nil, nil
	fr.env.Resume(&f.waiters)
	// Others must not fill a searcher's places by keeping its fetches going.
	if f.place != nil && len(f.wants) > 0 && *f.nextHolder != f.holder && !fr.takePlace(f, *f.nextHolder) {
		fr.owe(*f.nextHolder, f.asking.place)
		f.wants, f.waiters = nil, env.Waitlist{}
	}
	if len(f.wants) == 0 {
		fr.attempt(f)
	}
}

// resumeOvertaken resumes each fetch whose head has moved on by other means.
func (fr *fetcher) resumeOvertaken() {
	for _, head := range slices.SortedFunc(maps.Keys(fr.fetches), address.Prefix.Compare) {
		if f, running := fr.fetches[head]; running && fr.atlas.Head(f.asking.place).Ref != f.beyond {
			fr.resume(f)
		}
	}
}

func (fr *fetcher) conclude(f *fetch) {
	if !f.delegated { // that says nothing about the way, and a poll must not be used up on delegates
		f.attempt, f.unheard = f.attempt+1, f.unheard+1
	}
	if f.heard {
		f.unheard = 0
	}
	if fr.resume(f); len(f.wants) > 0 {
		fr.attempt(f)
	}
}

// askForCensus asks a member of a followed section for it, if it is lacking. Nobody in this section may have it either,
// and the members that older censuses list may all be down.
func (fr *fetcher) askForCensus(member quorum.PublicKey, ref chain.Ref) {
	key := fr.atlas.Head(ref.Prefix.First())
	if key.Ref != ref || !key.Roster.Has(member) || fr.atlas.CensusOf(key.Key) != nil {
		return
	}
	if f := fr.fetches[key.Prefix]; f == nil {
		fr.fetchCensus(ref.Prefix.First(), member)
	} else if !slices.Contains(f.prompted, member) {
		f.prompted = append(f.prompted, member)
		fr.env.Send(chain.Contact{Key: member}, fr.question(f, ref.Prefix.First(), key.Prefix))
	}
}

// awaitsTable reports whether the section's root, which is on its way, will spare the node a long walk to the key at an
// address.
func (fr *fetcher) awaitsTable(place address.Address) bool {
	if fr.atlas.Table.Based() || !fr.atlas.Settled() || !fr.atlas.TrustsTable() {
		return false
	}
	return !fr.atlas.Live(fr.atlas.Head(place).Key)
}
