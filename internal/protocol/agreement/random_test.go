package agreement

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/quorum"
)

var seeds = flag.Uint64("seeds", 1000, "how many random runs TestChaos makes")

// coalition is the hostile members acting as one. It overhears every message,
// and tells each honest member whatever will set it against the others.
type coalition struct {
	*world
	members []*member
	values  [][]byte
	signed  map[quorum.Hash]*quorum.Tally // by digest
	proofs  []*Proof
	lies    int
	// favourite, if set, is helped to decide alone, and the rest to decide something else.
	favourite *member
}

func (c *coalition) overhear(from *member, m *Message) {
	if len(m.Value) > 0 && !slices.ContainsFunc(c.values, func(v []byte) bool { return string(v) == string(m.Value) }) {
		c.values = append(c.values, m.Value)
	}
	for i, vote := range []*Vote{m.Prevote, m.Precommit} {
		if vote == nil {
			continue
		}
		config, at := from.config, Position{m.Round, Prevote + Step(i)}
		digest := config.Digest(at, vote.Hash)
		if c.signed[digest] == nil {
			c.signed[digest] = config.Domain.NewTally(config.Roster, digest)
			for _, ally := range c.members {
				c.signed[digest].Add(config.Roster[ally.seat], ally.config.Vote(at, vote.Hash).Signature)
			}
		}
		tally := c.signed[digest]
		if tally.Seats().Has(from.seat) {
			continue
		}
		tally.Add(config.Roster[from.seat], vote.Signature)
		// It also tries its luck with one signature too few.
		if certificate, ok := tally.Certificate(config.Roster.Quorum() - 1); ok {
			c.proofs = append(c.proofs, &Proof{at, vote.Hash, certificate})
		}
	}
}

// lie has every hostile member vote with the victim, or else for a value picked for it alone.
func (c *coalition) lie(victim *member) {
	own, config := victim.own, victim.config
	value := fmt.Appendf(nil, "%s %d", []string{"bad", "lie", "lie", "lie"}[c.random.IntN(4)], c.random.IntN(2))
	if p := victim.round.proposal; p != nil && c.random.IntN(4) > 0 {
		value = p.value
	} else if len(c.values) > 0 && c.random.IntN(2) == 0 {
		value = c.values[c.random.IntN(len(c.values))]
	}
	misled := c.favourite != nil && victim != c.favourite
	if misled && string(value) == string(c.decision) {
		value = []byte("lie 0")
	}
	hash := config.Hash(value)
	status := Status{Position: Position{own.Round + uint32(c.random.IntN(5)/4), Precommit}}
	for _, proof := range c.proofs {
		if proof.Hash == hash && (!misled || !proof.decides()) && c.random.IntN(2) == 0 {
			status.Proof = proof
		}
	}
	steps := c.random.IntN(4)
	for _, ally := range c.members {
		m := &Message{Status: status, Value: value}
		if steps > 0 {
			m.Prevote = ally.config.Vote(Position{m.Round, Prevote}, hash)
		}
		if steps > 1 && (!misled || c.decision != nil) {
			m.Precommit = ally.config.Vote(m.Position, hash)
		}
		c.post(ally, quorum.Seats(0).With(victim.seat), m)
	}
	c.lies++
}

// chaos is one random run. Its seed decides the size, the kind of attack and the mix of faults.
type chaos struct {
	*world
	coalition *coalition // nil if the hostile members are twins instead
	honest    []*member
	side      map[*member]bool
	loss      float64
	calm      bool
}

func newChaos(t testing.TB, seed uint64) *chaos {
	sizes := []int{4, 4, 4, 4, 7, 7, 2, 3, 5, 6, 10}
	c := &chaos{world: newWorld(t, configs(sizes[seed%uint64(len(sizes))], hashes{}), seed), side: map[*member]bool{}}
	if c.random.IntN(3) > 0 {
		c.coalition = &coalition{world: c.world, signed: map[quorum.Hash]*quorum.Tally{}}
	}
	n := len(c.members)
	for i, seat := range c.random.Perm(n) {
		m := c.members[seat]
		switch m.hostile = i < n/3; {
		case !m.hostile:
			c.honest = append(c.honest, m)
		case c.coalition != nil:
			m.Agreement = nil
			c.coalition.members = append(c.coalition.members, m)
		default:
			c.add(&member{config: m.config, seat: seat, hostile: true})
		}
	}
	if c.coalition != nil && c.random.IntN(2) == 0 {
		c.coalition.favourite = c.honest[0]
	}
	c.loss = []float64{0, 0.2, 0.5, 0.7}[c.random.IntN(4)]
	crashes := []float64{0, 0.003, 0.03}[c.random.IntN(3)]
	c.delays = c.carry
	c.crash = func(*member) bool { return !c.calm && c.random.Float64() < crashes }
	return c
}

