package client_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/daemon/api/convert"
	"github.com/lanternet/lanternet/internal/daemon/api/pb"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
)

var (
	liarSeeds = flag.Int("liar-seeds", 8, "how many runs TestLiarsChangeNothingThatAClientReports makes")
	liarFirst = flag.Int("liar-first", 0, "the first of their seeds")
)

// spoiler changes answers, with values that it has seen in others.
type spoiler struct {
	mu      sync.Mutex
	w       *world
	rand    *rand.Rand
	rate    float64
	values  map[reflect.Type][]reflect.Value
	answers map[string][][]byte
	spoilt  int
	// steady, unless zero, seeds a liar that makes the same choices for every member, and changes them twice a minute.
	steady uint64
}

var responseOf = map[string]proto.Message{
	"List": new(pb.ListResponse), "Marks": new(pb.MarksResponse), "Stamp": new(pb.StampResponse),
	"Send": new(pb.SendResponse), "Read": new(pb.ReadResponse), "Prove": new(pb.ProveResponse), "Receipt": new(pb.ReceiptResponse),
	"Explain": new(pb.ExplainResponse), "Ping": new(pb.PingResponse), "Acknowledge": new(pb.AcknowledgeResponse),
	"History": new(pb.HistoryResponse), "Seal": new(pb.SealResponse),
}

var canonicalOf = map[protoreflect.Name]reflect.Type{
	"attestation": reflect.TypeFor[mail.Attestation](), "proof": reflect.TypeFor[chain.Proof](), "messages": reflect.TypeFor[mail.Message](),
	"ack": reflect.TypeFor[mail.Ack](), "serving": reflect.TypeFor[chain.Ref](), "key": reflect.TypeFor[chain.Ref](),
	"census": reflect.TypeFor[chain.Census](), "revisions": reflect.TypeFor[chain.Revision](),
}

// partsOfValue lists a value and all that it holds.
func partsOfValue(v reflect.Value, all *[]reflect.Value) {
	if !v.CanSet() {
		return
	}
	*all = append(*all, v)
	switch v.Kind() {
	case reflect.Struct:
		for i := range v.NumField() {
			partsOfValue(v.Field(i), all)
		}
	case reflect.Pointer:
		if !v.IsNil() {
			partsOfValue(v.Elem(), all)
		}
	case reflect.Slice:
		for i := 0; i < v.Len() && v.Type().Elem().Kind() != reflect.Uint8; i++ {
			partsOfValue(v.Index(i), all)
		}
	}
}

func (s *spoiler) decoded(t reflect.Type, data []byte) (v wire.Value, all []reflect.Value) {
	value := reflect.New(t)
	_ = wire.Decode(data, value.Interface().(wire.Value))
	partsOfValue(value.Elem(), &all)
	return value.Interface().(wire.Value), all
}

func (s *spoiler) change(v reflect.Value) {
	seen := s.values[v.Type()]
	switch choice := s.rand.IntN(8); {
	case choice < 4 && len(seen) > 0:
		v.Set(seen[s.rand.IntN(len(seen))])
	case choice == 4:
		v.SetZero()
	case v.CanUint():
		v.SetUint([]uint64{v.Uint() + 1, v.Uint() - 1, math.MaxUint64, math.MaxInt64, 1, s.rand.Uint64N(64)}[s.rand.IntN(6)])
	case v.CanInt():
		v.SetInt([]int64{v.Int() + 1, v.Int() - 1, math.MaxInt64}[s.rand.IntN(3)])
	case v.Kind() == reflect.Bool:
		v.SetBool(!v.Bool())
	case v.Kind() == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
	case v.Type() == reflect.TypeFor[time.Time]():
		v.Set(reflect.ValueOf(chain.Millis(time.Now().Add(time.Duration(s.rand.Int64N(int64(48*time.Hour))) - 24*time.Hour))))
	case v.Kind() == reflect.Slice:
		other := reflect.MakeSlice(v.Type(), 1, 1)
		if elements := s.values[v.Type().Elem()]; len(elements) > 0 {
			other.Index(0).Set(elements[s.rand.IntN(len(elements))])
		}
		cut, fresh := s.rand.IntN(v.Len()+1), reflect.MakeSlice(v.Type(), 0, 0)
		pieces := [][]reflect.Value{{v.Slice(0, cut)}, {v.Slice(cut, v.Len())}, {v, v}, {v, other}, {v.Slice(cut, v.Len()), v.Slice(0, cut)}}[s.rand.IntN(5)]
		for _, piece := range pieces {
			fresh = reflect.AppendSlice(fresh, piece)
		}
		v.Set(fresh)
	}
}

