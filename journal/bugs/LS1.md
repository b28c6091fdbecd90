# LS1. A client that is lifting a guess does not notice that its section has split

State: fixed.

**Found by.** The simulator, with seed 7001 at 55bc2c9e.

**How it showed.** A message that was not yet accepted had not arrived 30 s after an outage. Its section had just split, and the sender's half had none of the former members.

**Cause.** A lift asks one member after another to fetch the destination's word, and ignored every refusal. Each said that another section serves the address, but only other calls made the client look for that section.

**Fix.** Any failure of that question makes the client look for its section, in Go and in TypeScript.

**The first fix was too narrow.** It heeded only that refusal, and had no test. A member that has lost its seat cannot sign its refusal, which then counts as unavailability, and one that has gone gives none. The script waited for over 30 s in both cases. The TypeScript client heeded no failure at all.

**Test.** `TestALiftFollowsItsSection`, in `client`, and TypeScript's `lift.test.ts`. Each has former members that refuse, and ones that have gone. All four cases failed before the fix.

**Cost.** While a lift's destination is out of reach, each call that fails can bring one `Prove`.
