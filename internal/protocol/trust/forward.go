package trust

import (
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/quota"
	"github.com/lanternet/lanternet/internal/protocol/relay"
)

const (
	// forwardAttempts bounds the routing that a node does on another's behalf.
	forwardAttempts = 4
	// hostForwards is how many of the node's places for such questions one host may have.
	hostForwards = maxFetches / 8
	// stepWork is for checking one step of another section's history, and storing it.
	stepWork = quota.Signature
	// maxBackfilled bounds the distant links that are kept only because others asked
	// for them, to about 64 MB of disk. It is over three years of one section's history.
	maxBackfilled = 256 * chain.PageLinks
)

// forwarder routes the questions of others that the node cannot answer from what it holds.
type forwarder struct {
	view
	prover  prover
	fetcher *fetcher
	archive *archive
	flights *flights

	places  *quota.Pool[searcher]
	perHost map[quota.Host]int
	calls   map[call.ID]*forwarded
	// backfilling shares out the time that the node gives to fetching history for clients and strangers.
	backfilling quota.Work[quota.Host]
}

func newForwarder(v view, f *fetcher, a *archive) *forwarder {
	return &forwarder{
		view: v, prover: prover{v}, fetcher: f, archive: a, flights: newFlights(v),
		places: newPlaces(), perHost: map[quota.Host]int{}, calls: map[call.ID]*forwarded{},
		backfilling: quota.NewWork[quota.Host](),
	}
}

// forwarded is another's question, which this node has routed to the section concerned.
//
// The node never passes on what comes back. It learns from that, and answers from its own
// archive. The asker would see through a lie too, but only to ask again and be sent the same way.
// First the node needs an answer whose key it can trust. Then, if the asker is behind what the
// archive holds, it reads the chain backwards from that key, since only so can each page be checked.
type forwarded struct {
	ask   *peer.Ask
	reply func(*peer.Tell) // nil once it has been called
	timer env.Timer
	place quota.Hold
	cause env.Cause // its host is charged, unless the asker is a node of this section or of a neighbour

	question int // counts what has been routed, so that only the latest answer leads to more
	steps    int // of history, so far

	// These are set once an answer is believed.
	believed   bool
	trailless  bool // the answer had no good trail, and the asker may need one
	census     *chain.Census
	moves      chain.Moves
	checkpoint *chain.Checked[chain.Checkpoint]
}

// forward routes another's question, and calls reply once, with nil if no answer could be had.
func (fw *forwarder) forward(ask *peer.Ask, reply func(*peer.Tell)) {
	host := fw.env.Cause.Host
	f := &forwarded{ask: ask, reply: reply, cause: fw.env.Cause}
	f.place.Evicted = func() { fw.finish(f, nil) }
	if !host.Local() && fw.perHost[host] >= hostForwards || !fw.places.Take(fw.searcher(), &f.place, 1) {
		reply(nil)
		return
	}
	fw.perHost[host]++
	if f.cause.Call != 0 {
		fw.calls[f.cause.Call] = f
	}
	fw.press(f, 0)
}

func (fw *forwarder) hangup(id call.ID) {
	if f, ok := fw.calls[id]; ok {
		f.reply = func(*peer.Tell) {}
		fw.finish(f, nil)
	}
}

func (fw *forwarder) finish(f *forwarded, tell *peer.Tell) {
	delete(fw.calls, f.cause.Call)
	reply := f.reply
	f.reply = nil
	fw.places.Release(&f.place)
	if fw.perHost[f.cause.Host]--; fw.perHost[f.cause.Host] == 0 {
		delete(fw.perHost, f.cause.Host)
	}
	fw.env.Stop(&f.timer)
	reply(tell)
}

