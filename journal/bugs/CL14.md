# CL14. One member could stall a client

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** A receipt came 47 minutes after the network was back, twenty tries made no receipt file, and TypeScript's sends and reads waited past every deadline.

**Cause.** A member that gave one real link at a time kept the search open, and those who had failed were not asked again. A dossier took the same page 2,048 times. TypeScript took any `widen` for progress, and read runs past its deadline.

**Fix.** As for TR5 and TR6. A search that is kept open asks those who failed again. A caller's own timeout counts against the member.

**Test.** `TestOneSlowMemberCannotHoldTheSearchForASection`, `TestOneMemberCannotWithholdAReceiptFile`, "one member cannot hold up a send with pages of proof" and "one member cannot hold a reader with mail that it has acknowledged".

**Cost.** As for TR5.

**Attacked.** Only read, and no attack was run. Each node has a limit for all of its pages, and only full pages in a race renew it.
