package model

import (
	"cmp"
	"crypto/sha512"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/agreement"
	"github.com/lanternet/lanternet/quorum"
)

// The search takes the agreement as ideal. These seeded games put the real one in its place, and
// leave the rest of the model as it is. At first the liar schedules everything, and loses frames
// and restarts members as it likes. Then it falls silent, and the honest must finish.

const (
	turnsOfTheLiar = 1500             // at most
	patience       = 10 * time.Minute // once it is silent
	tick           = 100 * time.Millisecond

	disagreed = "two members have decided differently"
)

// hashes stands in for Ed25519, since the games sign by the million. The liar forges no signature.
type hashes struct{}

func (hashes) sign(key quorum.PublicKey, digest quorum.Hash) quorum.Signature {
	return sha512.Sum512(append(key[:], digest[:]...))
}

func (h hashes) Sign(secret *quorum.Secret, digest quorum.Hash) quorum.Signature {
	return h.sign(secret.Public(), digest)
}

func (h hashes) Verify(digest quorum.Hash, keys []quorum.PublicKey, signatures []quorum.Signature) bool {
	return slices.EqualFunc(keys, signatures, func(key quorum.PublicKey, s quorum.Signature) bool { return h.sign(key, digest) == s })
}

// secrets has one for each seat.
var secrets = func() (all [honest + liars]*quorum.Secret) {
	for seat := range all {
		all[seat] = quorum.NewSecret([32]byte{byte(seat)})
	}
	return all
}()

const liarSeat = honest

// party is an honest member's part in the agreement under the newest key.
type party struct {
	*agreement.Agreement // nil until the member has activated that key
	member               int
	disk                 []byte
	status               agreement.Status // the last that it sent
	copied               map[record]bool  // the roots that it has found valid
}

type frame struct {
	from, to int // seats
	message  *agreement.Message
}

type game struct {
	*handover
	s, judged tenure // as it is, and as it was last found sound
	random    *rand.Rand
	now       time.Time
	silent    bool
	taste     map[string]float64 // the liar's, for each kind of turn
	trace     []string
	rounds    uint32 // the highest that any agreement has reached
	verdict   string
	// linkedEarly says that a link was made while the liar was active.
	linkedEarly bool

	// These start afresh under each key.
	parties    [honest]party
	frames     []frame
	values     []proposal // a value is an index here
	generation uint64     // which fixes the order of the leaders
}

func play(h *handover, seed uint64) *game {
	g := &game{handover: h, s: h.start(), random: rand.New(rand.NewPCG(seed, 0)), now: time.Unix(1e9, 0), taste: map[string]float64{}}
	g.convene()
	for range g.random.IntN(turnsOfTheLiar) {
		if g.over() {
			return g
		}
		g.liarsTurn()
	}
	g.silent = true
	g.note("the liar falls silent")
	for end := g.now.Add(patience); !g.over(); g.fairTurn() {
		if g.now.After(end) {
			g.verdict = stuck
		}
	}
	return g
}

func (g *game) over() bool {
	if g.s != g.judged {
		g.verdict, g.judged = cmp.Or(g.verdict, g.Broken(g.s)), g.s
	}
	return g.verdict != "" || g.Finished(g.s)
}

func (g *game) note(name string) { g.trace = append(g.trace, fmt.Sprintf("%-22s %v", name, g.s)) }

// convene starts the agreement under the newest key.
func (g *game) convene() {
	g.frames, g.values, g.generation = nil, nil, g.random.Uint64N(1000)
	seat := 0
	for i := range g.s.members {
		if g.s.members[i].seats.has(int(g.s.key)) {
			g.parties[seat] = party{member: i, copied: map[record]bool{}}
			seat++
		}
	}
}

func (g *game) config(seat int) agreement.Config {
	config := agreement.Config{
		Domain: quorum.Domain{Scheme: hashes{}}, Key: quorum.Hash{byte(g.s.key)}, Generation: g.generation, Secret: secrets[seat],
		Valid: func(_ time.Time, value []byte) bool { return g.judge(&g.parties[seat], value) },
	}
	for _, secret := range secrets {
		config.Roster = append(config.Roster, secret.Public())
	}
	return config
}

func (g *game) value(p proposal) []byte {
	if !slices.Contains(g.values, p) {
		g.values = append(g.values, p)
	}
	return fmt.Append(nil, slices.Index(g.values, p))
}

