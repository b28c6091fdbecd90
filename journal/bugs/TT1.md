# TT1. A late round from before a split brought back mail of the other half

State: fixed.

**Found by.** The simulator, with `--turmoil`, in seed 814 at 42c6c4f. Later builds draw another run from that seed.

**How it showed.** After fifteen minutes of rest, a member still held an inbox of the other half of a split, with six messages that had long been acknowledged.

**Cause.** A member sheds the other half a minute after a split, and once under each key. The old key counts for two minutes, and a member stored whatever a round under it brought. This one came 77 s after the split. Its mail then stayed until the next key.

**Fix.** From a round under an earlier key, a member takes only the boxes under its own prefix.

**Test.** `TestALateRoundBringsBackNoMailOfTheOtherHalf`, in `internal/protocol/core`. With the fix, that seed passes at 42c6c4f too.

**Cost.** None. Such a round got no vote before either.

**Attacked.** A tester lost disks around the shedding in five runs on real processes. No mail was lost, and one run showed [OP10](OP10.md).
