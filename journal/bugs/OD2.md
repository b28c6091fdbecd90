# OD2. Mail that a root lacks is lost if its holders cannot hand it back in time

State: fixed. It was what was left of OD1.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** As in OD1, but the holders stay cut off until their key has expired. They then joined again, and dropped the mail. So did a holder that kept its seat, if the new key did not admit its evidence, or if it went to the other half of a split.

**Cause.** Nobody can believe a certificate under an expired key, so the section could not take the mail.

**Fix.** The sender's section still has the mail's hash, and is asked to certify it again (`delivery/reclaim.go`). So an evicted member offers its mail however late, and to every section that has taken its own's place. A member of one half of a split offers the other half's before it drops that. A member that keeps its seat sets such mail aside in a tree of its own (`repair/orphans.go`), and puts it back with the new certificate, or offers it with the rest when it goes. Accepted mail in an evicted member's outboxes, which OD1's fix passed over for its old certificate, is taken on its senders' signatures.

**Test.** `TestAnEvictedMemberKeepsMailThatOnlyItHolds` with a cut of seven hours, and those of `reclaim_test.go`, in `internal/protocol/core`. None has a section that is two splits away.

**Cost.** Two new messages. After a split, a member that has not seen the closing state cover its own has its state compared by the other half. An evicted member that has mail which its section lacks does not join again until the sender's section has answered, and no timer ends that. Until then the mail stays on its holder's disk, and no reader gets it. Accepted mail is offered, but not waited for.

**Attacked.** It failed for a holder with a later message ([BK2](BK2.md), [BK3](BK3.md), [BK6](BK6.md), [BK7](BK7.md)), for a leaver ([BK4](BK4.md)) and for a founding reserve ([BK5](BK5.md)). Mail came back to a section two splits away, which was no neighbour of its holder's, also after 30 hours. It came back too while a member offered 600 invented inboxes ten times a second, begun at five different moments. It failed again for a member that became a reserve ([DB3](DB3.md)), after a second handover ([DB4](DB4.md)), and where the source had forgotten the mail ([DB6](DB6.md)).
