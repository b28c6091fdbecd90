// Package trust keeps a node's atlas current, and helps other nodes with theirs.
//
// Links are pulled: a node that meets a key it cannot prove says what it has,
// and is sent the difference. Nothing else could promise that a receiver that
// has caught up gets no link twice.
//
// A section walks a long chain once, and on full machines fetches it once too: see scout.go. Its members then certify the key for the section's table,
// from which those who come later take it. They renew the table's entries before those expire.
package trust

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/directory"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/quota"
	"github.com/lanternet/lanternet/internal/protocol/relay"
	"github.com/lanternet/lanternet/quorum"
)

// Trust is one node's part in spreading keys.
type Trust struct {
	env   *env.Env
	atlas *atlas.Atlas
	relay *relay.Relay
	moves *directory.Directory
	seeds []chain.Contact

	fetches  map[address.Prefix]*fetch
	listings map[address.Prefix]listing
	vouching map[quorum.Hash]*vouching
	cosigning
	ancestry
	checking   map[quorum.Hash]*checkpointing
	challenges [bands]band
	// petitions are for the keys that mail waits for, which is on the list unlisted.
	petitions  map[quorum.Hash]*petition
	unlisted   env.Waitlist
	walked     map[quorum.Hash]bool
	refreshing env.Timer
	pruning    env.Timer
	started    time.Time
	// fetching has the places of the fetches for distant sections that known nodes want, and fetchingFar those that only strangers do.
	// forwarding has those of the questions being routed for others.
	fetching, fetchingFar, forwarding *quota.Pool[searcher]
	owed                              owed
	forwardingFor                     map[quota.Host]int
	forwardingCalls                   map[call.ID]*forwarded
	// backfilling shares out the time that the node gives to fetching history for clients and strangers.
	backfilling quota.Work[quota.Host]
	// backfilled counts the distant links fetched for them since the archive was last pruned.
	backfilled int

	seen      map[address.Prefix]bool // the followed sections, when last looked at
	announced quorum.Hash
	turn      int // which followed section to poll next
	recalls   map[quorum.Hash]*recall
	forksSent time.Time
	shown     map[address.Prefix]time.Time // when each section was last shown a rival of its key
	warned    time.Time                    // of a revision of the network file
	warnedOf  uint64
}

// New returns the part. Seeds are asked, with the anchors, when no section's nodes answer.
func New(e *env.Env, a *atlas.Atlas, r *relay.Relay, moves *directory.Directory, seeds []chain.Contact) *Trust {
	return &Trust{
		env: e, atlas: a, relay: r, moves: moves, started: e.Now, turn: e.Rand.IntN(chain.MaxDepth),
		seeds:     seeds,
		fetches:   map[address.Prefix]*fetch{},
		listings:  map[address.Prefix]listing{},
		vouching:  map[quorum.Hash]*vouching{},
		petitions: map[quorum.Hash]*petition{},
		shown:     map[address.Prefix]time.Time{},
		recalls:   map[quorum.Hash]*recall{},
		checking:  map[quorum.Hash]*checkpointing{},

		fetching: newPlaces(), fetchingFar: newPlaces(), forwarding: newPlaces(),
		owed:            owed{places: map[address.Prefix]address.Address{}},
		forwardingFor:   map[quota.Host]int{},
		forwardingCalls: map[call.ID]*forwarded{},
		backfilling:     quota.NewWork[quota.Host](),
	}
}

// Changed tells the part that the atlas has.
func (t *Trust) Changed() {
	t.spreadForks()
	t.showRivals()
	if t.atlas.Listed() {
		t.tableMoved()
	}
	if !t.atlas.Settled() {
		return
	}
	t.follow()
	t.planVouches()
	t.planRefresh()
	t.mendHistory()
	if own, serving := t.atlas.Serving(); serving && t.announced != own.Ref.ID {
		t.announced = own.Ref.ID
		t.toNeighbours(t.Greeting(false))
	}
}

// follow fetches each followed section that is new to this node, or whose census it lacks.
func (t *Trust) follow() {
	seen := map[address.Prefix]bool{}
	for _, key := range t.atlas.Followed() {
		seen[key.Prefix] = true
		known := t.seen == nil || t.seen[key.Prefix]
		switch place, ok := t.place(key); {
		case ok && t.atlas.CensusOf(key.Key) == nil:
			t.fetchCensus(place, Nobody)
		case ok && !known:
			t.Poll(place, nil)
		}
	}
	t.seen = seen
}

// place returns an address that a head holds. An old head may have lost some to newer ones.
func (t *Trust) place(key chain.Trusted) (address.Address, bool) {
	if t.atlas.Own().Ref == key.Ref {
		return t.atlas.Home(), true
	}
	places := []address.Address{key.Prefix.First()}
	for _, other := range t.atlas.Heads(key.Prefix) {
		for p := other.Prefix; p.Len() > key.Prefix.Len(); p = p.Parent() {
			places = append(places, p.Sibling().First())
		}
	}
	i := slices.IndexFunc(places, func(a address.Address) bool { return t.atlas.Head(a).Ref == key.Ref })
	return places[max(i, 0)], i >= 0
}

// toNeighbours sends a message to a few members of each neighbour, such that
// when every member of this section does so, all of theirs get it.
func (t *Trust) toNeighbours(m peer.Message) {
	own := t.atlas.Own()
	for _, section := range t.atlas.Neighbours() {
		for _, member := range section.Members {
			if Rank(own.Roster, t.env.Self.Key, member.Key) == 0 {
				t.env.Send(member.Contact, m)
			}
		}
	}
}

