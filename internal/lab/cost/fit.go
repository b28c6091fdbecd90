package cost

import (
	"math"
	"slices"
	"time"

	"github.com/lanternet/lanternet/quorum"
)

// Sample is some work that a real process did, and the CPU time that it took meanwhile.
type Sample struct {
	Work     Work
	CPU      time.Duration
	SyncWait time.Duration // over all its syncs
}

// Since returns what came after an earlier reading.
func (s Sample) Since(earlier Sample) Sample {
	s.Work.Add(&earlier.Work, -1)
	s.CPU, s.SyncWait = s.CPU-earlier.CPU, s.SyncWait-earlier.SyncWait
	return s
}

// SyncWait returns how long a sync usually took. It is a median, since on a busy machine the wait for a core is mixed in.
func SyncWait(samples []Sample) time.Duration {
	var waits []time.Duration
	for _, s := range samples {
		if syncs := s.Work[Sync]; syncs > 0 {
			waits = append(waits, s.SyncWait/time.Duration(syncs))
		}
	}
	if slices.Sort(waits); len(waits) == 0 {
		return 0
	}
	return waits[len(waits)/2]
}

// Fit returns the prices, none below a floor, that best explain some samples, and the share of their variance that is explained.
//
// It is least squares, with each sample's weight the inverse of its time, since the noise in a sum grows with the sum.
// Otherwise the few busiest nodes would set the prices for all.
func Fit(samples []Sample, floor Prices) (prices Prices, explained float64) {
	prices = floor
	// The normal equations, gram × prices = moments.
	var gram [Items][Items]float64
	var moments [Items]float64
	for _, s := range samples {
		weight := 1 / float64(s.CPU+noise)
		for i, a := range s.Work {
			moments[i] += weight * float64(a) * float64(s.CPU)
			for j, b := range s.Work {
				gram[i][j] += weight * float64(a) * float64(b)
			}
		}
	}
	// Coordinate descent, which keeps to the bound by stopping at it.
	for range sweeps {
		for i := range prices {
			if gram[i][i] == 0 {
				continue
			}
			rest := moments[i]
			for j, price := range prices {
				rest -= gram[i][j] * price
			}
			prices[i] = max(floor[i], prices[i]+rest/gram[i][i])
		}
	}
	for i := range prices {
		prices[i] = math.Round(prices[i]*100) / 100
	}
	return prices, prices.explains(samples)
}

const (
	// noise is about what a collection of garbage adds to a sample, however little work is in it.
	noise = 5 * time.Millisecond
	// sweeps is enough for items that nearly always come together.
	sweeps = 200_000
)

func (p *Prices) explains(samples []Sample) float64 {
	var mean, variance, residual float64
	for _, s := range samples {
		mean += float64(s.CPU) / float64(len(samples))
	}
	for _, s := range samples {
		off, miss := float64(s.CPU)-mean, float64(s.CPU-p.Of(&s.Work))
		variance, residual = variance+off*off, residual+miss*miss
	}
	return 1 - residual/variance
}

// Floor times signatures on this machine, with warm caches. They come with frames and syncs in
// nearly fixed proportions, so samples alone may put their whole cost on those, and call them free.
func Floor() (floor Prices) {
	const batch = 32
	d, secret := quorum.Domain{Scheme: quorum.Ed25519()}, quorum.GenerateSecret()
	run := make([]quorum.Signed, batch)
	for i := range run {
		run[i] = quorum.Signed{Key: secret.Public(), Digest: quorum.Hash{byte(i)}}
		run[i].Signature = d.Sign(secret, run[i].Digest)
	}
	floor[Sign] = quickest(func() { d.Sign(secret, quorum.Hash{}) })
	floor[Check] = quickest(func() { d.Signed(run[0].Key, run[0].Digest, run[0].Signature) })
	floor[RunCheck] = quickest(func() { d.AllSigned(run) }) / batch
	return floor
}

// quickest returns the nanoseconds of the quickest of many tries, which nothing will have interrupted.
func quickest(do func()) float64 {
	least := time.Hour
	for range 200 {
		began := time.Now()
		do()
		least = min(least, time.Since(began))
	}
	return float64(least)
}
