package membership

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/agreement"
	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// maxJudged bounds the proposals whose signatures are remembered as checked.
const maxJudged = 64

// wish returns the kind of link that the section needs now, beyond joins and departures.
func (m *Membership) wish() (chain.Kind, bool) { return m.wishWithout(m.silent()) }

// wishWithout is wish, if just some nodes are to be evicted.
func (m *Membership) wishWithout(silent []quorum.PublicKey) (chain.Kind, bool) {
	t, params := m.term, &m.env.Net.Params
	if step, ready := m.mergeStep(t); ready && t.Allows(step) {
		return step, true
	}
	staying, sides := 0, [2]int{}
	for _, node := range t.Nodes() {
		leaving := slices.ContainsFunc(m.leaves, func(l peer.Leave) bool { return l.Node == node.Key })
		if leaving || slices.Contains(silent, node.Key) {
			continue
		}
		staying++
		if !m.absent(node.Key) {
			sides[node.Address.Prefix(t.Prefix.Len()+1).Bit(t.Prefix.Len())]++
		}
	}
	_, hosting := m.guest()
	bound, _ := m.bound()
	switch {
	case t.Allows(chain.Ask) && !hosting && (staying < params.MinSeats || m.mustAsk()):
		return chain.Ask, true
	case t.Allows(chain.Split) && !bound && min(sides[0], sides[1]) >= params.SplitSeats:
		return chain.Split, true
	}
	return chain.Change, len(t.Roster) < params.MaxSeats && len(t.Census.Reserves) > 0
}

// savedAgreement reads the votes that this node cast under the term's key before a restart.
func (m *Membership) savedAgreement(t *term) *agreement.Agreement {
	stored, _ := m.env.Store.Get(votesKey)
	record, ours := bytes.CutPrefix(stored, t.Ref.ID[:])
	if !ours {
		record = nil
	}
	saved, err := agreement.New(*m.agreementConfig(t), record)
	if err != nil {
		panic(err) // the record is our own, and the store has checksummed it
	}
	return saved
}

func (m *Membership) agreementConfig(t *term) *agreement.Config {
	return &agreement.Config{
		Domain: m.env.Net.Domain, Key: t.Ref.ID, Generation: t.Generation, Roster: t.Roster, Secret: m.env.Secret,
		Valid: func(_ time.Time, value []byte) bool { return m.valid(t, value) },
	}
}

// valid judges a new proposal.
func (m *Membership) valid(t *term, value []byte) bool {
	hash := quorum.Hash(sha256.Sum256(value))
	var p Proposal
	if wire.Decode(value, &p) != nil {
		return false
	}
	sound, judged := t.judged[hash]
	if !judged {
		err := p.authentic(m.env.Net, t.Trusted, t.Census)
		if err == nil {
			_, _, err = p.Outcome(m.env.Net, t.Trusted, t.Census)
		}
		if sound = err == nil; !sound {
			m.env.Reject("proposal", err)
		}
		if len(t.judged) < maxJudged {
			t.judged[hash] = sound
		}
	}
	return sound && m.timely(t, &p) == nil && m.holdsState(t, hash, &p)
}

// timely makes the checks that depend on this node's clock and view. They
// apply to new proposals only, never to one that a quorum has prevoted for.
func (m *Membership) timely(t *term, p *Proposal) error {
	params := &m.env.Net.Params
	if p.Birth.Sub(m.env.Now).Abs() > params.Skew || p.Birth.After(p.latestBirth(t.Trusted)) {
		return errors.New("the birth time is not now")
	}
	// Each member checks the tickets itself, or a hostile third could vouch for invented nodes until they were a quorum.
	for _, join := range slices.Concat(p.Joins, p.Heirs) {
		if err := m.door.Check(t.Birth, &join); err != nil {
			return err
		}
	}
	switch bound, _ := m.bound(); {
	case p.Kind == chain.Accept || p.Kind.Merges():
		return m.fitsSibling(t, p)
	case p.Kind == chain.Split && bound:
		return errors.New("a neighbour is waiting to merge")
	case p.Kind == chain.Ask && !m.mustAsk() && !m.starves(t, p):
		return errors.New("there is no need to merge")
	}
	return nil
}

