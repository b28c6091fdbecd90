# RW3. Blocks and shares held back mail that had been accepted

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** A blocked sender's message got a receipt, but no reader was served it, and a drain called the mailbox empty. And from half of a node's allowance, accepted mail of a sender with no share waited in its outbox, perhaps for good, while others' mail was recorded.

**Cause.** Readers and the inbox's last resort applied the same rules as the entrance.

**Fix.** Both now only answer the sender's section, before it accepts. Readers are served all that is recorded, and an inbox turns accepted mail away only while the inboxes' whole part of the disk is full.

**Test.** `TestABlockRefusesOnlyWhatHasNotBeenAccepted` and `TestAcceptedMailIsHeldToNoShare`. `TestMailThatWasTurnedAwayForADayArrivesOnceThereIsRoom` checks the 30 s.

**Cost.** A reader may see a blocked sender's first messages. A hostile member that has mail accepted past the entrance can now use up the room that was kept for known senders: see [DX4](DX4.md).

**Attacked.** Only read, and no attack was run. Blocks and shares are consulted for the entrance and for answers about room, and not for readers or for recording.
