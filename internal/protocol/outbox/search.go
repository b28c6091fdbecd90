package outbox

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/trust"
)

// An offer goes straight to a member of its destination, so the source must first search for the members.
//
// A search belongs to a destination, however much mail waits for it. Only the coordinator's goes on through silence.
// Another member asks once in its turn, by the leaders, and then once more round them. So an outage costs each turn
// a narrow packet and one of width three for each dark section, and about one of the widest in all. Its end wakes no crowd.

const (
	// A destination's members are asked for again once a delivery has been stuck for staleAfter timeouts.
	staleAfter = 4
	// A search that goes on through silence is begun only this often.
	relocateEvery = 15 * time.Second
	// A hop costs the square of its width. So maxGuarded guarded questions cost about as much as one of the widest.
	maxGuarded = 4
	// A question that has been put off is owed while its census counts as new, and for a lap more.
	owedTimeouts = 35
)

// search is that for one destination.
type search struct {
	waiting []*pendingDelivery // to be offered when the members are found
	// When the node last asked at all, asked with guarded packets, and began a persistent search.
	asked, widened, persisted time.Time
	// When it last sent an offer by the relays, and when one of those was last answered.
	relayed, requested time.Time
	// The question for a later census that has been put off, and since when: see partners.go.
	owed  trust.Effort
	since time.Time
}

func (dp *dispatcher) searchFor(section address.Prefix) *search {
	s, ok := dp.searches[section]
	if !ok {
		s = new(search)
		dp.searches[section] = s
	}
	return s
}

func (dp *dispatcher) shed() {
	maps.DeleteFunc(dp.searches, func(_ address.Prefix, s *search) bool {
		s.waiting = slices.DeleteFunc(s.waiting, func(d *pendingDelivery) bool { return !dp.pending.alive(d) })
		owing := s.owed != trust.Narrow && dp.Env.Now.Sub(s.since) < owedTimeouts*dp.Env.Timeout()
		return len(s.waiting) == 0 && dp.Env.Now.Sub(s.asked) > relocateEvery && !owing
	})
}

// offerUnlisted sends an offer whose destination's members are not known. One offer in a timeout goes by the relays
// as a probe. The rest are withheld until that is answered, or the members are found.
func (dp *dispatcher) offerUnlisted(at *attempt) {
	d, now := at.delivery, dp.Env.Now
	s := dp.searchFor(dp.destination(d))
	probing := now.Sub(s.relayed) < dp.Env.Timeout() && now.Sub(s.requested) >= dp.Env.Timeout()
	// In a turn a probe gains only the time that the leader takes to give the census, and costs several handshakes.
	at.withheld = probing || d.offered && dp.Env.Gauge.Strained(now)
	if !at.withheld {
		dp.relayOffer(s, at)
	}
	if d.state == standby {
		dp.search(d, trust.Narrow)
	} else {
		dp.search(d, trust.Persistent)
	}
}

// relayOffer sends an offer by the relays. It takes any lane, or a hot leader would have to dial all who make one.
func (dp *dispatcher) relayOffer(s *search, at *attempt) {
	s.relayed, at.withheld = dp.Env.Now, false
	dp.Relay.Post(at.delivery.stream.Recipient, dp.attempts.label(at), dp.lanes.draw())
}

// probeAnswered follows the answer to an offer that went by the relays. Those that were withheld take the same way.
func (dp *dispatcher) probeAnswered(probe *attempt) {
	s := dp.searchFor(dp.destination(probe.delivery))
	s.requested = dp.Env.Now
	for _, d := range s.waiting {
		if n := len(d.attempts); n > 0 && d.attempts[n-1].withheld {
			dp.relayOffer(s, d.attempts[n-1])
		}
	}
}

// searchAgain asks for the members anew if a delivery may be stuck because they have changed since they were listed.
func (dp *dispatcher) searchAgain(d *pendingDelivery, listed time.Time) {
	now := dp.Env.Now
	if !dp.stuck(d) || now.Sub(listed) <= relocateEvery {
		return
	}
	running := now.Sub(dp.searchFor(dp.destination(d)).persisted) <= relocateEvery
	switch {
	case d.state == standby:
		dp.search(d, trust.Narrow)
	case running || dp.again.Take(now, 1):
		dp.search(d, trust.Persistent)
	}
}

