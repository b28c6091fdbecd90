# LO27. After `checkpoint` has chosen a branch, a member on the other sometimes stays out with its mail

State: fixed.

**Found by.** An independent test of the operator's tools, on real processes, in 2 of 2 runs.

**How it showed.** Four of five hosts were restored from backups, and forked the key. The fifth alone held a message with a receipt. `checkpoint` said "taken by 5 nodes", but the fifth stayed out, and drains exited with 0 without that message.
After a first fix that still happened in 2 of 21 runs with renewals every 25 s, and in 5 of 24 with 20 s. A holder also stayed out, in 3 of 3 runs, if its section had forgotten the stream.

**Cause.** A node took the anchors' word against an expired key only for other sections. Three more things stood behind that. The holder offered mail only to a higher generation, the members took no offer under a key that they did not know, and the holder's archive refused the chosen branch's first link.

The rest was in the handoff. Members need some 20 s to hear from a source that it cannot certify an offered stream, and ask about eight streams at a time. They forgot all those answers at each new key.
So an offer that took longer than a key lasts never ended. With 30 streams that was so at 40 s too. The holder also waited about a minute after its offer before it handed such mail back.
We had first thought that the holder learnt no further keys. It did, but a node without a seat logs none.

**Fix.** A node whose own key has expired starts at a checkpoint for its rival, as it does for any section, and reports that. Running anchors sign for the live key that they hold, so this needs no operator unless the anchors are on the lost branch.
The node then offers its mail like any former member, with its line of keys, which shows the fork. A section that knows of a fork takes a few offers under unknown keys. That needs no trust, since it checks the mail's evidence. The archive gives up a link that led to a replaced key.
A node that holds a live rival refuses a checkpoint, so `checkpoint` no longer counts it.

Members keep the sources' answers for as long as an offer is under way, and the holder hands the mail back as soon as its offer ends.

The mail returns only once the holder's key has expired and the chosen branch has made a later key, within seven hours. No checkpoint replaces a live key. That drains lack the mail until then is [KN7](KN7.md).

**Test.** `TestAMemberOnTheLostBranchComesOverWithItsMail` has holders that are behind, level and ahead, seated and evicted, live and expired, and one that joined on the lost branch. Also `TestAHandoffOutlastsTheKeysOfItsSection`, `TestAnEvictedHolderOfForgottenMailJoinsAgain` and `TestANodeWithALiveRivalRefusesACheckpoint`.
`TestOpenBugs/LO27` passed on real processes in 32 of 32 runs, half of them with 20 s, and sixteen at once on three cores.

**Cost.** Once a section knows of a fork, strangers can have each member copy eight offers at a time. They push out no former member's.
