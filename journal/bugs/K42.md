# K42. Hostile leaders are not replaced

State: open.

**How it showed.** Eight of 25 claimed the best score, and served a crowd of their own clients. After two minutes nearly all honest members still followed one of them, and the slowest hundredth of honest mail took up to 11 s.

**Cause.** A score is only its member's own word. Members leave a leader that serves nothing, but not one that serves some mail, or all of it slowly, and a third can take turns.

**Fix.** None was tried. A member serves a call itself if its leader does not, which bounds the delay.

**Test.** `TestHostileLeadersAreReplacedWithinTwoMinutes`, in the simulator, is expected to fail.

**Cost.** None.

**Known issue.** Hostile members of a section can keep its lead, and make its mail take seconds in place of a fraction of one, for as long as they like. It still arrives within the 30 s.
