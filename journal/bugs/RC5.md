# RC5. A burst of new streams collapses the network, since each first asks every member for its rank

State: open.

**How it showed.** `collapse-kill.json` has 6,000 senders send 14,844 messages, nearly all on new streams and within 12 s. These are single runs of 240 processes on three cores, with the load generator on two. Other work kept 26 to 30 of the machine's 32 cores busy, and was not kept off those five.

| Code | Delivered | The load generator's memory |
|---|---|---|
| Before [CO1](CO1.md), [CO2](CO2.md), [CO3](CO3.md) and [RC3](RC3.md) were fixed | 154 after 80 s, and stopped | 23 GB |
| With those fixes | 367 after 90 s and 431 after 280 s, and stopped | 19 GB |
| With them, and no question for the rank, which is not safe | 13,892 after 150 s, and still draining | 2.6 GB |

Before streams had ranks, that workload delivered 5,144 in 196 s with none of the fixes.

**Cause.** Before a stream's first message, its client asks all the members for their marks, and each checks a signature and makes one. That is over 25 calls where the message takes one, and they come before the window, the credit and every word to wait. An answer that takes over 10 s is thrown away, and the question is asked again.

**Fix.** None yet. One question could serve all of a client's new streams, and members could tell askers to wait.

**Test.** `make collapse ONLY=kill`, which needs cores of its own.

**Cost.** None.

**Known issue.** Thousands of new streams at once, on nodes with little CPU to spare, can stop nearly all mail, and the network does not recover while those senders keep waiting. A process that holds them all can take many gigabytes. No fix is in yet.
