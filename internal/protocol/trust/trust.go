// Package trust keeps a node's atlas current, and helps other nodes with theirs.
//
// Links are pulled: a node that meets a key it cannot prove says what it has,
// and is sent the difference. Nothing else could promise that a receiver that
// has caught up gets no link twice.
//
// A section leaps over a long chain if the anchors are up: see inclusions.go. Otherwise it walks the chain once, and on
// full machines fetches it once too: see delegate.go. Its members then certify the key for the section's table, from
// which those who come later take it. They renew the table's entries before those expire.
//
// Calls go down this list:
//
//	Trust                            follows the neighbourhood, and is the way in for other packages
//	Server, refresher                answer questions; renew the table
//	forwarder, clockCheck            ask other sections, or the anchors, on another's behalf
//	Table, Vouches, Anchor           sign for keys
//	Announcer                        tells the anchors of the section's key
//	fetcher                          gets the keys that the node lacks
//	Checkpoints, Inclusions, keyRoot, History, archive,
//	censusCache, Revisions, Forks    call no other part
package trust

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/directory"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/relay"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Trust follows the node's own section and its neighbours, by exchanging Hellos with their nodes.
// It also holds the package's other parts. None of them calls back into it.
type Trust struct {
	view

	// Each of these takes its own kinds of message.
	Server      *Server
	Table       *Table
	Vouches     *Vouches
	History     *History
	Checkpoints *Checkpoints
	Inclusions  *Inclusions
	Anchor      *Anchor
	Announcer   *Announcer
	Revisions   *Revisions
	Forks       *Forks

	fetcher   *fetcher
	censuses  *censusCache
	refresher *refresher
	archive   *archive

	seen      map[address.Prefix]bool // the followed sections, when last looked at
	announced quorum.Hash             // the last key of its own that the node has told the neighbours of
	turn      int                     // which followed section to poll next
}

// New returns the part. Seeds are asked, with the anchors, when no section's nodes answer.
func New(e *env.Env, a *atlas.Atlas, r *relay.Relay, moves *directory.Directory, seeds []chain.Contact) *Trust {
	v := view{env: e, atlas: a, relay: r, moves: moves}
	t := &Trust{
		view:        v,
		History:     &History{view: v},
		Checkpoints: &Checkpoints{view: v, checking: map[quorum.Hash]*checkpointing{}},
		Inclusions:  &Inclusions{view: v},
		Revisions:   &Revisions{view: v},
		Forks:       &Forks{view: v, shown: map[showing]time.Time{}, excluded: map[quorum.PublicKey]chain.Ref{}},
		censuses:    &censusCache{view: v, listings: map[address.Prefix]listing{}},
		archive:     &archive{view: v},
		turn:        e.Rand.IntN(chain.MaxDepth),
	}
	t.Announcer = &Announcer{view: v, inclusions: t.Inclusions}
	unlisted := new(env.Waitlist)
	t.fetcher = newFetcher(v, seeds, t.censuses, t.Checkpoints, unlisted)
	t.Anchor = &Anchor{view: v, fetcher: t.fetcher, root: keyRoot{view: v}, unconfirmed: map[address.Prefix]bool{}}
	t.Vouches = &Vouches{view: v, fetcher: t.fetcher, vouching: map[quorum.Hash]*vouching{}}
	t.Table = newTable(v, t.fetcher, t.archive, unlisted)
	t.refresher = &refresher{view: v, fetcher: t.fetcher, table: t.Table, started: e.Now}
	t.Server = &Server{
		view: v, fetcher: t.fetcher, censuses: t.censuses, checkpoints: t.Checkpoints, table: t.Table, waiting: map[call.ID]*env.Timer{},
		inclusions: t.Inclusions, prover: prover{v}, forwarder: newForwarder(v, t.fetcher, t.archive),
		clocks: clockCheck{view: v, checkpoints: t.Checkpoints},
	}
	return t
}

// Await runs then once the verdict on a key is no longer "not yet provable":
// at once if it is not now, and never if fetching takes too long.
func (t *Trust) Await(ref chain.Ref, hint quorum.PublicKey, then func()) {
	t.fetcher.await(ref, hint, then)
}

// Admit is Await for a key whose attestation is to be stored: it also waits until the table admits the key.
func (t *Trust) Admit(ref chain.Ref, hint quorum.PublicKey, then func()) {
	t.Table.admit(ref, hint, then)
}

// Readmit asks for a live key to be admitted even if the table has passed it.
func (t *Trust) Readmit(ref chain.Ref, hint quorum.PublicKey) { t.Table.readmit(ref, hint) }

// Poll asks whether anything is new at an address, and runs then, if set, once it has heard.
func (t *Trust) Poll(place address.Address, then func()) { t.fetcher.poll(place, then) }

