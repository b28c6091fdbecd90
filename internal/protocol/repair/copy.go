package repair

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/allowance"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/merkle"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/space"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/internal/protocol/table"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// A source has the timeout to answer, which is a beat while calm. The beat doubles with each silence,
	// up to maxTimeout, since the line may be slow.
	beat       = time.Second
	maxTimeout = 8 * beat
	// A copy looks at turnRecords differences in one turn, and then lets the node do other work for a moment.
	turnRecords = 4096
	moment      = time.Millisecond
	// yieldFor is how long a copy in the background gives way to mail, so that even a large one ends.
	yieldFor = time.Minute
	// maxSkipped keeps a source from having an endless tree of junk stored.
	maxSkipped = 4096
	// An offer may also have inboxes that the section has forgotten since: as many as a disk holds, of which as many
	// may be unread as an answer can name.
	maxForgotten       = 1 << 23
	maxForgottenUnread = peer.MaxLeft - maxSkipped
)

// Purpose says what a copy does with each record that differs.
type Purpose uint8

// The purposes. The first five check evidence, and the others need none.
const (
	// AntiEntropy joins to the ledger whatever it can, and skips the rest. No promise rests on it.
	AntiEntropy Purpose = iota
	// Precopy is AntiEntropy beyond the members' allowances and the throttle, for a tree that is bound for the closing
	// state anyway.
	Precopy
	// CatchUp joins all of the tree to the ledger.
	CatchUp
	// Report stores the records that From does not cover, so that Union can use them.
	Report
	// Proposal stores the whole tree, so that this node could serve it.
	Proposal
	// Cover only finds out whether From covers the tree.
	Cover
	// Adopt makes the ledger start again from a root that a link names. What it has beyond that stays if it is still
	// evidence.
	Adopt
	// Mirror makes the ledger, under a sibling's prefix, exactly what that sibling's link names.
	Mirror
	// Scan takes nothing, and only puts in doubt the outboxes that the tree has further on.
	Scan
	// AdoptTable takes only the table of keys from a root that a link names.
	AdoptTable
)

// state says how far a copy has come. One that has not failed goes on until it is complete or is stopped.
type state uint8

const (
	running state = iota
	complete
	failed
)

// Copy is the fetching of one tree.
type Copy struct {
	Purpose Purpose
	Root    quorum.Hash
	// From is a tree that this node holds whole. Only what differs from it is looked at.
	// The purposes that change the ledger use its present state instead.
	From  quorum.Hash
	Scope address.Prefix
	// Sources are asked in turn. A tree that needs evidence has just one, and fails if that one cannot deliver.
	Sources []chain.Contact
	// Stale says that the tree has grown from an earlier root, so the table may have to take its evidence's keys again,
	// or the sources to certify its mail again.
	Stale bool
	// Thorough has a Report store all the records that differ, and a Cover note those that it does not cover, so that
	// they can be weighed (scales.go).
	Thorough bool
	// Background says that no mail waits for the copy. While the node is strained, it rests after each answer.
	Background bool

	state       state
	walk        *merkle.Walk
	wants       []*want
	given       map[stream.Slot]*peer.Piece // what came with the tree's description
	unkept      []stream.Slot               // for a thorough Cover
	unwitnessed []*stream.Record            // for the purpose Proposal
	ending      []*stream.Record            // likewise
	absent      []*want                     // for the purpose Adopt, until the horizon is known
	atHorizon   bool                        // a Mirror has been through the boxes
	disputes    disputes                    // for the purpose CatchUp
	skipped     int
	forgotten   forgotten     // for a Stale copy
	skippedMail bool          // some of those were of unread mail that the ledger lacks, and may yet take
	left        []stream.Slot // those that the giver is to keep
	sought      int           // how many of the others it has asked their sources about
	compared    int
	weight      int64
	bytes       int64 // that the ledger held when it began, and that it has fetched since

	session  uint64 // of the first Fetch, from which the others count up
	fetches  uint64
	owed     map[quorum.PublicKey]int // Fetches that each source has yet to answer
	waiting  bool                     // for the answer to the last
	asked    int                      // things that it asked for
	turn     int                      // in Sources
	refusals int                      // meagre answers in a row
	rested   int                      // how many of those came before the last pause
	timeout  time.Duration
	rest     time.Duration // before the next Fetch
	yielded  time.Duration // the sum of its rests
	timer    env.Timer
}

// Running reports whether a copy, which may be nil, has yet to end.
func (c *Copy) Running() bool { return c != nil && c.state == running }

