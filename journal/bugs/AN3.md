# AN3. One member stopped a TypeScript client's sending and draining after a handover

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** No receipt came in 90 s, and a drain was incomplete.

**Cause.** A missing key of the client's own section was sought from the member in use, which said that nothing had changed.

**Fix.** The member that named the key is asked to prove it, as in Go.

**Test.** "the member in use cannot keep a handover from a client".

**Cost.** None.

**Attacked.** Only read, and no attack was run. The member that named a key is asked first, and a search follows if that brings nothing.
