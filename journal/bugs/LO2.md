# LO2. `Ack` of an awaited reply dropped unread mail

State: fixed.

**Found by.** An independent test of the clients, on real processes.

**How it showed.** Bob sent three letters and a reply. Alice acknowledged the letter that `AwaitReply` returned. The three were gone, and `Missed` was 0.

**Cause.** A hidden onlooker finds the reply, and throws other letters away. `Ack` took its letter for one of an earlier client, whose application has had all before it.

**Fix.** Such a letter is marked `Awaited`, which survives being written to a file. `Ack` takes it only if all before it in its stream was yielded here, was given as another answer, or has left the mailbox. Otherwise it returns `ErrUnread`.
TypeScript's awaited replies cannot be acknowledged at all.

**Test.** `TestAnAwaitedReplyAcknowledgesNoUnreadMail` and `TestRepliesThatFollowNoUnreadMailAreAcknowledged`.

**Cost.** A new error.

**Options that lost.** To refuse every awaited letter would fill the mailbox of a program that only asks and awaits. To put the acknowledgement off would let `Flush` succeed for a letter that comes again.
