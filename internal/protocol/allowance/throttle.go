package allowance

import (
	"maps"
	"time"

	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// The weight of some mail is what it costs to copy, in bytes. A message or a record also has a header, and must be checked.
const (
	// Unit is the weight of a mark in a record, and of a message beyond its size.
	Unit = 512
	// Record is that of a record with new mail or a fork, beyond those. It must be found in the tree, asked for and written by itself.
	Record = 5 * Unit
	// Window is what a throttle admits from all comers until some of it has been copied. With a third's
	// shares, and from each of 18 members, that can be copied in some seconds at 100 Mbit/s.
	Window = 768 << 10
	// Each member also has a share of its own, which no other can use up. While the seal is far off, that fits the largest message.
	share     = 12 << 10
	wideShare = mail.MaxPayload + 2*Unit + Record
	shareRate = 4 << 10 // each second
	// What a quorum has certified is given back to the window at up to settleRate. The rest of the members may
	// lack it, but then they all lack the same, and can copy it faster than that. So many rounds are remembered for it.
	settleRate = 2 << 20
	maxLoans   = 1024
)

// Weight returns that of a load.
func (l Load) Weight() int64 { return int64(l.Messages)*Unit + l.Bytes }

// Most is the weight of all that so many members may bring this node, on both their accounts.
func (b *Book) Most(members int) int64 {
	return Load{3 * max(members, 1) * b.limit.Messages, diskTimes * b.limit.Bytes}.Weight()
}

// Throttle limits all the mail that a member takes from others while a handover is near, with receipts or without.
// Whatever only some members have at the seal is copied while mail waits. The zero Throttle limits nothing.
type Throttle struct {
	// Wide says that there will be time to copy what comes now.
	Wide bool

	used   int64                       // of the window
	shares map[quorum.PublicKey]bucket // nil while it is lifted

	loans   map[quorum.Hash]loan // by the digests of their rounds
	settled bucket
	covers  int   // counts the calls of Cover
	covered int64 // what is left of the window's use at the last
}

// loan is what a round has brought, and when.
type loan struct {
	weight int64
	covers int
}

// bucket is a token bucket. It counts what is missing, so the zero bucket is full.
type bucket struct {
	used int64
	at   time.Time
}

// take counts some weight if the bucket has room for it.
func (b *bucket) take(now time.Time, weight, size, rate int64) bool {
	used := b.used
	if used > 0 {
		used = max(0, used-now.Sub(b.at).Milliseconds()*rate/1000)
	}
	if used+weight > size {
		return false
	}
	*b = bucket{used + weight, now}
	return true
}

// Impose starts it.
func (t *Throttle) Impose() {
	*t = Throttle{shares: map[quorum.PublicKey]bucket{}, loans: map[quorum.Hash]loan{}}
}

// Lift ends it.
func (t *Throttle) Lift() { *t = Throttle{} }

// Imposed reports whether it limits anything.
func (t *Throttle) Imposed() bool { return t.shares != nil }

// Used returns how much of the window is.
func (t *Throttle) Used() int64 { return t.used }

// Refill gives some weight back to the window.
func (t *Throttle) Refill(weight int64) { t.used = max(0, t.used-weight) }

// Lend notes that some of what has been admitted is for a round, which may be won.
func (t *Throttle) Lend(round quorum.Hash, weight int64) {
	if !t.Imposed() || weight == 0 {
		return
	}
	if len(t.loans) >= maxLoans {
		clear(t.loans)
	}
	t.loans[round] = loan{t.loans[round].weight + weight, t.covers}
}

// Lent reports whether a round's certificate would give anything back.
func (t *Throttle) Lent(round quorum.Hash) bool { return t.loans[round].weight > 0 }

// Settle gives back what was lent to a round that has been won.
func (t *Throttle) Settle(now time.Time, round quorum.Hash) {
	l := t.loans[round]
	delete(t.loans, round)
	if l.weight == 0 || !t.settled.take(now, l.weight, settleRate, settleRate) {
		return
	}
	if t.Refill(l.weight); l.covers < t.covers {
		t.covered = max(t.covered-l.weight, 0)
	}
}

// Flowing reports whether certified mail has just been given back.
func (t *Throttle) Flowing(now time.Time) bool { return now.Sub(t.settled.at) < time.Second }

// Cover notes that all that the window has let in so far is in a tree that the member offers.
func (t *Throttle) Cover() { t.covers, t.covered = t.covers+1, t.used }

// Covered returns how much of the window that tree still takes.
func (t *Throttle) Covered() int64 { return t.covered }

// Copied gives that back, once a quorum has the tree.
func (t *Throttle) Copied() {
	t.Refill(t.covered)
	t.covered = 0
	maps.DeleteFunc(t.loans, func(_ quorum.Hash, l loan) bool { return l.covers < t.covers })
}

// Reserve takes some weight from the window, if it fits.
func (t *Throttle) Reserve(weight int64) bool {
	fits := t.used+weight <= Window
	if fits {
		t.used += weight
	}
	return fits
}

// Admits reports whether a member may bring some weight now, and if so counts it.
func (t *Throttle) Admits(now time.Time, member quorum.PublicKey, weight int64) bool {
	return !t.Imposed() || t.Reserve(weight) || t.fits(now, member, weight)
}

// Spares is Admits for a takeover, which is most likely of junk. It has the window
// only if it can never fit the member's own share, since a liar can put the seal off for an hour.
func (t *Throttle) Spares(now time.Time, member quorum.PublicKey, weight int64) bool {
	return !t.Imposed() || t.fits(now, member, weight) || weight > t.share() && t.Reserve(weight)
}

func (t *Throttle) share() int64 {
	if t.Wide {
		return wideShare
	}
	return share
}

// fits takes some weight from a member's own share, if that has room.
func (t *Throttle) fits(now time.Time, member quorum.PublicKey, weight int64) bool {
	own := t.shares[member]
	fits := own.take(now, weight, t.share(), shareRate)
	t.shares[member] = own
	return fits
}

// WeighRun returns the weight of some new messages of one stream, with their record.
func WeighRun(messages []mail.Message) int64 {
	if len(messages) == 0 {
		return 0
	}
	return Record + Weigh(messages)
}

// Weigh returns the weight of some messages.
func Weigh(messages []mail.Message) (weight int64) {
	for i := range messages {
		weight += Unit + int64(len(messages[i].Payload))
	}
	return weight
}
