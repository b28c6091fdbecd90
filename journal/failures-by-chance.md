# Tests that failed by chance

Three tests failed in one run of `make test`, after passing in many.

## `TestLive/devices_come_and_go`

It said "the recipient's mailbox is full: too few members of the section answer alike: connection refused".

**Cause.** The test killed two members of seven less than a second after restarting two others. A restarted member counts as down until it has caught up.
That takes 1 to 2 s, and up to 8 s after its first three restarts under a key (two long graces in `repair/fence.go`), which the tests before this one had used up.
So the section had no quorum for most of each round. The sender went on at 200 messages a second, the two devices had under a second in each round to acknowledge them, and the mailbox of 1 MiB takes 4,160.
With logging, the members listed 771 KiB each after two such rounds, and in the next their answers to inquiries fell from 65,095 bytes to 0. So the mailbox does fill. That run still passed, since room came back 2 s later, and the failed run kept no logs.

The same mistake could also stop the test for good, if the member had not yet copied the two that were killed next. That happened in 2 of 6 runs that followed each other on a network.

| Wrong guess | What showed it |
|---|---|
| An unanswered inquiry ([MF1](bugs/MF1.md)) | The test failed again after the fix. |
| The errors of several members are merged wrongly | The first part is the context's cause, from the sending goroutine. The rest is from a listing that this cancelled. |
| Members disagree about the list of devices until the next repair | In about 100 rounds no disagreement lasted for two listings. |

**Change.** The test waits for all members before it kills the next two. It takes the quorum on purpose in two rounds, with a third member that comes back at once. Its sender waits while a window of messages is pending.

## `TestLive/two_survivors`

The failure above had left two members dead, and this test waited for one of them. Each test that kills nodes now starts with a whole network.

## `TestAddress/IdleConnectionsGoTogether`

Under `testing/synctest` it changed the machine's address in the instant in which the pool's timer fired. Fake time does not order the events of one instant.
It failed in 3 of 2,000 runs under the race detector, and in none of 5,000 with `synctest.Wait`.

## The TypeScript reader on a fake clock

"One node cannot crowd the survivors out of a salvage" failed in 1 of 3 runs on busy cores. The fake clock moved on after five turns of the event loop, while Web Crypto checked a signature in another thread.
With 8 ms added to each such call, 4 of that file's 11 tests failed. The clock now waits for those calls (`test/settle.ts`), and all pass with that delay.

## A rival branch in the client's tests

The race detector caught a test that extended a branch of the chain without its world's lock. A branch shares maps with the chain, which the fake nodes read. Two other tests did the same, and all three now take the lock.

## Found by reading

| Test | Race | Change |
|---|---|---|
| `TestFiles/killed_commands` | One listing could take as long as the whole file, which the test needs to be unfinished. | The sender is stopped during each listing. |
| `TestAReceiptOutlastsEveryKeyAndAnchor` | An example ran between a receipt and its stamping, within a key's 30 s. | It runs after the stamping. |

## The size of an idle client

`TestAnIdleClientBesideAnotherIsSmallAndHasNoGoroutine` failed in one run of `make test`, with 1,066 bytes against its 1,024. Run alone, it failed every time: the client had grown to 1,051 bytes.
It had passed only because what earlier tests left in pools was freed between its two weighings. It now collects twice before each.
The client lost a second pointer to its network, a logger of its own and some padding. It takes 991 to 1,000 bytes, in 300 runs under the race detector.

## `TestTheAnchorsAreReplacedUnderLoad`

It ran `status` just after a newcomer had become a reserve, and once met the handover that seats it. A member signs nothing then, so `status` rightly exited with 7.
The test now asks again while the node says that it is handing over, and still demands exit code 0 and the same words.
