package allowance

import (
	"time"

	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// The weight of some mail is what it costs to copy, in bytes. A message or a record also has a header, and must be checked.
const (
	// Unit is the weight of a record, and of a message beyond its size.
	Unit = 512
	// Window is what a throttle admits from all comers until some of it has been copied. With a third's
	// shares, and from each of 18 members, that can be copied in some seconds at 100 Mbit/s.
	Window = 768 << 10
	// Each member also has a share of its own, which no other can use up. While the seal is far off, that fits the largest message.
	share     = 12 << 10
	wideShare = mail.MaxPayload + 2*Unit
	shareRate = 4 << 10 // each second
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
}

// bucket is a token bucket. It counts what is missing, so the zero bucket is full.
type bucket struct {
	used int64
	at   time.Time
}

// Impose starts it.
func (t *Throttle) Impose() { *t = Throttle{shares: map[quorum.PublicKey]bucket{}} }

// Lift ends it.
func (t *Throttle) Lift() { *t = Throttle{} }

// Imposed reports whether it limits anything.
func (t *Throttle) Imposed() bool { return t.shares != nil }

// Used returns how much of the window is.
func (t *Throttle) Used() int64 { return t.used }

// Refill gives some weight back to the window.
func (t *Throttle) Refill(weight int64) { t.used = max(0, t.used-weight) }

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
	if own.used > 0 {
		own.used = max(0, own.used-now.Sub(own.at).Milliseconds()*shareRate/1000)
	}
	fits := own.used+weight <= t.share()
	if fits {
		t.shares[member] = bucket{own.used + weight, now}
	}
	return fits
}

// Weigh returns the weight of some messages.
func Weigh(messages []mail.Message) (weight int64) {
	for i := range messages {
		weight += Unit + int64(len(messages[i].Payload))
	}
	return weight
}
