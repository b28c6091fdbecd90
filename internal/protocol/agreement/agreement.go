// Package agreement lets the members of one key agree on one value.
//
// It is Tendermint's algorithm (Buchman, Kwon and Milosevic, 2018) at a single
// height. In each round a leader proposes and members prevote. One that sees a
// quorum of prevotes, a polka, locks on the value and precommits, and a quorum
// of precommits decides. A locked member prevotes for another value only when
// shown a later polka for it, so once a value may have been decided no other
// gets a polka. No two members decide differently while at most a third are
// hostile, and all decide once a quorum of honest ones can talk.
//
// The paper assumes that whatever one member hears, all will. Here frames get
// lost and nothing is gossiped. Instead each member repeats its whole status,
// with its best quorum of votes as a certificate, and remembers only the latest
// status of each other member. No timeout runs until a quorum has reached the
// step that it limits, so a minority waits in one round however long it is alone.
//
// All that is for when things go wrong. At first, members tell only the leader,
// whose certificates tell the rest, so a step costs 2n messages and not n squared.
// The leader may be far from most members, so each also shows its votes to a hub of
// its own choice, which passes certificates on likewise. A member that has to repeat
// a vote, or leaves the first round, tells everyone.
//
// The package does no I/O, and the same calls always give the same output.
package agreement