// Complete reports whether a copy, which may be nil, has ended well.
func (c *Copy) Complete() bool { return c != nil && c.state == complete }

// Failed reports whether a copy, which may be nil, has failed or has been stopped.
func (c *Copy) Failed() bool { return c != nil && c.state == failed }

// Whole reports whether a copy, which may be nil, has ended well and has skipped nothing.
func (c *Copy) Whole() bool { return c.Complete() && c.skipped == 0 }

// HasTheMail reports whether a copy, which may be nil, has ended well and has skipped no unread mail but that which it
// has Left.
func (c *Copy) HasTheMail() bool { return c.Complete() && !c.skippedMail }

// Left returns, in order, the inboxes with mail that their sources can never certify again, and the outboxes with
// accepted mail that it could not take.
func (c *Copy) Left() []stream.Slot {
	return slices.Compact(slices.SortedFunc(slices.Values(c.left), func(a, b stream.Slot) int { return bytes.Compare(a[:], b[:]) }))
}

// Weight is what a copy, which may be nil, has fetched so far, in the allowance's weight.
func (c *Copy) Weight() int64 {
	if c == nil {
		return 0
	}
	return c.weight
}

// Compared is the number of differences that a copy has looked at.
func (c *Copy) Compared() int { return c.compared }

func (c *Copy) bestEffort() bool { return c.Purpose == AntiEntropy || c.Purpose == Precopy }
func (c *Copy) trusted() bool {
	return c.Purpose == Adopt || c.Purpose == Mirror || c.Purpose == AdoptTable
}
func (c *Copy) joins() bool { return c.bestEffort() || c.Purpose == CatchUp }

// skips counts a record that was refused, and reports whether the copy goes on without it.
func (c *Copy) skips(w *want, reason error) bool {
	if errors.Is(reason, errDisputed) {
		if len(c.disputes) < maxSkipped {
			c.disputes[w.slot] = w.to
		}
		return true
	}
	if c.Purpose == CatchUp {
		return errors.Is(reason, errLapsed)
	}
	if w.forgotten {
		return c.forgotten.skips(w)
	}
	c.skipped++
	return c.bestEffort() && c.skipped <= maxSkipped
}

var errUndelivered = errors.New("the source does not deliver its tree")

// Copies runs a node's copies.
type Copies struct {
	*view
	space      *space.Accounts
	states     *States
	importer   *importer
	disputes   *disputeLog
	quarantine *Quarantine

	running   []*Copy
	furnished peer.Tree // the last that was expanded
}

// reset stops them all.
func (cs *Copies) reset() {
	cs.furnished = peer.Tree{}
	for len(cs.running) > 0 {
		cs.Stop(cs.running[0])
	}
}

// Start begins a copy, which ends at once if nothing need be fetched.
func (cs *Copies) Start(c *Copy) *Copy {
	var err error
	if c.Stale {
		c.From = cs.atlas.Own().Root // the ledger covers it, and it is nearer to a tree from before
	} else if c.trusted() || c.joins() || c.Purpose == Scan {
		c.From, err = cs.states.Commit(c.Scope)
	}
	if pieces := cs.furnished.Pieces; len(pieces) > 0 && cs.furnished.Root == c.Root {
		c.given, cs.furnished = map[stream.Slot]*peer.Piece{}, peer.Tree{}
		for i := range pieces {
			c.given[pieces[i].Slot] = &pieces[i]
		}
	}
	within := merkle.Everything
	switch c.Purpose {
	case Mirror:
		within = stream.Range(c.Scope)
	case AdoptTable:
		within = table.Range
	case Adopt:
		cs.ledger.Closure.AwaitHorizon(cs.atlas.Own().Birth)
	case Report, Proposal, Cover:
	default:
		within.Last = stream.HorizonKey // Another root's list of closed outboxes is of no use, and could be endless.
	}
	c.bytes = cs.ledger.Totals.Bytes()
	c.session, c.timeout, c.owed, c.disputes = cs.env.Rand.Uint64(), beat, map[quorum.PublicKey]int{}, disputes{}
	c.walk, cs.running = cs.trees.Walk(c.From, c.Root, within, uint8(c.session)), append(cs.running, c)
	c.walk.SkipAbsent = c.Stale
	if err != nil {
		cs.fail(c, err)
	}
	cs.advance(c)
	return c
}

// Stop abandons a copy, which may be nil. What it has fetched stays until a sweep, and shortens the next.
func (cs *Copies) Stop(c *Copy) { cs.end(c, failed) }

