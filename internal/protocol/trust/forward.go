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
func (t *Trust) forward(ask *peer.Ask, reply func(*peer.Tell)) {
	host := t.env.Cause.Host
	f := &forwarded{ask: ask, reply: reply, cause: t.env.Cause}
	f.place.Evicted = func() { t.finish(f, nil) }
	if !host.Local() && t.forwardingFor[host] >= hostForwards || !t.forwarding.Take(t.searcher(), &f.place, 1) {
		reply(nil)
		return
	}
	t.forwardingFor[host]++
	if f.cause.Call != 0 {
		t.forwardingCalls[f.cause.Call] = f
	}
	t.press(f, 0)
}

// Hangup ends the routing of a client's question. One that finds a node slow asks the next, and its questions would otherwise outlast it, and go ever wider.
func (t *Trust) Hangup(id call.ID) {
	if f, ok := t.forwardingCalls[id]; ok {
		f.reply = func(*peer.Tell) {}
		t.finish(f, nil)
	}
}

func (t *Trust) finish(f *forwarded, tell *peer.Tell) {
	delete(t.forwardingCalls, f.cause.Call)
	reply := f.reply
	f.reply = nil
	t.forwarding.Release(&f.place)
	if t.forwardingFor[f.cause.Host]--; t.forwardingFor[f.cause.Host] == 0 {
		delete(t.forwardingFor, f.cause.Host)
	}
	t.env.Stop(&f.timer)
	reply(tell)
}

// press asks for what is still lacking. Each attempt goes more ways than the one before.
func (t *Trust) press(f *forwarded, attempt int) {
	if attempt == forwardAttempts || f.steps >= maxBackfilled {
		t.finish(f, nil)
		return
	}
	f.question++
	if f.believed && t.backfilling.Spent(t.env.Now, f.cause.Host) {
		t.env.Set(&f.timer, t.backfilling.Wait(t.env.Now, f.cause.Host), func() { t.press(f, attempt) })
		return
	}
	place := f.ask.Address
	t.env.Set(&f.timer, t.patienceAt(place), func() { t.press(f, attempt+1) })
	switch question := f.question; {
	case f.believed:
		t.askPast(f, attempt)
	case t.env.Lagging() && t.lapsed(t.atlas.Head(f.ask.Address)) && !f.ask.Start:
		// No answer could be believed before the walk, and each would be taken for a reason to ask more widely.
		t.Poll(f.ask.Address, func() {
			if f.reply != nil && f.question == question {
				t.askKey(f, 0)
			}
		})
	default:
		t.askKey(f, attempt)
	}
}

// doubt follows an answer that was no use. That shows a liar on the way, and clients do not wait long.
func (t *Trust) doubt(f *forwarded, question, attempt int) {
	if f.reply != nil && f.question == question && attempt < relay.FirstGuarded {
		t.press(f, attempt+1)
	}
}

func (t *Trust) askKey(f *forwarded, attempt int) {
	question := f.question
	ask := *f.ask
	ask.Long = false // this node asks for itself if it needs the rest
	t.route(&ask, attempt, func(answer *peer.Tell) {
		if f.reply == nil || f.believed {
			return
		}
		if f.ask.Start && len(answer.Proof.Bases) > 0 && t.passStart(f, answer) {
			return
		}
		startless := f.ask.Start && (answer.Proof.Empty() || len(answer.Proof.Bases) > 0)
		if answer.Key.Prefix.Contains(f.ask.Address) && !startless {
			// The long past of a key that is trusted already cannot be checked forwards.
			if _, trusted := t.atlas.Lookup(answer.Key.ID); !trusted || len(answer.Proof.Links) <= atlas.MaxPushed {
				t.atlas.Accept(t.atlas.Trim(t.env.Now, &answer.Proof))
			}
			t.Await(answer.Key, Nobody, func() { t.vet(f, answer) })
		}
		if atlas.LastPage(&answer.Proof) {
			t.doubt(f, question, attempt)
		}
	})
}

