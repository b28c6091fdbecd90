package quota

import "time"

const (
	// A host may have workBurst of work at once, and after that one part in workShare of the node's time.
	workBurst = 50 * time.Millisecond
	workShare = 10
	// maxDebt bounds how long an account is remembered, and how long its next user is made to wait.
	maxDebt = time.Minute
	// Accounts that are paid off are forgotten this often.
	sweepEvery = 100 * time.Millisecond
)

// Meter is a token bucket for each account, kept as the time at which it will be full again.
type Meter[K comparable] struct {
	burst, refill time.Duration
	crowd         int

	full    map[K]time.Time
	debtors int // at the last sweep
	swept   time.Time
}

// NewMeter returns a meter on which a unit takes refill to earn back, and an account may
// be burst units ahead. When more than crowd accounts are beyond that, they share the rate of so many.
func NewMeter[K comparable](refill time.Duration, burst int64, crowd int) *Meter[K] {
	return &Meter[K]{burst: refill * time.Duration(burst), refill: refill, crowd: crowd, full: map[K]time.Time{}}
}

// NewWorkMeter returns a meter whose units are nanoseconds of work. All who are over their burst share one rate.
func NewWorkMeter[K comparable]() *Meter[K] { return NewMeter[K](workShare, int64(workBurst), 1) }

// Charge takes some units from an account, or gives them back.
func (m *Meter[K]) Charge(now time.Time, account K, units int64) {
	m.sweep(now)
	debt, cost := m.debt(now, account), time.Duration(units)*m.refill
	if m.greedy(debt) && m.debtors > m.crowd {
		cost = cost * time.Duration(m.debtors) / time.Duration(m.crowd)
	}
	m.full[account] = now.Add(min(debt+cost, m.burst+maxDebt))
}

// Wait returns how long it is until an account may have more, which is zero for most.
func (m *Meter[K]) Wait(now time.Time, account K) time.Duration {
	return max(m.debt(now, account)-m.burst, 0)
}

func (m *Meter[K]) debt(now time.Time, account K) time.Duration {
	full, ok := m.full[account]
	if !ok {
		return 0
	}
	return max(full.Sub(now), 0)
}

// greedy reports whether an account is at its limit. One that takes all it can hovers about that, on either side.
func (m *Meter[K]) greedy(debt time.Duration) bool { return debt > m.burst*3/4 }

func (m *Meter[K]) sweep(now time.Time) {
	if now.Sub(m.swept).Abs() < sweepEvery {
		return
	}
	m.swept, m.debtors = now, 0
	for account, full := range m.full {
		if debt := full.Sub(now); m.greedy(debt) {
			m.debtors++
		} else if debt <= 0 {
			delete(m.full, account)
		}
	}
}
