package outbox

import (
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/delivery"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
)

// view is the node as a member, and what several parts work out from that alike. It has no state of its own.
type view struct{ *delivery.Member }

func (v *view) destination(d *pendingDelivery) address.Prefix {
	return v.Atlas.Head(d.stream.Recipient).Prefix
}

func (v *view) topOf(d *pendingDelivery) mail.SignedRank {
	return v.Ledger.Get(mail.Outbox, d.stream).Top
}

// reach returns the furthest position of an outbox whose messages can go direct.
func (v *view) reach(entry *stream.Entry) mail.Position { return v.within(entry, directBytes) }

// within returns the position at which an outbox's messages pass a size, or its head.
func (v *view) within(entry *stream.Entry, size int) mail.Position {
	if entry.Bytes <= int64(size) {
		return entry.Head
	}
	run := v.Ledger.First(entry, 0, entry.Head.Number, size)
	position, _ := v.Ledger.Position(entry, entry.Released.Number+uint64(len(run)))
	return position
}

// While CPU is scarce, a first attempt has graceTrips round trips longer, up to longestGrace.
const graceTrips, longestGrace = 16, 2 * time.Second

// firstTimeout is how long a first attempt has before anybody does its work again. While CPU is scarce, batches take
// most of a timeout, and work that is done twice costs most. The 30 s for accepted mail do not depend on it.
func (v *view) firstTimeout() time.Duration {
	_, toMost := v.Leaders.Reach()
	return v.Env.Timeout() + v.Env.Gauge.Thrift(v.Env.Now, min(graceTrips*toMost, longestGrace))
}

// neglectedAfter is how long an outbox is left to its coordinator. It allows for an unhurried release.
func (v *view) neglectedAfter() time.Duration {
	return env.Unhurried + v.Deferring(2*v.Env.Timeout())
}

// onlyLate reports whether load explains why a delivery has no receipt.
func (v *view) onlyLate(d *pendingDelivery) bool {
	return v.Env.Loaded() && v.Env.Now.Sub(d.since) < longestLate
}

// slow reports whether a client would take this node for silent before its messages could be accepted.
func (v *view) slow() bool {
	_, serving := v.Atlas.Serving()
	delay := load.Stretch(v.Env.Lag()) + min(v.Env.Gauge.Disk(v.Env.Now), load.SlowestDisk)
	return !serving || v.Rounds.Stalled() || delay > load.Timeout(0)/4
}

// stranded reports whether the section's key has expired.
func (v *view) stranded() bool { return !v.Atlas.Live(v.Atlas.Own().Key) }