func (c *chaos) carry(from, to *member, m *Message) (delays []time.Duration) {
	if c.coalition != nil && !from.hostile {
		c.coalition.overhear(from, m)
	}
	if c.calm || c.coalition != nil && from.hostile {
		return prompt(from, to, m)
	}
	if c.coalition != nil && from == c.coalition.favourite && (m.Precommit != nil || m.Proof.decides()) {
		return nil
	}
	// Decisions travel badly, so that the others have time to make a different one.
	if c.side[from] != c.side[to] || m.Proof.decides() && c.random.IntN(20) > 0 {
		return nil
	}
	for range 1 + c.random.IntN(8)/7 {
		if c.random.Float64() >= c.loss {
			delays = append(delays, time.Duration(c.random.Int64N(int64(latency<<c.random.IntN(8)))))
		}
	}
	return delays
}

// stir does one unkind thing, and lets a little time pass.
func (c *chaos) stir() {
	m := c.honest[c.random.IntN(len(c.honest))]
	if m.Agreement != nil && c.coalition != nil {
		c.coalition.lie(m)
	}
	if m = c.members[c.random.IntN(len(c.members))]; !m.hostile || c.coalition == nil {
		c.disturb(m)
	}
	c.run(time.Duration(c.random.Int64N(int64(200*time.Millisecond))), nil)
}

func (c *chaos) disturb(m *member) {
	switch dice := c.random.IntN(20); {
	case m.Agreement == nil, dice == 0 && !c.calm:
		c.start(m)
	case dice < 4:
		c.side[m] = !c.side[m]
	case dice < 6:
		absent := c.random.Uint32()
		m.Hub = 1 << (int(absent>>16) % len(m.peers))
		m.Absent(c.now, quorum.Seats(absent))
		c.flush(m)
	case dice < 12:
		c.wake(m)
	}
}

// heal ends every fault but the hostile members, who fall silent in half of the runs.
func (c *chaos) heal() {
	c.calm = true
	for _, m := range c.honest {
		if m.Agreement == nil {
			c.start(m)
		}
	}
	c.wake(c.honest...)
	if c.random.IntN(2) == 0 {
		for _, m := range c.members {
			if m.hostile {
				m.Agreement = nil
			}
		}
		c.settle(recovery)
		return
	}
	for end := c.now.Add(recovery); c.now.Before(end) && !c.settled(); {
		c.stir()
	}
	c.settle(0)
}

// recovery allows for noticing the healing, a round spoilt by the faults, and three hostile leaders.
const recovery = maxPause + 4*maxTimeout*7/4

func TestChaos(t *testing.T) {
	var lateDecisions, lies int
	var slowest time.Duration
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := newChaos(t, seed)
			for steps := c.random.IntN(800); steps > 0 && !c.settled(); steps-- {
				c.stir()
			}
			// With exactly a third hostile the rest are safe, but too few to decide.
			if healed := c.now; len(c.honest) >= c.members[0].config.Roster.Quorum() {
				c.heal()
				slowest = max(slowest, c.now.Sub(healed))
			}
			if m := c.honest[0]; m.Agreement != nil && m.decided() && m.own.Proof.Round > 1 {
				lateDecisions++
			}
			if c.coalition != nil {
				lies += c.coalition.lies
			}
		})
	}
	t.Logf("%d lies told, %d decisions after round 1, slowest recovery %v", lies, lateDecisions, slowest)
}

func TestTheSameCallsGiveTheSameOutput(t *testing.T) {
	for seed := range uint64(30) {
		var outcomes [2]string
		for i := range outcomes {
			c := newChaos(t, seed)
			for range 200 {
				c.stir()
			}
			outcomes[i] = fmt.Sprintf("%d %d %x", c.sent, c.random.Uint64(), c.honest[0].disk)
		}
		if outcomes[0] != outcomes[1] {
			t.Fatalf("seed %d ran two ways", seed)
		}
	}
}
