package outbox

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/load"
)

// section returns one of the prefixes of some length, up to 8, in tree order.
func section(index, length int) address.Prefix {
	return address.Address{byte(index << (8 - length))}.Prefix(length)
}

func TestReceiptsMoveTheWindow(t *testing.T) {
	now := time.Unix(1000, 0)
	for name, c := range map[string]struct {
		lag, sinceFull time.Duration
		receipts       int
		want           float64
	}{
		"calm and full":          {0, 0, 40, 140},
		"loaded and full":        {load.Busy, 0, 40, 110},
		"calm and not full":      {0, 2 * time.Second, 40, 100},
		"busy and full":          {load.Busy + 1, 0, 40, 90},
		"busy and not full":      {load.Busy + 1, time.Hour, 40, 90},
		"busy for a long time":   {load.Busy + 1, 0, 10_000, leastWindow},
		"calm for a long time":   {0, 0, 100_000, mostWindow},
		"loaded for a long time": {load.Busy, 0, 100_000, mostWindow},
	} {
		w := window{size: 100, fullAt: now.Add(-c.sinceFull)}
		for range c.receipts {
			w.receipted(now, c.lag, time.Minute, 1)
		}
		if w.size != c.want {
			t.Errorf("%s: the window went from 100 to %v, want %v", name, w.size, c.want)
		}
	}
}

func TestTheBreakerOpensAtALimitThatFallsWithDepth(t *testing.T) {
	for depth, limit := range map[int]int{0: 128, 1: 91, 2: 64, 8: 8} {
		b, own, dark := newBreaker(), section(0, depth), section(1<<depth-1, depth)
		b.add(dark, limit-1)
		if b.blocks(dark, own, 1) || !b.blocks(dark, own, 1.0/followerShare) {
			t.Errorf("at depth %d and just under the limit, it is not open for followers alone", depth)
		}
		if b.add(dark, 1); !b.blocks(dark, own, 1) {
			t.Errorf("at depth %d it is closed with %d messages overdue", depth, limit)
		}
	}
}

func TestABurstToOneSectionBlocksNoOther(t *testing.T) {
	b, own := newBreaker(), section(0, 6)
	b.add(section(63, 6), 10_000)
	for i := range 63 {
		if b.blocks(section(i, 6), own, 1) {
			t.Errorf("section %d is blocked", i)
		}
	}
}

func TestADarkHalfOfTheNetworkIsBlockedAsAWholeAndTheNearHalfIsNot(t *testing.T) {
	b, own := newBreaker(), section(0, 8)
	overdue := 0
	for i := range 10_000 {
		if dark := section(128+i%128, 8); !b.blocks(dark, own, 1) {
			b.add(dark, 1)
			overdue++
		}
	}
	if overdue != 91 {
		t.Errorf("%d messages are overdue", overdue)
	}
	for i := 64; i < 128; i++ {
		b.add(section(i, 8), 1) // with a further quarter dark, the whole network is over its limit
	}
	if b.blocks(section(1, 8), own, 1) || b.blocks(own, own, 1) {
		t.Error("mail for nearby sections is blocked")
	}
}

func TestTheBreakerForgetsAllThatIsTakenAway(t *testing.T) {
	b, random := newBreaker(), rand.New(rand.NewPCG(1, 2))
	added := map[address.Prefix]int{}
	for range 1000 {
		depth, messages := random.IntN(9), 1+random.IntN(50)
		p := section(random.IntN(1<<depth), depth)
		added[p] += messages
		b.add(p, messages)
	}
	for p, messages := range added {
		for range messages {
			b.add(p, -1)
		}
	}
	if len(b.bySection)+len(b.byPrefix) > 0 {
		t.Errorf("it is left with %v and %v", b.bySection, b.byPrefix)
	}
}

func TestADestinationIsBusyUntilItSaysOtherwiseOrForAWhile(t *testing.T) {
	b, now := newBreaker(), time.Unix(1000, 0)
	b.heard(now, section(0, 1), true)
	b.heard(now, section(1, 1), true)
	b.heard(now, section(1, 1), false)
	if b.shed(now.Add(busyFor)); len(b.busy) != 1 {
		t.Errorf("the busy ones are %v", b.busy)
	}
	if b.shed(now.Add(2 * busyFor)); len(b.busy) != 0 {
		t.Errorf("later they are %v", b.busy)
	}
}

func TestADeadSectionBlocksNoOtherAtAnyDepth(t *testing.T) {
	own, dead := address.Prefix{}.Child(0), address.Prefix{}.Child(1)
	for range 20 {
		dead = dead.Child(0)
		b := newBreaker()
		if b.add(dead, 1000); !b.blocks(dead, own, 1) || b.blocks(dead.Sibling(), own, 1) {
			t.Errorf("at depth %d it takes mail, or blocks its sibling", dead.Len())
		}
	}
}

func TestABusySectionWidensItsWindowWhileMailIsNotLongOnItsWay(t *testing.T) {
	now := time.Unix(1000, 0)
	w := window{size: 100, fullAt: now}
	if w.receipted(now, 2*load.Busy, longestFlight, 40); w.size != 110 {
		t.Errorf("the window went from 100 to %v", w.size)
	}
}
