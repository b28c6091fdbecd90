package agreement

import (
	"bytes"
	"crypto/sha512"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// hashes stands in for Ed25519 where tests sign by the million. No test forges one.
type hashes struct{}

func (hashes) sign(key quorum.PublicKey, digest quorum.Hash) quorum.Signature {
	return sha512.Sum512(append(key[:], digest[:]...))
}

func (h hashes) Sign(secret *quorum.Secret, digest quorum.Hash) quorum.Signature {
	return h.sign(secret.Public(), digest)
}

func (h hashes) Verify(digest quorum.Hash, keys []quorum.PublicKey, signatures []quorum.Signature) bool {
	return slices.EqualFunc(keys, signatures, func(key quorum.PublicKey, s quorum.Signature) bool {
		return h.sign(key, digest) == s
	})
}

// configs returns a roster's members. Seat i leads round i, and values that start with "bad" are invalid.
func configs(n int, scheme quorum.Scheme) []Config {
	all, roster := make([]Config, n), make(quorum.Roster, n)
	for seat := range all {
		secret := quorum.NewSecret([32]byte{byte(seat)})
		roster[seat] = secret.Public()
		all[seat] = Config{
			Domain: quorum.Domain{Scheme: scheme}, Roster: roster, Secret: secret,
			Valid: func(_ time.Time, value []byte) bool { return !bytes.HasPrefix(value, []byte("bad")) },
		}
	}
	return all
}

// member is a process. Twins are two with one seat.
type member struct {
	config  Config
	seat    int
	hostile bool
	mute    bool // it never finds a value to propose

	*Agreement // nil while down
	disk       []byte
	wakeAt     time.Time
	proposeAt  time.Time
}

type frame struct {
	at   time.Time
	from int // a seat
	to   *member
	data []byte
}

// world runs members on a simulated clock, and checks every message and decision of the honest.
type world struct {
	t       testing.TB
	random  *rand.Rand
	now     time.Time
	members []*member
	frames  []frame // in order of arrival
	// delays gives the delay of each copy of a message: none if it is lost.
	delays func(from, to *member, m *Message) []time.Duration
	// crash is asked before and after each turn's record is saved.
	crash func(*member) bool

	sent, proposals int
	votes           map[cast]*Vote
	decision        []byte
}

type cast struct {
	seat int
	at   Position
}

const (
	latency   = 20 * time.Millisecond
	gathering = 100 * time.Millisecond
)

func prompt(_, _ *member, _ *Message) []time.Duration { return []time.Duration{latency} }

func newWorld(t testing.TB, all []Config, seed uint64) *world {
	w := &world{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), now: time.Unix(1e9, 0),
		delays: prompt, crash: func(*member) bool { return false }, votes: map[cast]*Vote{},
	}
	for seat, config := range all {
		w.add(&member{config: config, seat: seat})
	}
	return w
}

func (w *world) add(m *member) {
	w.members = append(w.members, m)
	w.start(m)
}

func (w *world) start(m *member) {
	var err error
	if m.Agreement, err = New(m.config, m.disk); err != nil {
		w.t.Fatal(err)
	}
	m.proposeAt = time.Time{}
	w.flush(m)
}

func (w *world) wake(members ...*member) {
	for _, m := range members {
		if m.Agreement != nil {
			m.Wake(w.now)
			w.flush(m)
		}
	}
}

// flush ends a member's turn as a node would: save, then send.
func (w *world) flush(m *member) {
	if !m.Wanted() || m.mute {
		m.proposeAt = time.Time{}
	} else if m.proposeAt.IsZero() {
		m.proposeAt = w.now.Add(gathering)
	} else if !w.now.Before(m.proposeAt) {
		w.proposals++
		m.Propose(w.now, fmt.Appendf(nil, "value %d from %d", w.proposals, m.seat))
		m.proposeAt = time.Time{}
	}
	out := m.Flush(w.now)
	if m.wakeAt = out.WakeAt; !m.wakeAt.IsZero() && !m.wakeAt.After(w.now) {
		w.t.Fatalf("seat %d asks to be woken in the past", m.seat)
	}
	if m.Wanted() && !m.mute && m.proposeAt.IsZero() {
		m.proposeAt = w.now.Add(gathering)
	}
	if w.crash(m) {
		m.Agreement = nil
		return
	}
	if out.Record != nil {
		m.disk = out.Record
	}
	w.checkDecision(m)
	if w.crash(m) {
		m.Agreement = nil
		return
	}
	for _, send := range out.Sends {
		w.checkVotes(m, send.Message)
		w.post(m, send.To, send.Message)
	}
}

func (w *world) post(from *member, seats quorum.Seats, m *Message) {
	data := wire.Encode(m)
	for _, to := range w.members {
		if !seats.Has(to.seat) {
			continue
		}
		w.sent++
		for _, delay := range w.delays(from, to, m) {
			f := frame{w.now.Add(delay), from.seat, to, data}
			i, _ := slices.BinarySearchFunc(w.frames, f.at.Add(1), func(f frame, at time.Time) int { return f.at.Compare(at) })
			w.frames = slices.Insert(w.frames, i, f)
		}
	}
}

func (w *world) checkDecision(m *member) {
	value, ok := m.Decision()
	if !ok || m.hostile {
		return
	}
	if w.decision == nil {
		w.decision = value
	}
	if !bytes.Equal(value, w.decision) || bytes.HasPrefix(value, []byte("bad")) {
		w.t.Fatalf("seat %d decided %q, and the first decision was %q", m.seat, value, w.decision)
	}
}

func (w *world) checkVotes(m *member, sent *Message) {
	for i, vote := range []*Vote{sent.Prevote, sent.Precommit} {
		c := cast{m.seat, Position{sent.Round, Prevote + Step(i)}}
		if m.hostile || sent.Before(c.at) {
			continue
		}
		if old, ok := w.votes[c]; ok && ((old == nil) != (vote == nil) || old != nil && *old != *vote) {
			w.t.Fatalf("seat %d voted twice at %v", m.seat, c.at)
		}
		w.votes[c] = vote
	}
}

// run lets time pass, or less of it if done, which may be nil, comes true.
func (w *world) run(d time.Duration, done func() bool) {
	end := w.now.Add(d)
	for done == nil || !done() {
		next, due := end, (*member)(nil)
		for _, m := range w.members {
			for _, at := range []time.Time{m.wakeAt, m.proposeAt} {
				if m.Agreement != nil && !at.IsZero() && at.Before(next) {
					next, due = at, m
				}
			}
		}
		if len(w.frames) > 0 && w.frames[0].at.Before(next) {
			w.deliver()
		} else if w.now = next; due != nil {
			w.flush(due)
		} else {
			return
		}
	}
}

func (w *world) deliver() {
	f := w.frames[0]
	w.frames, w.now = w.frames[1:], f.at
	var m Message
	if err := wire.Decode(f.data, &m); err != nil {
		w.t.Fatal(err)
	}
	if f.to.Agreement != nil {
		f.to.Receive(w.now, f.to.config.Roster[f.from], &m)
		w.flush(f.to)
	}
}

// settled reports whether every honest member that is up has decided.
func (w *world) settled() bool {
	return !slices.ContainsFunc(w.members, func(m *member) bool {
		return !m.hostile && m.Agreement != nil && !m.decided()
	})
}

// settle demands that everyone decide within a span of simulated time, and returns how long it took.
func (w *world) settle(within time.Duration) time.Duration {
	w.t.Helper()
	start := w.now
	if w.run(within, w.settled); !w.settled() {
		w.t.Fatalf("no decision everywhere within %v", within)
	}
	return w.now.Sub(start)
}
