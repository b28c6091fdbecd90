# GX14. After 16 changes of devices, waiting unlocks cost a new device a second each

State: fixed.

**Found by.** An independent test of devices, on real processes.

**How it showed.** Its drains exited with 6 though all mail was unlocked. Sixteen grants of a listed device also left a letter locked.

**Cause.** A list has 16 locks, and the reader fetched the lists anew for each unlock whose lock it lacked. Every grant signed a list.

**Fix.** One fetching settles all unlocks that came before it ([HX6](HX6.md)). A grant of a listed device signs no list. A reader asks about the letters of all its waiting unlocks at once, so that those of discarded mail leave soon.

**Test.** `TestOneFetchingSettlesAllUnlocksForUnknownLocks`, `TestAGrantOfAListedDeviceSignsNoList` and `TestSeedsOfUnlocks`.
