# SU11. The TypeScript client looks a name up for every call

State: fixed.

**Found by.** A test of what the code assumes of its surroundings, on real processes.

**How it showed.** Thirty letters needed 63 to 68 lookups. With a silent name server none got a receipt in 60 s.

**Cause.** The check of private addresses called Node's `lookup`, which has no cache. And a sender left each call at its receipt, which closed the connection unless the call's end had come in the same read. Thirty letters made up to 16 new connections.

**Fix.** A name that is public is remembered while it is in use, and is looked up again every 30 s without holding calls up. A `Send` that its sender has left gets 100 ms to end before it is hung up. With only the first fix, a silent name server still stopped the mail after 4 to 16 letters.

**Test.** "calls wait for a name's first lookup only, and stop once it is private", in `inward.test.ts`, and `connections.test.ts`.

**Cost.** A name that turns private is called for up to a minute more. Its owner could already change it between the check and the dial ([K19](K19.md)).