// search has a delivery wait for its destination's members, and asks for them unless it just has with that effort.
func (dp *dispatcher) search(d *pendingDelivery, effort trust.Effort) {
	s, now := dp.searchFor(dp.destination(d)), dp.Env.Now
	if !slices.Contains(s.waiting, d) {
		s.waiting = append(s.waiting, d)
	}
	if d.offered && dp.mayWiden {
		dp.mayWiden = false
		dp.Env.Set(&dp.widening, dp.Env.Timeout(), dp.widenSearches)
	}
	if effort == trust.Persistent && dp.behindCut(d) {
		effort = trust.Narrow
	}
	switch effort {
	case trust.Narrow:
		if now.Sub(s.asked) < staleAfter*dp.Env.Timeout() && !d.offered || s.asked.Equal(now) {
			return
		}
	case trust.Persistent:
		if now.Sub(s.persisted) <= relocateEvery {
			return
		}
		s.persisted = now
	case trust.Guarded, trust.Widest:
		if effort == trust.Widest && !s.widened.IsZero() && d.kept {
			effort = trust.Repeated // Busy relays may have passed the last one only to liars.
		}
		s.widened = now
	}
	s.asked = now
	known, _ := dp.Trust.Members(d.stream.Recipient)
	wanted := func() bool { return !dp.endIfNeedless(s) }
	hint := trust.Nobody
	if d.state == standby && len(known) == 0 && effort == trust.Narrow {
		hint = dp.Leaders.Leader().Key // which has searched already, unless it is at fault
	}
	dp.Trust.LocateWith(d.stream.Recipient, effort, hint, wanted, func() { dp.found(s, len(known) > 0) })
}

// endIfNeedless ends a search that no delivery needs, so that the next may begin at once. It reports whether it did.
func (dp *dispatcher) endIfNeedless(s *search) bool {
	if slices.ContainsFunc(s.waiting, dp.needsSearch) {
		return false
	}
	s.persisted = time.Time{}
	return true
}

// needsSearch reports whether a delivery still lacks a way to its destination.
func (dp *dispatcher) needsSearch(d *pendingDelivery) bool {
	if !dp.pending.alive(d) || dp.behindCut(d) || d.taken() {
		return false
	}
	known, listed := dp.Trust.Members(d.stream.Recipient)
	return len(known) == 0 || dp.stuck(d) && dp.Env.Now.Sub(listed) > relocateEvery
}

// behindCut reports whether this node holds fresh proof that a delivery's route is cut, so no wide question would help.
// The search goes on in a turn that had no excuse, and where only its detour by the other neighbours is left.
func (dp *dispatcher) behindCut(d *pendingDelivery) bool {
	to := d.stream.Recipient
	proved := dp.prober.Dark(to) || dp.auditor.Excused(to)
	return proved && !d.offered && dp.Relay.Sideways(to) == nil
}

// stuck reports whether a delivery has gone for so long without a receipt that the listed members may be wrong.
func (dp *dispatcher) stuck(d *pendingDelivery) bool {
	limit := staleAfter * dp.Env.Timeout()
	if _, requested := d.requester(0); requested || dp.Env.Lagging() {
		limit = longestLate
	}
	return dp.Env.Now.Sub(d.since) > limit
}

// found offers what has waited for a search. The way is open, so the node's other searches may be widened too.
func (dp *dispatcher) found(s *search, relocated bool) {
	waiting, widened := s.waiting, !s.widened.IsZero()
	*s = search{}
	if relocated && len(waiting) > 0 {
		dp.again.Earn(dp.Env.Now, 2)
	}
	dp.offerAll(waiting)
	if len(waiting) > 0 {
		effort := trust.Wide // The neighbour of a dark section answers for it too, so a first census gets the cheapest.
		if relocated {
			effort = trust.Widest
		}
		dp.Env.Set(new(env.Timer), 2*dp.Env.Timeout(), func() { dp.confirm(waiting, effort) })
	}
	if widened {
		dp.Env.Set(&dp.widening, dp.Env.Timeout(), dp.guardSearches)
	}
}

func (dp *dispatcher) offerAll(waiting []*pendingDelivery) {
	for _, d := range waiting {
		due := d.state != standby || d.offered || len(d.sends) > 0 // or it waits from an earlier turn
		if due && dp.pending.alive(d) && d.held > 0 {
			dp.offer(d, nil)
		}
	}
}

