package peer

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/internal/wire/wiretest"
)

// vary changes some of a value's numbers, lengths and optional parts, often to just around a limit.
func vary(random *rand.Rand, v reflect.Value, rarity int) {
	sizes := []int{0, 1, 2, 3, 31, 32, 33, 64, 65, 128, 129}
	size, changes := sizes[random.IntN(len(sizes))], random.IntN(rarity) == 0
	switch kind := v.Kind(); {
	case !v.CanSet():
	case kind == reflect.Struct:
		for i := range v.NumField() {
			vary(random, v.Field(i), rarity)
		}
	case kind == reflect.Pointer && !changes:
		vary(random, v.Elem(), rarity)
	case kind == reflect.Slice && v.Len() > 0:
		vary(random, v.Index(0), rarity)
		if first := v.Index(0); changes {
			v.Set(reflect.MakeSlice(v.Type(), size, size))
			for i := range size {
				v.Index(i).Set(first)
			}
		}
	case !changes:
	case kind == reflect.String:
		v.SetString(string(make([]byte, size)))
	case v.CanUint():
		v.SetUint(uint64(size) << (random.IntN(3) * 28))
	case v.CanInt():
		v.SetInt(int64(size-1) << (random.IntN(3) * 28))
	default:
		v.SetZero()
	}
}

// The tests of whole machines fail if the encoder finds fault with a value. This shows that the decoder finds no other.
func TestWhateverEncodesWithoutComplaintDecodes(t *testing.T) {
	random, complaints := rand.New(rand.NewPCG(1, 1)), 0
	wire.Unreadable = func(string) { complaints++ }
	defer func() { wire.Unreadable = nil }()
	for range 300 {
		for _, m := range samples() {
			vary(random, reflect.ValueOf(m).Elem(), 2+random.IntN(30))
			complaints = 0
			frame := Encode(m)
			if complaints > 0 {
				continue
			}
			if decoded, err := Decode(frame); err != nil || !bytes.Equal(Encode(decoded...), frame) {
				t.Errorf("a %T of %d bytes does not come back: %v", m, len(frame), err)
			}
		}
	}
}

func TestEachMessageDecodesAtItsLargest(t *testing.T) {
	for _, m := range samples() {
		t.Logf("%T: %d bytes", m, len(wiretest.Grow(t, m)))
	}
}

// A question goes alone if it is large.
func TestTheLargestQuestionAndWordFitTheirMessages(t *testing.T) {
	for _, v := range []wire.Value{new(call.Marks), new(call.Word)} {
		if size := len(wiretest.Grow(t, v)); size >= maxMarks {
			t.Errorf("a %T can have %d bytes, and there is room for %d", v, size, maxMarks-1)
		}
	}
}
