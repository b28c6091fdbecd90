# RC5. A burst of new streams slows the network to a crawl, since each first asks every member for its rank

State: fixed.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** `collapse-kill.json` has 6,000 senders send 14,844 messages, nearly all on new streams and within 12 s. These are single runs of 240 processes on three cores, with the load generator on two. Other work kept 26 to 30 of the machine's 32 cores busy, and was not kept off those five.

| Code | Delivered | The load generator's memory |
|---|---|---|
| Before [CO1](CO1.md), [CO2](CO2.md), [CO3](CO3.md) and [RC3](RC3.md) were fixed | 154 after 80 s, and stopped | 23 GB |
| With those fixes | 367 after 90 s and 431 after 280 s, and stopped | 19 GB |
| With [RC6](RC6.md) fixed too. The machine fell quiet after 80 s. | 2,036 after 180 s, at about 13 a second, and stopped | 4.3 GB |
| Without that, and with no question for the rank, which is not safe | All, after about 165 s | 2.6 GB |

Before streams had ranks, that workload delivered 5,144 in 196 s with none of the fixes.

**Cause.** Before a stream's first message, its client asks all the members for their marks, and each checks a signature and makes one. That is over 25 calls where the message takes one, and they come before the window, the credit and every word to wait. Asking again made it worse, which was RC6.

**Fix.** A client calls one member, and that one polls its section for all its clients at once. Each member signs one Merkle root over its words to the whole poll, and checks no asker's signature. At most four polls lack a quorum at a time, and on full machines all of a section's members share one pace, so load makes them larger and not more. Questions beyond 8 MiB are refused before their signatures are checked.
The client counts the same signed words by the same rule as before, so the order rests on nothing new. It calls further members only after silence, draws them at random, and keeps its calls open. A reader's questions about acknowledgements take the same way. [The journal](../streams.md#one-call-for-a-question) has the options.

With this fix alone that workload delivered all 14,844 in 213 s, on a machine as busy. [The runs](../flow-control.md#waiting-clients) have the rest.

**Test.** `TestABurstOfQuestionsTakesAFewPolls` and its neighbours in `internal/protocol/core/poll_test.go`; `TestSlowMembersAreNotAskedForTheirMarksOverAndOver`, `TestLiarsCannotPutOffAClientsNextQuestion` and `TestAHostileThirdCannotReorderASendersStreams` in `client`; `marks.test.ts`. `make collapse ONLY=kill` is the case itself, and needs cores of its own.

**Cost.** `Marks` and its answer have a new format. A question takes the round trip to one member and then that member's to a quorum, where it took the client's to a quorum, and on full machines some seconds more. A silent member that is called first costs 1 s, and each further draw of only silent ones a second more than the last. Words that differ while a member is away wait for a timeout: with 5 of 25 dead, and another client of the identity sending to the same recipient, a new stream takes 1 to 4 s where it took 0.1.

**Tries that failed.** Only longer timeouts and pauses: 195 messages after 130 s. No second round for 40 s, and no late answer thrown away: 3,519 after 170 s. So pacing the repeats was not enough.

**Attacked.** Words that were passed on out of order gave a low rank ([BI1](BI1.md)), and liars who changed their words held up a reader ([BI2](BI2.md)). A section took 12,000 random steps with spoilt questions from clients and from a member, lost words, hang-ups and a member's leaving. None crashed, and polls worked afterwards.
