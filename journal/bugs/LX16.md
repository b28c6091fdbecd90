# LX16. The upgrade made a TypeScript store with over 256 MiB of saved mail unreadable

State: fixed.

**Found by.** An independent test of the operator's tools, on real processes.

**How it showed.** `Client.open` threw `Invalid string length`. A step had been committed by then, so the release refused the store too.

**Cause.** A migration put all its changes, in hexadecimal, into one record.

**Fix.** New values are saved as drafts, one record each. One short record then commits all steps together. Until then the earlier client still opens the store, and a full disk leaves it as it was.

**Test.** "a migration writes no record that is larger than the old ones" in `format.test.ts`.

**Cost.** A migration needs room for a second copy of the saved mail, and writes it twice.