import (
	"errors"
	"fmt"
	"time"

	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// Config describes one agreement.
type Config struct {
	Domain     quorum.Domain
	Key        quorum.Hash // the key whose successor is being chosen
	Generation uint64      // of that key
	Roster     quorum.Roster
	Secret     *quorum.Secret
	// Valid judges a newly proposed value, this member's own included. It is
	// never asked about a value known to have a quorum of prevotes, so it may
	// look at the clock. After a no it is asked again until the member prevotes.
	Valid func(now time.Time, value []byte) bool
}

// Output is the work left since the last Flush.
type Output struct {
	// Record, if not nil, replaces the saved state. Sync it before any of Sends leaves.
	Record []byte
	Sends  []Send
	WakeAt time.Time // zero while idle
}

// Send is a message for some of the other members.
type Send struct {
	To      quorum.Seats
	Message *Message
}

// record is what a member must not forget.
type record struct {
	Status
	key   quorum.Hash
	lock  *Proof // the polka behind the last precommit for a value
	value []byte // of Status.Proof
}

func (r *record) Code(c *wire.Coder) {
	r.key.Code(c)
	r.Status.Code(c)
	wire.Optional(c, &r.lock)
	c.Bytes(&r.value, MaxValue)
}

// Agreement is one member's part.
type Agreement struct {
	// Hub is the seat, if any, that counts this member's votes in the first round beside the leader. The hub should be
	// near a quorum, and the same for most members. It has no say in what is proposed, and a bad one costs nothing.
	Hub quorum.Seats

	config Config
	seat   int
	own    record
	dirty  bool // own has changed since the last Flush
	active bool

	round     round
	peers     []peer // by seat
	absent    quorum.Seats
	allowance time.Duration
	delay     time.Duration
	wary      *wariness // nil unless it may have lost some of its record

	sends    []Send
	news     bool // own.Status is yet to be announced
	hushed   bool // it was announced to the collectors at most
	repeated bool // the collector has once let its time run out
	open     bool // the first leader is no longer relied on to pass votes on
	repeatAt time.Time
	pause    time.Duration // before repeatAt
}

// peer is what is remembered of another member. Its size is fixed but for one
// value, so no flood can make it grow.
type peer struct {
	latest  *Message // nil until it is heard from
	decided bool
	served  time.Time // when it was last sent a value in answer
}

// New starts an idle agreement, or resumes one from its last Record.
func New(config Config, record []byte) (*Agreement, error) {
	a := &Agreement{
		config: config,
		seat:   config.Roster.Seat(config.Secret.Public()),
		peers:  make([]peer, len(config.Roster)),
	}
	if !config.Roster.Valid() || a.seat < 0 {
		return nil, errors.New("agreement needs a seat in a valid roster")
	}
	if len(record) == 0 {
		a.own.key = config.Key
		return a, nil
	}
	if err := wire.Decode(record, &a.own); err != nil {
		return nil, fmt.Errorf("saved votes: %w", err)
	}
	if a.own.key != config.Key {
		return nil, fmt.Errorf("saved votes are for key %v, not %v", a.own.key, config.Key)
	}
	a.activate()
	a.open = true
	a.count(a.seat, &a.own.Status)
	return a, nil
}

// Wake says that this member wants a decision. It may be called again and again.
func (a *Agreement) Wake(now time.Time) {
	a.activate()
	a.advance(now)
}

// Absent replaces the set of members believed to be down. Nobody waits for such
// a leader, unless it has been heard from lately. A wrong hint costs only time.
func (a *Agreement) Absent(now time.Time, seats quorum.Seats) {
	a.absent = seats
	if a.active {
		a.advance(now)
	}
}

// Allow lengthens every wait that starts from now on, because the members are known to be slow.
func (a *Agreement) Allow(extra time.Duration) { a.allowance = extra }

// Delay puts off the end of every wait, those that are running included, until it is called again with less.
func (a *Agreement) Delay(extra time.Duration) { a.delay = extra }

// due reports whether a wait is over that would end at some time but for the delay.
func (a *Agreement) due(now, at time.Time) bool { return !now.Before(at.Add(a.delay)) }

// Active reports whether this member wants a decision, or knows that an honest one does.
func (a *Agreement) Active() bool { return a.active }

// Backed reports whether more than a third of the members have joined the present round, so that all will.
func (a *Agreement) Backed() bool {
	return a.active && a.reached(Position{Round: a.own.Round}).Len() >= a.config.Roster.Witnesses()
}

// Behind returns the members that are not known to have reached even the last round. In the first, most tell only the leader.
func (a *Agreement) Behind() quorum.Seats {
	if a.own.Round < 2 {
		return 0
	}
	return (1<<len(a.peers) - 1) &^ a.reached(Position{Round: a.own.Round - 1})
}

// Round returns the present round, and the seat of its leader.
func (a *Agreement) Round() (number uint32, leader int) {
	return a.own.Round, a.config.Leader(a.own.Round)
}

// LeadsSoon reports whether this member leads one of the next rounds, which are enough to have an honest leader.
func (a *Agreement) LeadsSoon() bool {
	for ahead := range uint32(a.config.Roster.Witnesses() + 1) {
		if a.config.Leader(a.own.Round+ahead) == a.seat {
			return true
		}
	}
	return false
}

// Restart gives the present leader its time to propose afresh, with the present allowance.
func (a *Agreement) Restart() {
	if a.own.Step == Waiting {
		a.round.deadlines[Waiting], a.repeated, a.news = time.Time{}, false, true
	}
}

// Extend is Restart for a wait that is not the leader's fault. The member's status is no news, so it sends nothing.
func (a *Agreement) Extend(now time.Time) {
	if a.own.Step != Waiting {
		return
	}
	a.round.deadlines[Waiting], a.repeated = time.Time{}, false
	if _, relied := a.Collectors(); relied {
		a.repeatAt = now.Add(a.patience() + a.allowance)
	}
}

// Rejudge asks Valid again about the present proposal, because the answer may have changed.
func (a *Agreement) Rejudge() {
	if p := a.round.proposal; p != nil {
		p.rejudgeAt = time.Time{}
	}
}

// Wanted reports whether this member leads the present round and needs a value to Propose.
func (a *Agreement) Wanted() bool { return a.mustPropose() && a.own.Proof == nil }

// Propose offers a value of 1 to MaxValue bytes, which must not be modified
// afterwards. It does nothing unless Wanted.
func (a *Agreement) Propose(now time.Time, value []byte) {
	if a.Wanted() && len(value) > 0 && len(value) <= MaxValue {
		a.round.proposal = &proposal{value: value, hash: a.config.Hash(value)}
		a.advance(now)
	}
}

// Receive takes a message from a peer that has proved its key to the
// transport. It may keep parts of m, and never modifies it.
func (a *Agreement) Receive(now time.Time, from quorum.PublicKey, m *Message) {
	seat := a.config.Roster.Seat(from)
	if seat < 0 || seat == a.seat {
		return
	}
	a.peers[seat].decided = a.peers[seat].decided || m.Proof.decides()
	a.answer(now, seat, m)
	if a.decided() {
		return
	}
	a.remember(seat, m)
	if m.Round == a.own.Round {
		a.hear(seat, m)
	}
	a.learn(seat, m)
	a.advance(now)
}

// Flush runs the timers that are due and returns the work left. A decided
// member goes on telling those that have not said the same, since they may be
// needed to sign the outcome: drop the Agreement once that is certified.
func (a *Agreement) Flush(now time.Time) Output {
	if !a.active {
		return Output{}
	}
	a.advance(now)
	a.broadcast(now)
	out := Output{Sends: a.sends, WakeAt: a.wakeAt()}
	if a.dirty {
		out.Record = wire.Encode(&a.own)
	}
	a.sends, a.dirty = nil, false
	return out
}

// Polka reports whether a quorum is known to have voted for a value. Leaders then only repeat one.
func (a *Agreement) Polka() bool { return a.own.Proof != nil }

// Decision returns the decided value, if there is one yet. It survives a
// restart. Act on it only once the next Flush's Record is synced.
func (a *Agreement) Decision() ([]byte, bool) {
	if !a.decided() {
		return nil, false
	}
	return a.own.value, true
}

// Proof returns the quorum of precommits behind the decision, or nil if there is none yet.
func (a *Agreement) Proof() *Proof {
	if !a.decided() {
		return nil
	}
	return a.own.Proof
}

// Proposer returns the seat that made the decided value, if that is known. After the first round a leader may have had to repeat another's.
func (a *Agreement) Proposer() (seat int, known bool) {
	return a.config.Leader(0), a.decided() && a.own.Proof.Round == 0
}

// Collectors returns the first leader and the hub, and whether all goes well enough to tell only those.
func (a *Agreement) Collectors() (seats quorum.Seats, relied bool) {
	refused := a.own.Step == Prevote && a.own.Prevote == nil || a.own.Step == Precommit && a.own.Precommit == nil
	return a.Hub.With(a.config.Leader(0)), !a.open && !refused && a.own.Round == 0 && !a.leaderless()
}

func (a *Agreement) decided() bool { return a.own.Proof.decides() }

func (a *Agreement) activate() {
	if !a.active {
		a.active, a.news = true, true
	}
}

// changed notes that own must be saved, and then told to the others.
func (a *Agreement) changed() { a.active, a.dirty, a.news = true, true, true }
