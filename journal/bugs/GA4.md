# GA4. Mail that had been discarded stayed in a gateway's memory, and in the end stopped all mail to its webhook

State: fixed. It came with the fix of [CL13](CL13.md).

**Found by.** A tester of the clients and the gateway, on real processes, twice in two runs.

**How it showed.** A webhook refused large letters. Strangers sent such, and each was blocked. After 256 MiB in all no other letter came until the gateway was restarted, and its log did not say why.

**Cause.** The bound on waiting letters took them to be still in the mailbox. Nothing told the gateway that they had left it.

**Fix.** When a letter has waited 10 s for room, the gateway asks its section how far the streams of the refused letters are acknowledged, with the new `Client.Acknowledged`, and lets go of those. That covers a discard by any program or device. The log says what has come of it.

**Test.** `TestLettersThatWereDiscardedMakeRoomForOthers`, in `internal/gateway`.

**Cost.** Discarded letters are still offered until their room is needed, and other mail then waits 10 s. While the gateway asks, which takes up to 10 s without a quorum, it calls no webhook.

**Tries that failed.** A listing of the mailbox was ruled out. It only counts letters, and need not count one that has no receipt yet, so a letter that is still there could have been let go.

**Attacked.** A tester attacked it on real processes, and it held with 279 MiB of blocked mail.
