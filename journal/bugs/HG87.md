# HG87. Under overload, the checks of ranks leave no CPU for any mail

State: fixed.

**Found by.** `make flat` at de02cb6d. It had not been run since 1d436b53 made each message wait for a quorum read. No release has the bug.

**How it showed.** With a price for packets, not one message had a receipt in a minute. The 1,000 clients made 4,000 calls of `Marks` a second, and more all the time.

**Cause.** Those questions come before the sender's window, and knew nothing of it or of a `Busy`. A client had up to 64 open, and each that was late went to nine members by itself.

**Fix.** In both clients, questions about ranks keep to the window. If they are late, one goes to further members for all, and no new one leaves. The rest follow once a later call has been answered, which shows that they were ignored. Under a `Busy` each waits 15 s.

These are receipts a second in the worst and the best 30 s of `make flat`, one run each.

| | With a price for packets | Without |
|---|---|---|
| 626e01b6, which has no such checks | 33, 139 | 199, 258 |
| de02cb6d | 0, 0 | 69, 114 |
| One question probes for all, and a `Busy` is heeded | 0, 35 | 117, 165 |
| That, and the window | 0, 61 | 140, 191 |
| That, and no new question during a probe | 14, 75 | 140, 189 |
| The same with 7 s under a `Busy` | 11, 45 | 134, 195 |
| The window, the `Busy` and the sends' rule for a silent third, but no probe | 0, 10 | 137, 195 |
| A window for each destination, for [HG75](HG75.md) | 11, 48 | 139, 151 |
| **Chosen:** one window, and a spare question for each stream that enters it | 12, 75 | 142, 182 |

Making loaded members poll more rarely gave at most 68 and 205, for seconds of latency, and was dropped.

**Test.** `send_questions_test.go`, two tests in `marks.test.ts`, and `TestACrowdOfClientsThatStartAtOnce`, which puts that run in CI.

**Cost.** A new message waits while an earlier question is late. Under a `Busy`, a silent member holds a question for 15 s. What the checks themselves cost under overload remains, in [CR1](CR1.md).
