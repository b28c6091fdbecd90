package core_test

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// FuzzStep takes a network through sending, reading, joining, leaving, a restart
// and a merge. Real messages are followed or overtaken by spoilt copies, in
// their sender's name or a stranger's. Every member lies, so nothing is promised
// but that no machine panics or spins.
func FuzzStep(f *testing.F) {
	for seed := range uint64(6) {
		f.Add(seed, uint8(1+seed%3*8))
	}
	f.Fuzz(func(t *testing.T, seed uint64, rarity uint8) {
		random := rand.New(rand.NewPCG(seed, 0))
		w := newNetwork(t, int(seed%2))
		budget := 4000 // spoilt copies have answers, which are spoilt in their turn
		w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
			if budget > 0 && random.IntN(1+int(rarity%32)) == 0 {
				budget--
				w.spoil(random, from.Key, to, m)
			}
			return true
		}
		s, recipient := w.writer(0), application("recipient", 3)
		newcomer, reader := w.add(address.Address{}), w.nodes[len(w.nodes)-2]
		for _, act := range []func(){
			func() { w.nodes[len(w.nodes)-3].machine = nil },
			func() { w.call(w.nodes[0], call.Send{Messages: s.write(4, mail.MaxPayload)}) },
			func() { w.start(w.nodes[len(w.nodes)-3]) },
			func() { w.start(newcomer) },
			func() { w.call(reader, call.Read{Pass: mail.NewPass(w.Network, recipient, reader.Key, w.now)}) },
			func() {
				w.call(reader, call.Acknowledge{Acks: []mail.Ack{mail.NewAck(w.Network, recipient, s.stream, s.at)}})
			},
			func() { w.call(w.nodes[0], call.Prove{Address: s.stream.Recipient, Checkpoint: true}) },
			func() { w.turn(w.nodes[1], core.Leave{}) },
			func() { w.turn(w.nodes[2], core.Leave{}) },
			func() { w.turn(w.nodes[3], core.Leave{}) },
		} {
			act()
			w.call(w.nodes[0], call.Send{Messages: s.write(1, 10)})
			w.run(3 * time.Second)
		}
	})
}

// spoil sends an altered copy of a message, now and then from or to somebody else.
func (w *network) spoil(random *rand.Rand, from, to quorum.PublicKey, m peer.Message) {
	spoilt, _ := peer.DecodeAs[peer.Message](peer.Encode(m))
	for range 1 + random.IntN(3) {
		mutate(random, reflect.ValueOf(spoilt).Elem())
	}
	data := peer.Encode(spoilt)
	if random.IntN(8) == 0 {
		data[random.IntN(len(data))] = byte(random.IntN(8))
	}
	switch random.IntN(6) {
	case 0:
		from = secret("stranger").Public()
	case 1:
		from = w.nodes[random.IntN(len(w.nodes))].Key
	case 2:
		to = w.nodes[random.IntN(len(w.nodes))].Key
	}
	w.flying = slices.Insert(w.flying, random.IntN(len(w.flying)+1), frame{from, to, data})
}