// Rank says how many of a roster come before one member, in being the one to tell some node things.
// It does not go by seats, which shift with every departure, since each new pair costs a handshake.
func Rank(roster quorum.Roster, member, node quorum.PublicKey) (before int) {
	if !roster.Has(member) {
		return len(roster)
	}
	affinity := func(key quorum.PublicKey) uint64 {
		return (binary.BigEndian.Uint64(key[:]) | 1) * (binary.BigEndian.Uint64(node[:]) | 1)
	}
	for _, other := range roster {
		if affinity(other) > affinity(member) {
			before++
		}
	}
	return before
}

// Greeting returns the node's Hello.
func (t *Trust) Greeting(answer bool) *peer.Hello {
	own, serving := t.atlas.Serving()
	moves, beside := t.moves.Digests(own.Prefix)
	return &peer.Hello{
		Head: own.Ref, Serving: serving, Able: serving || t.atlas.Witnessing() || t.atlas.StandingBy(), Rooted: t.Rooted(own.Ref),
		Forks: t.atlas.ForkCount(), Answer: answer, Revision: t.env.Net.LatestID(), Rivals: t.rivalRevisions(), Moves: moves, MovesBeside: beside,
	}
}

// Tick checks on one followed section, so that news lost to a fault is found.
// Between them, a section's nodes check on each neighbour every few seconds.
func (t *Trust) Tick() {
	if !t.atlas.Settled() {
		return
	}
	t.follow()
	t.planPruning()
	t.patrol()
	t.provideForAnchor()
	followed := t.atlas.Followed()
	t.turn++
	key := followed[t.turn%len(followed)]
	section := t.atlas.Section(key)
	herald := func(member chain.Node) bool { return Rank(section.Roster, member.Key, t.env.Self.Key) == 0 }
	if place, ok := t.place(key); ok && t.atlas.Overdue(key.Key) {
		t.Poll(place, nil) // those we know there may all be gone
		if to, ok := t.env.Pick(section.Nodes()); ok {
			t.env.Send(to, t.Greeting(true)) // or a former reserve may be the only way in, and know no way here
		}
	} else if len(section.Members) > 0 && !key.Prefix.Overlaps(t.atlas.Own().Prefix) {
		// The one that brings this node its section's news, since the two are connected already.
		t.env.Send(section.Members[max(slices.IndexFunc(section.Members, herald), 0)].Contact, t.Greeting(true))
	}
}

// Greet tells a node that is behind where this one stands.
func (t *Trust) Greet(to quorum.PublicKey) { t.sendHello(to, t.Greeting(false)) }

// sendHello sends a greeting. One that has left the section goes for good on the strength of it, so it must then be true after a crash too.
func (t *Trust) sendHello(to quorum.PublicKey, hello *peer.Hello) {
	if _, fellow := t.atlas.Own().Find(to); fellow {
		t.env.Send(chain.Contact{Key: to}, hello)
	} else {
		t.env.Promise(chain.Contact{Key: to}, hello)
	}
}

// Hello takes a peer's greeting.
func (t *Trust) Hello(from quorum.PublicKey, m *peer.Hello) {
	t.offerRevisions(from, m.Revision)
	t.offerRival(from, m)
	own := t.atlas.Own()
	if m.Answer || (m.Head.Prefix.Overlaps(own.Prefix) && m.Head.Generation < own.Generation) {
		reply := t.Greeting(false)
		if m.Answer {
			reply.Stamp = m.Stamp
		}
		t.sendHello(from, reply)
	}
	if t.follows(m.Head.Prefix) {
		t.askForCensus(from, m.Head)
		t.Await(m.Head, from, func() {
			if m.Rooted {
				t.noteKeeper(from, m.Head)
			}
		})
	}
	// A node that was away has missed evidence. Telling it is cheap, but not on every beat.
	if _, ours := own.Find(from); ours && m.Forks < t.atlas.ForkCount() && t.env.Now.Sub(t.forksSent) > time.Minute {
		t.forksSent = t.env.Now
		forks := t.atlas.Forks()
		for _, i := range t.env.Rand.Perm(len(forks))[:min(len(forks), 8)] {
			t.env.Send(chain.Contact{Key: from}, &peer.Forked{Fork: *forks[i]})
		}
	}
}

// askForCensus asks a member of a followed section for it, if it is lacking. No fellow may have it either, and the members that older censuses list may all be down.
func (t *Trust) askForCensus(member quorum.PublicKey, ref chain.Ref) {
	key := t.atlas.Head(ref.Prefix.First())
	if key.Ref != ref || !key.Roster.Has(member) || t.atlas.CensusOf(key.Key) != nil {
		return
	}
	if f := t.fetches[key.Prefix]; f == nil {
		t.fetchCensus(ref.Prefix.First(), member)
	} else if !slices.Contains(f.prompted, member) {
		f.prompted = append(f.prompted, member)
		t.env.Send(chain.Contact{Key: member}, t.question(f, ref.Prefix.First(), key.Prefix))
	}
}

func (t *Trust) follows(p address.Prefix) bool {
	return slices.ContainsFunc(t.atlas.Followed(), func(key chain.Trusted) bool { return key.Prefix.Overlaps(p) })
}

// spreadForks passes new evidence to the node's section and its neighbours. It
// goes on for as long as it meets nodes that know the forked key to be genuine.
func (t *Trust) spreadForks() {
	for _, fork := range t.atlas.NewForks() {
		m := &peer.Forked{Fork: *fork}
		t.env.Mention(t.atlas.Own().Nodes(), m)
		t.toNeighbours(m)
	}
}
