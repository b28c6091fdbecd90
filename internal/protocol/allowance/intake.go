package allowance

import "time"

// Intake measures the new mail that a member stores, over the present second and the last.
type Intake struct {
	second        int64
	present, last int64
}

// Add counts some new messages of one stream, of so many bytes in all.
func (in *Intake) Add(now time.Time, messages uint64, bytes int64) {
	in.last, in.present = in.weights(now)
	in.second, in.present = now.Unix(), in.present+Record+int64(min(messages, settleRate))*Unit+bytes
}

// Hot reports whether more mail comes than a throttle would let through.
func (in *Intake) Hot(now time.Time) bool {
	last, present := in.weights(now)
	return max(last, present) > settleRate
}

func (in *Intake) weights(now time.Time) (last, present int64) {
	switch now.Unix() - in.second {
	case 0:
		return in.last, in.present
	case 1:
		return in.present, 0
	}
	return 0, 0
}
