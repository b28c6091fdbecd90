# K34. Junk fills the cache of parcels beyond the bound on a node's memory

State: gone.

**Found by.** The review of 273faac, among what that build's documents and tests already admitted.

**How it showed.** Simulator seeds 211 and 533 exceeded the bound.

**Cause.** The cache had 16 MiB, and a smaller one refused honest parcels.

**Fix.** It has 8 MiB, and [a parcel is served without room](../parcel-cache.md).

**Test.** Both seeds run in `internal/lab/sim/seeds_test.go`, and `TestJunkFromItsOwnHopCostsAParcelAtMostOneMoreGreeting`.

**Cost.** At most one more greeting for a parcel.
