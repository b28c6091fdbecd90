package core_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/genesis"
	"github.com/lanternet/lanternet/internal/protocol/agreement"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/merkle"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/quota"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/internal/protocol/successor"
	"github.com/lanternet/lanternet/internal/protocol/table"
	"github.com/lanternet/lanternet/internal/protocol/ticket"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// FuzzSplice differs from FuzzStep in three ways. It fills fields with real values from other messages, so that they name real
// keys, rounds, sessions and trees. It signs what it has spoilt, with the secrets that the attacker holds. And it also spoils calls,
// replays old messages, and takes the network through tickets, moves, full mailboxes, old and slow disks, wrong clocks, a split, a merge and the expiry of all keys.
// No machine may panic or spin.
func FuzzSplice(f *testing.F) {
	for seed := range uint64(6) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) { splice(t, seed) })
}

// FuzzSpliceWithTheRegister has four anchors that keep one, and keys that expire more often.
func FuzzSpliceWithTheRegister(f *testing.F) {
	f.Add(uint64(2))
	f.Add(uint64(3))
	f.Fuzz(func(t *testing.T, seed uint64) { spliceIn(t, seed, true) })
}

// The attacker is a stranger, or also one member of each section, or also the whole last section.
const spliceStranger, spliceMember, spliceSection = 0, 1, 2

type splicer struct {
	*network
	random   *rand.Rand
	power    int
	values   map[reflect.Type][]reflect.Value
	seen     []map[uint8][]frame // by age and kind
	keys     map[quorum.Hash]*chain.Key
	secrets  map[quorum.PublicKey]*quorum.Secret // the attacker's
	hostile  []quorum.PublicKey
	requests []call.Request
	polls    map[uint64][]call.Marks // by batch
	budget   int
	spliced  int

	spoiltCalls call.ID
}

func newSplicer(w *network, random *rand.Rand) *splicer {
	s := &splicer{
		network: w, random: random, seen: []map[uint8][]frame{{}}, polls: map[uint64][]call.Marks{},
		values: map[reflect.Type][]reflect.Value{}, keys: map[quorum.Hash]*chain.Key{}, secrets: map[quorum.PublicKey]*quorum.Secret{},
	}
	s.own(secret("stranger"))
	return s
}

// overhear remembers a message and its parts, and returns its frame. A packet also counts as being of the kind that it carries.
func (s *splicer) overhear(from, to quorum.PublicKey, message peer.Message) []byte {
	s.harvest(reflect.ValueOf(message).Elem())
	data, latest := peer.Encode(message), s.seen[len(s.seen)-1]
	kinds := []uint8{data[0]}
	switch m := message.(type) {
	case *peer.Packet:
		if inner, ok := peer.DecodeAs[peer.Message](slices.Clone(m.Body)); ok {
			s.harvest(reflect.ValueOf(inner).Elem())
			kinds = append(kinds, m.Body[0])
		}
	case *peer.AskMarks:
		var questions []call.Marks
		if wire.Decode(slices.Clone(m.Questions), listOf(&questions)) == nil {
			s.polls[m.Batch] = questions
		}
	}
	for _, kind := range kinds {
		latest[kind] = append(latest[kind][max(len(latest[kind])-7, 0):], frame{from, to, data})
	}
	return data
}

func listOf[T any, P interface {
	*T
	wire.Value
}](list *[]T) wire.Value {
	return wire.Func(func(c *wire.Coder) { wire.List[T, P](c, list, call.MaxMarks) })
}

func splice(t testing.TB, seed uint64) int { return spliceIn(t, seed, false) }

