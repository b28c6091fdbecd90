# RM5. One member could use up the known senders' room for streams with fresh identities

State: fixed.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** A member proposed streams of fresh identities straight to its fellows, until no sender in the section could open one.

**Cause.** Only the entrance kept the last of the outboxes' part for known senders. Voters and repair took any outbox until the part was full.

**Fix.** They apply the entrance's rule, with some slack.

**Test.** `TestOneMemberCannotKeepKnownSendersFromOpeningStreamsWithFreshIdentities`.

**Cost.** None. [RM2](RM2.md) remains.

**Attacked.** Only read, and no attack was run. Identities that were made known first get round it, which is [RM2](RM2.md).