func (cs *Copies) end(c *Copy, state state) {
	if c == nil || c.state != running {
		return
	}
	cs.env.Stop(&c.timer)
	c.state, c.walk, c.wants, c.given, cs.ended = state, nil, nil, nil, true
	cs.running = slices.DeleteFunc(cs.running, func(other *Copy) bool { return other == c })
}

func (cs *Copies) fail(c *Copy, err error) {
	cs.env.Log.Debug("a copy failed", "purpose", c.Purpose, "root", c.Root, "err", err)
	cs.end(c, failed)
}

// advance does all that a copy can do with what is on the disk, and asks for the rest.
func (cs *Copies) advance(c *Copy) {
	if c.state != running {
		return
	}
	if !c.trusted() && !cs.based() {
		cs.Stop(c)
		return
	}
	c.walk.Resume()
	pending := c.wants
	c.wants = nil
	more, err := cs.take(c, pending)
	switch {
	case err != nil:
		cs.fail(c, err)
	case c.walk.Ended() && len(c.wants) == 0:
		cs.finish(c)
	case c.waiting:
	case more:
		cs.env.Set(&c.timer, moment, func() { cs.advance(c) })
	case c.rest > 0:
		cs.env.Set(&c.timer, c.rest, func() { cs.advance(c) })
		c.yielded, c.rest = c.yielded+c.rest, 0
	default:
		cs.ask(c)
	}
}

// finish is for a copy whose walk has ended, and that has no wants left.
func (cs *Copies) finish(c *Copy) {
	switch done, err := cs.finishHorizon(c); {
	case err != nil:
		cs.fail(c, err)
	case done:
		cs.conclude(c)
	default:
		cs.advance(c)
	}
}

// take settles some wants, and then further differences. It reports whether it stopped only because the turn was
// getting long.
func (cs *Copies) take(c *Copy, pending []*want) (more bool, err error) {
	for seen := 0; ; seen += len(pending) {
		vetted := 0
		for i, w := range pending {
			if i == vetted {
				vetted += cs.importer.vetWants(c, pending[i:])
			}
			err := cs.importer.settle(c, w)
			if err != nil && !c.skips(w, err) {
				return false, err
			}
			if err != nil && cs.importer.lacksAccepted(c, w) {
				c.left = append(c.left, w.slot)
			}
			lacking := err != nil && (cs.importer.lacksMail(w) || cs.importer.lacksReadMail(c, w))
			if !lacking {
				continue
			}
			if c.Stale && !errors.Is(err, errUnwelcome) {
				cs.importer.takePart(c, w)
			} else {
				c.skippedMail = true
			}
		}
		if len(c.wants) >= peer.MaxWants || seen >= turnRecords {
			return len(c.wants) < peer.MaxWants, nil
		}
		differences, err := c.walk.Some(vetBatch)
		c.compared += len(differences)
		if len(differences) == 0 || err != nil {
			return false, err
		}
		if pending, err = cs.importer.parse(c, differences); err != nil {
			return false, err
		}
	}
}

// ask sends the next Fetch.
func (cs *Copies) ask(c *Copy) {
	cs.env.Set(&c.timer, cs.env.Timeout()+c.timeout-beat, func() {
		if c.waiting {
			c.turn, c.timeout = c.turn+1, min(2*c.timeout, maxTimeout)
		}
		c.waiting, c.rested = false, c.refusals
		for _, w := range c.wants {
			w.unanswered = nil // another copy may have brought it
		}
		cs.advance(c)
	})
	fetch := &peer.Fetch{Session: c.session + c.fetches, Nodes: c.walk.Missing()}
	for _, w := range c.wants {
		if !w.awaitsKey() && len(fetch.Boxes) < peer.MaxWants {
			request := cs.importer.request(w)
			fetch.Boxes = append(fetch.Boxes, request)
			if c.trusted() {
				w.unanswered = &request
			}
		}
	}
	fetch.Keys = cs.importer.lackedKeys(c)
	fetch.Keys = fetch.Keys[:min(len(fetch.Keys), table.MaxKeys)]
	c.asked = len(fetch.Nodes) + len(fetch.Boxes) + len(fetch.Keys)
	if c.asked > 0 && c.refusals-c.rested < len(c.Sources) {
		for _, source := range c.recipients(fetch) {
			c.owed[source.Key]++
			cs.env.Send(source, fetch)
		}
		c.fetches, c.waiting = c.fetches+1, true
	}
}

func (c *Copy) source() chain.Contact { return c.Sources[c.turn%len(c.Sources)] }