// starves reports whether the section has too few nodes, not counting the dead or the leaving.
func (m *Membership) starves(t *term, p *Proposal) bool {
	gone := p.gone(t.Roster)
	staying := slices.DeleteFunc(t.Nodes(), func(node chain.Node) bool { return slices.Contains(gone, node.Key) })
	return len(staying) < m.env.Net.Params.MinSeats
}

// allowance is how much longer than usual the agreement waits at each step, for copying and for slow disks.
func (m *Membership) allowance(t *term) time.Duration {
	if !t.stopsMail() || t.fetchesReports() {
		return prepareFor + m.diskWait(t)
	}
	return m.diskWait(t)
}

// loadSlack is what load adds to a timeout while the node is strained, and is otherwise zero.
func (m *Membership) loadSlack() time.Duration {
	if !m.env.Loaded() {
		return 0
	}
	return m.env.Timeout() - load.Timeout(0)
}

// delay is how much longer again each step waits, on full machines. A leader has the most to do,
// so it queues for its CPU far longer than this node does.
//
// No fixed time is enough for every machine, so the delay grows with each round once an honest leader has surely
// failed. Until then each leader may be hostile, so while mail waits a light load lengthens only the first round.
func (t *term) delay(slack time.Duration) time.Duration {
	round, _ := t.agreement.Round()
	first := round == t.sealedIn && !t.closedAll && !t.sealedAll
	honest := max(int(round)+1-t.Roster.Witnesses(), 0)
	light := t.stopsMail() && slack <= load.Timeout(load.Busy)-load.Timeout(0)
	switch {
	case first && light:
		return slack
	case first:
		return 3 * slack // if this leader is given up, every further step goes from each member to each
	case light:
		return slack * time.Duration(honest) / 2
	}
	return slack * time.Duration(2+min(int(round-t.sealedIn), 4)+honest) / 2
}

// stopsMail reports whether mail waits for the handover: this key is sealed, or the sibling has yielded.
func (t *term) stopsMail() bool { return t.phase == sealed || t.precopy.Hurried }

// updateSlack returns the slack that the delay goes by. Once mail waits, members have little to do and so feel little,
// while each leader in turn starves. So a member then goes by the highest so far, unless its machine is idle.
// The section's word does not count then, since a hostile third and one busy member can give it.
func (m *Membership) updateSlack(t *term) time.Duration {
	slack := m.loadSlack()
	if !t.stopsMail() {
		return slack
	}
	if !m.env.Lagging() {
		slack = 0
	}
	if m.env.Peak() <= load.Calm {
		t.slack = 0
	}
	t.slack = max(t.slack, slack)
	return max(slack, t.slack/load.Calm*min(m.env.Lag(), load.Calm))
}

// diskWait is how much longer a step takes for slow disks: this member's own, or those of so many that every quorum needs
// one of them, if those who take no part are left out. A member that went by its quick disk alone would refuse each proposal before it came.
func (m *Membership) diskWait(t *term) time.Duration {
	waits, most := t.slow, slices.Max(t.slow[:])
	for seat := range (m.absentees(t) | t.agreement.Behind()).All() {
		waits[seat] = most
	}
	slices.Sort(waits[:])
	return max(m.ownDiskWait(), waits[len(waits)-t.Roster.Witnesses()])
}

// ownDiskWait is what this node's syncs add beyond its load. A sync that queues for a CPU is slow on any disk.
func (m *Membership) ownDiskWait() time.Duration {
	return max(m.env.Gauge.Disk(m.env.Now)-m.loadSlack(), 0)
}

// SlowDisk takes a member's word on its disk.
func (m *Membership) SlowDisk(from quorum.PublicKey, slow *peer.SlowDisk) {
	if t := m.term; t.member && slow.Key == t.Ref && t.Roster.Has(from) {
		t.slow[t.Roster.Seat(from)] = min(slow.By, load.SlowestDisk)
		if t.agreement != nil {
			t.agreement.Allow(m.allowance(t))
		}
	}
}

