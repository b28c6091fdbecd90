# HG20. In a browser, mail for a section that is down holds up the page's other mail and its reading

State: fixed.

**Found by.** An independent test of the client in a browser, on real processes, in 3 of 3 runs.

**How it showed.** A page had accepted mail for 150 recipients in a paused section. A receipt from its own section then took up to 42 s, and a drain over 60 s. Node took 0.1 s.

**Cause.** `Courier` kept calls open for every stream without a receipt, and each is a `fetch`. The browser queues those beyond its limit for a host.

**Fix.** Outside Node a client keeps at most 64 Sends open, or 3 without TLS (`slots.ts`). Further calls take turns. New mail goes first, and so do destinations that have few calls. A call that has had its turn is ended when another needs its slot.

**Test.** "in a browser, accepted mail takes turns in few calls, and new mail goes first", in `flow.test.ts`, and `TestOpenBugs/HG20`.

**Cost.** New mail can wait 2 s for a slot, and a late receipt for its turn. Without TLS a page writes to three recipients at a time.
