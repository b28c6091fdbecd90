# SU11. The TypeScript client looks a name up for every call

State: fixed.

**Found by.** A test of what the code assumes of its surroundings, on real processes.

**How it showed.** Thirty letters needed 63 to 68 lookups. With a silent name server none got a receipt in 60 s.

**Cause.** The check of private addresses called Node's `lookup`, which has no cache.

**Fix.** A name that is public is remembered while it is in use, and is looked up again every 30 s without holding calls up.

**Test.** "calls wait for a name's first lookup only, and stop once it is private", in `inward.test.ts`.

**Cost.** A name that turns private is called for up to a minute more. Its owner could already change it between the check and the dial ([K19](K19.md)).
