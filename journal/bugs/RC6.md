# RC6. Clients asked slow members for their marks over and over, and threw late answers away

State: fixed. The fix of [RC5](RC5.md) has since replaced the rule below, and its cost: a client now calls one member, and gives no call up for being slow.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** After a burst of new streams on 240 processes, about one message a second was delivered, and the load generator took 19 GB. A section whose members took over 10 s to answer could never start a new stream at all.

**Cause.** A question went to all members again every 2 s, and through others to those who had not answered. Each call was given up after 10 s.

**Fix.** In both clients, those who have answered are not asked again until a quorum have. While answers come over 1 s late and more than a third are still owed, the calls stay open and there is no further round: for 15 s, or for 2 minutes if more than a third were late.

**Test.** `TestSlowMembersAreNotAskedForTheirMarksOverAndOver`, and "slow members are not asked for their marks over and over" in TypeScript. Without the fix neither has an answer after 30 s.

**Cost.** While over a third of the members are silent, a liar that answers late can put each further round off by 15 s. If over a third answer late and others then lose power unnoticed, the next round can be 2 minutes away.

**Attacked.** It did not stop `stale-storm.json` from collapsing on three cores: 1,685 of 11,083 messages arrived, and the load generator took 7 GB.