func (g *game) proposal(value []byte) proposal {
	var i int
	must(fmt.Sscan(string(value), &i))
	return g.values[i]
}

// judge is the agreement's Valid. While the liar is active, it supplies whatever honest members cannot.
func (g *game) judge(p *party, value []byte) bool {
	proposed, m := g.proposal(value), &g.s.members[p.member]
	if !g.valid(&g.s, m, proposed) || g.silent && !g.s.supplies(proposed.root) {
		return false
	}
	g.prevote(m, proposed.root)
	p.copied[proposed.root.bare()] = true
	g.note("prevote")
	return true
}

// choose picks one of several kinds of turn. Each game has its own tastes, so that in some the mail
// is rare, or the frames are, and quorums are bare and laggards stay behind.
func (g *game) choose(kinds []string) string {
	chosen, total := "", 0.0
	for _, kind := range kinds {
		if g.taste[kind] == 0 {
			g.taste[kind] = 1 / float64(int(1)<<g.random.IntN(6))
		}
		if total += g.taste[kind]; g.random.Float64()*total <= g.taste[kind] {
			chosen = kind
		}
	}
	return chosen
}

// step makes one of the model's own moves, and reports whether there was any.
func (g *game) step() bool {
	var kinds []string
	nexts := map[string][]tenure{}
	g.memberMoves(&g.s, func(name string, fair bool, next tenure) {
		if next == g.s || g.silent && !fair {
			return
		}
		if nexts[name] == nil {
			kinds = append(kinds, name)
		}
		nexts[name] = append(nexts[name], next)
	})
	if len(kinds) == 0 {
		return false
	}
	name := g.choose(kinds)
	g.s = nexts[name][g.random.IntN(len(nexts[name]))]
	g.note(name)
	return true
}

func (g *game) liarsTurn() {
	seat := g.random.IntN(honest)
	switch g.choose([]string{"step", "deliver", "deliver late", "lose", "wait", "lie", "lie again", "restart an agreement"}) {
	case "step":
		g.step()
	case "deliver":
		g.deliver(len(g.frames) - 1)
	case "deliver late":
		g.deliver(g.random.IntN(len(g.frames) + 1))
	case "lose":
		g.frames = g.frames[min(1, len(g.frames)):]
	case "wait":
		g.now = g.now.Add(time.Duration(g.random.IntN(10)) * tick)
	case "lie", "lie again":
		g.lie(seat)
	default:
		if g.random.IntN(10) == 0 {
			g.parties[seat].Agreement = nil
		}
	}
	g.flush(seat)
	g.conclude()
}

func (g *game) fairTurn() {
	g.step()
	for seat := range g.parties {
		g.flush(seat)
	}
	for len(g.frames) > 0 {
		g.deliver(0)
	}
	g.conclude()
	g.now = g.now.Add(tick)
}

func (g *game) deliver(i int) {
	if i < 0 || i >= len(g.frames) {
		return
	}
	f := g.frames[i]
	g.frames = slices.Delete(g.frames, i, i+1)
	if p := &g.parties[f.to]; p.Agreement != nil {
		p.Receive(g.now, secrets[f.from].Public(), f.message)
		g.flush(f.to)
	}
}

// lie has the liar vote, in a member's own round, for whatever that member has prevoted. Before
// that it proposes some root that the member would find valid, which may be another for each member.
func (g *game) lie(seat int) {
	p, config := &g.parties[seat], g.config(liarSeat)
	m := &agreement.Message{}
	m.Position = agreement.Position{Round: p.status.Round, Step: agreement.Precommit}
	var hash quorum.Hash
	if vote := p.status.Prevote; vote != nil {
		hash = vote.Hash
	} else if config.Leader(m.Round) == liarSeat && g.s.key < g.last() {
		invalid := func(offer proposal) bool { return !g.valid(&g.s, &g.s.members[p.member], offer) }
		if offers := append(slices.DeleteFunc(g.lies(&g.s), invalid), g.values...); len(offers) > 0 {
			m.Value = g.value(offers[g.random.IntN(len(offers))])
			hash = config.Hash(m.Value)
		}
	}
	if hash != (quorum.Hash{}) {
		m.Prevote = config.Vote(agreement.Position{Round: m.Round, Step: agreement.Prevote}, hash)
		m.Precommit = config.Vote(m.Position, hash)
	}
	g.frames = append(g.frames, frame{liarSeat, seat, m})
	g.deliver(len(g.frames) - 1)
}

