# WA43. After an upgrade from 626e01b6, flushed mail can return if a device had been removed

State: open. [A later attempt](../impossible.md#every-witness-has-forgotten) found no cure either. It is what is left of [WA6](WA6.md).

**Found by.** An independent test of the fixes of missed mail, on real processes.

**How it showed.** Under 626e01b6 a phone flushed a letter that waited for a laptop, and a third device was added. After the upgrade, a backup of the phone was given that letter again.
That test also once saw the first drain after an upgrade fail for a discard that its own machine had made before.

**Cause.** `space.Open` made cursors only from acknowledgements under the present list. A store of 626e01b6 names a device by its number in a list, and the list only by its hash.

**Fix.** For additions, which cures the case above: the migration tries the subsets of the present list against each acknowledgement's hash.
After a removal none is possible. The removed key has 64 random bits, and has left the store with its rule. Without it a number does not tell the devices apart, and a wrong guess would keep mail from a device that has not had it.
So the upgrade steps ask for one drain on each device, which also settles the count of missed mail.

**Not yet tried,** though it may cure the usual case. Let the owner name the removed key.

**Test.** `TestAPartUnderAnEarlierListGetsACursor`, in `internal/protocol/space`, demands the cursor after additions, and that none is guessed after a removal.

**Cost.** As a node starts, up to 70 hashes for each acknowledgement in an inbox that lacks a cursor.
