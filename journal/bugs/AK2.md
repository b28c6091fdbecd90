# AK2. The gateway said that a letter would not come again before a quorum knew

State: fixed.

**Found by.** A tester who was attacking the clients' fixes, on real processes.

**How it showed.** The nodes were paused, and five calls of `DELETE /v1/mail/ID` got 204 at once. The gateway was stopped, and a backup put back. Four of the letters came again.

**Cause.** The gateway answered once the acknowledgement was in its own state, and never flushed it.

**Fix.** The call flushes, and answers 204 only then. If `wait` is over first it answers 202, as other calls do. That is no error, since the acknowledgement is saved, and the letter leaves the event stream either way: an outage must not fill that up, least of all in a salvage.
The call can be repeated for the last 256 such letters, until the gateway restarts. A letter that came without a quorum gets its 204 at once, since it is said to come again.

A webhook is told nothing after its answer, so it is promised nothing, and no wait could keep its last letter from coming again. It goes on as before, and [gateway.md](../../docs/gateway.md) says when a restore repeats its letters.

**Test.** `TestALetterIsNotSaidToBeGoneBeforeAQuorumKnows` in `internal/gateway`.

**Cost.** Each such call waits for a quorum's disks, and in an outage for 30 s. A program that reads much acknowledges only the last letter of each stream, or gives `wait=0`.

**Tries that failed.** None.

**Attacked.** A tester attacked it on real processes, with 6,140 letters and 46 kills of the gateway. None came again after a 204.