func spliceIn(t testing.TB, seed uint64, register bool) int {
	random := rand.New(rand.NewPCG(seed, 2))
	links, tickets := 1+random.IntN(3), seed%3 == 1
	w := newAlteredNetwork(t, random.IntN(3), func(config *genesis.Config) {
		if config.Links = links; tickets {
			config.Limits = ticket.Limits{Slots: 2, DialBack: time.Second, Lifetime: 7 * 24 * time.Hour}
			config.Nodes[1].Anchor, config.Nodes[2].Anchor = seed%2 == 0, seed%2 == 0
		}
		for i := 0; i < 4 && register; i++ {
			config.Register, config.Nodes[i].Anchor = true, true
		}
	})
	if seed%3 == 2 { // so that room is short, and senders must inquire
		w.disk, w.mailbox = 1<<20, 8<<10
		for _, n := range w.nodes {
			w.start(n)
		}
	}
	s := newSplicer(w, random)
	s.power = []int{spliceStranger, spliceMember, spliceMember, spliceSection}[seed%4]
	for i, lot := 0, random.IntN(seats); i < len(w.nodes); i++ {
		if s.power > spliceStranger && i%seats == lot || s.power == spliceSection && i >= max(len(w.nodes)-seats, seats) {
			s.own(w.nodes[i].secret)
		}
	}
	for _, n := range w.nodes {
		n.machine = &pelted{n.machine, s, n, 30}
	}
	rarity, lostKind, deaf := 1+random.IntN(6), -1, quorum.PublicKey{}
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		data := s.overhear(from.Key, to, m)
		_, hostile := s.secrets[from.Key]
		if from.Key != to && (int(data[0]) == lostKind || to == deaf && random.IntN(2) == 0) { // so that passing states last
			return false
		}
		if s.budget <= 0 || from.Key == to {
			return true
		}
		if hostile && random.IntN(rarity) == 0 {
			s.inject(frame{from.Key, to, data})
			return random.IntN(3) > 0
		}
		if random.IntN(4*rarity) == 0 {
			s.inject(frame{from.Key, to, data})
			s.replay()
		}
		return true
	}
	founders, backups := len(w.nodes), map[*node]*kv.Memory{}
	for _, n := range w.nodes {
		backups[n] = n.store.Clone()
	}
	writers, recipient := []writer{w.writer(0), w.writer(1)}, application("recipient", 3)
	s.own(recipient)
	s.own(writers[0].secret)
	s.hostile = s.hostile[:len(s.hostile)-2]
	for range 30 {
		s.budget, s.seen = 250, append(s.seen, map[uint8][]frame{})
		n, wr := s.pick(), &writers[random.IntN(2)]
		if lostKind, deaf = random.IntN(100), (quorum.PublicKey{}); random.IntN(4) == 0 {
			deaf = s.pick().Key
		}
		switch choice := random.IntN(30); {
		case choice < 2:
			s.start(n)
		case choice < 3 && n != w.nodes[0]:
			n.machine = nil
		case choice < 5:
			if i := slices.IndexFunc(w.nodes, func(n *node) bool { return n.machine == nil }); i >= 0 {
				s.start(w.nodes[i])
			}
		case choice < 9 && len(w.nodes) < founders+9:
			for range 1 + random.IntN(4) {
				newcomer := w.add(address.Address{})
				newcomer.Endpoint = fmt.Sprintf("198.51.%d.1:1", len(w.nodes))
				s.start(newcomer)
			}
		case choice < 12 && n != w.nodes[0]:
			w.turn(n, core.Leave{})
		case choice < 13:
			w.now = w.now.Add(w.Params.Renewal)
		case choice < 14 && seed%5 == 0, choice < 17 && register:
			w.now = w.now.Add(w.Params.Lifetime)
		case choice < 15:
			w.turn(n, core.Lost{Peer: s.pick().Key})
		case choice < 18:
			n.Endpoint = fmt.Sprintf("203.0.113.%d:1", random.IntN(4))
			w.turn(n, core.Moved{Endpoint: n.Endpoint})
		case choice < 22 && backups[n] != nil:
			n.store, backups[n] = backups[n], n.store
			s.start(n)
		case choice < 23 && n != w.nodes[0]:
			n.store = kv.NewMemory()
			s.start(n)
		case choice < 25:
			for _, n := range w.nodes {
				if n.machine != nil {
					w.turn(n, core.Synced{Took: 2 * time.Second}, core.Disk{Full: random.IntN(8) == 0})
				}
			}
		case choice < 26:
			n.machine.Step(w.now.Add(w.Params.Renewal), core.ClockSet{By: w.Params.Renewal})
			w.turn(n, core.ClockSet{By: -w.Params.Renewal})
		}
		n = s.pick()
		pass := mail.NewPass(w.Network, wr.secret, n.Key, w.now)
		run := wr.write(1+random.IntN(3), []int{0, 10, 3000}[random.IntN(3)])
		s.ask(w.nodes[0], call.Send{Messages: run})
		s.askMarks(wr, recipient)
		s.ask(n, []call.Request{
			call.Read{Pass: mail.NewPass(w.Network, recipient, n.Key, w.now)},
			call.Read{Pass: mail.NewPass(w.Network, recipient, mail.SalvageAt(w.Network, ""), w.now), Salvage: true},
			call.Acknowledge{Acks: []mail.Ack{mail.NewAck(w.Network, recipient, wr.stream, wr.at)}},
			call.Prove{Address: wr.stream.Recipient, Checkpoint: random.IntN(2) == 0, Start: random.IntN(2) == 0, Table: random.IntN(2) == 0},
			call.Receipt{Stream: wr.stream, Number: wr.at.Number, Pass: pass}, call.Explain{Stream: wr.stream, Number: wr.at.Number, Pass: pass},
			call.History{}, call.Revive{}, call.Revise{},
			call.List{Pass: mail.NewPass(w.Network, recipient, n.Key, w.now)},
			call.Acknowledge{Acks: []mail.Ack{mail.Device{Number: 1, Of: 2}.Ack(w.Network, recipient, wr.stream, wr.at)}},
			call.Send{Messages: run[:1], Recount: true}, call.Prove{Challenge: &chain.Challenge{Time: w.now}},
		}[random.IntN(13)])
		for range 6 {
			status := w.status(s.pick())
			s.harvest(reflect.ValueOf(&status).Elem())
			s.spoilCall()
			s.replay()
			w.run(time.Duration(random.IntN(4)*random.IntN(800)) * time.Millisecond)
		}
	}
	s.budget = -200
	if testing.Verbose() {
		var unseen []string
		for _, blank := range spliceBlanks() {
			if m, _ := peer.DecodeAs[peer.Message](blank); len(s.values[reflect.TypeOf(m).Elem()]) == 0 {
				unseen = append(unseen, reflect.TypeOf(m).Elem().Name())
			}
		}
		t.Logf("%d frames were spoilt, and no machine sent any of %v", s.spliced, unseen)
	}
	for _, n := range w.nodes { // whatever they have stored must let them start
		s.start(n)
	}
	w.run(5 * time.Second)
	return s.spliced
}

