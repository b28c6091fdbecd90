# BB7. A member that kept a handover back could have a mailbox called empty, or hold up a discard

State: fixed. It was left by AW7.

**Found by.** Someone who was attacking other fixes.

**How it showed.** The nearest member gave an old key with its census. With three of that key's members gone, the Go client never ended a listing or a discard. With two hostile members, two that were cut off and one that lacked the letter, it listed nothing.

**Cause.** A listing did not say under which key its member served, so nothing showed the handover, and a quorum of the old members need not meet the signers of a later receipt.

**Fix.** Each page names that key, under the member's signature. Both clients count only pages under the newest key that they know, and have a member prove a later one, as in a drain.

**Test.** `TestAListingCountsOnlyUnderTheNewestKey`, and the TypeScript test of that name.

**Cost.** A response to `List` has one more field, which its signature covers. A handover starts a listing again, after up to 8 s if a member is frozen.

**Attacked.** Only read, and no attack was run. Every page must name the key, and not only the first.
