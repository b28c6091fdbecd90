// Package attack turns a node into an enemy of the network.
//
// An attacker wraps the production machine. That keeps its place in the network
// and its knowledge current, while the wrapper reads, drops, alters and invents
// whatever goes in and out. It holds real keys, shares them with its group, and
// like the machine does no I/O, so it runs in the simulator and in real processes.
//
// Each kind counts what it tried and what came back, so that a run in which an
// attack never fired can be failed.
package attack

import (
	"crypto/sha256"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// Kind names an attacker.
type Kind string

// The attackers. Each of these has a file.
const (
	Silent     Kind = "silent"
	Forge      Kind = "forge"
	Equivocate Kind = "equivocate"
	OldKeyFork Kind = "old_key_fork"
	BlackHole  Kind = "black_hole"
	LieInSync  Kind = "lie_in_sync"
	Usurp      Kind = "usurp"
	Withhold   Kind = "withhold"
	PlantTrail Kind = "plant_trail"
	SpoilLinks Kind = "spoil_links"
	Storm      Kind = "storm"
	Litter     Kind = "litter"
	PhantomAck Kind = "phantom_ack"
)

// The hostile leaders differ in what they do with the mail that comes to them.
const (
	Censor     Kind = "censor"
	Dawdle     Kind = "dawdle"
	NeverRelay Kind = "never_relay"
	ClaimFull  Kind = "claim_full"
	GreetIdle  Kind = "greet_idle"
	DropHalf   Kind = "drop_half"
	ClaimBusy  Kind = "claim_busy"
)

// Boast claims the best score and then serves honestly. It shows what a badly placed leader costs, and is never drawn at random.
const Boast Kind = "boast"

// These abuse flow control without leading.
const (
	RaiseLag     Kind = "raise_lag"
	HideLag      Kind = "hide_lag"
	StallClients Kind = "stall_clients"
	JunkParcels  Kind = "junk_parcels"
)

// PoisonTable is for trials with more than a third of a section, and is never drawn at random.
const PoisonTable Kind = "poison_table"

// The tamperers differ in what they alter in a successor that they propose.
const (
	ChooseBirth Kind = "choose_birth"
	RewriteJoin Kind = "rewrite_join"
)

// The stuffers differ in how they fill their section's outboxes.
const (
	Stuff       Kind = "stuff"        // proposes to everyone
	StuffFew    Kind = "stuff_few"    // to fewer than a quorum
	StuffRivals Kind = "stuff_rivals" // two versions, so that neither can be delivered
	StuffMany   Kind = "stuff_many"   // more streams than can be taken over in time
	StuffSync   Kind = "stuff_sync"   // lists them in syncs
)

// Kinds lists the attackers, but for the stuffers, which are too heavy to draw at random.
func Kinds() []Kind {
	return []Kind{
		Silent, Forge, Equivocate, OldKeyFork, BlackHole, LieInSync, Usurp, Withhold, ChooseBirth, RewriteJoin, PlantTrail, SpoilLinks, Storm, PhantomAck, Litter,
		Censor, Dawdle, NeverRelay, ClaimFull, GreetIdle, DropHalf, ClaimBusy, RaiseLag, HideLag, StallClients, JunkParcels,
	}
}

// Order tells a node to attack.
type Order struct {
	Kind Kind
	// Group holds the seeds of the secrets that its members have pooled.
	Group [][32]byte
	// OldKey is the key to fork, and OldSecrets are the seeds of its members'.
	OldKey     *chain.Key
	OldSecrets [][32]byte
}

// Seeds returns secrets as an Order carries them.
func Seeds(secrets ...*quorum.Secret) (seeds [][32]byte) {
	for _, secret := range secrets {
		seeds = append(seeds, secret.Seed())
	}
	return seeds
}

// Counts says how often an attacker did each thing, or saw each response.
type Counts map[string]int64

// Breached counts the times that an attacker saw a promise broken. It must be absent.
const Breached = "breached"

// Stain starts every payload that no honest node may ever store, so that a checker can look for it.
const Stain = "\xf0counterfeit"

const (
	// tickEvery is how often an attacker starts something of its own.
	tickEvery = time.Second
	// inspection is the call by which it learns its address. No driver counts this far.
	// Its other calls to its own node are numbered downwards from there.
	inspection = call.ID(math.MaxUint64 / 4)
)

// tactic is what one kind of attacker does. Each method returns what is to be
// passed on, which may be the same thing, another, or nothing.
type tactic interface {
	hear(from quorum.PublicKey, m peer.Message) peer.Message
	say(to chain.Contact, m peer.Message) peer.Message
	asked(id call.ID, request call.Request) call.Request
	answer(event call.Event) call.Event
	tick()
}

// Machine is a node that is honest until it is given an order.
type Machine struct {
	inner  core.Machine
	net    *chain.Network
	secret *quorum.Secret
	self   chain.Contact
	store  kv.Store
	random *rand.Rand

	tactics []tactic
	counts  map[Kind]Counts

	now, tickAt time.Time
	home        address.Address
	located     bool
	leader      quorum.PublicKey                // that its node follows
	view        *atlas.Atlas                    // nil until it is needed after a tick
	tokens      map[quorum.PublicKey]peer.Token // that voters have told it
	tokensUnder chain.Ref
	sends       []core.Send
	replies     []call.Reply

	alarms    []alarm
	lastCall  call.ID
	consulted map[call.ID]func(call.Event)
}

// alarm is something that an attacker has chosen a moment for.
type alarm struct {
	at time.Time
	do func()
}

// Wrap takes over a machine that was made from config and store.
func Wrap(config core.Config, store kv.Store, inner core.Machine) *Machine {
	return &Machine{
		inner: inner, net: config.Network, secret: config.Secret, store: store,
		self:   chain.Contact{Key: config.Secret.Public(), Endpoint: config.Endpoint, API: config.API},
		random: rand.New(rand.NewChaCha8(sha256.Sum256(config.Entropy[:]))), counts: map[Kind]Counts{},
		lastCall: inspection, consulted: map[call.ID]func(call.Event){},
	}
}

// Obey adds an attack to those under way. A second order of one kind is ignored.
func (m *Machine) Obey(order Order) {
	if m.counts[order.Kind] != nil {
		return
	}
	a := &agent{Machine: m, tally: Counts{}, group: newRing(append(Seeds(m.secret), order.Group...))}
	m.counts[order.Kind] = a.tally
	m.tactics = append(m.tactics, a.adopt(&order))
}

func (a *agent) adopt(order *Order) tactic {
	switch order.Kind {
	case Silent:
		return silent{a}
	case Forge:
		return newForger(a)
	case Equivocate:
		return newEquivocator(a)
	case OldKeyFork:
		return newForker(a, order.OldKey, newRing(order.OldSecrets))
	case BlackHole:
		return blackHole{a}
	case LieInSync:
		return &liar{agent: a}
	case Usurp:
		return &usurper{agent: a}
	case Withhold:
		return &withholder{agent: a}
	case ChooseBirth:
		return &tamperer{agent: a, alter: a.redate}
	case RewriteJoin:
		return &tamperer{agent: a, alter: a.readdress}
	case PlantTrail:
		return &planter{agent: a}
	case SpoilLinks:
		return spoiler{a}
	case PoisonTable:
		return &poisoner{agent: a}
	case Storm:
		return &stormer{agent: a}
	case PhantomAck:
		return phantom{a}
	case Litter:
		return &litterer{agent: a}
	case Stuff, StuffFew, StuffRivals, StuffMany, StuffSync:
		return newStuffer(a, order.Kind)
	}
	return a.againstFlow(order.Kind)
}

func (a *agent) againstFlow(kind Kind) tactic {
	tactic, ok := map[Kind]tactic{
		Censor: censor{pretender{a}}, Dawdle: dawdler{pretender{a}}, NeverRelay: &hoarder{agent: a}, ClaimFull: refuser{pretender{a}},
		GreetIdle: idler{pretender{a}}, DropHalf: dropper{pretender{a}}, ClaimBusy: complainer{a}, Boast: boaster{a},
		RaiseLag: misreporter{a, time.Hour}, HideLag: misreporter{a, 0}, StallClients: &staller{agent: a}, JunkParcels: &junker{agent: a},
	}[kind]
	if !ok {
		panic("attack: no such kind: " + kind)
	}
	return tactic
}

// Counts returns a copy of each attack's counts.
func (m *Machine) Counts() map[Kind]Counts {
	counts := map[Kind]Counts{}
	for kind, c := range m.counts {
		counts[kind] = maps.Clone(c)
	}
	return counts
}

// Breach returns an attack that has seen a promise broken, if there is one.
func (m *Machine) Breach() (Kind, bool) {
	for _, kind := range Kinds() {
		if m.counts[kind][Breached] > 0 {
			return kind, true
		}
	}
	return "", false
}

// noteToken keeps up with a voter's token, without which the attacker's own rounds would get no votes.
func (m *Machine) noteToken(from quorum.PublicKey, message peer.Message) {
	if fenced, ok := message.(*peer.Fenced); ok {
		if m.tokens == nil || m.tokensUnder != fenced.Key {
			m.tokens, m.tokensUnder = map[quorum.PublicKey]peer.Token{}, fenced.Key
		}
		m.tokens[from] = fenced.Token
	}
}

// Step implements core.Machine.
func (m *Machine) Step(now time.Time, in core.Input) {
	m.now = now
	switch input := in.(type) {
	case core.Frame:
		if m.located && input.From != m.self.Key {
			input.Data = m.filter(input.Data, func(t tactic, message peer.Message) peer.Message {
				m.noteToken(input.From, message)
				return t.hear(input.From, message)
			})
			in = input
		}
	case core.Call:
		if _, inspect := input.Request.(call.Inspect); m.located && !inspect {
			for _, t := range m.tactics {
				if input.Request = t.asked(input.ID, input.Request); input.Request == nil {
					return
				}
			}
			in = input
		}
	}
	m.inner.Step(now, in)
}

// filter passes each message of a frame through every tactic. The messages are
// decoded from a copy, since tactics alter them and frames are shared.
func (m *Machine) filter(frame []byte, through func(tactic, peer.Message) peer.Message) []byte {
	messages, _ := peer.Decode(slices.Clone(frame))
	var kept []peer.Message
	for _, message := range messages {
		for i := 0; i < len(m.tactics) && message != nil; i++ {
			message = through(m.tactics[i], message)
		}
		if message != nil {
			kept = append(kept, message)
		}
	}
	return peer.Encode(kept...)
}

// Flush implements core.Machine.
func (m *Machine) Flush(now time.Time) core.Effects {
	if len(m.tactics) == 0 {
		return m.inner.Flush(now)
	}
	m.now = now
	due := !now.Before(m.tickAt) || m.tickAt.Sub(now) > tickEvery // its clock may have been turned back
	if due {
		m.inner.Step(now, core.Call{ID: inspection, Request: call.Inspect{}})
	}
	m.soundAlarms()
	effects := m.inner.Flush(now)
	for _, reply := range effects.Replies {
		m.passReply(reply)
	}
	for _, send := range effects.Sends {
		if send.To.Key != m.self.Key {
			send.Data = m.filter(send.Data, func(t tactic, message peer.Message) peer.Message { return t.say(send.To, message) })
		}
		if len(send.Data) > 0 {
			m.sends = append(m.sends, send)
		}
	}
	if due {
		m.tickAt = now.Add(tickEvery)
		for _, t := range m.tactics {
			t.tick()
		}
	}
	if effects.WakeAt.IsZero() || m.tickAt.Before(effects.WakeAt) {
		effects.WakeAt = m.tickAt
	}
	for _, alarm := range m.alarms {
		if alarm.at.Before(effects.WakeAt) {
			effects.WakeAt = alarm.at
		}
	}
	effects.Sends, effects.Replies, m.sends, m.replies = m.sends, m.replies, nil, nil
	return effects
}

// after does something in a later turn.
func (m *Machine) after(wait time.Duration, do func()) {
	m.alarms = append(m.alarms, alarm{m.now.Add(wait), do})
}

// soundAlarms does what is due.
func (m *Machine) soundAlarms() {
	alarms := m.alarms
	m.alarms = nil
	for _, alarm := range alarms {
		if m.now.Before(alarm.at) {
			m.alarms = append(m.alarms, alarm)
		} else {
			alarm.do()
		}
	}
}

// consult asks the attacker's own node something, as a client might, and hands on the last event.
func (m *Machine) consult(request call.Request, hear func(call.Event)) {
	m.lastCall--
	id := m.lastCall
	m.consulted[id] = hear
	m.after(0, func() { m.inner.Step(m.now, core.Call{ID: id, Request: request}) })
}

func (m *Machine) passReply(reply call.Reply) {
	if hear, ok := m.consulted[reply.Call]; ok {
		if reply.Last {
			delete(m.consulted, reply.Call)
			hear(reply.Event)
		}
		return
	}
	status, inspected := reply.Event.(call.Status)
	if reply.Call == inspection {
		m.home, m.leader, m.located, m.view = status.Node.Address, status.Leader, true, nil
		return
	}
	for i := 0; i < len(m.tactics) && !inspected && reply.Event != nil; i++ {
		reply.Event = m.tactics[i].answer(reply.Event)
	}
	if reply.Event != nil {
		m.replies = append(m.replies, reply)
	}
}
