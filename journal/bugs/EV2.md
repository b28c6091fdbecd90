# EV2. A gateway can wait far longer for receipts than other senders

State: open.

**Found by.** `backups` at a8e0d25a, and `roaming` at 42650112, e37dad4e and 3acdde80. The machine was overloaded each time.

**How it showed.** While 32 nodes joined and the section split, the gateway had no receipt for 47 s, and other senders waited up to 13 s. In `roaming` its first posts took 9.1, 7.5 and 5.8 s, before any address had changed.

**Cause.** Mostly not found. A post waits for a write to the log of keys before its own receipt, so it meets each delay twice; before 8aa4e572 it was three times.
A new gateway also needs about 1.5 s of CPU to make its log, which may explain the first posts.

One part is known, from `backups` at f42d7653, where 41 receipts were late and the slowest took 86 s. The restore had lost 22 pending keys, which the test posts again one at a time.
`sender.send` repeated a claimed key's letter inside the request, and past its `wait`. A caller that gave up cancelled that work, and its next post began it afresh. Two keys met that.

Another part showed in seed 206 of `TestSweep`, with 150 steps on full cores. Three copies of one gateway ran at once, and one was deposed again and again, so that its receipts took 41 s. Nothing makes the copies' turns fair.

**Fix.** Of the first part: a post of a claimed key is saved as pending like any other, and `repeatClaims` sends the letter whatever its caller does. Posts from before the log's first reading already went that way, so the way inside the request is gone.
The next letter no longer waits until the log has the receipt of the one before. `TestAPostOfAClaimedKeyIsSavedAndKeepsToItsWait` holds it. The rest has had no fix.

**Test.** `make everyday ONLY=backups` has met it once in four runs. On two cores, under `taskset`, it met it in two of three at 16a0106c, with waits of 33 and 36 s. The late posts that those runs name came just as the gateway was restored, after a split.
The third run's slowest posts took 25 s, and came during the split. One run of de02cb6d on two cores took 23 s, and one of 16a0106c on six took 2 s.

With six schedules at once on six cores, `backups` and `hasty-upgrade` each met it in [two runs of two](../last-checks.md#at-e448849d), with waits of up to 41 s.

**Known issue.** On an overloaded machine whose section is changing, a gateway can get no receipt for over 30 s while other senders do. Nothing is lost.