// Members returns the nodes that were last known to be members at an address, if any, and when that was.
func (t *Trust) Members(place address.Address) ([]chain.Node, time.Time) {
	return t.censuses.members(place)
}

// ListedKey returns the ID of the key whose census Members gives for a distant section, or zero unless that is live.
func (t *Trust) ListedKey(place address.Address) quorum.Hash {
	head := t.atlas.Head(place)
	if t.follows(head.Prefix) || !t.atlas.Live(head.Key) || t.censuses.listed(head).census == nil {
		return quorum.Hash{}
	}
	return head.Ref.ID
}

// Locate asks who the members at an address are, and runs then if it finds out.
func (t *Trust) Locate(place address.Address, then func()) { t.fetcher.search(place, then) }

// LocateWith does so with some effort. A hint that is not Nobody is asked before any question is routed.
// It asks no further question once the answer is not wanted.
func (t *Trust) LocateWith(place address.Address, effort Effort, hint quorum.PublicKey, wanted func() bool, then func()) {
	t.fetcher.locate(&location{place: place, effort: effort, hint: hint, since: t.env.Now, wanted: wanted, then: then})
}

// Confirm asks once, at the width of an effort, whether the listed members at an address are the latest.
// It runs then for each later census that comes, since a liar may answer first.
func (t *Trust) Confirm(place address.Address, effort Effort, then func()) {
	never := func() bool { return false }
	t.fetcher.locate(&location{place: place, since: t.env.Now, wide: int(effort), listens: true, wanted: never, then: then})
}

// Needed reports whether the section may still depend on this node's copy of its history.
func (t *Trust) Needed() bool { return t.History.needed() }

// Tell takes a direct answer to one of the node's questions.
func (t *Trust) Tell(from quorum.PublicKey, m *peer.Tell) {
	forClients := t.Server.forwarder.flights.takeTell(m)
	if !forClients {
		t.fetcher.takeTell(from, m)
	}
}

// VouchVote takes a member's signature for a table certificate or for a vouch.
func (t *Trust) VouchVote(from quorum.PublicKey, m *peer.VouchVote) {
	forTable := t.Table.count(from, m)
	if !forTable {
		t.Vouches.count(from, m)
	}
}

// Changed tells the part that the atlas has.
func (t *Trust) Changed() {
	t.Forks.spread()
	t.Forks.showRivals()
	if t.atlas.Listed() {
		t.Table.moved()
	}
	if !t.atlas.Settled() {
		return
	}
	t.follow()
	t.Anchor.catchUp()
	t.Vouches.plan()
	t.env.Resume(&t.Server.unvouched)
	t.Table.dropStaleDrafts()
	t.refresher.plan()
	t.History.fillGap()
	if own, serving := t.atlas.Serving(); serving && t.announced != own.Ref.ID {
		t.announced = own.Ref.ID
		t.toNeighbours(t.NewHello(false))
		t.Inclusions.handedOver()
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
			t.fetcher.fetchCensus(place, Nobody)
		case ok && !known:
			t.fetcher.poll(place, nil)
		}
	}
	t.seen = seen
}

// NewHello returns the node's Hello.
func (t *Trust) NewHello(answer bool) *peer.Hello {
	own, serving := t.atlas.Serving()
	moves, beside := t.moves.Digests(own.Prefix)
	return &peer.Hello{
		Head: own.Ref, Serving: serving, Able: serving || t.atlas.Witnessing() || t.atlas.StandingBy(), Rooted: t.Rooted(own.Ref),
		Forks: t.atlas.ForkCount(), Answer: answer, Revision: t.env.Net.LatestID(), Rivals: t.Revisions.rivalsDigest(), Moves: moves, MovesBeside: beside,
	}
}

// Tick checks on one followed section, so that news lost to a fault is found.
// Between them, a section's nodes check on each neighbour every few seconds.
// It returns the Partner that it has greeted, if any.
func (t *Trust) Tick() (partner chain.Contact, greeted bool) {
	if !t.atlas.Settled() {
		return partner, false
	}
	t.follow()
	t.archive.planPruning()
	t.archive.index()
	t.Anchor.patrol()
	t.Announcer.tick()
	t.Checkpoints.provideForAnchor()
	followed := t.atlas.Followed()
	t.turn++
	key := followed[t.turn%len(followed)]
	section := t.atlas.Section(key)
	if place, ok := t.place(key); ok && t.atlas.Overdue(key.Key) {
		t.fetcher.poll(place, nil) // those we know there may all be gone
		if to, ok := t.env.Pick(section.Nodes()); ok {
			t.env.Send(to, t.NewHello(true)) // or a former reserve may be the only way in, and know no way here
		}
	} else if len(section.Members) > 0 && !key.Prefix.Overlaps(t.atlas.Own().Prefix) {
		partner, greeted = t.Partner(&section), true
		t.env.Send(partner, t.NewHello(true))
	}
	return partner, greeted
}

