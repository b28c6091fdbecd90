# GX6. If one of two rival revisions turned the register on, a section that took it stopped for good

State: fixed.

**Found by.** An independent test of chains of keys.

**How it showed.** The anchors had a plain revision 2, and a section had one with the register. Neither the cure nor a rescue gave that section a key.

**Cause.** A key names its register by a number. The members took their key for bound, and the anchors took it for unbound, and never answered.

**Fix.** A key that names a revision is bound to that revision's anchors, whether or not a node's own copy turns the register on. Members take any number for current from which on the anchors have been the same, so they can rebind though they hold different rivals.

**Test.** `TestARevisionChangesTheRegister/OnByARivalAndTheCure` and `OnByARivalAlone`.

**Cost.** A verifier takes an entry under a revision that does not turn the register on. That needs as many anchors as a checkpoint. Rivals that also differ in their anchors are not covered.
