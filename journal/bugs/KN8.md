# KN8. A client that starts again while an attacker holds its clock and connections takes forged receipts

State: open. [A later attempt](../impossible.md#the-program-is-cut-off-and-must-answer) found no cure either.

**Found by.** A review of the limits against the first promise. [TU1](TU1.md) had been closed as a limit, with no fix.

**How it showed.** A client came back after a month, with its clock set to the hour at which it had left. It took a receipt from the holders of a key that had long expired. That is outside the assumption that clocks are within five minutes.

**Cause.** By its clock the saved key is live, so it asks no anchor. A clock that was held still under a running client did the same.

**Fix.** For a running client, in Go and TypeScript: the time by which keys are judged advances by at least what the monotonic clock has counted. That time no longer stands still during a challenge, so `Rewind` adds what the answer took, and refuses one that took over a minute.

What stays is time that the monotonic clock does not count: a client that starts again, or whose machine was suspended. TU1 shows that no fix is possible there, while mail must flow without the anchors.

**Not yet tried,** though it may cure the usual case. Save the kernel's boot clock, which covers sleep and a restarted process.

**Test.** `TestAClockThatIsHeldStillKeepsNoKeyAlive` and `TestARewindAddsTheTimeThatItsAnswerTook`, in `chain`, and "a clock that is held still under a running client keeps no key alive", in `trust.test.ts`.
`TestAClockThatIsSetBackDeceivesAClientOnlyUntilItIsRight`, in `client`, shows the limit.

**Cost.** A running client whose clock was ahead keeps that lead, where it used to wait for the clock to catch up. Its keys expire that much early. Once one that it needs has, the anchors' word ends the lead.
