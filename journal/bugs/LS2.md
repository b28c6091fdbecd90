# LS2. Silent members make a lift late

State: fixed.

**Found by.** The simulator, with seed 410746 at 16816792.

**How it showed.** A message had not arrived after 30 s. It had waited 17 s for its rank during a merge, and was then refused as outranked. Its lift lost 4 s to two hostile members, and asked the first of them again in its second question. In a script with eight such members and no other fault, the lift alone took over 30 s. Nothing was lost.

**Cause.** A lift asked one member after another, with gaps that grew to 7 s. So the ninth was called after 37 s.

**Fix.** The gap is 1 s until over a third have been called, and then 7 s in Go and 2 s in TypeScript. That replaces the doubling. The script's message then takes 9 s. The seed is [still late](LS3.md).

**Test.** `TestALiftIsInTimeBesideASilentThird`, in the simulator, and TypeScript's `lift.test.ts`.

**Cost.** If the destination takes over a second to answer, a lift's question is asked once more for each further second, up to nine times.