// pelted is a machine that gets spoilt frames and calls in the middle of its turns, most of all just after it has started.
type pelted struct {
	core.Machine
	*splicer
	at    *node
	steps int
}

func (s *splicer) start(n *node) {
	s.network.start(n)
	n.machine = &pelted{n.machine, s, n, 0}
}

func (p *pelted) Step(now time.Time, in core.Input) {
	if p.steps++; p.secrets[p.at.Key] == nil && p.budget > -200 && len(p.requests) > 0 && p.random.IntN(min(p.steps, 40)) == 0 {
		for range 12 {
			if f, ok := p.spoilt(p.recall()); ok {
				p.Machine.Step(now, core.Frame{From: f.from, Host: p.host(), Data: f.data})
			}
		}
		if c, ok := p.spoiltCall(p.at); ok {
			p.Machine.Step(now, c)
		}
	}
	p.Machine.Step(now, in)
}

func (s *splicer) host() quota.Host {
	return quota.HostOf(fmt.Sprintf("127.0.0.%d:1", 1+s.random.IntN(2)*s.random.IntN(200)))
}

func (s *splicer) own(secret *quorum.Secret) {
	s.secrets[secret.Public()], s.hostile = secret, append(s.hostile, secret.Public())
}

func (s *splicer) pick() *node {
	for {
		if n := s.nodes[s.random.IntN(len(s.nodes))]; n.machine != nil {
			return n
		}
	}
}

func (s *splicer) ask(n *node, request call.Request) {
	s.requests = append(s.requests, request)
	s.harvest(spliceCopy(reflect.ValueOf(request)))
	s.call(n, request)
}

// askMarks has a stream's sender or its recipient ask the section how far it has come.
func (s *splicer) askMarks(wr *writer, recipient *quorum.Secret) {
	asker, q := wr.secret, call.Marks{Question: call.Question{Streams: []mail.Stream{wr.stream}, Again: s.random.IntN(2) == 0}}
	if s.random.IntN(2) == 0 {
		asker, q.Box, q.Acks = recipient, mail.Inbox, []mail.Ack{mail.NewAck(s.Network, recipient, wr.stream, wr.at)}[:s.random.IntN(2)]
	}
	n := s.pick()
	for i := 0; i < 20 && !s.status(n).Ref.Prefix.Contains(mail.AddressOf(asker.Public())); i++ {
		n = s.pick()
	}
	q.Asker, q.Key = asker.Public(), s.status(n).Ref
	q.Signature = s.Sign(asker, q.Digest(s.Network))
	s.ask(n, q)
}

// spoilCall makes a call that the API could have decoded, and continues or ends an earlier one.
func (s *splicer) spoilCall() {
	n := s.pick()
	if c, ok := s.spoiltCall(n); ok {
		s.turn(n, c)
	}
	id := []call.ID{s.calls, 1<<32 + s.spoiltCalls}[s.random.IntN(2)] - call.ID(s.random.IntN(20))
	if s.random.IntN(2) == 1 {
		s.turn(n, core.Call{ID: id, Request: call.Hangup{}})
	}
	for _, id := range slices.Sorted(maps.Keys(s.events)) { // as the API does, once for each Mail
		mailed := has[call.Mail](s.network, id)
		delete(s.events, id)
		for _, n := range s.nodes {
			if mailed && n.machine != nil {
				s.turn(n, core.Call{ID: id, Request: call.More{}})
			}
		}
	}
}

