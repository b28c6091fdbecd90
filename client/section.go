package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/api"
	"github.com/lanternet/lanternet/internal/wire"
)

const (
	// near is a round trip short enough to stop looking for a shorter one.
	near = 25 * time.Millisecond
	// A survey pings waveSize members at a time, and gives each wave time to connect and answer if near.
	waveSize = 5
	waveTime = 3 * near
	pingTime = 3 * time.Second
	// A stranger is pinged twice, since the first ping also pays for the connection.
	firstPings = 2
	// surveyTime is how long a first message waits for any member to answer.
	surveyTime = time.Second
	// hedgeTime is how long one node has to prove the section before the next is asked too.
	hedgeTime = 400 * time.Millisecond
	// refreshGap spaces the refreshes that faults set off.
	refreshGap = 500 * time.Millisecond
)

// errNoMember says that every member is ruled out.
var errNoMember = errors.New("no member of the section is left to try")

// section knows the members of the client's own section, and which serve well.
type section struct {
	c         *Client
	seeds     []*member
	refreshes singleflight.Group
	queue     queue

	mu        sync.Mutex
	key       chain.Trusted // whose census this is; zero until one is known
	members   []*member     // those with an API, in seat order
	accepting estimate
	surveying bool
	pings     int
	measured  signal
	refreshed time.Time
	nextLook  time.Time // for the hub
}

func openSection(c *Client) (*section, error) {
	s := &section{c: c}
	for _, url := range c.config.Nodes {
		s.seeds = append(s.seeds, newMember(c.config.Transport, chain.Contact{API: url}))
	}
	for _, i := range rand.Perm(len(c.network.Anchors)) {
		if anchor := c.network.Anchors[i]; anchor.API != "" {
			s.seeds = append(s.seeds, newMember(c.config.Transport, anchor))
		}
	}
	for _, census := range c.config.Censuses {
		s.adopt(census)
	}
	return s, c.store.load(tableCensus, func(_, value []byte) error {
		var census chain.Census
		err := wire.Decode(value, &census)
		s.adopt(&census)
		return err
	})
}

// adopt takes a census if it is that of the newest trusted key of the client's section.
func (s *section) adopt(census *chain.Census) {
	head := s.c.trust.head()
	if census == nil || !slices.Equal(census.Roster(), head.Roster) || census.Hash(s.c.network) != head.Census {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.key.Key != nil && s.key.Generation >= head.Generation {
		return
	}
	var members []*member
	for _, node := range census.Members {
		contact := node.Contact
		if i := slices.IndexFunc(s.members, func(m *member) bool { return m.Contact == contact }); i >= 0 {
			members = append(members, s.members[i])
		} else if contact.API != "" {
			members = append(members, newMember(s.c.config.Transport, contact))
		}
	}
	s.key, s.members = head, members
	s.c.store.add(write{[]byte{tableCensus}, wire.Encode(census)})
}

// current reports whether the census is that of the newest trusted key.
func (s *section) current() bool {
	head := s.c.trust.head()
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.key.Ref == head.Ref
}

// witnesses is the least number of members that includes an honest one.
func (s *section) witnesses() int { return s.c.trust.head().Roster.Witnesses() }

func (s *section) has(m *member) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Contains(s.members, m)
}

// others returns up to n members but m, at random, and none that is known to lie.
func (s *section) others(m *member, n int) []*member {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	others := slices.DeleteFunc(slices.Clone(s.members), func(other *member) bool {
		return other == m || (other.bench == benchLiar && other.benched(now))
	})
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return others[:min(n, len(others))]
}

// alternatives returns the best members that are not ruled out, in order.
func (s *section) alternatives(ruledOut func(*member) bool) []*member {
	s.mu.Lock()
	defer s.mu.Unlock()
	ranked := slices.DeleteFunc(byRank(s.members), ruledOut)
	return ranked[:min(doubtsAsked, len(ranked))]
}

func byRank(members []*member) []*member {
	now := time.Now()
	return slices.SortedStableFunc(slices.Values(members), func(a, b *member) int { return cmp.Compare(a.rank(now), b.rank(now)) })
}

