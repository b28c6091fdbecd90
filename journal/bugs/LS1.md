# LS1. A client that is lifting a guess does not notice that its section has split

State: fixed.

**Found by.** The simulator, with seed 7001 at 55bc2c9e.

**How it showed.** A message that was not yet accepted had not arrived 30 s after an outage. Its section had just split, and the sender's half had none of the former members.

**Cause.** A lift asks one member after another to fetch the destination's word, and ignored every refusal. Each said that another section serves the address, but only other calls made the client look for that section.

**Fix.** That refusal makes the client refresh its section. The seed then passes at that commit. The TypeScript client's lift also goes on after a refusal, and has not been tried in this case.

**Test.** None. The seed draws another run at later commits, and no script has been written.

**Cost.** None.