// press asks for what is still lacking. Each attempt goes more ways than the one before.
func (fw *forwarder) press(f *forwarded, attempt int) {
	if attempt == forwardAttempts || f.steps >= maxBackfilled {
		fw.finish(f, nil)
		return
	}
	f.question++
	if f.believed && fw.backfilling.Spent(fw.env.Now, f.cause.Host) {
		fw.env.Set(&f.timer, fw.backfilling.Wait(fw.env.Now, f.cause.Host), func() { fw.press(f, attempt) })
		return
	}
	place := f.ask.Address
	fw.env.Set(&f.timer, fw.answerTimeoutAt(place), func() { fw.press(f, attempt+1) })
	if attempt >= bypassAfter {
		fw.bypass(f)
	}
	switch question := f.question; {
	case f.believed:
		fw.askPast(f, attempt)
	case fw.env.Lagging() && fw.lapsed(fw.atlas.Head(f.ask.Address)) && !f.ask.Start:
		// No answer could be believed before the walk, and each would be taken for a reason to ask more widely.
		fw.fetcher.poll(f.ask.Address, func() {
			if f.reply != nil && f.question == question {
				fw.askKey(f, 0)
			}
		})
	default:
		timeout := fw.askKey(f, attempt)
		if f.reply != nil && f.question == question {
			fw.env.Set(&f.timer, timeout, func() { fw.press(f, attempt+1) })
		}
	}
}

// bypass answers with a checkpoint in place of the trail, if the ways to a section are down and nothing else is lacking.
func (fw *forwarder) bypass(f *forwarded) {
	head := fw.atlas.Head(f.ask.Address)
	lacking := atlas.Lacks(f.ask.Known, head.Ref) && fw.prover.endsChain(f.ask, head)
	if !lacking || f.ask.Start || !fw.atlas.Live(head.Key) {
		return
	}
	fw.fetcher.checkpoints.ask(&peer.AskAnchor{For: head.Ref}, func(checkpoint *chain.Checkpoint) {
		if checkpoint != nil && f.reply != nil {
			tell, _ := fw.prover.tell(f.ask, head)
			tell.Proof.Checkpoint = checkpoint
			fw.finish(f, tell)
		}
	})
}

// retry follows an answer that was no use. That shows a liar on the way, and clients do not wait long.
func (fw *forwarder) retry(f *forwarded, question, attempt int) {
	if f.reply != nil && f.question == question && attempt < relay.FirstGuarded {
		fw.press(f, attempt+1)
	}
}

// askKey routes the question, or joins those who have. It returns how long to wait for an answer.
func (fw *forwarder) askKey(f *forwarded, attempt int) time.Duration {
	question := f.question
	ask := *f.ask
	ask.Long = false // this node asks for itself if it needs the rest
	return fw.flights.ask(ask, attempt, func(answer *peer.Tell) {
		if f.reply == nil || f.believed {
			return
		}
		fw.takeKey(f, answer)
		if atlas.LastPage(&answer.Proof) {
			fw.retry(f, question, attempt)
		}
	})
}

// takeKey learns from an answer, and replies if that is enough.
func (fw *forwarder) takeKey(f *forwarded, answer *peer.Tell) {
	if f.ask.Start && len(answer.Proof.Bases) > 0 && fw.passStart(f, answer) {
		return
	}
	startless := f.ask.Start && (answer.Proof.Empty() || len(answer.Proof.Bases) > 0)
	if answer.Key.Prefix.Contains(f.ask.Address) && !startless {
		// The long past of a key that is trusted already cannot be checked forwards.
		if _, trusted := fw.atlas.Lookup(answer.Key.ID); !trusted || len(answer.Proof.Links) <= atlas.MaxPushed {
			fw.atlas.Accept(fw.atlas.Trim(fw.env.Now, &answer.Proof))
		}
		fw.fetcher.await(answer.Key, Nobody, func() { fw.vet(f, answer) })
	}
}

