# AW7. One member could hold up a discard or a rule by keeping a handover back

State: fixed.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** `Discard` never returned: "it gave no census of the newest key".

**Cause.** The Go client fixed the key on one member's word, and then refused every census of a later key. A handover between those two calls did the same with no attacker.

**Fix.** It takes the proof that comes with each census. The TypeScript client always has.

**Test.** `TestAMemberCannotHoldUpADiscardByKeepingAHandoverBack`.

**Cost.** None.

**Attacked.** A hostile third could still hold up a discard, by a listing without end, and so could one member that gave the old census too: see BB3 and BB7.
