package clientcore

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/timer"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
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
	// upkeepEvery is well within the time for which either end keeps an idle connection.
	upkeepEvery = 45 * time.Second
	// While audits confirm the key, only one upkeep in readersCheck asks for it. That still brings moves and revisions.
	readersCheck = 16
)

// errNoMember says that every member is ruled out.
var errNoMember = errors.New("no member of the section is left to try")

// section knows the members of the client's own section, and which serve well.
type section struct {
	m         *Machine
	seeds     []*member
	anchors   []*member
	key       chain.Trusted // whose census this is; zero until one is known
	census    *chain.Census
	members   []*member // those with an API, in seat order
	moves     chain.Moves
	accepting estimate
	lot       uint64 // orders the members for scattered; zero until it is drawn

	busyPeriod time.Time // of the latest word that the section is busy
	busyUntil  time.Time
	probed     time.Time // when a stream last asked again for what an honest member should have
	watched    time.Time // when a member that holds a call was last pinged
	pinging    estimate  // how long such pings take

	race      *race // nil unless a refresh is under way
	refreshed time.Time
	consulted time.Time // when an anchor was last asked for a second opinion
	looked    time.Time // when the sibling was last asked

	wave       timer.Timer // runs during a survey
	pings      int         // first pings that are unanswered
	unready    []waiter    // for a first answer
	surveyEnds time.Time   // when those go on without one
	upkeep     timer.Timer
	idle       uint // upkeeps since the client last called to send
	// audited is the key that a reading has last been served under, since the last upkeep. A reader's audits bring
	// that from one member after another, and its subscription keeps a connection warm.
	audited chain.Ref
}

func (s *section) open(m *Machine, config *Config) error {
	s.m = m
	for _, url := range config.Seeds {
		s.seeds = append(s.seeds, newMember(chain.Contact{API: url}))
	}
	s.meetAnchors()
	for _, census := range config.Censuses {
		s.adopt(census, nil)
	}
	var moves chain.Moves
	for r := range inTable(config.Saved, tableMoves) {
		if err := wire.Decode(r.Value, &moves); err != nil {
			return err
		}
	}
	for r := range inTable(config.Saved, tableCensus) {
		var census chain.Census
		if err := wire.Decode(r.Value, &census); err != nil {
			return err
		}
		if key, ok := s.keyOf(&census); ok && (s.key.Key == nil || s.key.Ref == key.Ref) {
			s.adoptUnder(key, &census, moves)
		}
	}
	return nil
}

// keyOf returns the section's newest key that has a census. A receipt brings later keys without theirs, so the saved
// census may be an ancestor's. Its members are then the only way to the section but for the anchors.
func (s *section) keyOf(census *chain.Census) (chain.Trusted, bool) {
	t, hash := &s.m.trust, census.Hash(s.m.network)
	key := t.head()
	for key.Census != hash {
		parents, _ := t.verifier.Parents(key.Key)
		i := slices.IndexFunc(parents, func(parent chain.Trusted) bool { return parent.Prefix.Contains(t.home) })
		if i < 0 {
			return chain.Trusted{}, false
		}
		key = parents[i]
	}
	return key, true
}

// meetAnchors takes the anchors of the latest revision, in a random order.
func (s *section) meetAnchors() {
	anchors := s.m.trust.verifier.Network().Latest().Contacts()
	s.anchors = nil
	for _, i := range s.m.rand.Perm(len(anchors)) {
		if anchors[i].API != "" {
			s.anchors = append(s.anchors, newMember(anchors[i]))
		}
	}
}

// adopt takes a census if it is that of the newest trusted key of the client's section, and the moves that came with it.
func (s *section) adopt(census *chain.Census, moves chain.Moves) {
	s.adoptUnder(s.m.trust.head(), census, moves)
}

// censusIn returns the census of a page's key. A node leaves out the one that the client has said it holds.
func (s *section) censusIn(page *call.Proved) *chain.Census {
	if page.Census == nil && page.Key == s.key.Ref {
		return s.census
	}
	return page.Census
}