func (s *spoiler) spoilBytes(name protoreflect.Name, data []byte) (spoilt []byte) {
	t := canonicalOf[name]
	if t == nil || s.rand.IntN(10) == 0 {
		return append(slices.Clone(data[:s.rand.IntN(len(data)+1)]), make([]byte, s.rand.IntN(2))...)
	}
	defer func() {
		if recover() != nil { // it has no encoding
			spoilt = data
		}
	}()
	v, all := s.decoded(t, data)
	s.change(all[s.rand.IntN(len(all))])
	if a, ok := v.(*mail.Attestation); ok && s.rand.IntN(2) == 0 { // the liars sign it, which is too few
		s.w.do(func() {
			a.Certificate = s.w.chain.Certify(s.w.chain.Head(a.Stream.Owner(a.Box)).Roster, 2, a.Digest(s.w.chain.Network))
		})
	}
	return wire.Encode(v)
}

// visit learns the values in a message, and lists the ways to spoil it.
func (s *spoiler) visit(m protoreflect.Message, ways *[]func()) {
	learn := func(name protoreflect.Name, data []byte) {
		if t := canonicalOf[name]; t != nil && len(data) > 0 {
			_, all := s.decoded(t, data)
			for _, v := range all {
				if seen := s.values[v.Type()]; len(seen) < 256 {
					s.values[v.Type()] = append(seen, v)
				} else {
					seen[s.rand.IntN(len(seen))] = v
				}
			}
		}
	}
	fields := m.Descriptor().Fields()
	for i := range fields.Len() {
		f := fields.Get(i)
		switch {
		case f.IsList() && m.Has(f):
			list := m.Mutable(f).List()
			at, other := s.rand.IntN(list.Len()), s.rand.IntN(list.Len())
			*ways = append(*ways, func() { list.Truncate(at) }, func() { list.Append(list.Get(at)) }, func() { list.Set(other, list.Get(at)) })
			if f.Message() != nil {
				s.visit(list.Get(at).Message(), ways)
			} else if f.Kind() == protoreflect.BytesKind {
				learn(f.Name(), list.Get(at).Bytes())
				*ways = append(*ways, func() { list.Set(at, protoreflect.ValueOfBytes(s.spoilBytes(f.Name(), list.Get(at).Bytes()))) })
			}
		case f.IsList():
		case f.Message() != nil && m.Has(f):
			if f.Name() != "section" && f.Name() != "took" {
				s.visit(m.Mutable(f).Message(), ways)
			}
		case f.Message() != nil:
			*ways = append(*ways, func() { m.Mutable(f) })
		case f.Kind() == protoreflect.BoolKind:
			*ways = append(*ways, func() { m.Set(f, protoreflect.ValueOfBool(!m.Get(f).Bool())) })
		case f.Kind() == protoreflect.BytesKind:
			learn(f.Name(), m.Get(f).Bytes())
			spoil := func() { m.Set(f, protoreflect.ValueOfBytes(s.spoilBytes(f.Name(), m.Get(f).Bytes()))) }
			*ways = append(*ways, spoil, spoil, spoil)
		}
	}
}

// spoil returns what is given in an answer's place, and perhaps an error that ends the call.
func (s *spoiler) spoil(method string, data []byte, lying bool) ([][]byte, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.steady != 0 {
		s.rand = rand.New(rand.NewPCG(s.steady+uint64(method[1]), uint64(time.Now().Unix()/30)))
	}
	response := responseOf[method].ProtoReflect().New()
	_ = proto.Unmarshal(data, response.Interface())
	var ways []func()
	s.visit(response, &ways)
	earlier := append(s.answers[method], data)
	if s.answers[method] = earlier; !lying || s.rand.Float64() > s.rate {
		return [][]byte{data}, nil
	}
	s.spoilt++
	switch choice := s.rand.IntN(16); {
	case choice == 0:
		return nil, nil
	case choice == 1:
		return [][]byte{data, data}, nil
	case choice == 2:
		return [][]byte{earlier[s.rand.IntN(len(earlier))], data}, nil
	case choice == 3:
		return nil, io.EOF
	case choice < 6 || len(ways) == 0:
		return nil, convert.Refusals()[s.rand.IntN(len(convert.Refusals()))].Err
	}
	ways[s.rand.IntN(len(ways))]()
	data, _ = proto.Marshal(response.Interface())
	return [][]byte{data}, nil
}