// mutate changes one field somewhere inside a value. Flipping bytes alone would seldom get past the decoder.
func mutate(random *rand.Rand, v reflect.Value) {
	edges := []uint64{0, 1, 2, 3, 4, 31, 32, 255, 1<<32 - 1, 1<<63 - 1, 1<<64 - 1}
	switch value := v.Addr().Interface().(type) {
	case *address.Prefix:
		*value = address.Address{byte(random.Uint32())}.Prefix([]int{0, 1, 2, 32, 33, 64}[random.IntN(6)])
		return
	case *time.Time:
		*value = value.Add(time.Duration(random.IntN(3)-1) * time.Hour)
		return
	case *[]byte:
		if inner, ok := peer.DecodeAs[peer.Message](slices.Clone(*value)); ok {
			mutate(random, reflect.ValueOf(inner).Elem())
			*value = peer.Encode(inner)
			return
		}
	}
	switch kind := v.Kind(); {
	case kind == reflect.Pointer && v.IsNil():
		v.Set(reflect.New(v.Type().Elem()))
	case random.IntN(10) == 0:
		v.SetZero()
	case kind == reflect.Pointer:
		mutate(random, v.Elem())
	case kind == reflect.Struct && v.NumField() > 0:
		if field := v.Field(random.IntN(v.NumField())); field.CanSet() {
			mutate(random, field)
		}
	case kind == reflect.Slice && v.Len() == 0:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
	case kind == reflect.Slice && random.IntN(4) == 0:
		v.Set(reflect.AppendSlice(v.Slice(random.IntN(v.Len()), v.Len()), v.Slice(0, random.IntN(v.Len()+1))))
	case kind == reflect.Slice || kind == reflect.Array:
		mutate(random, v.Index(random.IntN(v.Len())))
	case kind == reflect.Bool:
		v.SetBool(!v.Bool())
	case v.CanUint():
		v.SetUint([]uint64{v.Uint() + 1, v.Uint() - 1, edges[random.IntN(len(edges))]}[random.IntN(3)])
	case v.CanInt():
		v.SetInt([]int64{v.Int() + 1, v.Int() - 1, int64(edges[random.IntN(len(edges))])}[random.IntN(3)])
	}
}

// FuzzMail has clients call any member, with messages that are new, old, early or rivals, and hang up, while frames
// are spoilt or lost and members restart. No machine may panic or spin. Once all that has stopped, new mail must get through.
func FuzzMail(f *testing.F) {
	for seed := range uint64(4) {
		f.Add(seed, uint8(2+seed*5))
	}
	f.Fuzz(func(t *testing.T, seed uint64, rarity uint8) {
		random := rand.New(rand.NewPCG(seed, 1))
		w := newNetwork(t, int(seed%3))
		budget := 2000
		w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
			if !onMailsWay(m) || random.IntN(2+int(rarity%32)) > 0 {
				return true
			}
			if budget--; budget > 0 {
				w.spoil(random, from.Key, to, m)
			}
			return random.IntN(2) == 0
		}
		writers, runs := []writer{w.writer(0), w.writer(1), w.writer(2), w.writer(2)}, [][]mail.Message{}
		var hangups []func()
		for range 60 {
			member := w.nodes[random.IntN(seats)]
			switch choice := random.IntN(12); {
			case choice == 0:
				w.start(w.nodes[random.IntN(len(w.nodes))])
			case choice == 1:
				w.turn(w.nodes[random.IntN(len(w.nodes))], core.Lost{Peer: w.nodes[random.IntN(len(w.nodes))].Key})
			case choice == 2 && len(hangups) > 0:
				hangups[random.IntN(len(hangups))]()
			case choice < 8 || len(runs) == 0:
				runs = append(runs, writers[random.IntN(len(writers))].write(1+random.IntN(20), []int{0, 1, 2, mail.MaxPayload}[random.IntN(4)]))
				fallthrough
			default:
				id := w.call(member, call.Send{Messages: runs[len(runs)-1-random.IntN(min(len(runs), 2))]})
				hangups = append(hangups, func() { w.turn(member, core.Call{ID: id, Request: call.Hangup{}}) })
			}
			w.run(time.Duration(random.IntN(3)*random.IntN(700)) * time.Millisecond)
		}
		w.pass = nil
		w.run(30 * time.Second)
		for i, member := range w.nodes[:seats] {
			s := w.writer(byte(10 + i))
			id := w.call(member, call.Send{Messages: s.write(1, 1)})
			if w.run(5 * time.Second); w.outcome(id) != nil {
				t.Errorf("afterwards a sender got from %s: %v", member.Endpoint, w.outcome(id))
			}
		}
	})
}

func onMailsWay(m peer.Message) bool {
	switch m.(type) {
	case *peer.Forward, *peer.Deferred, *peer.Accepted, *peer.Delivered, *peer.Greeting, *peer.Certified, *peer.Receipt, *peer.Release,
		*peer.Propose, *peer.Vote, *peer.Decline, *peer.Packet, *peer.Answer, *peer.Confirm, *peer.Ping, *peer.Pong:
		return true
	}
	return false
}