func (s *splicer) spoiltCall(n *node) (core.Call, bool) {
	v := spliceCopy(reflect.ValueOf(s.requests[s.random.IntN(len(s.requests))]))
	s.scramble(v)
	ok := true
	spliceVisit(v, func(v reflect.Value) {
		if pass, is := v.Addr().Interface().(*mail.Pass); is && s.secrets[pass.Holder] != nil {
			*pass = mail.NewPass(s.Network, s.secrets[pass.Holder], n.Key, s.now.Add(time.Duration(s.random.IntN(1000))*time.Millisecond))
		}
		s.sign(v, quorum.PublicKey{})
	})
	spliceVisit(v, func(v reflect.Value) {
		if value, is := v.Addr().Interface().(wire.Value); is && ok {
			fresh := reflect.New(v.Type())
			if ok = wire.Decode(wire.Encode(value), fresh.Interface().(wire.Value)) == nil; ok {
				v.Set(fresh.Elem())
			}
		}
	})
	switch r := v.Interface().(type) {
	case call.Send:
		ok = ok && len(r.Messages) > 0
	case call.Acknowledge:
		ok = ok && len(r.Acks) > 0
	case call.Prove:
		ok = ok && !r.Current
	}
	s.spoiltCalls++
	return core.Call{ID: 1<<32 + s.spoiltCalls, Host: s.host(), Request: v.Interface().(call.Request)}, ok
}

func (s *splicer) replay() { s.inject(s.recall()) }

// recall returns a message of any kind that has been seen, lately or long ago, or an empty one, or one made of parts.
func (s *splicer) recall() frame {
	blank := spliceBlanks()[s.random.IntN(len(spliceBlanks()))]
	kind := blank[0]
	for age := s.random.IntN(2) * s.random.IntN(len(s.seen)); age < len(s.seen) && s.random.IntN(16) > 0; age++ {
		if frames := s.seen[len(s.seen)-1-age][kind]; len(frames) > 0 {
			return frames[s.random.IntN(len(frames))]
		}
	}
	m, _ := peer.DecodeAs[peer.Message](slices.Clone(blank))
	if v := reflect.ValueOf(m).Elem(); v.NumField() > 0 && s.random.IntN(3) > 0 {
		s.fill(v.Field(s.random.IntN(v.NumField())))
	}
	to := s.pick()
	if s.random.IntN(4) == 0 { // some kinds are opened only in a packet
		s.fill(reflect.ValueOf(m).Elem())
		m = &peer.Packet{Cargo: peer.Cargo{Body: peer.Encode(m)}, To: to.Address, Passed: true}
	}
	return frame{s.pick().Key, to.Key, peer.Encode(m)}
}

// spliceBlanks returns the message of each kind that is all zeroes.
var spliceBlanks = sync.OnceValue(func() (frames [][]byte) {
	for kind := range 256 {
		for size := range 1000 {
			data := append([]byte{byte(kind)}, make([]byte, size)...)
			if _, ok := peer.DecodeAs[peer.Message](slices.Clone(data)); ok {
				frames = append(frames, data)
				break
			}
		}
	}
	return frames
})

func (s *splicer) inject(f frame) {
	if s.random.IntN(5) == 0 {
		f.to = s.pick().Key
	}
	if s.secrets[f.to] != nil {
		return // what the attacker's own nodes do is of no interest
	}
	if f, ok := s.spoilt(f); ok {
		s.flying = slices.Insert(s.flying, s.random.IntN(len(s.flying)+1), f)
	}
}

func (s *splicer) spoilt(f frame) (frame, bool) {
	m, ok := peer.DecodeAs[peer.Message](slices.Clone(f.data))
	if !ok {
		return f, false
	}
	if s.secrets[f.from] == nil || s.random.IntN(8) == 0 {
		f.from = s.hostile[s.random.IntN(len(s.hostile))]
	}
	s.spoilMessage(m, f.from)
	s.budget, s.spliced = s.budget-1, s.spliced+1
	return frame{f.from, f.to, peer.Encode(m)}, true
}

