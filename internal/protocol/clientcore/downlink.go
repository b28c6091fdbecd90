package clientcore

import (
	"sync"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/timer"
)

const (
	// Each byte that arrives keeps the line busy for byteCredit, up to mostCredit ahead. That takes 128 kbit/s.
	byteCredit, mostCredit = 62 * time.Microsecond, 3 * time.Second
	// A busy line allows one hedge in each hedgeEvery, and saves up mostHedges for prompt answers.
	hedgeEvery = 15 * time.Second
	mostHedges = 32
)

// Downlink is the line on which the mail of any number of machines arrives. It rations their hedges. A hedge is a
// reading's request to a further member, made because the members that it has asked seem slow.
//
// A reading cannot tell a slow member from a line that is full, perhaps of other readings' mail. On a full line each
// hedge adds a copy of a page, and so causes further hedges. So hedges take turns while bytes arrive. A hostile member
// can send bytes too, so hedges never stop, and each one that is answered promptly allows two more.
//
// The zero Downlink is idle. It is safe for concurrent use.
type Downlink struct {
	mu        sync.Mutex
	busyUntil time.Time
	hedged    time.Time // when a hedge last had a turn
	earned    int       // hedges that need not wait for hedgeEvery
}

// Carry notes bytes of an answer that is slow to arrive.
func (l *Downlink) Carry(now time.Time, bytes int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	until := timer.Later(l.busyUntil, now).Add(time.Duration(bytes) * byteCredit)
	l.busyUntil = timer.Earlier(until, now.Add(mostCredit))
}

func (l *Downlink) busy(now time.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return now.Before(l.busyUntil)
}

// takeTurn reports whether a hedge may go now. A line that has just been busy allows one in each quietTime: it may
// still be full, since TCP delivers nothing behind a lost packet.
func (l *Downlink) takeTurn(now time.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	every := hedgeEvery
	if idle := now.Sub(l.busyUntil); idle >= hedgeEvery {
		l.earned = 0
		return true
	} else if idle >= 0 {
		every = quietTime
	}
	if l.earned == 0 && now.Sub(l.hedged) < every {
		return false
	}
	l.earned, l.hedged = max(l.earned-1, 0), now
	return true
}

// endTurn takes the outcome of a hedge that had a turn.
func (l *Downlink) endTurn(prompt bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if prompt {
		l.earned = min(l.earned+2, mostHedges)
	} else {
		l.earned = 0
	}
}
