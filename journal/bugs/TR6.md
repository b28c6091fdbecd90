# TR6. One node stalled the TypeScript client for 17 minutes

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** The next node was asked after 1,024 s and 256 pages.

**Cause.** The search asked one node at a time, and any change of `widen` counted as progress.

**Fix.** It asks a further node each second, gives each 15 s in all, and follows `widen` only to a wider scope. It goes round again only if a node was still giving full pages.

**Test.** "one node that answers slowly and without end does not keep a client from the others".

**Cost.** A slow search makes more calls.

**Attacked.** The liar was run answering a new client's challenge honestly first ([K9](K9.md)), and then stalling. The next node was still asked in time.
