# AW2. One member could undo a mailbox's rule by serving it as mail

State: fixed.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** The application was given its own rule as a letter. Acknowledging that, as `recv` does, drops the rule.

**Cause.** Honest members never serve a rule, but neither client refused one.

**Fix.** Both refuse a run of a rule's stream, in a salvage too.

**Test.** `TestAMemberCannotPassARuleOffAsMail`, and "a member cannot pass a rule off as mail" in TypeScript.

**Cost.** None.

**Attacked.** Only read, and no attack was run. Both clients check it before any letter of a run is taken, in a salvage too.