// timed notes a round trip to a member.
func (s *section) timed(m *member, took time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	m.roundTrip = min(m.roundTrip, took)
}

// refresh learns the section's newest key and its census, from whichever node proves them first.
func (s *section) refresh(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return fmt.Errorf("%w: %w", ErrUnreachable, context.Cause(ctx))
	case result := <-s.refreshes.DoChan("", s.race):
		return result.Err
	}
}

// refreshSoon refreshes in the background, unless that was done just now.
func (s *section) refreshSoon() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if now := time.Now(); now.Sub(s.refreshed) > refreshGap {
		s.refreshed = now
		s.refreshes.DoChan("", s.race)
	}
}

func (s *section) race() (any, error) {
	ctx, cancel := context.WithCancel(s.c.ctx)
	defer cancel()
	waiting := s.sources()
	results := make(chan error, len(waiting))
	failure := errors.New("the network file names no API")
	for asked := 0; asked > 0 || len(waiting) > 0; {
		var hedge <-chan time.Time
		if len(waiting) > 0 {
			go func(m *member) { results <- s.learnFrom(ctx, m) }(waiting[0])
			waiting, asked, hedge = waiting[1:], asked+1, time.After(hedgeTime)
		}
		select {
		case failure = <-results:
			if asked--; failure == nil {
				return nil, nil
			}
		case <-hedge:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
	return nil, mention(ErrUnreachable, failure)
}

// sources lists whom to ask: the best members, then the seeds in case all members have gone, then the rest.
func (s *section) sources() []*member {
	s.mu.Lock()
	defer s.mu.Unlock()
	ranked := byRank(s.members)
	best := min(len(ranked), 3)
	return slices.Concat(ranked[:best], byRank(s.seeds), ranked[best:])
}

func (s *section) learnFrom(ctx context.Context, m *member) error {
	err := s.c.trust.fetch(ctx, m, s.c.trust.home, new(cost))
	if err == nil && !s.current() {
		return fmt.Errorf("%s: it gave no census of the newest key", m.API)
	}
	if err != nil && ctx.Err() == nil {
		s.bench(m, err)
		return fmt.Errorf("%s: %w", m.API, err)
	}
	return err
}

// pick returns the best member that is not ruled out. It waits only if nobody has answered yet.
func (s *section) pick(ctx context.Context, ruledOut func(*member) bool) (*member, error) {
	s.mu.Lock()
	usable := s.key.Key != nil && s.key.Live(s.c.network, time.Now())
	s.mu.Unlock()
	if !usable {
		if err := s.refresh(ctx); err != nil {
			return nil, err
		}
	} else if !s.current() {
		s.refreshSoon()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.survey()
	for impatient := time.Now().Add(surveyTime); ; {
		best := s.best(ruledOut)
		if best == nil {
			return nil, errNoMember
		}
		answered := slices.ContainsFunc(s.members, func(m *member) bool { return m.roundTrip != unmeasured })
		if answered || (!s.surveying && s.pings == 0) || time.Now().After(impatient) {
			return best, nil
		}
		measured := s.measured.next()
		s.mu.Unlock()
		err := s.c.await(ctx, measured)
		s.mu.Lock()
		if err != nil {
			return nil, err
		}
	}
}

// pickHub is pick for a sender.
func (s *section) pickHub(ctx context.Context, ruledOut func(*member) bool) (*member, error) {
	nearest, err := s.pick(ctx, ruledOut)
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.hub(nearest, ruledOut), nil
}

func (s *section) best(ruledOut func(*member) bool) (best *member) {
	now := time.Now()
	for _, m := range s.members {
		if (ruledOut == nil || !ruledOut(m)) && (best == nil || m.rank(now) < best.rank(now)) {
			best = m
		}
	}
	return best
}

// nextWave returns some members to ping, or none if a near one is known.
func (s *section) nextWave() (wave []*member) {
	if best := s.best(nil); best == nil || best.rank(time.Now()) <= near {
		return nil
	}
	for _, m := range s.members {
		if !m.probed && len(wave) < waveSize {
			wave = append(wave, m)
		}
	}
	return wave
}

// survey looks for a near member in the background. The caller holds the lock.
func (s *section) survey() {
	if s.surveying {
		return
	}
	wave := s.nextWave()
	if len(wave) == 0 || s.c.ctx.Err() != nil {
		s.measured.broadcast()
		return
	}
	for _, m := range wave {
		s.probe(m, firstPings)
	}
	s.surveying = true
	time.AfterFunc(waveTime, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.surveying = false
		s.survey()
	})
}

// probe pings a member so many times, in the background. The caller holds the lock.
func (s *section) probe(m *member, pings int) {
	m.probed = true
	s.pings++
	go s.measure(m, pings)
}

func (s *section) measure(m *member, pings int) {
	ctx, cancel := context.WithTimeout(s.c.ctx, pingTime)
	defer cancel()
	remote := api.NewRemote(s.c.config.Transport, m.API) // not m's own, which would be kept
	for i := range pings {
		start := time.Now()
		pace, err := remote.Ping(ctx)
		s.mu.Lock()
		if now := time.Now(); err == nil {
			m.roundTrip, m.pace = min(m.roundTrip, now.Sub(start)), pace
		} else {
			m.fault(now, err)
		}
		if i == 0 {
			s.pings--
		}
		s.measured.broadcast()
		s.mu.Unlock()
		if err != nil {
			return
		}
	}
}

// upkeep refreshes the census, and lets some members be measured again in case a busy moment made them seem far.
func (s *section) upkeep() {
	s.mu.Lock()
	inUse := slices.ContainsFunc(s.members, func(m *member) bool { return m.probed })
	if inUse {
		for range waveSize / 2 {
			s.members[rand.N(len(s.members))].probed = false
		}
		s.survey()
	}
	s.mu.Unlock()
	if inUse {
		s.refreshSoon()
	}
}

func (s *section) bench(m *member, err error) {
	s.c.log.Debug("passing over a node", "node", m.API, "reason", err)
	s.mu.Lock()
	defer s.mu.Unlock()
	m.fault(time.Now(), err)
}

// fault benches a member, and looks whether the section has changed, which would explain it.
func (s *section) fault(m *member, err error) {
	if s.c.ctx.Err() == nil {
		s.bench(m, err)
		s.refreshSoon()
	}
}

// served notes how long a member took to have a message accepted.
func (s *section) served(m *member, took time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.accepting.add(took)
	now, benched := time.Now(), 0
	m.heard = now
	m.excuse(benchFailed) // it was slow at worst
	if took < s.accepting.overdue() && now.Sub(m.faulted) > took {
		m.strikes = 0
	}
	for _, other := range s.members {
		if other.benched(now) {
			benched++
		}
	}
	// If most have failed and yet a quorum now signs, the fault was the section's or the client's own.
	if 2*benched > len(s.members) {
		for _, other := range s.members {
			other.excuse(0)
			other.strikes = 0
		}
	}
}

// hear notes that a member is not frozen, which spares other streams their pings.
func (s *section) hear(m *member) {
	s.mu.Lock()
	defer s.mu.Unlock()
	m.heard = time.Now()
}

func (s *section) heardFrom(m *member) time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	return m.heard
}

func (s *section) overdue() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.accepting.overdue()
}

func (s *section) patience(failures int) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.accepting.patience(failures)
}

// retry tries one member after another until one succeeds, or ctx or the client ends.
func (s *section) retry(ctx context.Context, try func(*member) error) error {
	for failures := 1; ; failures++ {
		m, err := s.pick(ctx, nil)
		if err == nil {
			if err = try(m); err == nil {
				return nil
			}
			if ctx.Err() == nil {
				s.fault(m, err)
			}
		}
		if !sleep(ctx, backoff(failures)) || s.c.ctx.Err() != nil {
			return mention(cmp.Or(context.Cause(ctx), context.Cause(s.c.ctx)), err)
		}
	}
}
