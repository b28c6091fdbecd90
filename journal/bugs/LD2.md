# LD2. Two blocks of one sender at once both succeeded, and left no rule

State: fixed.

**Found by.** A tester of the clients and the gateway, on real processes, six times in six.

**How it showed.** Two `PUT /v1/senders/X/block` at once both gave 204. No rule was listed afterwards, and X's mail went on arriving. So it was with `allow`, with two devices, and in both clients.

**Cause.** Each call recorded its rule, and then dropped every other rule about that sender, and so the other call's.

**Fix.** A call first has a quorum list the rules about that sender, and later drops only those. Of two calls at most one can have seen the other's rule, so the last always stands.
If a block and an allowance both stand, the block holds, and the listing now shows only that.

**Test.** `TestApplications/rules_that_are_made_at_once_all_stand`, and "rules that are made at once do not undo each other" in TypeScript.

**Cost.** One more listing when a rule replaces another.

**Attacked.** A tester attacked it on real processes, and it held in ten races through the gateway, the command and TypeScript.
