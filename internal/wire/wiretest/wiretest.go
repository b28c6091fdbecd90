// Package wiretest makes the largest value of any type that has a canonical encoding.
//
// It uses wire.Unreadable, so a test that calls it must not run in parallel.
package wiretest

import (
	"bytes"
	"math"
	"reflect"
	"sort"
	"strings"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// maxBytes ends the growth of lists of lists, which their senders bound by bytes.
const maxBytes = 4 << 20

// Grow makes each exported field of a value as large as the encoder allows, and returns the encoding. It fails the test
// unless that decodes, and encodes back the same. The value must be valid to begin with. A field keeps its value if no
// larger one is valid beside the others.
func Grow(t testing.TB, value wire.Value) []byte {
	t.Helper()
	g := &grower{root: value}
	defer func(had func(string)) { wire.Unreadable = had }(wire.Unreadable)
	wire.Unreadable = func(problem string) { g.problem = problem }
	if !g.valid() {
		t.Fatalf("the %T to grow is not valid: %s", value, g.problem)
	}
	g.grow(reflect.ValueOf(value).Elem())
	g.lengthen(reflect.ValueOf(value).Elem())

	encoded, decoded := wire.Encode(value), reflect.New(reflect.TypeOf(value).Elem()).Interface().(wire.Value)
	if err := wire.Decode(encoded, decoded); err != nil || !bytes.Equal(wire.Encode(decoded), encoded) {
		t.Errorf("a %T of %d bytes does not come back: %v", value, len(encoded), err)
	}
	return encoded
}

// Ack returns the largest acknowledgement.
func Ack() mail.Ack {
	ack := mail.Ack{Position: mail.Position{Number: math.MaxUint64}}
	ack.Device = mail.Device{Number: 1, Of: mail.MaxDevices, List: quorum.Hash{1}}
	for range mail.MaxDevices - 1 {
		ack.Others = append(ack.Others, mail.OtherAck{Position: ack.Position})
	}
	return ack
}

// whole returns the largest value of a type whose fields are hidden, or cannot grow one at a time.
func whole(of reflect.Type) any {
	switch of {
	case reflect.TypeFor[time.Time]():
		return time.UnixMilli(wire.LastMillisecond)
	case reflect.TypeFor[address.Prefix]():
		return address.Address{}.Prefix(chain.MaxDepth)
	case reflect.TypeFor[quorum.Certificate]():
		return quorum.Certificate{Signers: math.MaxUint32, Signatures: make([]quorum.Signature, quorum.MaxSeats)}
	case reflect.TypeFor[mail.Ack]():
		return Ack()
	}
	return nil
}

type grower struct {
	root    wire.Value
	problem string
	size    int
}

func (g *grower) valid() bool {
	g.problem = ""
	g.size = len(wire.Encode(g.root))
	return g.problem == "" && g.size <= maxBytes
}

// try gives a field a value, unless the whole is then invalid or smaller.
func (g *grower) try(field, value reflect.Value) bool {
	had, size := reflect.New(field.Type()).Elem(), g.size
	had.Set(field)
	field.Set(value.Convert(field.Type()))
	if g.valid() && g.size >= size {
		return true
	}
	field.Set(had)
	g.size = size
	return false
}

// grow enlarges all that is under a field, but gives an empty list only one element.
func (g *grower) grow(v reflect.Value) {
	switch kind := v.Kind(); {
	case !v.CanSet():
	case whole(v.Type()) != nil:
		g.try(v, reflect.ValueOf(whole(v.Type())))
	case kind == reflect.Struct:
		for i := range v.NumField() {
			g.grow(v.Field(i))
		}
	case kind == reflect.Pointer:
		if !v.IsNil() || g.try(v, reflect.New(v.Type().Elem())) {
			g.grow(v.Elem())
		}
	case kind == reflect.Slice:
		if v.Len() > 0 || g.try(v, reflect.MakeSlice(v.Type(), 1, 1)) {
			g.grow(v.Index(0))
		}
	case kind == reflect.Bool:
		g.try(v, reflect.ValueOf(true))
	case v.CanUint() || v.CanInt():
		for n := uint64(math.MaxUint64); n > 0 && !g.try(v, reflect.ValueOf(n)); {
			n >>= 1
		}
	}
}

// lengthen makes each text and list under a field as long as it can be, the inner ones first.
func (g *grower) lengthen(v reflect.Value) {
	switch kind := v.Kind(); {
	case !v.CanSet() || whole(v.Type()) != nil:
	case kind == reflect.Struct:
		for i := range v.NumField() {
			g.lengthen(v.Field(i))
		}
	case kind == reflect.Pointer:
		g.lengthen(v.Elem())
	case kind == reflect.String || kind == reflect.Slice && v.Type().Elem() == reflect.TypeFor[byte]():
		g.longest(v.Len(), func(n int) bool { return g.try(v, reflect.ValueOf(strings.Repeat("x", n))) })
	case kind == reflect.Slice && v.Len() > 0:
		first := v.Index(0)
		g.lengthen(first)
		g.longest(v.Len(), func(n int) bool {
			list := reflect.MakeSlice(v.Type(), n, n)
			for i := range n {
				list.Index(i).Set(first)
			}
			return g.try(v, list)
		})
	}
}

// longest tries lengths above one that is good, so that the last success is the greatest.
func (g *grower) longest(good int, try func(n int) bool) {
	for size := g.size; try(2*good + 1); size = g.size {
		if g.size == size {
			return // the field is not encoded
		}
		good = 2*good + 1
	}
	sort.Search(good, func(i int) bool { return !try(good + 1 + i) })
}
