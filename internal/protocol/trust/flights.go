package trust

import (
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// delegateTime is how much of a client's wait a delegate has. It does not grow with the load, since the client's does not.
const delegateTime = tableTime / 2

// flights are the questions about other sections' keys that the node has sent on for others, and that have no answer yet.
//
// All who put the same question meanwhile share its answers, and its timeout. So what a node sends for a crowd is
// bounded by the sections and the round trip, and does not grow with the crowd. Each asker still checks each answer.
type flights struct {
	view
	open      map[flightName]*flight
	delegated map[uint64]*flight // by the ID of the question
}

// flightName is all on which the answers to a question depend.
type flightName struct {
	head     chain.Ref // the node's. Whoever has been shown a later key must not wait for an earlier answer
	question quorum.Hash
	attempt  int
}

type flight struct {
	name    flightName
	id      uint64 // of the question, if a delegate has it
	ends    time.Time
	timer   env.Timer
	hearers []func(*peer.Tell)
}

func newFlights(v view) *flights {
	return &flights{view: v, open: map[flightName]*flight{}, delegated: map[uint64]*flight{}}
}

// ask gives hear each answer to a question, and returns how long to wait for one.
func (fs *flights) ask(ask peer.Ask, attempt int, hear func(*peer.Tell)) time.Duration {
	known, onlyTrail := fs.allButTrail(&ask)
	if onlyTrail {
		ask = peer.Ask{ID: ask.ID, Address: ask.Address, Known: known, Revision: fs.env.Net.LatestID(), Forward: true}
	}
	ask.Word = attempt == 0 && fs.takesWord(fs.atlas.Head(ask.Address).Prefix)
	name := fs.nameOf(ask, attempt)
	f, joins := fs.open[name]
	if !joins {
		f = &flight{name: name, ends: fs.env.Now.Add(fs.answerTimeoutAt(ask.Address))}
		fs.open[name] = f
	}
	f.hearers = append(f.hearers, hear)
	if !joins {
		fs.start(f, &ask, onlyTrail)
	}
	return f.ends.Sub(fs.env.Now)
}

// start routes a question. On full machines a client's first goes to the section's delegate before that, if it is only
// for a trail. So the delegate can neither pass an older key off as the newest, nor keep the trail back for long.
func (fs *flights) start(f *flight, ask *peer.Ask, onlyTrail bool) {
	route := func() {
		fs.env.Set(&f.timer, f.ends.Sub(fs.env.Now), func() { fs.close(f) })
		fs.route(ask, fs.effort(f.name.attempt), func(answer *peer.Tell) { fs.answer(f, answer) })
	}
	delegate, other := fs.delegate(fs.atlas.Head(ask.Address), 0)
	clientsFirst := fs.env.Cause.Call != 0 && f.name.attempt == 0
	if !other || !onlyTrail || !clientsFirst {
		route()
		return
	}
	f.id, f.ends = fs.env.Rand.Uint64(), f.ends.Add(delegateTime)
	fs.delegated[f.id] = f
	named := *ask
	named.ID = f.id
	fs.env.Send(delegate, &named)
	fs.env.Set(&f.timer, delegateTime, route)
}

// effort returns the attempt as which another's question goes. While CPU is scarce only the last goes wide. No accepted
// mail depends on such a question, since a member that gets no answer asks for itself.
func (fs *flights) effort(attempt int) int {
	if attempt < firstLaggingWide && fs.env.Gauge.Scarce(fs.env.Now) {
		return 0
	}
	return attempt
}

// nameOf leaves out the address if the node holds a live key there. An expired one may stand for many sections by now.
func (fs *flights) nameOf(ask peer.Ask, attempt int) flightName {
	head := fs.atlas.Head(ask.Address)
	if fs.atlas.Live(head.Key) {
		ask.Address = address.Address{}
	}
	ask.ID, ask.Revision = 0, quorum.Hash{}
	return flightName{head.Ref, wire.Sum(nil, &ask), attempt}
}

// allButTrail reports whether the node holds all that an asker lacks but for a trail. If so it describes a verifier that
// holds the node's head unproved. That question is the same for all such askers, and brings no link that the node has.
func (fs *flights) allButTrail(ask *peer.Ask) (chain.Known, bool) {
	head := fs.atlas.Head(ask.Address)
	wantsMore := ask.Census || ask.Checkpoint || ask.Start
	if wantsMore || !atlas.Lacks(ask.Known, head.Ref) || !fs.atlas.Live(head.Key) {
		return chain.Known{}, false
	}
	parents, _ := fs.atlas.Parents(head.Key)
	known := chain.Known{Scope: head.Prefix, Tips: []chain.Ref{head.Ref}}
	for _, parent := range parents {
		known.Heads = append(known.Heads, parent.Ref)
	}
	page, archived := fs.atlas.Prove(head.Ref, ask.Known)
	return known, archived && atlas.LastPage(&page) && len(parents) > 0
}

// takeTell takes a direct answer, and reports whether it was a delegate's.
func (fs *flights) takeTell(m *peer.Tell) bool {
	f, ok := fs.delegated[m.ID]
	if ok {
		fs.answer(f, m)
	}
	return ok
}

// answer tells those who wait. Later answers reach them too, since a liar may be first, but nobody joins any more.
func (fs *flights) answer(f *flight, answer *peer.Tell) {
	fs.close(f)
	for _, hear := range f.hearers {
		hear(answer)
	}
}

func (fs *flights) close(f *flight) {
	fs.env.Stop(&f.timer)
	delete(fs.delegated, f.id)
	if fs.open[f.name] == f {
		delete(fs.open, f.name)
	}
}
