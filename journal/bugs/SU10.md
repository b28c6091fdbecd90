# SU10. Some versions of Node skip the check of private addresses

State: fixed.

**Found by.** Reading which versions have `process.getBuiltinModule`.

**How it showed.** It was not run on those versions.

**Cause.** Node 21, and 22.0 to 22.2, lack that function, and were taken for browsers.

**Fix.** `engines` leaves them out, and under them a call that needs the check fails with the reason.

**Test.** "a version of Node that cannot look a name up does not call it", in `inward.test.ts`.

**Cost.** None.
