package roster

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/admission"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/health"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/successor"
	"github.com/lanternet/lanternet/internal/protocol/term"
	"github.com/lanternet/lanternet/internal/protocol/trust"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// dialEvery is how often at most a member dials a newcomer back.
	dialEvery = time.Second
	// queueTime is how long a candidate keeps its place in a full queue, and so what each queue of strangers costs.
	queueTime     = time.Minute
	maxCandidates = peer.MaxRecent
)

// Candidates is a member's queue of the newcomers that have asked to join.
// A candidate is admissible only with a good ticket and a right clock, and once the member has dialled it back.
type Candidates struct {
	env   *env.Env
	trust *trust.Trust
	door  *admission.Door
	term  *term.Term

	queue []*candidate
}

type candidate struct {
	peer.Join
	came    time.Time
	asked   time.Time // when it last did
	dialled time.Time
	reached bool
	skewed  bool // its clock is wrong, so it would only be evicted
}

// candidateFor is how long a member remembers a newcomer that has stopped asking.
func candidateFor(e *env.Env) time.Duration { return 5 * requestEvery(e) }

// Add takes a newcomer's request, and has the newcomer dialled back.
// It reports whether this is the first good request for its address.
func (q *Candidates) Add(from quorum.PublicKey, join *peer.Join) (first bool) {
	t := q.term
	if !t.Member || t.Census == nil {
		return false
	}
	if from != join.Contact.Key || q.env.Net.Latest().Expired(q.env.Now) {
		return false
	}
	if _, present := t.Find(from); present || !t.Prefix.Contains(join.Address) {
		q.trust.SendHello(from)
		return false
	}
	q.Prune()
	i := q.index(from)
	known := i >= 0 && q.queue[i].Equal(join)
	full, displaced := i < 0 && len(q.queue) >= maxCandidates, slices.IndexFunc(q.queue, q.hopeless)
	// Only a new address displaces a good candidate. Otherwise those that have given way would push each other out.
	if displaced < 0 && !q.door.Seen(join.Address) {
		displaced = slices.IndexFunc(q.queue, q.passedOver)
	}
	if full && displaced < 0 || q.door.Resting(join.Address) {
		return false
	}
	if !known && (!join.Signed(q.env.Net) || !t.Ticketed(q.door, join)) {
		return false
	}
	first = q.door.First(join.Address)
	if full {
		q.queue = slices.Delete(q.queue, displaced, displaced+1)
	}
	if i < 0 {
		i, q.queue = len(q.queue), append(q.queue, &candidate{came: q.env.Now})
	}
	c := q.queue[i]
	c.Join, c.asked, c.reached = *join, q.env.Now, c.reached && known
	if !c.reached && q.env.Now.Sub(c.dialled) >= dialEvery {
		c.dialled, q.env.Probes = q.env.Now, append(q.env.Probes, join.Contact)
	}
	return first
}

func (q *Candidates) index(node quorum.PublicKey) int {
	return slices.IndexFunc(q.queue, func(c *candidate) bool { return c.Contact.Key == node })
}

// hopeless reports whether a candidate has had time to show that it could be admitted, and has not shown it.
func (q *Candidates) hopeless(c *candidate) bool {
	return (!c.reached || c.skewed) && q.env.Now.Sub(c.came) >= 2*dialEvery
}

// passedOver reports whether a candidate has waited for longer than it takes to admit a full queue.
// It may be asking too few members for the same thing.
func (q *Candidates) passedOver(c *candidate) bool { return q.env.Now.Sub(c.came) >= queueTime }

// NoteClock notes whether a newcomer's clock is right, from the Hello that follows each request.
func (q *Candidates) NoteClock(from quorum.PublicKey, hello *peer.Hello) {
	if i := q.index(from); i >= 0 && hello.Stamp != 0 {
		q.queue[i].skewed = health.Skewed(q.env, hello)
	}
}

// Reached notes that a candidate answers where it said it would, and reports whether that is news.
func (q *Candidates) Reached(contact chain.Contact) bool {
	for _, c := range q.queue {
		if c.Contact == contact && !c.reached {
			c.reached = true
			return true
		}
	}
	return false
}

// Prune drops the candidates that have been admitted, belong elsewhere, have gone away or have run out of time.
// Call it before Digests and Admissible.
func (q *Candidates) Prune() {
	t := q.term
	q.queue = slices.DeleteFunc(q.queue, func(c *candidate) bool {
		_, present := t.Find(c.Contact.Key)
		stale := q.env.Now.Sub(c.asked) > candidateFor(q.env) || !t.Ticketed(q.door, &c.Join)
		return present || stale || !t.Prefix.Contains(c.Address)
	})
}

// Digests returns those of all the requests in the queue.
func (q *Candidates) Digests() (joins []quorum.Hash) {
	for _, c := range q.queue {
		joins = append(joins, c.Digest(q.env.Net))
	}
	return joins
}

// Admissible returns the candidates that could be admitted, first come first.
func (q *Candidates) Admissible() (joins []peer.Join) {
	for _, c := range q.queue {
		if !c.skewed && c.reached && len(q.term.Census.Reserves) < successor.MaxReserves {
			joins = append(joins, c.Join)
		}
	}
	return joins
}