func (s *splicer) spoilMessage(m peer.Message, from quorum.PublicKey) {
	var cargo *peer.Cargo
	if s.random.IntN(2) == 0 && s.spoilTree(m, from) {
		s.sign(reflect.ValueOf(m).Elem(), from)
		return
	}
	switch m := m.(type) {
	case *peer.Packet:
		cargo, m.Salt = &m.Cargo, m.Salt+uint64(s.random.IntN(1000))
	case *peer.Answer:
		cargo = &m.Cargo
	case *peer.AskMarks:
		var list struct{ Questions []call.Marks }
		if wire.Decode(slices.Clone(m.Questions), listOf(&list.Questions)) == nil {
			s.scramble(reflect.ValueOf(&list).Elem())
			m.Questions = wire.Encode(listOf(&list.Questions))
			return
		}
	case *peer.TellMarks:
		var list struct{ Words []call.Word }
		if questions := s.polls[m.Batch]; len(questions) > 0 && wire.Decode(slices.Clone(m.Words), listOf(&list.Words)) == nil {
			s.scramble(reflect.ValueOf(&list).Elem())
			leaves := make([]quorum.Hash, len(questions))
			for i := range min(len(questions), len(list.Words)) {
				leaves[i] = list.Words[i].Leaf(s.Network, questions[i].Asked(s.Network))
			}
			digest, _ := call.Batch(s.Network, leaves)
			m.Words, m.Signature = wire.Encode(listOf(&list.Words)), s.Sign(s.secrets[from], digest)
			return
		}
	case *peer.Ballot:
		if p := new(successor.Proposal); s.random.IntN(3) > 0 && wire.Decode(slices.Clone(m.Message.Value), p) == nil {
			if s.random.IntN(4) > 0 {
				s.scramble(reflect.ValueOf(p).Elem())
			} else if s.forge(&peer.Tree{Root: p.State}, from, &p.State) {
				p.Roots[0] = p.State
			}
			for i := range p.Readies {
				if ready := &p.Readies[i]; s.secrets[ready.Node] != nil {
					ready.Signature = s.Sign(s.secrets[ready.Node], ready.Digest(s.Network, m.Key.ID))
				}
			}
			spliceVisit(reflect.ValueOf(p).Elem(), func(v reflect.Value) { s.sign(v, from) })
			m.Message.Value = wire.Encode(p)
			m.Message.Prevote = &agreement.Vote{Hash: (&agreement.Config{Domain: s.Domain}).Hash(m.Message.Value)}
			s.sign(reflect.ValueOf(m).Elem(), from)
			return
		}
	}
	if cargo != nil && s.random.IntN(3) > 0 {
		if inner, ok := peer.DecodeAs[peer.Message](slices.Clone(cargo.Body)); ok {
			s.spoilMessage(inner, from)
			cargo.Body = peer.Encode(inner)
			return
		}
	}
	v := reflect.ValueOf(m).Elem()
	if s.scramble(v); s.random.IntN(4) > 0 {
		spliceVisit(v, func(v reflect.Value) { s.sign(v, from) })
	}
}

// spoilTree has a message name a tree with false records, which its sender's machine will then serve.
func (s *splicer) spoilTree(m peer.Message, from quorum.PublicKey) bool {
	switch m := m.(type) {
	case *peer.Contents:
		return s.forge(&peer.Tree{Root: m.Root}, from, &m.Root)
	case *peer.Prepare:
		return s.forge(&m.Snapshot, from, &m.Snapshot.Root)
	case *peer.Report:
		return s.forge(&m.State, from, &m.State.Root)
	case *peer.Preview:
		return s.forge(&m.State, from, &m.State.Root)
	}
	return false
}

func (s *splicer) forge(tree *peer.Tree, from quorum.PublicKey, root *quorum.Hash) bool {
	i := slices.IndexFunc(s.nodes, func(n *node) bool { return n.Key == from })
	if i < 0 {
		return false
	}
	var records []merkle.Record
	trees := merkle.Open(s.nodes[i].store)
	trees.Compare(quorum.Hash{}, tree.Root, merkle.Everything, func(d merkle.Difference) bool {
		records = append(records, merkle.Record{Key: d.Key, Value: d.To})
		return true
	})
	if len(records) == 0 {
		return false
	}
	record := records[s.random.IntN(len(records))]
	if box, ok := stream.ParseRecord(record.Key, record.Value); ok {
		s.harvest(reflect.ValueOf(&box.Summary).Elem())
		if s.scramble(reflect.ValueOf(&box.Summary).Elem()); box.Box == mail.Inbox {
			box.Ack = new(mail.NewAck(s.Network, application("recipient", 3), box.Stream, box.Released))
		} else {
			box.Box = mail.Outbox
		}
		record = merkle.Record{Key: stream.KeyOf(box.Slot()), Value: wire.Encode(box)}
	} else if entry, ok := table.Parse(record.Key, record.Value); ok && s.random.IntN(2) == 0 {
		s.scramble(reflect.ValueOf(&entry).Elem())
		record.Value = wire.Encode(&entry)
	} else {
		s.scramble(reflect.ValueOf(&record).Elem())
	}
	record.Value = record.Value[:min(len(record.Value), merkle.MaxValue)]
	forged, err := trees.Update(tree.Root, []merkle.Record{record})
	if err == nil {
		*root = forged
		tree.Changes, _ = trees.Changes(tree.Base, forged, peer.MaxChanges)
	}
	return err == nil
}

