# SD4. A message that must ask for its rank has too little time left for a hostile leader

State: open.

**Found by.** The simulator, in seed 700026 at e46f83bb. It was one of six failures among seeds 700001 to 700400.

**How it showed.** Most of a section restarted, and a third of it was hostile. A stream's first message got its rank 18 s after the outage, once the members had caught up and handed over. A leader that drops half of its frames then held the certified message beyond the 30 s.

**Cause.** The question for a rank comes before the first call, so the times that members and client need to pass over a hostile leader start only after it.

**Fix.** None has been tried.

**Test.** `make campaign` can meet it, rarely.

**The other five.**

| Seed | Cause | Since |
|---|---|---|
| 700371 | [HZ1](HZ1.md) | Fixed. |
| 700185, and by its calls 700235; also plain seed 2084 at 61f5ecc9 | Members that had lost power answered pings, so their dead calls passed for open. | The simulator was wrong: a real client has one connection to a node, which the ping would reset. It now does too. And a ping that fails has all holders pinged. |
| 700128, 700378; also 2601 at e2ff4945 | The section signed that it was busy after a pause, on idle machines. In 700378 hostile members slowed the question for a rank as well. | A lone wait of over 10 s makes no member sign. Shorter pauses of over a third still do. |

That bound was first 0.5 s, which took starved members for paused ones: the best of `TestFlat/packets` fell from 52 to 34 receipts a second. At 5 s and 10 s it is 52 again.
In the first minute of `make heal`, which fails either way, single runs gave 55 receipts without the rule, and 0, 39, 40 and 25 with bounds of 0.5, 2, 5 and 10 s. How much of that is chance was not measured.

**Known issue.** If most of a section restarts and a third of its members are hostile, the first message of a new stream can take over 30 s. No mail was seen to be lost.
