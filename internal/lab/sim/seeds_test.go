package sim_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/lanternet/lanternet/internal/lab/sim"
)

// failed lists every seed that ever failed under the plain draw, whether the fault was the
// protocol's or the simulator's. A change to the protocol changes what a seed
// does, so a bug that matters gets a script as well.
var failed = []uint64{
	7, 14, 23, 27, 29, 31, 65, 86, 94, 108, 120, 129, 134, 139, 152, 155, 169, 170, 178, 202, 203, 205, 216, 227, 229, 235,
	237, 238, 239, 256, 275, 292, 299, 306, 317, 325, 359, 370, 373, 380, 388, 398, 449, 453, 475, 484, 498, 608, 643, 683, 761, 809,
	832, 889, 897, 927, 959, 986, 1008, 1086, 1135, 1159, 1171, 1280, 1468, 1473, 1558, 1601, 1649, 1742, 1780, 1797, 1811, 1813, 1817, 2084,
	2295, 2297, 2374, 2420, 2427, 2435, 2441, 2524, 2538, 2552, 2577, 2681, 2824, 2854, 3154, 3455, 3668, 3871, 3915, 3984, 4066, 5035,
	5190, 5372, 5382, 5737, 5961, 5986, 6859, 6947, 7086, 7391, 7409, 8042, 8358, 9089, 9712, 9937, 11247, 11597, 11653, 12066, 13559,
	14287, 15065, 16085, 17813, 19339,
}

// checkSeed fails if any check does. A seed whose crashes happen to cost a section its quorum has gone
// beyond the assumptions. It is still checked to its end, with the dead raised, but is not shown as passed.
func checkSeed(t *testing.T, seed uint64, draw sim.Draw) {
	t.Helper()
	result := sim.Random(seed, draw)
	if result.Violation == nil && !result.Passed() {
		t.Skipf("seed %d needed dead nodes raised: %v", seed, result.Raised)
	}
	check(t, result)
}

func TestSeeds(t *testing.T) {
	t.Parallel()
	seeds := slices.Clone(failed)
	for seed := range uint64(40) {
		seeds = append(seeds, 1+seed)
	}
	slices.Sort(seeds)
	for _, seed := range slices.Compact(seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			checkSeed(t, seed, sim.Draw{Plain: true})
		})
	}
}

// The even ones have sections of the real size, and about half of those are under siege.
func TestSeedsAsTheCampaignDrawsThem(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 24; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			checkSeed(t, seed, sim.Draw{})
		})
	}
}

func TestSeedsOfTurmoil(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 9; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			check(t, sim.Random(seed, sim.Draw{Turmoil: true}))
		})
	}
}

func TestSeedsInWhichBodiesWereStoredTwice(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{4336, 6457} {
		checkSeed(t, seed, sim.Draw{})
	}
}

func TestSeedsThatFailedUnderLongAbsences(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{497, 498, 552} {
		check(t, sim.Random(seed, sim.Draw{Plain: true, Only: []string{"absence", "shrink", "join", "crash", "power-at-handover"}}))
	}
}

func TestSeedsInWhichJunkParcelsTookTooMuchMemory(t *testing.T) {
	t.Parallel()
	checkSeed(t, 211, sim.Draw{})
	checkSeed(t, 533, sim.Draw{})
}

func TestSeedsInWhichMailWasNotAcceptedInTime(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{86, 1077, 2601, 3577, 7405, 8377} {
		checkSeed(t, seed, sim.Draw{})
	}
}

func TestRealSignatures(t *testing.T) {
	t.Parallel()
	check(t, sim.Random(2, sim.Draw{Plain: true, Only: []string{"join", "shrink", "power-at-write"}, Options: sim.Options{Ed25519: true}}))
}

// A client gave each liar 20 s, because honest members had told it to wait earlier, or it counted on calls to members that had lost power.
func TestSeedsInWhichAClientWaitedForLiars(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{2096, 6878, 500542, 501283, 700446} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			checkSeed(t, seed, sim.Draw{})
		})
	}
}

// In the first three a client gave each liar 20 s, because honest members had told it to wait earlier. In the rest junk filled the cache of parcels.
func TestSeedsThatFailedOnTheSecondMessagePath(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{693, 1029, 1077, 533, 873, 1126} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			checkSeed(t, seed, sim.Draw{})
		})
	}
}

// An attacker that had been made deaf was an anchor, and the check blamed the protocol for its old keys.
func TestTheSeedInWhichASilentAnchorFellBehind(t *testing.T) {
	t.Parallel()
	checkSeed(t, 400083, sim.Draw{})
}

// So many leave that two sections merge and at once split again, each with a hostile third.
func TestMailIsInTimeThroughAMergeAndASplitUnderSiege(t *testing.T) {
	t.Parallel()
	checkSeed(t, 413452, sim.Draw{})
}
