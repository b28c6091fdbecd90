# WA43. After an upgrade from 626e01b6, flushed mail can return if the list of devices had been edited

State: open. It is what is left of [WA6](WA6.md).

**Found by.** An independent test of the fixes of missed mail, on real processes.

**How it showed.** Under 626e01b6 a phone flushed a letter that waited for a laptop, and a third device was added. After the upgrade, a backup of the phone was given that letter again.
That test also once saw the first drain after an upgrade fail for a discard that its own machine had made before.

**Cause.** This is from reading the code. `space.Open` makes cursors only from acknowledgements under the present list.

**Fix.** None has been tried. One idea: try the subsets of the present list against each acknowledgement. That covers additions, and not removals.

**Test.** `TestAPartUnderAnEarlierListGetsACursor`, in `internal/protocol/space`, is expected to fail.
