package cost

import (
	"math"
	"time"
)

const (
	// SyncSteps reach from quickestSync to over a minute, two to each doubling.
	SyncSteps    = 44
	quickestSync = 32 * time.Microsecond
)

// Syncs counts syncs by how long they took.
type Syncs [SyncSteps]int64

// SyncStep returns where a sync counts.
func SyncStep(took time.Duration) int {
	return min(int(math.Ceil(2*math.Log2(float64(max(took, quickestSync))/float64(quickestSync)))), SyncSteps-1)
}

// SyncLength returns the longest sync that counts at a step.
func SyncLength(step int) time.Duration {
	return time.Duration(float64(quickestSync) * math.Exp2(float64(step)/2))
}
