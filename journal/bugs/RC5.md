# RC5. A burst of new streams slows the network to a crawl, since each first asks every member for its rank

State: open.

**How it showed.** `collapse-kill.json` has 6,000 senders send 14,844 messages, nearly all on new streams and within 12 s. These are single runs of 240 processes on three cores, with the load generator on two. Other work kept 26 to 30 of the machine's 32 cores busy, and was not kept off those five.

| Code | Delivered | The load generator's memory |
|---|---|---|
| Before [CO1](CO1.md), [CO2](CO2.md), [CO3](CO3.md) and [RC3](RC3.md) were fixed | 154 after 80 s, and stopped | 23 GB |
| With those fixes | 367 after 90 s and 431 after 280 s, and stopped | 19 GB |
| With [RC6](RC6.md) fixed too. The machine fell quiet after 80 s. | 2,036 after 180 s, at about 13 a second, and stopped | 4.3 GB |
| Without that, and with no question for the rank, which is not safe | All, after about 165 s | 2.6 GB |

Before streams had ranks, that workload delivered 5,144 in 196 s with none of the fixes.

**Cause.** Before a stream's first message, its client asks all the members for their marks, and each checks a signature and makes one. That is over 25 calls where the message takes one, and they come before the window, the credit and every word to wait. Asking again made it worse, which was RC6.

**Fix.** None yet. It seems to need a change of protocol: one question could serve all of a client's new streams, and members could tell askers to wait.

**Test.** `make collapse ONLY=kill`, which needs cores of its own.

**Cost.** None.

**Tries that failed.** Only longer timeouts and pauses: 195 messages after 130 s. No second round for 40 s, and no late answer thrown away: 3,519 after 170 s. So pacing the repeats is not enough.

**Known issue.** Thousands of new streams at once, on nodes with little CPU to spare, can cut the mail to about a tenth of what the nodes can carry, for minutes at least, and such a backlog has not been seen to drain. Fixes were tried, and cured only a part of it.