func (s *splicer) scramble(v reflect.Value) {
	for range s.random.IntN(3) + s.random.IntN(2) {
		var sites []reflect.Value
		if s.random.IntN(2) == 0 && v.NumField() > 0 {
			spliceVisit(v.Field(s.random.IntN(v.NumField())), func(v reflect.Value) { sites = append(sites, v) })
		} else {
			spliceVisit(v, func(v reflect.Value) { sites = append(sites, v) })
		}
		s.change(sites[s.random.IntN(len(sites))])
	}
}

func (s *splicer) change(v reflect.Value) {
	if text, ok := v.Addr().Interface().(*string); ok {
		*text = []string{"", "\xff", strings.Repeat("x", chain.MaxEndpoint), "n1:1"}[s.random.IntN(4)]
		return
	}
	switch choice := s.random.IntN(10); {
	case v.Kind() == reflect.Slice && choice < 3:
		element := reflect.New(v.Type().Elem()).Elem()
		s.fill(element)
		for range []int{1, 1, 1, 2, 33}[s.random.IntN(5)] {
			v.Set(reflect.Append(v, spliceCopy(element)))
		}
	case v.Kind() == reflect.Slice && choice < 5 && v.Len() > 0:
		v.Set(v.Slice(0, s.random.IntN(v.Len())))
	case choice < 6 && len(s.values[v.Type()]) > 0 || v.Kind() == reflect.Pointer && v.IsNil():
		s.fill(v)
	case choice < 7:
		v.SetZero()
	default:
		mutate(s.random, v)
	}
}

// fill gives v a value that has been seen, or one made of such.
func (s *splicer) fill(v reflect.Value) {
	if values := s.values[v.Type()]; len(values) > 0 {
		v.Set(spliceCopy(values[len(values)-1-s.random.IntN(1+s.random.IntN(len(values)))]))
	} else if v.Kind() == reflect.Pointer {
		v.Set(reflect.New(v.Type().Elem()))
		s.fill(v.Elem())
	} else if v.Kind() == reflect.Slice {
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		s.fill(v.Index(0))
	} else if v.Kind() == reflect.Array {
		for i := range v.Len() {
			s.fill(v.Index(i))
		}
	} else if v.Kind() == reflect.Struct {
		for _, field := range v.Fields() {
			if field.CanSet() {
				s.fill(field)
			}
		}
	}
}

func (s *splicer) harvest(v reflect.Value) {
	spliceVisit(v, func(v reflect.Value) {
		if key, ok := v.Addr().Interface().(*chain.Key); ok && len(key.Roster) > 0 {
			s.keys[key.ID(s.Network)] = spliceCopy(v).Addr().Interface().(*chain.Key)
		}
		if values := s.values[v.Type()]; v.Kind() != reflect.Bool && !v.IsZero() && (len(values) < 8 || s.random.IntN(6) == 0) {
			s.values[v.Type()] = append(values[max(len(values)-63, 0):], spliceCopy(v))
		}
	})
}

