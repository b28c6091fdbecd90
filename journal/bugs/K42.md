# K42. Hostile leaders are not replaced

State: fixed.

**Found by.** The review of 273faac, among what that build's documents and tests already admitted.

**How it showed.** Eight of 25 claimed the best score, and served a crowd of their own clients. After two minutes nearly all honest members still followed one of them, and the slowest hundredth of honest mail took up to 11 s.

**Cause.** A score is only its member's own word. Members left a leader that served nothing, but not one that served some mail, or all of it slowly. Each had to find out by itself, eight times over, and one that no client called never did.

**Fix.** [A leader is judged by its faults](../../docs/peer-protocol.md#leaders), which count only one after another, so a burst or an outage is one. A member that suspects its leader gives the others a call to try it with.
Once over a third have left it, all do. After two leaders in a row, the lead goes by lot for eight minutes. A third can no longer make small rounds ever slower, which would have counted against an honest leader.
What is left is [LA2](LA2.md) and [LA5](LA5.md).

**Test.** `TestHostileLeadersAreReplacedWithinTwoMinutes`, in the simulator, and `internal/protocol/core/conduct_test.go`. After two minutes p99 is 0.6 s, or 1.2 s with leaders that dawdle.

**Cost.** The message `Barred`, and a flag in `Forward`. A leader drawn by lot may be badly placed. When the bars end, the hostile members lead again for about half a minute.
An honest leader can be passed over if its rounds are slow for about ten seconds, or if most of the sections that it deals with drop all that it sends and serve its members.

**Tries that failed.** With only the members' own calls to go by, 55 of 68 still followed a leader that relayed nothing, since clients called five members of each section.

**Attacked.** Two outsiders ([BM2](BM2.md)) and a hidden message ([BM3](BM3.md)) deposed honest leaders. Trials with a rival at one voter or at the leader, or with a receipt that only the leader had, did not. Some 7,000 random and spoilt `Barred`, `Won`, `Forward` and `Deferred`, with load and renewals, crashed no node, and mail went on afterwards. Large messages that slow the leader's rounds were not tried.
