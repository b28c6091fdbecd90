package load

import "time"

// mostEarned bounds the tokens that a Budget saves up from its successes.
const mostEarned = 256

// Budget is a token bucket for work that is done a second time, or in another node's place.
//
// It gives probes at a fixed rate. Any further retry must be earned by one that was needed, has succeeded, and has
// met no queue. So retries are bounded by the work that has finished, and use only time that nothing else wants.
type Budget struct {
	gauge  *Gauge
	rate   Rate
	used   float64 // of the burst
	at     time.Time
	earned int
}

// Rate is how many probes a Budget gives.
type Rate struct {
	// Calm and Loaded are the timeouts between two. Under load an answer is more likely late than lost.
	Calm, Loaded float64
	Burst        int // that it saves up
	// Owner marks a budget for work that may have no other owner. It earns under load too.
	Owner bool
	// Promised marks one that accepted mail may need, whose burst and earnings the section's word leaves alone.
	Promised bool
}

// These are all the budgets of a node. A section has up to 30 members, each with its own.
var (
	// Rounds in the leader's place.
	Rounds = Rate{Calm: 3, Loaded: 48, Burst: 1}
	// LeadersOffers are for the mail that a leader coordinates.
	LeadersOffers = Rate{Calm: 0.5, Loaded: 2, Burst: 16, Owner: true}
	// MembersOffers are for the mail of another member's own clients.
	MembersOffers = Rate{Calm: 1, Loaded: 16, Burst: 1, Owner: true}
	// Takeovers are a member's offers in its turn.
	Takeovers = Rate{Calm: 6, Loaded: 48, Burst: 2, Owner: true}
	// Searches are for the members of a destination whose members are known already.
	Searches = Rate{Calm: 30, Loaded: 120, Burst: 2, Promised: true}
	// WidePackets has a burst that pays for every width twice.
	WidePackets = Rate{Calm: 1, Loaded: 60, Burst: 52, Promised: true}
	// WideInVain is for the sections that have left every width unanswered, so that they cannot starve the rest.
	WideInVain = Rate{Calm: 1, Loaded: 60, Burst: 26, Promised: true}
)

// Budget returns one that has its whole burst.
func (g *Gauge) Budget(rate Rate) Budget { return Budget{gauge: g, rate: rate} }

func (b *Budget) usedBy(now time.Time) float64 {
	return max(b.used-float64(max(now.Sub(b.at), 0))/float64(b.Interval(now)), 0)
}

// Interval returns the time between two probes.
func (b *Budget) Interval(now time.Time) time.Duration {
	timeouts := b.rate.Calm
	if b.gauge.Loaded(now) {
		timeouts = b.rate.Loaded
	}
	return time.Duration(timeouts * float64(b.gauge.Timeout(now)))
}

// Refill gives back the whole burst.
func (b *Budget) Refill() { b.used = 0 }

// Allows reports whether there is a token for a retry.
func (b *Budget) Allows(now time.Time) bool {
	if !b.earns(now) {
		return b.usedBy(now) == 0 // or every node would spend its burst as the load begins
	}
	return b.earned > 0 || b.usedBy(now) <= float64(b.rate.Burst-1)
}

// Take spends the tokens for work of some price, which is 1 for a plain retry, and reports whether there were any.
// Dear work may leave the budget in debt, or cheap work would keep it out for good.
func (b *Budget) Take(now time.Time, price int) bool {
	if !b.Allows(now) {
		return false
	}
	b.Earn(now, 0)
	paid := min(price, b.earned)
	b.earned, b.used, b.at = b.earned-paid, b.usedBy(now)+float64(price-paid), now
	return true
}

// Earn follows a retry that was needed and has succeeded.
func (b *Budget) Earn(now time.Time, tokens int) {
	if !b.earns(now) {
		b.earned = 0
	} else {
		b.earned = min(b.earned+tokens, mostEarned)
	}
}

func (b *Budget) earns(now time.Time) bool { return b.rate.Owner || !b.loaded(now) }

func (b *Budget) loaded(now time.Time) bool {
	if b.rate.Promised {
		return b.gauge.Lagging(now)
	}
	return b.gauge.Loaded(now)
}