// sign makes the signatures of one value right again, as far as the attacker can.
func (s *splicer) sign(v reflect.Value, from quorum.PublicKey) {
	by := func(key quorum.PublicKey, signature *quorum.Signature, digest quorum.Hash) {
		if secret := s.secrets[key]; secret != nil {
			*signature = s.Sign(secret, digest)
		}
	}
	under := func(key *chain.Key, certificate *quorum.Certificate, digest quorum.Hash) {
		var made quorum.Certificate
		for seat := 0; key != nil && seat < min(len(key.Roster), quorum.MaxSeats); seat++ {
			if secret := s.secrets[key.Roster[seat]]; secret != nil {
				made.Signers, made.Signatures = made.Signers.With(seat), append(made.Signatures, s.Sign(secret, digest))
			}
		}
		if key != nil && made.Signers.Len() >= key.Roster.Quorum() {
			*certificate = made
		}
	}
	switch m := v.Addr().Interface().(type) {
	case *mail.Message:
		if secret := s.secrets[m.Stream.Sender]; secret != nil {
			*m, _ = mail.NewMessage(s.Network, secret, m.Stream, m.After, m.Payload)
		}
	case *mail.Ack:
		if secret := s.secrets[m.Recipient]; secret != nil {
			m.Signature = m.Device.Ack(s.Network, secret, m.Stream, m.Position).Signature
		}
	case *mail.Attestation:
		under(s.keys[m.Key.ID], &m.Certificate, m.Digest(s.Network))
	case *chain.Link:
		if under(s.keys[m.Parent], &m.Certificate, m.Digest(s.Network)); s.keys[m.Parent] != nil {
			children, _ := m.Apply(s.Network, s.keys[m.Parent])
			for _, child := range children {
				s.harvest(reflect.ValueOf(&struct {
					Key chain.Key
					Ref chain.Ref
				}{*child, child.Ref(s.Network)}).Elem())
			}
		}
	case *chain.Vouch:
		under(&m.By, &m.Certificate, chain.VouchDigest(s.Network, m.By.ID(s.Network), m.For))
	case *chain.TableCertificate:
		under(s.keys[m.By], &m.Certificate, m.Digest(s.Network))
	case *chain.Move:
		by(m.Listed.Key, &m.Signature, m.Digest(s.Network))
	case *peer.Parcel:
		by(m.From.Key, &m.Signed.Signature, m.Signed.Digest(s.Network, m.From))
	case *peer.Inquiry:
		by(m.From.Key, &m.Signed.Signature, m.Signed.Digest(s.Network, m.From))
	case *peer.Recertify:
		by(m.From.Key, &m.Signed.Signature, m.Signed.Digest(s.Network, m.From))
	case *peer.Renew:
		by(m.Node, &m.Signature, m.Digest(s.Network))
	case *call.Marks:
		by(m.Asker, &m.Signature, m.Digest(s.Network))
	case *peer.Dialled:
		if anchor := s.genesis.Anchor(from); anchor != nil && m.Claim != nil {
			m.Signature = s.Sign(anchor, m.Claim.Digest(s.Network))
		}
	case *ticket.Ticket:
		if anchor := s.genesis.Anchor(from); anchor != nil {
			m.Certificate = s.certify([]*quorum.Secret{anchor}, m.Digest(s.Network))
		}
	case *peer.Join:
		by(m.Contact.Key, &m.Signature, m.Digest(s.Network))
	case *peer.Ready:
		if i := slices.IndexFunc(s.nodes, func(n *node) bool { return n.Key == m.Node && n.machine != nil }); i >= 0 && s.secrets[m.Node] != nil {
			var newest *chain.Key
			for _, id := range slices.SortedFunc(maps.Keys(s.keys), func(a, b quorum.Hash) int { return bytes.Compare(a[:], b[:]) }) {
				if key := s.keys[id]; key.Roster.Has(m.Node) && (newest == nil || newest.Before(key)) {
					newest = key
				}
			}
			if newest != nil {
				by(m.Node, &m.Signature, m.Digest(s.Network, newest.ID(s.Network)))
			}
		}
	case *peer.Report:
		by(from, &m.Signature, peer.ReportDigest(s.Network, m.Key.ID, m.State.Root))
	case *peer.Ballot:
		config := agreement.Config{Domain: s.Domain, Key: m.Key.ID}
		for step, vote := range []*agreement.Vote{agreement.Prevote: m.Message.Prevote, agreement.Precommit: m.Message.Precommit} {
			if vote != nil {
				by(from, &vote.Signature, config.Digest(agreement.Position{Round: m.Message.Round, Step: agreement.Step(step)}, vote.Hash))
			}
		}
	}
}

// spliceVisit calls f for all the parts of a value, and then for the value. It does not look into strings of bytes.
func spliceVisit(v reflect.Value, f func(reflect.Value)) {
	switch kind := v.Kind(); {
	case !v.CanSet():
		return
	case kind == reflect.Pointer && !v.IsNil():
		spliceVisit(v.Elem(), f)
	case kind == reflect.Struct:
		for i := range v.NumField() {
			spliceVisit(v.Field(i), f)
		}
	case (kind == reflect.Slice || kind == reflect.Array) && v.Type().Elem().Kind() != reflect.Uint8:
		for i := range v.Len() {
			spliceVisit(v.Index(i), f)
		}
	}
	f(v)
}

func spliceCopy(v reflect.Value) reflect.Value {
	c := reflect.New(v.Type()).Elem()
	switch c.Set(v); {
	case v.Kind() == reflect.Pointer && !v.IsNil():
		c.Set(spliceCopy(v.Elem()).Addr())
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			if c.Field(i).CanSet() {
				c.Field(i).Set(spliceCopy(v.Field(i)))
			}
		}
	case v.Kind() == reflect.Slice && !v.IsNil():
		c.Set(reflect.AppendSlice(reflect.MakeSlice(v.Type(), 0, v.Len()), v))
		fallthrough
	case v.Kind() == reflect.Array:
		for i := 0; i < v.Len() && v.Type().Elem().Kind() != reflect.Uint8; i++ {
			c.Index(i).Set(spliceCopy(v.Index(i)))
		}
	}
	return c
}

// FuzzCaptured has a captured section sign links of every kind, with any census and any state, and serve those to its neighbours.
func FuzzCaptured(f *testing.F) {
	for seed := range uint64(4) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) { spliceCaptured(t, seed) })
}

