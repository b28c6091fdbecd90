# DX4. A section that is full of mail which nobody reads refuses new mail for good

State: open.

**Found by.** The review of 273faac.

**How it showed.** A stranger fills a section with mail for an address whose key nobody has. Three hours later a new sender's letter for an empty mailbox is still refused. At first it was accepted, and then got no receipt.

**Cause.** Identities are free, disks are finite, and mail that has a receipt is kept until its recipient lets it go. No design with all three can always have room.

**Fix.** Only in part. Once the sender's section has heard that room is short, it refuses before acceptance. The last two fifths of the inboxes' room are for senders that a recipient knows or allows, and a full section still serves readers, sends its own mail and hands over.

Without an attacker, [mailboxes that nobody reads lose their room first](../room-follows-readers.md), so abandoned mail takes years and not months.

**Known issue.** With 3 GiB of mail that nobody acknowledges, a stranger can make a section refuse new senders until its operators give it more disk, and with a hostile member of any section, or very many identities, refuse all. Nothing is lost, but what a section had accepted before it heard waits for that room.

**Test.** `TestMailThatNobodyReadsDoesNotStopOtherMail`, which is expected to fail, as is the friend's letter in `TestAHostileMemberCannotFillAnotherSectionsDisks`. `TestAFullSectionHandsOverAndTakesAcknowledgements` is its control.

**Tries that failed.** Expiry made a flood pass, but [dropped mail that had a receipt](RW2.md). Shares for accepted mail kept known senders' room from a hostile member, but [held back what was promised](RW3.md). A fix is impossible without a price for storage.

These were argued since, and none stops a stranger.

| Idea | Why it fails |
|---|---|
| Take little mail for an address that has never read | The stranger reads once from each of its own addresses. |
| Charge unread mail to the IP address that brought it | Only one member sees that address, and a hostile one invents it. Senders behind one proxy would share a budget that only their recipients can free. |
| Give each source section a share | Identities can be made in any section. |