// flush ends a member's turn as a node would.
func (g *game) flush(seat int) {
	p := &g.parties[seat]
	m := &g.s.members[p.member]
	if m.key != g.s.key || m.key == g.last() {
		return
	}
	if p.Agreement == nil {
		p.Agreement = must(agreement.New(g.config(seat), p.disk))
	}
	if m.sealed {
		p.Wake(g.now)
	}
	if m.sealed && p.Wanted() {
		g.propose(p)
	}
	out := p.Flush(g.now)
	if out.Record != nil {
		p.disk = out.Record
	}
	for _, send := range out.Sends {
		p.status, g.rounds = send.Message.Status, max(g.rounds, send.Message.Round)
		for to := range g.parties {
			if send.To.Has(to) {
				g.frames = append(g.frames, frame{seat, to, send.Message})
			}
		}
	}
}

// propose has an honest leader use some quorum of reports, if it has one.
func (g *game) propose(p *party) {
	offers := g.unions(&g.s, p.member)
	if g.silent {
		offers = slices.DeleteFunc(offers, func(offer proposal) bool { return !g.unaided(&g.s, offer) })
	}
	if len(offers) > 0 {
		offer := offers[g.random.IntN(len(offers))]
		g.s.members[p.member].bodies |= offer.root.bodies()
		p.Propose(g.now, g.value(offer))
	}
}

// conclude makes the link, once enough members have decided to certify it.
func (g *game) conclude() {
	var decided []proposal
	for seat := range g.parties {
		if p := &g.parties[seat]; p.Agreement != nil {
			if value, ok := p.Decision(); ok {
				decided = append(decided, g.proposal(value))
			}
		}
	}
	if len(slices.Compact(slices.Clone(decided))) > 1 {
		g.verdict = disagreed
	}
	if len(decided) < sound.need() || g.silent && len(decided) < honest {
		return
	}
	for _, p := range g.parties {
		m := &g.s.members[p.member]
		if m.key == g.s.key {
			m.prevoted = m.prevoted && p.copied[decided[0].root.bare()]
		}
	}
	g.link(&g.s, decided[0].root)
	g.note("link")
	g.linkedEarly = g.linkedEarly || !g.silent
	g.convene()
}

// playAll plays games until one ends with a verdict, and returns the last.
func playAll(t *testing.T, h *handover, most int) (g *game) {
	var late, early int
	for seed := range most {
		g = play(h, uint64(seed))
		if g.verdict != "" {
			t.Logf("seed %d: %s:\n%s", seed, g.verdict, strings.Join(g.trace, "\n"))
			return g
		}
		if g.rounds > 0 {
			late++
		}
		if g.linkedEarly {
			early++
		}
	}
	t.Logf("of %d games, %d went past the first round, and %d made a link while the liar was active", most, late, early)
	return g
}

func TestHandoverWithTheRealAgreement(t *testing.T) {
	t.Parallel()
	course, games := []int{1, 0, 2}, 100
	if *large {
		games = 5000
	}
	for _, c := range []namedHandover{
		{"an outbox", handover{sent: a1 | a2, replaced: course, rotates: true, expiry: 2}},
		{"a sender that signs rivals", handover{sent: a1 | b1 | a2, replaced: course, rotates: true, expiry: 1}},
		{"an inbox", handover{inbox: true, sent: a1 | a2, replaced: course, rotates: true, expiry: 1}},
		{"a captured source", handover{inbox: true, sent: a1 | b1 | a2, replaced: course, rotates: true, expiry: 2}},
		{"a merge", handover{inbox: true, sent: a1 | a2, replaced: []int{3, 0, 0}, yields: true, rotates: true, expiry: 2}},
	} {
		t.Run(c.name, func(t *testing.T) {
			if g := playAll(t, &c.handover, games); g.verdict != "" {
				t.Error(g.verdict)
			}
		})
	}
}

// The games must be able to find each flaw too, though it may show in another way first.
func TestTheGamesFindEachFlaw(t *testing.T) {
	t.Parallel()
	for _, c := range flaws {
		if c.flaw == smallQuorum { // the real agreement counts for itself
			continue
		}
		t.Run(string(c.flaw), func(t *testing.T) {
			if playAll(t, &c.handover, 20_000).verdict == "" {
				t.Error("it is not found")
			}
		})
	}
}