// Fetched takes a source's answer, however late, but only one for each Fetch.
func (cs *Copies) Fetched(from quorum.PublicKey, m *peer.Fetched) {
	i := slices.IndexFunc(cs.running, func(c *Copy) bool { return m.Session-c.session < c.fetches })
	if i < 0 {
		return
	}
	c := cs.running[i]
	if c.owed[from] == 0 {
		return
	}
	c.owed[from]--
	c.turnToWinner(from, m)
	latest, got := m.Session == c.session+c.fetches-1, cs.store(c, m)
	// Nothing limits the state that a captured sibling names. It is the one that has asked to merge, so it is the one
	// to wait.
	if c.bytes += int64(got.bytes); c.Purpose == Mirror && cs.space.Overrun(c.bytes) {
		cs.env.Log.Warn("the sibling section asks to merge, but has more mail than this node has room for; give the node more disk", "sibling", c.Scope)
		cs.fail(c, errUnwelcome)
		return
	}
	if !latest && got == (gains{}) {
		return // most likely it repeats an answer that came late
	}
	if latest {
		c.timeout = max(c.timeout/2, beat)
	}
	if c.waiting && from == c.source().Key {
		cs.answered(c, got)
	}
	if c.Background && c.yielded < yieldFor && cs.env.Loaded() {
		c.rest = cs.env.Jitter(2 * cs.env.Timeout() * time.Duration(min(got.bytes, answerBytes)) / answerBytes)
	}
	skipped, forgotten := c.skipped, c.forgotten
	cs.advance(c)
	taken := c.state != failed && c.skipped == skipped && c.forgotten == forgotten
	cs.env.Cause.Useful = c.Stale && taken && 2*got.bytes >= cs.env.Cause.Bytes
}

// gains is what an answer brought that was wanted.
type gains struct {
	bytes int
	whole int // things that are as complete as one answer can make them
	keys  int // of those
}

func (cs *Copies) store(c *Copy, m *peer.Fetched) (got gains) {
	got = cs.importer.storeKeys(c, &m.Keys)
	missing := map[quorum.Hash]int{}
	for _, hash := range c.walk.Missing() {
		missing[hash]++
	}
	for _, node := range m.Nodes {
		if hash := node.Hash(); missing[hash] > 0 {
			cs.trees.Add(node)
			got.bytes, got.whole = got.bytes+len(node), got.whole+missing[hash]
			delete(missing, hash)
		}
	}
	wants := map[stream.Slot]*want{}
	for _, w := range c.wants {
		if w.entry == nil {
			wants[w.slot] = w
		}
	}
	vetted := 0
	for i := range m.Pieces {
		if i == vetted {
			vetted += cs.importer.vet(wants, m.Pieces[i:])
		}
		if w, ok := wants[m.Pieces[i].Slot]; ok {
			delete(wants, w.slot)
			some := cs.importer.receive(w, &m.Pieces[i])
			got.bytes, got.whole = got.bytes+some.bytes, got.whole+some.whole
			c.weight += max(allowance.Unit, allowance.Weigh(m.Pieces[i].Messages))
		}
	}
	return got
}

// answered judges the source whose turn it is by its answer. One that sends little, and not all, loses
// its turn. An only source may not do so twice running, since each answer has all the wants looked at again.
func (cs *Copies) answered(c *Copy, got gains) {
	c.waiting = false
	meagre := got.whole < c.asked && got.bytes < answerBytes/2
	if meagre {
		c.turn++
	}
	// A proof of keys has limits of its own, and nobody can make up keys to draw a copy out.
	if !meagre || got.keys > 0 {
		c.refusals, c.rested = 0, 0
		return
	}
	c.refusals++
	if !c.trusted() && c.refusals > 1 {
		cs.fail(c, errUndelivered)
	}
}

// Expand stores the nodes of a tree that a peer has described, if it can, and keeps
// its pieces for the next copy, if that is of this tree. It only saves the copy from fetching them.
func (cs *Copies) Expand(tree *peer.Tree) {
	size := 0
	for i := range tree.Pieces {
		size += weight(&tree.Pieces[i])
	}
	if size < furnishBytes {
		cs.furnished = peer.Tree{Root: tree.Root, Pieces: tree.Pieces}
	}
	cs.trees.AddBelow(tree.Root, tree.Nodes)
	if _, present := cs.trees.Node(tree.Root); !present && !slices.ContainsFunc(tree.Changes, malformed) {
		_, _ = cs.trees.Update(tree.Base, tree.Changes)
	}
}

func malformed(change merkle.Record) bool {
	_, box := stream.ParseRecord(change.Key, change.Value)
	_, entry := table.Parse(change.Key, change.Value)
	return !box && !entry && len(change.Value) > 0
}
