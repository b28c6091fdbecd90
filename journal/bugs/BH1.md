# BH1. A listing left out mail that had a receipt, if members lacked different streams of one sender

State: fixed. It was left by BB2.

**Found by.** Someone who was attacking other fixes.

**How it showed.** A sender had three streams, and six members of seven each lacked one. Nobody was hostile. Both clients said that two messages waited.

**Cause.** Members agreed on the sum of a sender's streams. But each stream has its own quorum of signers, so hardly any member need hold them all.

**Fix.** Both clients have the members agree on each stream, and add up afterwards.

**Test.** `TestAListingCountsEveryStreamThoughMembersLackDifferentOnes` in `client`, and the TypeScript test of that name.

**Cost.** While it lists, a client holds an entry for each stream and member, and not for each sender and member.
