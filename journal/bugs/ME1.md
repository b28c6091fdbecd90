# ME1. One node that also knocks as a newcomer stops both sections of a merge

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** As its section yielded, one node also knocked at the absorber as a newcomer. Ten minutes later both sections were sealed.

**Cause.** Every honest leader listed it among both the heirs and the newcomers, and every member refused that after it had sealed.

**Fix.** A leader admits no newcomers in an absorption.

**Test.** `TestAnHeirThatAlsoKnocksStopsNoMerge`, in `internal/protocol/core`.

**Cost.** Newcomers wait for the next link.

**Attacked.** 200 random merges were run with lost frames, most of all those that carry halves, with restarts, and in half of them with an heir that also knocked as a newcomer. Each had ended three minutes after the losses did, and mail flowed.
