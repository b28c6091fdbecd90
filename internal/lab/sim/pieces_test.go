package sim

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/cost"
)

// Checks are dear here, so that most turns have several pieces and the faults come in the middle of some.
func TestComputingTurnsInPiecesChangesNoFrame(t *testing.T) {
	t.Parallel()
	run := func(longTurn int64) (result Result, caught int) {
		prices := fixedPrices
		prices.Node[cost.Check], prices.Node[cost.Sign] = float64(timeSlice), float64(timeSlice)
		setup := smallSetup("0", "1")
		setup.Hosts, setup.Lanes, setup.longTurn = Hosts{Count: 3, Cores: 8, Prices: &prices}, 3, longTurn
		w := New(setup)
		w.Load(4, 10, 10*time.Second)
		w.After(time.Second, func() { w.Join() })
		for i, n := range slices.DeleteFunc(w.Nodes(), (*Node).Anchor) {
			w.After(time.Duration(i+1)*700*time.Millisecond, func() { w.Kill(n).For(300 * time.Millisecond) })
		}
		for range 200 {
			w.Run(50 * time.Millisecond)
			for _, n := range w.nodes {
				if n.disk.finishTurn != nil {
					caught++
					n.Backup()
				}
			}
		}
		return w.Finish(), caught
	}
	whole, _ := run(math.MaxInt64)
	inPieces, caught := run(1)
	if whole.Violation != nil || inPieces.Violation != nil || whole.Trace != inPieces.Trace || whole.Handovers == 0 || caught < 20 {
		t.Errorf("%d turns were caught half done.\nWhole: %+v\nIn pieces: %+v", caught, whole, inPieces)
	}
}
