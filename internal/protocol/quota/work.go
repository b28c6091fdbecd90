package quota

import "time"

const (
	// A host may have workBurst of work. After that, all hosts together have one part in workShare of the node's time.
	workBurst = 50 * time.Millisecond
	workShare = 10
	// A few such bursts at once would hold everyone up. So beyond peakBurst, even that comes as one part in peakShare.
	peakBurst = 2500 * time.Microsecond
	peakShare = 4
)

// Work shares out a node's time. The rates are for all accounts together.
type Work[K comparable] struct{ steady, peak *Meter[K] }

// NewWork returns accounts that have had no work yet.
func NewWork[K comparable]() Work[K] {
	return Work[K]{NewMeter[K](workShare, int64(workBurst), 1), NewMeter[K](peakShare, int64(peakBurst), 1)}
}

// Charge adds to an account's work, or gives some back.
func (w Work[K]) Charge(now time.Time, account K, work time.Duration) {
	w.steady.Charge(now, account, int64(work))
	w.peak.Charge(now, account, int64(work))
}

// Wait returns how long it is until an account may have more.
func (w Work[K]) Wait(now time.Time, account K) time.Duration {
	return max(w.steady.Wait(now, account), w.peak.Wait(now, account))
}

// Spent reports whether an account has had more than its share, and not merely had it too fast.
func (w Work[K]) Spent(now time.Time, account K) bool { return w.steady.Wait(now, account) > 0 }