// vet takes what is good of an answer, once the verdict on its key is known.
func (fw *forwarder) vet(f *forwarded, answer *peer.Tell) {
	head := fw.atlas.Head(f.ask.Address)
	if f.reply == nil || f.believed {
		return
	}
	if head.Ref != answer.Key || !fw.atlas.Live(head.Key) {
		if tell, whole := fw.prover.tell(f.ask, head); whole && fw.prover.suffices(f.ask, head) {
			fw.finish(f, tell) // the search for that key has found a better one
		}
		return
	}
	if f.ask.Leap && answer.Leap != nil && fw.prover.passedLeap(f.ask, head) == nil {
		fw.finish(f, nil) // This node has the key from the table. The asker can get a leap for less than the links cost.
		return
	}
	fw.atlas.OfferCheckpoint(head, answer.Proof.Checkpoint)
	f.trailless = fw.prover.needsTrail(f.ask, head) && !fw.atlas.KeepTrail(head.Ref, answer.Proof.Trail)
	if f.trailless && fw.prover.endsChain(f.ask, head) {
		return
	}
	f.believed, f.census, f.moves = true, answer.Census, fw.vetMoves(answer)
	if answer.Proof.Checkpoint != nil {
		if checked, err := fw.atlas.SoundCheckpoint(fw.env.Now, answer.Proof.Checkpoint); err == nil {
			f.checkpoint = &checked
		}
	}
	if !fw.answerFromArchive(f) {
		fw.press(f, 0)
	}
}

// answerFromArchive replies, and reports whether the node held all that it took.
func (fw *forwarder) answerFromArchive(f *forwarded) bool {
	head := fw.atlas.Head(f.ask.Address)
	if _, archived := fw.atlas.Prove(head.Ref, f.ask.Known); !archived && atlas.Lacks(f.ask.Known, head.Ref) && fw.prover.passedLeap(f.ask, head) == nil {
		return false
	}
	if f.trailless && fw.prover.needsTrail(f.ask, head) && fw.prover.endsChain(f.ask, head) {
		f.believed = false // the history has shown that the answer should have had a trail
		return false
	}
	tell, _ := fw.prover.tell(f.ask, head)
	if atlas.LastPage(&tell.Proof) {
		if f.checkpoint != nil {
			tell.Proof.Checkpoint = new(f.checkpoint.Get())
		}
		if f.census != nil && f.census.Hash(fw.env.Net) == head.Census {
			tell.Census, tell.Moves = f.census, f.moves
		}
	}
	fw.finish(f, tell)
	return true
}

// askPast asks for the page of history before the oldest key that the archive holds.
func (fw *forwarder) askPast(f *forwarded, attempt int) {
	question := f.question
	gap, _ := fw.atlas.Gap(fw.atlas.Head(f.ask.Address).Ref)
	ask := &peer.AskHistory{Key: gap, Since: oldestBefore(f.ask.Known, gap)}
	fw.relay.Send(f.ask.Address, ask, fw.widening(attempt), func(answer *peer.Answer) {
		if f.reply == nil {
			return
		}
		steps := fw.archive.takePast(gap, answer)
		fw.chargeFor(f, time.Duration(steps)*stepWork)
		switch {
		case fw.answerFromArchive(f):
		case steps >= chain.PageLinks/2 && f.question == question: // a relay must not make the chain trickle in
			f.steps += steps
			fw.press(f, attempt)
		default:
			fw.retry(f, question, attempt)
		}
	})
}

// chargeFor charges an asker's host. A client's calls pay too, but the fetch must slow down even if it makes no more.
func (fw *forwarder) chargeFor(f *forwarded, work time.Duration) {
	if f.cause.Host.Local() {
		return
	}
	fw.backfilling.Charge(fw.env.Now, f.cause.Host, work)
	fw.env.Charges = append(fw.env.Charges, quota.Charge{Host: f.cause.Host, Work: work, Call: uint64(f.cause.Call)})
}

// oldestBefore returns the lowest generation among an asker's heads that lie behind a key, or zero.
func oldestBefore(known chain.Known, key chain.Ref) uint64 {
	oldest := key.Generation
	for _, head := range known.Heads {
		if head.Prefix.Overlaps(key.Prefix) {
			oldest = min(oldest, head.Generation)
		}
	}
	if oldest == key.Generation {
		return 0
	}
	return oldest
}
