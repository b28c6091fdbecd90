package chain

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// clockStep is how far the time may run ahead of the one in the archive, so that few calls write.
const clockStep = time.Minute

// answerLife is how long the answer to a challenge may take.
const answerLife = time.Minute

// Clock returns now, or the latest time that it has returned if that is later, since a clock
// that is set back would revive expired keys. After a restart it is at most a minute behind that.
// If now has a monotonic reading, Clock also advances by what that has counted, so a clock that is held still keeps
// no key alive. Only Rewind lowers it.
func (v *Verifier) Clock(now time.Time) time.Time { return v.clock.read(now) }

// clock is a time that never runs backwards by itself, even across restarts.
type clock struct {
	*basis
	latest, saved time.Time // the times that it has last returned, and last written
	counted       time.Time // the latest monotonic reading
}

func (c *clock) read(now time.Time) time.Time {
	if c.latest.IsZero() {
		c.archive.load(clockShelf, quorum.Hash{}, timeValue(&c.saved))
		c.latest = c.saved
	}
	wall := now.Round(0)
	if now != wall { // Only this tells whether there is a monotonic reading.
		c.count(now)
	}
	if wall.After(c.latest) {
		c.latest = wall
	}
	if c.latest.Sub(c.saved) >= clockStep {
		c.save()
	}
	return c.latest
}

// count adds the time that has passed by the monotonic clock, which cannot be set.
func (c *clock) count(now time.Time) {
	if c.counted.IsZero() {
		c.counted = now
	}
	if now.After(c.counted) {
		c.latest, c.counted = c.latest.Add(now.Sub(c.counted)), now
	}
}

func (c *clock) rewind(to time.Time) {
	c.latest = to
	c.save()
}

func (c *clock) save() {
	c.saved = Millis(c.latest)
	c.archive.save(clockShelf, quorum.Hash{}, timeValue(&c.saved))
}

// Challenge asks the anchors whether a machine's clock is right. A verifier whose Clock is ahead of the
// machine's cannot tell by itself which of the two is wrong, and nothing that was signed before it asked can tell it.
type Challenge struct {
	Nonce quorum.Hash // which nobody else could have foreseen
	Time  time.Time   // by the machine's clock
	Ahead time.Time   // by the verifier's
}

// Code implements the canonical encoding.
func (c *Challenge) Code(coder *wire.Coder) {
	c.Nonce.Code(coder)
	coder.Time(&c.Time)
	coder.Time(&c.Ahead)
}

func (c *Challenge) digest(n *Network) quorum.Hash { return n.Digest("challenge", c) }

// Ref is that of the bundle which has c alone.
func (c *Challenge) Ref(n *Network) Ref { return (&Bundle{c.digest(n), c.Time, c.Time}).Ref(n) }

// Answered reports whether a checkpoint is the anchors' word that the machine's clock was right when c was made.
// It is for c alone, unless among shows c to be in a larger bundle.
func (c *Challenge) Answered(n *Network, answer *Checkpoint, among *Among) bool {
	asked := c.Ref(n)
	if among != nil {
		bundle := among.bundleOf(n, c)
		if bundle == nil {
			return false
		}
		asked = bundle.Ref(n)
	}
	return answer != nil && answer.For == asked && answer.Check(n, c.Time) == nil
}

// Ahead reports whether Clock is further ahead of the machine's than honest clocks differ.
func (v *Verifier) Ahead(now time.Time) bool { return v.Clock(now).Sub(now) > v.network.Params.Skew }

// Challenge returns the question to ask if v is Ahead, or has never seen the present.
func (v *Verifier) Challenge(now time.Time, nonce quorum.Hash) *Challenge {
	return &Challenge{Nonce: nonce, Time: Millis(now), Ahead: Millis(v.Clock(now))}
}

// Rewind sets Clock back on the anchors' answer to a challenge that the caller has just made, and reports whether it did.
//
// The answer may have been kept back while keys really expired. So what Clock has counted meanwhile is added, and the
// answer is worthless once that is much, or the machine's clock has caught up.
// And anchors that have been retired since the machine's time cannot take v back past the birth of a key that it has accepted.
func (v *Verifier) Rewind(now time.Time, c *Challenge, answer *Checkpoint, among *Among) bool {
	passed := v.Clock(now).Sub(c.Ahead)
	stale := passed < 0 || passed > answerLife || Millis(now).After(c.Ahead)
	if stale || !c.Answered(v.network, answer, among) {
		return false
	}
	early := func(head Trusted) bool { return v.network.early(c.Time, head.Birth) }
	if slices.ContainsFunc(v.Heads(address.Prefix{}), early) {
		return false
	}
	v.clock.rewind(c.Time.Add(passed.Truncate(time.Millisecond)))
	return true
}

// Offer is Add for a client, which judges by Clock.
func (v *Verifier) Offer(now time.Time, proof *Proof) error {
	v.pool.trim(v.Clock(now).Add(-v.network.Params.Lifetime), v.archive.accepted) // Add may leave that until later
	_, verdict := v.Add(v.Clock(now), proof)
	return verdict
}
