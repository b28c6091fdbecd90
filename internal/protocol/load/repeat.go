package load

import "time"

// Repeat spaces the repeats of one question. Each waits as long again as the question has already, so their number
// grows with the logarithm of the wait. The zero Repeat is for a question that has not been asked.
type Repeat struct{ first, last time.Time }

// Due reports whether to ask now, with gaps between a least and a most, and if so counts that.
func (r *Repeat) Due(now time.Time, least, most time.Duration) bool {
	if r.first.IsZero() {
		r.first = now
	} else if now.Sub(r.last) < min(max(r.last.Sub(r.first), least), most) {
		return false
	}
	r.last = now
	return true
}
