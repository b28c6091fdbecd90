package round

import "time"

// While maxYoung rounds are young, new requests gather into the next batch. So a busy coordinator batches by itself.
// Beyond unspaced rounds, each follows the last by a further spacing-th of a round's usual time. That spreads a busy
// coordinator's rounds evenly, and a chance bunch of requests waits far less than a round.
const unspaced, maxYoung, spacing = 4, 6, 8

// youngRounds are a coordinator's open rounds for mail that have not been repeated.
type youngRounds struct {
	count int
	last  time.Time // when the latest was proposed
}

// next returns the earliest time for another round, given how long one usually takes.
func (y youngRounds) next(usual time.Duration) time.Time {
	if y.count < unspaced {
		return time.Time{}
	}
	return y.last.Add(time.Duration(y.count+1-unspaced) * usual / spacing)
}