// Ballot takes a step of the agreement from a member.
func (m *Membership) Ballot(from quorum.PublicKey, b *peer.Ballot) {
	again := func() { m.Ballot(from, b) }
	if m.early(from, b.Key, again) || !m.term.member || !m.term.Roster.Has(from) {
		return
	}
	if link := m.term.link; link != nil {
		if b.Message.Again {
			m.env.Send(chain.Contact{Key: from}, &peer.Linked{Link: *link})
		}
		return
	}
	if m.term.agreement == nil {
		m.atlas.Await(again)
		return
	}
	if b.Unsure {
		m.term.unsure = m.term.unsure.With(m.term.Roster.Seat(from))
	}
	m.term.agreement.Receive(m.env.Now, from, &b.Message)
	m.stirred = true
	if b.Message.Position == (agreement.Position{}) {
		m.consider() // the same reason has most likely ripened here, and the sender will not wait for the next tick
	}
}

// Flush carries out what the agreement wants done.
func (m *Membership) Flush() {
	if !m.keyCheck.passed {
		return
	}
	for (m.stirred || m.term.precopy.Due()) && m.term.agreement != nil && m.term.link == nil {
		m.stirred = false
		m.drive(m.term)
	}
}

// absentees returns the members that are not worth waiting for.
func (m *Membership) absentees(t *term) (absent quorum.Seats) {
	for seat, member := range t.Roster {
		if m.absent(member) {
			absent = absent.With(seat)
		}
	}
	return absent
}

func (m *Membership) drive(t *term) {
	absent := m.absentees(t)
	_, t.precopy.Hurried = m.yielded(t)
	t.precopy.Leader = m.leader(t)
	if ticked := t.precopy.Flush(absent); ticked && (t.precopy.Holding() || t.precopy.Copying()) {
		t.agreement.Extend(m.env.Now)
	}
	if t.precopy.Copying() {
		m.stopSnapshots(t)
		t.askers = nil // the leader starts its turn again afterwards
	}
	delay := t.delay(m.updateSlack(t))
	t.agreement.Delay(delay)
	t.agreement.Absent(m.env.Now, absent)
	t.agreement.Allow(m.allowance(t))
	out := t.agreement.Flush(m.env.Now)
	if m.Forgot && !t.agreement.Wary() {
		m.noteNewest(t)
	}
	if out.Record != nil {
		m.env.Store.Put(votesKey, slices.Concat(t.Ref.ID[:], out.Record))
	}
	for _, send := range out.Sends {
		var to []chain.Node
		for seat := range send.To.All() {
			to = append(to, t.Members[seat])
		}
		if wait := m.ownDiskWait(); wait > 0 {
			m.env.SendAll(to, &peer.SlowDisk{Key: t.Ref, By: wait})
		}
		m.env.PromiseAll(to, &peer.Ballot{Key: t.Ref, Unsure: !m.Sure(), Message: *send.Message})
	}
	if m.env.Stop(&t.wake); !out.WakeAt.IsZero() {
		wait := out.WakeAt.Sub(m.env.Now)
		if delay > 0 { // which may end sooner
			wait = min(wait, time.Second)
		}
		m.env.Set(&t.wake, wait, func() { m.stirred = true })
	}
	if value, decided := t.agreement.Decision(); decided && t.decided == nil {
		m.decide(t, value)
	} else if !decided && t.agreement.Polka() {
		m.seal(t) // that quorum has, and no leader will ask again; members that have forgotten wait until all have stopped signing
	}
	m.closeAll(t, slices.ContainsFunc(out.Sends, func(send agreement.Send) bool { return send.Message.Again }))
	m.answerAskers()
	if !t.agreement.Wanted() || t.precopy.Copying() {
		m.stopGathering()
	} else if g := t.gathering; g == nil && t.agreement.Backed() || g != nil && g.draft == nil && !g.prepare.Final && m.book.Throttle.Imposed() {
		m.lead(t)
	}
}
