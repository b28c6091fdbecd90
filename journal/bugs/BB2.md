# BB2. A hostile third could still call a mailbox empty

State: fixed. It was left by AW6.

**Found by.** Someone who was attacking other fixes.

**How it showed.** Two hostile members of seven had signed a receipt with three honest ones. They and the two that lacked the letter answered first, and both clients listed nothing.

**Cause.** The first quorum to answer settled the listing, and it need have only one honest holder.

**Fix.** Both clients ask until each sender has a count that more than a third have reached, and that a quorum have not exceeded. A member's first and latest listings both count, so a busy mailbox is settled too.

**Test.** `TestAHostileThirdCannotHideMailThatSomeHonestMembersLack`, the TypeScript test of that name, and `TestABusyMailboxIsListed`.

**Cost.** If members differ, a listing waits for more of them, and if those are down, until the rest agree.

**Attacked.** Members that lacked different streams of one sender got round it: see [BH1](BH1.md).
