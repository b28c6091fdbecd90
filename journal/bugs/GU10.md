# GU10. A test of order takes a certificate for an acceptance

State: fixed. The fault was the test's.

**Found by.** `TestRanksKeepOrderThroughFaults`, at 70ce26fb. With other seeds it failed in 15 of 120 runs there, in 8 of 60 at 4119a535, in 10 of 60 before [GU9](GU9.md)'s fix, and in none of 60 at 252d2197, which had no guesses.

**How it showed.** Four streams were sent 60 ms apart, the last three to a destination that was cut off. The second was read after the fourth. Nothing was lost or repeated.

**Cause.** The test opened each stream as soon as the last was certified. That is no acceptance, and no application hears of it. The first stream was then accepted. From then on members refused the second, which would overtake accepted mail that has no receipt. Its sender lifted it above the other two. It had not been accepted when they were sent, and their sender knew nothing of it, so [no order is promised](../../docs/api.md#order) among them.

A certificate cannot carry that promise. Only its coordinator may have it, and once that has failed, an outranked guess can only be lifted.

**Fix.** The test waits for the acceptance, and demands the exact order as before. Its former workload stays as a second case. That excuses only a stream which is lifted after its certificate, and only against mail that was sent before it was accepted.

**Tries.** The Go client lifts a certified guess after one refusal, once over a third of the members have failed in any way. TypeScript waits for over a third to refuse. Counting only refusals changed none of the 15 runs.
The specification now states the rule that both keep, and says that order does not depend on it. A client that has restarted knows of no certificate, and heeds the first refusal, so a lift must be safe at any moment. To count only refusals would add those of up to nine members to the wait for eight silent ones.

**Test.** Both cases pass with seeds 1 to 160, and both fail if readers park nothing.

**Cost.** None.