// vet takes what is good of an answer, once the verdict on its key is known.
func (t *Trust) vet(f *forwarded, answer *peer.Tell) {
	head := t.atlas.Head(f.ask.Address)
	if f.reply == nil || f.believed {
		return
	}
	if head.Ref != answer.Key || !t.atlas.Live(head.Key) {
		if tell, whole := t.tell(f.ask, head); whole && t.suffices(f.ask, head) {
			t.finish(f, tell) // the search for that key has found a better one
		}
		return
	}
	f.trailless = t.needsTrail(f.ask, head) && !t.atlas.KeepTrail(head.Ref, answer.Proof.Trail)
	if f.trailless && t.endsChain(f.ask, head) {
		return
	}
	f.believed, f.census, f.moves = true, answer.Census, t.vetMoves(answer)
	if answer.Proof.Checkpoint != nil {
		if checked, err := t.env.Net.CheckCheckpoint(t.env.Now, *answer.Proof.Checkpoint); err == nil {
			f.checkpoint = &checked
		}
	}
	if !t.answerFromArchive(f) {
		t.press(f, 0)
	}
}

// needsTrail reports whether an asker can come to trust a head only by a trail that this node lacks.
func (t *Trust) needsTrail(ask *peer.Ask, head chain.Trusted) bool {
	if !t.wantsTrail(ask, head.Ref) || t.follows(head.Prefix) {
		return false
	}
	_, whole := t.atlas.Trail(head.Ref)
	return !whole
}

// endsChain reports whether the archive shows that the asker is due its last page, which alone bears a trail.
func (t *Trust) endsChain(ask *peer.Ask, head chain.Trusted) bool {
	page, archived := t.atlas.Prove(head.Ref, ask.Known)
	return archived && atlas.LastPage(&page)
}

// answerFromArchive replies, and reports whether the node held all that it took.
func (t *Trust) answerFromArchive(f *forwarded) bool {
	head := t.atlas.Head(f.ask.Address)
	if _, archived := t.atlas.Prove(head.Ref, f.ask.Known); !archived && atlas.Lacks(f.ask.Known, head.Ref) {
		return false
	}
	if f.trailless && t.needsTrail(f.ask, head) && t.endsChain(f.ask, head) {
		f.believed = false // the history has shown that the answer should have had a trail
		return false
	}
	tell, _ := t.tell(f.ask, head)
	if atlas.LastPage(&tell.Proof) {
		if f.checkpoint != nil {
			tell.Proof.Checkpoint = new(f.checkpoint.Get())
		}
		if f.census != nil && f.census.Hash(t.env.Net) == head.Census {
			tell.Census, tell.Moves = f.census, f.moves
		}
	}
	t.finish(f, tell)
	return true
}

// askPast asks for the page of history before the oldest key that the archive holds.
func (t *Trust) askPast(f *forwarded, attempt int) {
	question := f.question
	gap, _ := t.atlas.Gap(t.atlas.Head(f.ask.Address).Ref)
	ask := &peer.AskHistory{Key: gap, Since: oldestBefore(f.ask.Known, gap)}
	t.relay.Send(f.ask.Address, ask, t.widening(attempt), func(answer *peer.Answer) {
		if f.reply == nil {
			return
		}
		steps := t.takePast(gap, answer)
		t.chargeFor(f, time.Duration(steps)*stepWork)
		switch {
		case t.answerFromArchive(f):
		case steps >= chain.PageLinks/2 && f.question == question: // a relay must not make the chain trickle in
			f.steps += steps
			t.press(f, attempt)
		default:
			t.doubt(f, question, attempt)
		}
	})
}

// chargeFor charges an asker's host. A client's calls pay too, but the fetch must slow down even if it makes no more.
func (t *Trust) chargeFor(f *forwarded, work time.Duration) {
	if f.cause.Host.Local() {
		return
	}
	t.backfilling.Charge(t.env.Now, f.cause.Host, work)
	t.env.Charges = append(t.env.Charges, quota.Charge{Host: f.cause.Host, Work: work, Call: uint64(f.cause.Call)})
}

// takePast archives an answer's steps, and returns how many there were if they close a gap.
func (t *Trust) takePast(gap chain.Ref, answer *peer.Answer) int {
	history, ok := peer.DecodeAs[*peer.History](answer.Body)
	if !ok {
		return 0
	}
	if t.backfilled >= maxBackfilled {
		t.startPruning()
	}
	if err := t.atlas.Backfill(history.Steps); err != nil {
		t.env.Reject("history", err)
		return 0
	}
	t.backfilled += len(history.Steps)
	before, open := t.atlas.Gap(gap)
	if !open {
		return len(history.Steps)
	}
	return int(min(gap.Generation-before.Generation, chain.PageLinks))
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