func spliceCaptured(t testing.TB, seed uint64) (links int) {
	random := rand.New(rand.NewPCG(seed, 3))
	w := newNetwork(t, 1+random.IntN(2)).warm()
	s := &splicer{network: w, random: random, values: map[reflect.Type][]reflect.Value{}, keys: map[quorum.Hash]*chain.Key{}}
	c := seizeLastSection(w)
	trees, root := merkle.Open(c.members[0].store), c.key.Root
	for _, n := range w.nodes {
		s.harvest(spliceCopy(reflect.ValueOf(n.Node)))
	}
	outgoing := writer{net: w.Network, secret: application("recipient", 3)}
	outgoing.stream = mail.Stream{Sender: outgoing.secret.Public(), Recipient: mail.AddressOf(application("sender", 0).Public())}
	incoming, bodies := w.writer(7), map[mail.Position]mail.Message{}
	for _, wr := range []*writer{&outgoing, &incoming} {
		for _, m := range wr.write(4, 10) {
			bodies[m.Position(w.Network)] = m
			s.harvest(spliceCopy(reflect.ValueOf(m)))
		}
	}
	c.also = func(from, to quorum.PublicKey, m peer.Message) {
		if fetch, ok := m.(*peer.Fetch); ok {
			answer := &peer.Fetched{Session: fetch.Session}
			for _, hash := range fetch.Nodes {
				if node, ok := trees.Node(hash); ok {
					answer.Nodes = append(answer.Nodes, node)
				}
			}
			for _, want := range fetch.Boxes {
				piece := peer.Piece{Slot: want.Slot}
				for m, ok := bodies[want.End]; ok; m, ok = bodies[m.After] {
					piece.Messages = append(piece.Messages, m)
				}
				answer.Pieces = append(answer.Pieces, piece)
			}
			w.send(to, from, answer)
		}
	}
	sender := w.writer(1)
	for range 14 {
		census := spliceCopy(reflect.ValueOf(c.census)).Interface().(*chain.Census)
		census.Members = slices.Clone(w.genesis.Section(c.members[0].Address).Census.Members)
		if random.IntN(3) == 0 {
			s.scramble(reflect.ValueOf(census).Elem())
		}
		if wire.Decode(wire.Encode(census), new(chain.Census)) != nil {
			continue
		}
		for range random.IntN(4) {
			wr, box := &outgoing, stream.Record{}
			if random.IntN(2) == 0 {
				wr, box.Box = &incoming, mail.Inbox
			}
			box.Stream, box.Head = wr.stream, wr.at
			if random.IntN(2) == 0 {
				s.scramble(reflect.ValueOf(&box.Summary).Elem())
			}
			if random.IntN(3) == 0 {
				box.Released = box.Head
			}
			box.Box, box.Ack = box.Box%2, new(mail.NewAck(w.Network, outgoing.secret, box.Stream, box.Released))
			record := merkle.Record{Key: stream.KeyOf(box.Slot()), Value: wire.Encode(&box)}
			if parsed, ok := stream.ParseRecord(record.Key, record.Value); (ok && parsed.Held() == 0) || box.Head == wr.at || random.IntN(8) == 0 {
				if next, err := trees.Update(root, []merkle.Record{record}); err == nil {
					root = next
				}
			}
		}
		diff := chain.Diff{Kept: 1<<seats - 1, Census: census.Hash(w.Network)}
		statement := chain.Statement{Kind: []chain.Kind{chain.Change, chain.Ask, chain.Ask, chain.Yield, chain.Yield, chain.Renew, chain.Accept, chain.Split}[random.IntN(8)], Roots: [2]quorum.Hash{root}}
		switch statement.Kind {
		case chain.Renew:
			census = c.census
		case chain.Yield:
			statement.Half, census = &chain.Half{Pledges: [2]quorum.Hash{w.status(c.honest[len(c.honest)-1]).Key.Pledge, c.key.Pledge}}, c.census
		case chain.Split:
			statement.Children = []chain.Diff{diff, diff}
		default:
			statement.Children = []chain.Diff{diff}
		}
		if c.sign(statement, census) {
			links++
		}
		n := c.honest[random.IntN(len(c.honest))]
		if random.IntN(5) == 0 {
			w.start(n)
		}
		w.call(w.nodes[0], call.Send{Messages: sender.write(1, 10)})
		w.call(n, call.Send{Messages: outgoing.write(1, 10)})
		w.call(n, call.Prove{Address: incoming.stream.Recipient, Checkpoint: random.IntN(2) == 0})
		w.call(n, call.Read{Pass: mail.NewPass(w.Network, outgoing.secret, n.Key, w.now)})
		w.call(n, call.Read{Pass: mail.NewPass(w.Network, outgoing.secret, mail.SalvageAt(w.Network, ""), w.now.Add(time.Millisecond)), Salvage: true})
		w.call(n, call.Acknowledge{Acks: []mail.Ack{mail.NewAck(w.Network, outgoing.secret, incoming.stream, incoming.at)}})
		w.run(time.Duration(1+random.IntN(15)) * time.Second)
	}
	return links + 1000*int(w.status(c.honest[len(c.honest)-1]).Counters.Merges)
}