// Partner returns the member of a neighbour that brings this node its section's news, so that the two are connected
// already. Some member must be known.
func (t *Trust) Partner(neighbour *atlas.Section) chain.Contact {
	tellsUs := func(member chain.Node) bool { return Rank(neighbour.Roster, member.Key, t.env.Self.Key) == 0 }
	return neighbour.Members[max(slices.IndexFunc(neighbour.Members, tellsUs), 0)].Contact
}

// Ask answers a peer's question. A peer that names an unknown revision is greeted, so that it offers the revision:
// a node in no section gets no other Hello.
func (t *Trust) Ask(from quorum.PublicKey, m *peer.Ask) {
	if m.Revision != (quorum.Hash{}) && !t.env.Net.Knows(m.Revision) {
		t.SendHello(from)
	}
	t.Server.Ask(from, m)
}

// SendHello tells a node that is behind where this one stands.
func (t *Trust) SendHello(to quorum.PublicKey) { t.transmit(to, t.NewHello(false)) }

// transmit sends a Hello. A node that has left the section goes for good on the strength of it, so it must then be
// true after a crash too.
func (t *Trust) transmit(to quorum.PublicKey, hello *peer.Hello) {
	if _, ours := t.atlas.Own().Find(to); ours {
		t.env.Send(chain.Contact{Key: to}, hello)
	} else {
		t.env.Promise(chain.Contact{Key: to}, hello)
	}
}

// Hello takes a peer's word of where it stands.
func (t *Trust) Hello(from quorum.PublicKey, m *peer.Hello) {
	t.offerRevisions(from, m.Revision)
	t.Revisions.offerRival(from, m)
	own := t.atlas.Own()
	if m.Answer || (m.Head.Prefix.Overlaps(own.Prefix) && m.Head.Generation < own.Generation) {
		reply := t.NewHello(false)
		if m.Answer {
			reply.Stamp = m.Stamp
		}
		t.transmit(from, reply)
	}
	if t.follows(m.Head.Prefix) && !t.distracts(m.Head.Prefix) {
		t.fetcher.askForCensus(from, m.Head)
		t.fetcher.await(m.Head, from, func() {
			if m.Rooted {
				t.History.noteKeeper(from, m.Head)
			}
		})
	}
	t.Forks.offer(from, m.Forks)
	t.Forks.compare(from, m.Head)
}

// distracts reports whether a section is distant, and only seems near to an anchor whose own key is long out of date.
// Every section greets an anchor, and their keys would crowd out the one that it needs first.
func (t *Trust) distracts(section address.Prefix) bool {
	home := t.atlas.Home().Prefix(address.MaxLen)
	near := section.Overlaps(home) || section.Neighbours(home)
	return t.atlas.Anchor() && !near && !t.atlas.Live(t.atlas.Own().Key)
}

// Revive takes an operator's checkpoint. The other nodes hear of the key in
// the usual way, and get the checkpoint with its link.
func (t *Trust) Revive(id call.ID, request call.Revive) {
	checked, err := t.env.Net.CheckCheckpoint(t.env.Now, request.Checkpoint)
	if err != nil {
		t.env.Refuse(id, fmt.Errorf("%w: %w", mail.ErrSignature, err))
		return
	}
	if key, own := request.Checkpoint.For, t.atlas.Own(); t.Forks.rivals(key) && t.atlas.Live(own.Key) {
		t.env.Refuse(id, fmt.Errorf("%w: this node holds the live rival %v", mail.ErrConflict, own.Ref))
		return
	}
	t.atlas.KeepCheckpoint(checked)
	t.atlas.Accept(&chain.Proof{Checkpoint: &request.Checkpoint})
	t.env.SendAll(t.atlas.Own().Nodes(), t.NewHello(false))
	t.env.Reply(id, call.Done{}, true)
}

// Compact shortens a link in the archive, now or when the link has come.
func (t *Trust) Compact(m *peer.Compact) {
	parent, known := t.atlas.Lookup(m.Parent)
	if !known {
		return
	}
	if _, linked := t.atlas.Successor(m.Parent); !linked {
		t.atlas.Await(func() { t.Compact(m) })
		return
	}
	replaced, err := t.atlas.Compact(m.Parent, &m.Certificate)
	if err != nil {
		t.env.Reject("compact link", err)
	}
	// Neighbours fetch a link when they get a Hello under the key after it, and they too keep it for good.
	if own := t.atlas.Own(); replaced && t.announced == own.Ref.ID && parent.Prefix.Overlaps(own.Prefix) {
		t.toNeighbours(m)
	}
}