// In even runs the two nearest members of each section spoil their answers, and in odd runs a forwarder spoils anyone's.
func TestLiarsChangeNothingThatAClientReports(t *testing.T) {
	for seed := *liarFirst; seed < *liarFirst+*liarSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { inWorld(t, func(w *world) { amongLiars(w, seed) }) })
	}
}

func amongLiars(w *world, seed int) {
	r := rand.New(rand.NewPCG(uint64(seed), 1))
	s := &spoiler{w: w, rand: rand.New(rand.NewPCG(uint64(seed), 2)), rate: 0.1 + 0.6*r.Float64(), values: map[reflect.Type][]reflect.Value{}, answers: map[string][][]byte{}}
	liars, via := map[string]bool{}, []string{"", wayURL}[seed%2]
	for _, m := range slices.Concat(w.members(alice())[:2], w.members(bob())[:2]) {
		liars[m.url] = true
	}
	if seed%4 == 3 {
		s.steady = r.Uint64()
	} else if via != "" {
		s.rate /= 2
	}
	way := w.way(func(url, method string, _ []byte, honest answerStream) answerStream {
		return func(yield func([]byte, error) bool) {
			for data, err := range honest {
				var given [][]byte
				if err == nil {
					given, err = s.spoil(method, data, liars[url] || strings.HasPrefix(url, wayURL))
				}
				for _, data := range given {
					if !yield(data, nil) {
						return
					}
				}
				if err != nil {
					yield(nil, err)
					return
				}
			}
		}
	})
	senders := []client.Config{{Secret: alice(), Dir: w.TempDir(), Via: via}, {Secret: secretIn("001"), Dir: w.TempDir(), Via: via, Resend: client.Never}}
	reader := client.Config{Secret: bob(), Dir: w.TempDir(), Via: via, Walk: r.IntN(4) == 0}
	sent, acked := map[client.Identity]int{}, map[client.Identity]int{}
	for round := range 5 {
		time.Sleep([]time.Duration{time.Second, 10 * time.Minute, 7 * time.Hour}[r.IntN(3)])
		w.grow(func(b *chaintest.Builder) {
			if b.RenewAll(); r.IntN(3) == 0 {
				b.Replace(b.Head(client.IdentityOf(bob()).Address()), 6)
			}
			if r.IntN(4) == 0 {
				b.Revise()
			}
		})
		for _, config := range senders {
			c := way.open(config)
			var sendings []*client.Sending
			for range r.IntN(5) {
				sent[c.Identity()]++
				sendings = append(sendings, w.send(c, fmt.Sprint(sent[c.Identity()])))
				time.Sleep(time.Duration(r.IntN(300)) * time.Millisecond)
				_, _ = sendings[0].Explain(w.within(time.Minute))
			}
			for _, sending := range sendings {
				if delivery := w.delivered(sending, 30*time.Minute); r.IntN(4) == 0 {
					dossier := client.Dossier{Receipt: &delivery.Receipt}
					if err := c.Complete(w.within(30*time.Minute), &dossier); err != nil {
						w.Errorf("round %d: no receipt file: %v", round, err)
					}
					_ = c.Diagnose(w.Context(), client.IdentityOf(bob()).Address())
				}
			}
			if err := c.Close(); err != nil {
				w.Fatal(err)
			}
		}
		c := way.open(reader)
		read := map[client.Identity]int{}
		for from, count := range acked {
			read[from] = count
		}
		letters, complete := c.Drain(w.within(30*time.Minute)), true
		if round%2 == 1 {
			letters, complete = c.Receive(w.within(3*time.Minute)), false
		}
		for letter, err := range letters {
			stalled := errors.Is(err, client.ErrIncomplete) || letter.Unchecked // a forwarder can keep the quorum away
			if stalled && via != "" || errors.Is(err, context.DeadlineExceeded) && !complete {
				complete = false
				break
			}
			if read[letter.From]++; err != nil || string(letter.Payload) != fmt.Sprint(read[letter.From]) || letter.Missed > 0 {
				w.Fatalf("round %d: letter %d is %q, with %d missed, unchecked %v: %v",
					round, read[letter.From], letter.Payload, letter.Missed, letter.Unchecked, err)
			}
			if r.IntN(2) == 0 {
				if acked[letter.From] = read[letter.From]; c.Ack(letter) != nil {
					w.Fatal("an acknowledgement was not saved")
				}
			}
		}
		for from, count := range sent {
			if complete && read[from] != count {
				w.Fatalf("round %d: a complete drain ended at letter %d of %d", round, read[from], count)
			}
		}
		if err := c.Close(); err != nil {
			w.Fatal(err)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	w.Logf("%d answers were spoilt", s.spoilt)
}