// confirm asks round the relays' leaders if the members that were found have given no receipt, since any relay can give
// the census of a past key. It puts that off if they have taken all the offers.
func (dp *dispatcher) confirm(offered []*pendingDelivery, effort trust.Effort) {
	offered = slices.DeleteFunc(offered, func(d *pendingDelivery) bool { return !dp.pending.alive(d) || d.held == 0 })
	i := slices.IndexFunc(offered, func(d *pendingDelivery) bool { return !dp.behindCut(d) && !d.taken() })
	if i < 0 {
		for _, d := range offered {
			if s := dp.searchFor(dp.destination(d)); d.taken() {
				s.owed, s.since = effort, dp.Env.Now
				dp.partners.rely(d)
			}
		}
		return
	}
	if dp.Env.Lagging() {
		return
	}
	recipient, section := offered[i].stream.Recipient, dp.destination(offered[i])
	dp.Relay.Allow(recipient, int(effort))
	dp.Trust.Confirm(recipient, effort, func() {
		dp.offerAll(dp.pending.inOrder(func(d *pendingDelivery) bool {
			return slices.Contains(offered, d) || d.facing != nil && d.offered && section.Contains(d.stream.Recipient)
		}))
	})
}

// searchesFor returns those for a delivery's destination. Some may be from before a split or a merge was known.
func (dp *dispatcher) searchesFor(d *pendingDelivery) (searches []*search) {
	for length := range chain.MaxDepth + 1 {
		if s, ok := dp.searches[d.stream.Recipient.Prefix(length)]; ok {
			searches = append(searches, s)
		}
	}
	return searches
}

func (dp *dispatcher) putsOff(d *pendingDelivery) bool {
	return slices.ContainsFunc(dp.searchesFor(d), func(s *search) bool {
		return s.owed != trust.Narrow || slices.Contains(s.waiting, d)
	})
}

// widen asks the wide question for a delivery's destination, if that has been put off. Another search may have
// brought a later census meanwhile.
func (dp *dispatcher) widen(d *pendingDelivery) {
	if d.offered && dp.Trust.ListedKey(d.stream.Recipient) != d.facing.key {
		dp.offer(d, nil)
	}
	for _, s := range dp.searchesFor(d) {
		if owed := s.owed; owed != trust.Narrow {
			s.owed = trust.Narrow
			dp.confirm([]*pendingDelivery{d}, owed)
		}
		if slices.Contains(s.waiting, d) && (d.kept || d.facing.answered()) && !dp.widening.Running() {
			dp.Env.Set(&dp.widening, 0, dp.widenSearches)
		}
	}
}

// widenSearches asks again for the destinations of this member's turn. One that lies behind a hostile leader looks just
// like a dark one, so each that has accepted mail is asked for. A lone search is wide enough to pass any hostile third.
func (dp *dispatcher) widenSearches() {
	deliveries, sought := dp.unwidened()
	for i, d := range deliveries {
		effort := trust.Wide
		switch {
		case i > 0 && !d.kept:
			return
		case sought == 1:
			effort = trust.Widest
		case i == 0 || sought <= maxGuarded:
			effort = trust.Guarded
		}
		if d.kept {
			dp.Relay.Allow(d.stream.Recipient, int(effort))
		}
		dp.search(d, effort)
	}
}

// guardSearches asks for all the destinations of this member's turn with guarded packets, as far as the budget goes.
func (dp *dispatcher) guardSearches() {
	deliveries, sought := dp.unwidened()
	for _, d := range deliveries {
		if sought == 1 {
			dp.search(d, trust.Widest)
		} else {
			dp.search(d, trust.Guarded)
		}
	}
}

// unwidened returns a delivery of this member's turn for each search that has not just had a guarded question, and how
// many searches the turn has in all. Accepted mail comes first, and then the destination that has gone longest without.
func (dp *dispatcher) unwidened() (deliveries []*pendingDelivery, sought int) {
	last := map[*pendingDelivery]time.Time{}
	for _, section := range slices.SortedFunc(maps.Keys(dp.searches), address.Prefix.Compare) {
		s := dp.searches[section]
		if d := dp.neediest(s); d != nil {
			deliveries, last[d] = append(deliveries, d), s.widened
		}
	}
	sought = len(deliveries)
	deliveries = slices.DeleteFunc(deliveries, func(d *pendingDelivery) bool {
		return dp.Env.Now.Sub(last[d]) < staleAfter*dp.Env.Timeout()
	})
	dp.Env.Rand.Shuffle(len(deliveries), func(i, j int) { deliveries[i], deliveries[j] = deliveries[j], deliveries[i] })
	slices.SortStableFunc(deliveries, func(a, b *pendingDelivery) int {
		switch {
		case a.kept == b.kept:
			return last[a].Compare(last[b])
		case a.kept:
			return -1
		}
		return 1
	})
	return deliveries, sought
}

// neediest returns a delivery of this member's turn that waits for a search, an accepted one if there is any, or nil.
func (dp *dispatcher) neediest(s *search) (found *pendingDelivery) {
	for _, d := range s.waiting {
		if needy := d.offered && !d.taken(); dp.pending.alive(d) && needy && (found == nil || d.kept) {
			found = d
		}
	}
	return found
}