// adoptUnder is adopt for any trusted key of the section.
func (s *section) adoptUnder(key chain.Trusted, census *chain.Census, moves chain.Moves) {
	news := s.key.Key == nil || s.key.Ref != key.Ref // a key that replaces a rival may have a lower generation
	if census == nil || !news && len(moves)+len(s.moves) == 0 {
		return
	}
	if !slices.Equal(census.Roster(), key.Roster) || census.Hash(s.m.network) != key.Census {
		return
	}
	// A move stands against a node that does not repeat it only while its member answers, since it may have been a replay.
	standing := slices.DeleteFunc(slices.Clone(s.moves), func(move chain.Move) bool {
		m := s.member(move.Listed.Key)
		return m == nil || m.demoted(s.m.now)
	})
	if moves = standing.Merge(s.m.network, census.Members, moves); !slices.Equal(moves, s.moves) {
		s.moves = moves
		s.m.save(s.m.home, []byte{tableMoves}, wire.Encode(&moves))
	}
	var members []*member
	for _, node := range moves.Apply(census.Members) {
		if m := cmp.Or(s.member(node.Key), newMember(node.Contact)); node.API != "" {
			m.follow(node.Contact)
			members = append(members, m)
		}
	}
	s.key, s.census, s.members = key, census, members
	if news {
		s.m.save(s.m.home, []byte{tableCensus}, wire.Encode(census))
	}
}

func (s *section) member(key quorum.PublicKey) *member {
	if i := slices.IndexFunc(s.members, func(m *member) bool { return m.Key == key }); i >= 0 {
		return s.members[i]
	}
	return nil
}

// current reports whether the census is that of the newest trusted key.
func (s *section) current() bool { return s.key.Ref == s.m.trust.head().Ref }

// witnesses is the least number of members that includes an honest one.
func (s *section) witnesses() int { return s.m.trust.head().Roster.Witnesses() }

func (s *section) has(m *member) bool { return slices.Contains(s.members, m) }

func (s *section) byRank(members []*member) []*member {
	now := s.m.now
	return slices.SortedStableFunc(slices.Values(members), func(a, b *member) int { return cmp.Compare(a.rank(now), b.rank(now)) })
}

// best returns the best member that is not ruled out, if there is one.
func (s *section) best(ruledOut func(*member) bool) (best *member) {
	now := s.m.now
	for _, m := range s.members {
		if ruledOut != nil && ruledOut(m) {
			continue
		}
		if best == nil || m.rank(now) < best.rank(now) {
			best = m
		}
	}
	return best
}

// scattered is best in an order of this client's own, with the demoted last. If all who wait called the same
// third of the members, they would starve just enough of those to leave the section without a quorum.
func (s *section) scattered(ruledOut func(*member) bool) *member {
	if s.lot == 0 {
		s.lot = s.m.rand.Uint64() | 1
	}
	var drawn *member
	lot := func(m *member) uint64 { return (binary.BigEndian.Uint64(m.Key[:]) | 1) * s.lot }
	for _, m := range s.members {
		if !ruledOut(m) && !m.demoted(s.m.now) && (drawn == nil || lot(m) < lot(drawn)) {
			drawn = m
		}
	}
	return cmp.Or(drawn, s.best(ruledOut))
}

// whenReady goes on once best can be asked: the census is of a live key, and some member has answered or none will.
func (s *section) whenReady(sc *scope, then func(error)) {
	measure := func(err error) {
		if err != nil {
			then(err)
			return
		}
		s.awaitSurvey(sc, then)
	}
	if !s.known() {
		s.refresh(sc, measure)
		return
	}
	if !s.current() {
		s.refreshUnless(refreshGap)
	}
	measure(nil)
}

// known reports whether the census is that of a live key.
func (s *section) known() bool { return s.key.Key != nil && s.m.trust.live(s.key) }

// awaitSurvey goes on once some member has answered, or none will.
func (s *section) awaitSurvey(sc *scope, then func(error)) {
	if len(s.unready) == 0 {
		s.surveyEnds = s.m.now.Add(surveyTime)
	}
	s.unready = append(s.unready, waiter{scope: sc, then: then})
	s.survey()
}

// measured lets those who wait for a first answer go on, if they should.
func (s *section) measured() {
	answered := slices.ContainsFunc(s.members, func(m *member) bool { return m.roundTrip != unmeasured })
	exhausted := !s.wave.Running() && s.pings == 0
	if answered || exhausted || s.m.now.After(s.surveyEnds) {
		s.m.release(s.unready, nil)
		s.unready = nil
	}
}

// pick goes on with the best member that is not ruled out.
func (s *section) pick(sc *scope, ruledOut func(*member) bool, then func(*member, error)) {
	s.whenReady(sc, func(err error) {
		best := s.best(ruledOut)
		if err == nil && best == nil {
			err = errNoMember
		}
		then(best, err)
	})
}

// nextWave returns some members to ping, or none if a near one is known.
func (s *section) nextWave() (wave []*member) {
	if best := s.best(nil); best == nil || best.rank(s.m.now) <= near {
		return nil
	}
	for _, m := range s.members {
		if !m.probed && len(wave) < waveSize {
			wave = append(wave, m)
		}
	}
	return wave
}

