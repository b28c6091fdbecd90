# DS5. A member that was given up and has come back still counts for a state that drops mail with a receipt

State: fixed.

**Found by.** A reader of the code, and then shown by the developer who was fixing DK2.

**How it showed.** Three honest members of seven hold mail with a receipt, and two hostile ones show a rival under an expired key. One holder runs with `--without` for another, which is up, but whose report is slow. After the handover nobody held the mail.

**Cause.** A member that the operator has given up counts as satisfied by a closing state ([EX2](EX2.md)). That lasted for as long as the process ran, whatever became of the member.

**Fix.** It counts only if the node has not heard from it since it started (`givenUp` in `membership/closing.go`).

**Test.** `TestAMemberThatHasComeBackIsNoLongerGivenUp`, and a planted bug. The test loses the frames by which mail is [handed back](DB6.md), since those would also save it.

**Cost.** `--without` does not end the wait of EX2 for a member that answers probes and withholds its report.
