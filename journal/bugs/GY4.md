# GY4. A node with over 61,440 forgotten, unread streams cannot rejoin

State: open.

**Found by.** An independent test of the core, on real processes.

**How it showed.** A member was off while its section forgot old streams. It then said "evicted with unread mail" for good, and `leave` exited with 7. That took 4,096 forgotten inboxes, or 400 that had been unread when it stopped.

**Cause.** After a restart a node offers its whole ledger. The takers counted each forgotten inbox as junk, and gave up at `maxSkipped`.
Of the unread ones they asked the source about only eight in each offer. For the rest they asked for a certificate, which a closed stream never gets, and so used up `MaxReclaims`.

**Fix.** A taker passes over a forgotten inbox that holds no unread mail, without fetching its evidence. It asks the source about each of the others, within `MaxReclaims`, and for a certificate only if the stream does not turn out to be closed: asking for both at once ran the source out of its share for such work. Both have limits of their own (`repair.forgotten`), and an answer can name 65,536 boxes as left.

**Test.** `TestAnOfferOfForgottenInboxesEnds`, `TestAMemberThatWasOffWhileItsStreamsWereForgottenJoinsAgain` and `TestLostMailFromBehindTheHorizonComesBack`.

**Cost.** One former member can now fill `MaxReclaims` with questions to whole sections, which took several before. A question about a closed stream gives up its place after 10 s, and not 20.

**What remains.**

- Unread forgotten inboxes are settled at 256 in 10 s, and the giver keeps them for a salvage, though they were most likely read.
- An answer cannot name more than `peer.MaxLeft` of them, so an offer with over 61,440 fails: `TestAnOfferEndsHoweverManyForgottenInboxesWereUnread`.

A taker cannot skip the question, since an absent inbox may also have been lost by a restore, and the giver may hold its only copy.
A fix to try: the giver offers its ledger in parts, and the source answers for many streams at once.