// survey looks for a near member in the background.
func (s *section) survey() {
	if !s.wave.Running() {
		for _, m := range s.nextWave() {
			s.probe(m, firstPings)
			s.m.set(&s.wave, nil, waveTime, s.survey)
		}
	}
	if !s.upkeep.Running() { // the first comes at almost any time, or clients that start together would go on in waves
		s.m.set(&s.upkeep, nil, upkeepEvery-s.m.upTo(upkeepEvery*3/4), s.keepUp)
	}
	s.measured()
}

// probe pings a member so many times, in the background.
func (s *section) probe(m *member, pings int) {
	m.probed = true
	s.pings++
	s.ping(m, pings, true)
}

func (s *section) ping(m *member, times int, first bool) {
	start := s.m.now
	ask(s.m, nil, m, call.Ping{}, pingTime, func(_ call.Pong, err error) {
		if err != nil {
			m.fault(s.m.now, err)
		} else {
			m.roundTrip = min(m.roundTrip, s.m.now.Sub(start))
		}
		if err == nil && times > 1 {
			s.ping(m, times-1, false)
		}
		if first {
			s.pings--
		}
		s.measured()
	})
}

// keepUp keeps the connection warm and the section's key fresh, so that a send waits for neither.
// One small call does both. An idle client makes any others ever more rarely.
func (s *section) keepUp() {
	s.m.set(&s.upkeep, nil, s.m.jitter(upkeepEvery), s.keepUp)
	if s.busy() {
		return
	}
	s.idle++
	if bits.OnesCount(s.idle) == 1 {
		s.measureAgain()
	}
	s.survey()
	if s.audited == s.m.trust.head().Ref && s.current() && s.idle%readersCheck != 0 {
		s.secondOpinion()
	} else {
		s.checkKey()
	}
	s.audited = chain.Ref{}
	if s.m.now.Sub(s.m.trust.pruned) > s.m.network.Params.Lifetime {
		s.m.trust.prune()
	}
}

// measureAgain lets the survey ping some members again, in case a busy moment made them seem far.
func (s *section) measureAgain() {
	for range min(waveSize/2, len(s.members)) {
		m := s.members[s.m.rand.IntN(len(s.members))]
		m.probed = m.probed && s.stalled()
	}
}

func (s *section) demote(m *member, err error) {
	s.m.log.Debug("passing over a node", "node", m.API, "reason", err)
	m.fault(s.m.now, err)
}

// fault demotes a member, and looks whether the section has changed, which would explain it.
func (s *section) fault(m *member, err error) {
	s.demote(m, err)
	if errors.Is(err, mail.ErrUnavailable) || errors.Is(err, mail.ErrElsewhere) {
		s.refreshUnless(firstWait) // even a section that is left alone, since load explains neither
	}
	s.refreshSoon()
}

// served notes how long a member took to have a message accepted.
func (s *section) served(m *member, took time.Duration) {
	s.accepting.add(took)
	now, demoted := s.m.now, 0
	m.excuse(demotionFailed) // it was slow at worst
	if took < s.accepting.overdue() && now.Sub(m.faulted) > took {
		m.strikes = 0
	}
	for _, other := range s.members {
		if other.demoted(now) {
			demoted++
		}
	}
	// If most have failed and yet a quorum now signs, the fault was the section's or the client's own.
	if 2*demoted > len(s.members) {
		for _, other := range s.members {
			other.excuse(0)
			other.strikes = 0
		}
	}
}

// retry makes an attempt with one member after another until one succeeds. It tells each outcome.
// All have a turn before any has another, or a few near ones that fail slowly could take turns for ever.
func (s *section) retry(sc *scope, attempt func(*member, func(error)), tell func(error)) {
	var try func()
	var tried []*member
	hadTurn := func(m *member) bool { return slices.Contains(tried, m) }
	failures := 0
	settle := func(err error) {
		if err != nil {
			failures++
			s.m.set(new(timer.Timer), sc, s.m.backoff(failures), try)
		}
		tell(err)
	}
	try = func() {
		s.pick(sc, hadTurn, func(m *member, err error) {
			if err != nil {
				tried = nil
				settle(err)
				return
			}
			if tried = append(tried, m); s.best(hadTurn) == nil {
				tried = nil
			}
			attempt(m, func(err error) {
				if err != nil {
					s.fault(m, err)
				}
				settle(err)
			})
		})
	}
	try()
}
