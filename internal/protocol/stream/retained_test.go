package stream

import (
	"math"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/mail"
)

func TestPagesGiveASectionsRetainedMailLatestFirst(t *testing.T) {
	section := func(bits byte) address.Prefix { return address.Address{bits << 6}.Prefix(2) }
	rapid.Check(t, func(t *rapid.T) {
		r, now := openRetained(kv.NewMemory()), time.Unix(1e9, 0)
		var want, got []uint64
		for number := range uint64(rapid.IntRange(0, 150).Draw(t, "count")) {
			now = now.Add(time.Duration(rapid.IntRange(0, 2).Draw(t, "pause")) * time.Second)
			r.Bound(now, section(0), math.MaxInt64, time.Hour)
			to := section(rapid.ByteMax(2).Draw(t, "to"))
			r.keep(&mail.Message{Stream: mail.Stream{Recipient: to.First()}, After: mail.Position{Number: number}})
			if to == section(1) {
				want = append(want, number)
			}
		}
		size := rapid.IntRange(1, 50_000).Draw(t, "size")
		for before := uint64(math.MaxUint64); before > 0; {
			var page []mail.Message
			page, before = r.Page(section(1), before, size)
			for _, m := range page {
				got = append(got, m.After.Number)
			}
		}
		if slices.Reverse(got); !slices.Equal(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
	})
}
