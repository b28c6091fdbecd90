# SD4. Three hostile leaders in a row cost a newcomer ten minutes

State: open. It began as late mail, which is fixed.

**Found by.** The simulator, in seed 700026 at e46f83bb. It was one of six failures among seeds 700001 to 700400.

**How it showed.** Most of a section restarted, and a third of it was hostile. A stream's first message got its rank 18 s after the outage, once the members had caught up and handed over. A leader that drops half of its frames then held the certified message beyond the 30 s.

**Cause.** The question for a rank comes before the first call, so the times that members and client need to pass over a hostile leader start only after it.

**Fix.** The handover after a restart is [hurried](SD1.md), which leaves that time.

Hostile leaders also renewed the key in place of absorbing a sibling that had yielded (seed 820315 below). With eight of 27, mail waited for over two minutes in 15 of 16 scripted runs.
A member that could absorb now refuses any other proposal, unless over a third of its Readies lack the sibling's state, or an honest leader has had a turn. The longest of those runs then took 8 s.

**Test.** `TestLeadersThatRenewDoNotHoldUpASectionThatHasYielded`. For what is left, `TestThreeHostileRenewalsDoNotCostANewcomerAnotherBatch` is expected to fail.

**Cost.** If some members are silent and a few others still copy the sibling's state, the absorbing section stays sealed until they have it, for up to eleven rounds.

**What is left.** Members cannot refuse a renewal likewise for a newcomer's sake: one that avoids the leaders could then keep a section sealed for those rounds.

**The other five.**

| Seed | Cause | Since |
|---|---|---|
| 700371 | [HZ1](HZ1.md) | Fixed. |
| 700185, and by its calls 700235; also plain seed 2084 at 61f5ecc9 | Members that had lost power answered pings, so their dead calls passed for open. | The simulator was wrong: a real client has one connection to a node, which the ping would reset. It now does too. And a ping that fails has all holders pinged. |
| 700128, 700378; also 2601 at e2ff4945 | The section signed that it was busy after a pause, on idle machines. In 700378 hostile members slowed the question for a rank as well. | A lone wait of over 10 s makes no member sign. Shorter pauses of over a third still do. |

That bound was first 0.5 s, which took starved members for paused ones: the best of `TestFlat/packets` fell from 52 to 34 receipts a second. At 5 s and 10 s it is 52 again.
In the first minute of `make heal`, which fails either way, single runs gave 55 receipts without the rule, and 0, 39, 40 and 25 with bounds of 0.5, 2, 5 and 10 s. How much of that is chance was not measured.

**A larger campaign.** 24 of seeds 820001 to 821600 failed at f5071968, and these six still did at 1808e8bb.

| Seed | Cause | Since |
|---|---|---|
| 820634, 820658, 820536 | Most of an idle section was paused for under 10 s, and signed that it was busy. The peak takes 16 s to fade, so it signed again in later periods. Under that word a client calls one member in 15 s, and a member waits 16 s for a hostile leader. | They pass. A lone wait of over 0.5 s counts as a pause once a second of calm turns has followed (`TestAShortPauseIsAttestedOnlyUntilCalmTurnsFollow`). The first word is still given, and can still cost time. |
| 820315 | The sender's section had yielded. Two usurpers among its sibling's seven then led five times in a row, and each renewed the key in place of absorbing. The merge took 22.5 s, the certificate came after 29.8 s, and the receipt was not in time. | Fixed, as above. |
| 820501 | The first leader was a usurper in three sections in a row. After its renewal the wait for a batch starts again, but a newcomer stays only for one batch and two minutes. It had knocked at the fourth for three minutes when the run's 35 ended. | It passes. The first two fruitless renewals in a row do not start the wait again (`TestAHostileLeadersRenewalDoesNotCostANewcomerAnotherBatch`). A third does. |
| 821064 | All restarted beside a silent third ([BJ6](BJ6.md)), and the operators' word came under 8 s before the key expired. The agreement took 23 s and seven rounds, so the section needs a rescue ([K26](K26.md)). | Open. The simulator excuses an expiry after an outage of `lifetime` less `renewal`, here 90 s, and this one took 88. That leaves no time for the handover. The check was not changed. |

Taking every first lone wait of over 0.5 s for a pause at once ([patch](../busy-word-first-wait.patch), on 1808e8bb) also passed the first three seeds, but the best of `TestFlat/packets` fell from 52 to 34 again.
With the second of calm turns it is 52, `TestFlat/loopback` has 246 for 244, and `make heal` 25 as before. Each is one run. Seeds 830001 to 830400 then all passed; they were not run without the change.

**Known issue.** If hostile members lead three handovers in a row, and only renew the key, a newcomer waits another ten minutes. No mail waits for that.
