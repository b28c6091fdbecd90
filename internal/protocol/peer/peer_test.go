package peer

import (
	"bytes"
	"reflect"
	"runtime"
	"slices"
	"testing"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/mail"
)

// filled sets every field of a value that can be set, so that seeds reach into lists and optional parts.
func filled(v reflect.Value) {
	switch kind := v.Kind(); {
	case !v.CanSet():
	case v.Type() == reflect.TypeFor[mail.Device]():
		v.Set(reflect.ValueOf(mail.Device{Number: 1, Of: 2}))
	case v.Type() == reflect.TypeFor[mail.Lift]():
		v.Set(reflect.ValueOf(mail.Lift{Number: 1, SignedRank: mail.SignedRank{Rank: 2}}))
	case kind == reflect.Struct:
		for i := range v.NumField() {
			if name := v.Type().Field(i).Name; name != "Children" && name != "Half" { // these depend on a link's kind
				filled(v.Field(i))
			}
		}
	case kind == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		filled(v.Elem())
	case kind == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		filled(v.Index(0))
	case kind == reflect.Bool:
		v.SetBool(true)
	case (v.CanUint() || v.CanInt()) && v.Type().Name() != "Kind":
		v.Set(reflect.ValueOf(1).Convert(v.Type()))
	}
}

func samples() (messages []Message) {
	for _, kind := range kinds {
		m := reflect.New(reflect.TypeOf(kind).Elem())
		filled(m.Elem())
		messages = append(messages, m.Interface().(Message))
	}
	return messages
}

func TestEveryKindDecodesAndNoFrameCutShortDoes(t *testing.T) {
	frame := Encode(samples()...)
	messages, sizes, err := DecodeSized(frame)
	if err != nil || len(messages) != len(kinds) {
		t.Fatalf("%d messages: %v", len(messages), err)
	}
	for i, m := range messages {
		one := Encode(m)
		if reflect.TypeOf(m) != reflect.TypeOf(kinds[i]) || len(one) != sizes[i] {
			t.Errorf("a %T came back as a %T of %d bytes, said to be %d", kinds[i], m, len(one), sizes[i])
		}
		for n := 1; n < len(one); n++ {
			if _, err := Decode(one[:n]); err == nil {
				t.Errorf("%d bytes of a %T decode", n, m)
			}
		}
	}
}

func TestAFrameOfTooManyMessagesIsRefused(t *testing.T) {
	if _, err := Decode(slices.Repeat(Encode(new(AskListed)), maxMessages+1)); err == nil {
		t.Error("it decodes")
	}
}

func FuzzDecode(f *testing.F) {
	for _, m := range samples() {
		f.Add(Encode(m))
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		if messages, err := Decode(frame); err == nil && !bytes.Equal(Encode(messages...), frame) {
			t.Errorf("%x has another spelling", frame)
		}
	})
}

// An empty proof takes four bytes to send, and many times that to hold.
func TestAFrameOfEmptyElementsIsRefusedEarly(t *testing.T) {
	proposal := Encode(&Propose{Proofs: make([]chain.Proof, MaxItems)})
	frame := bytes.Repeat(proposal, 8<<20/len(proposal))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := Decode(frame)
	runtime.ReadMemStats(&after)
	if used := after.TotalAlloc - before.TotalAlloc; err == nil || used > 8*uint64(len(frame)) {
		t.Errorf("decoding took %d MiB, and gave: %v", used>>20, err)
	}
}
