# LE7. Mail brings links to a section that has fetched them already

State: fixed. Part of K43.

**Found by.** The review of 273faac.

**How it showed.** A section had caught up with a distant one for a client. The next message from there brought it two links that it had.

**Cause.** A source pushed the links since the key under which it had last dealt with that section, and could not know what had come by other ways.

**Fix.** The destination's greeting names the newest key that it holds, and the links since then go with the certificate. That adds no round trip.

**Test.** `TestMailBringsNoLinksToASectionThatHasFetchedThem`, in the simulator, which also checks every answer to a greeting in every run.

**Cost.** `Parcel` loses its links to `Certified`, and each `Greeting` is about 36 bytes longer.

**Attacked.** Only read, and no attack was run. A false greeting changes only what its own sender is given.
