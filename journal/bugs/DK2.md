# DK2. A member that comes back from a snapshot can vote against a vote of its own that only liars hold

State: open. It is part of what is left of DX1.

**How it showed.** Two of seven are hostile. They get one member's vote for a message. It is restored from a snapshot taken just before, and catches up with all the others, of whom no honest one has seen anything. They then get two more votes for that message, and three for a rival.

**Cause.** Catching up finds all that a quorum has signed, but not a vote that is yet to be part of one. Marks find that, but only once an honest member has had one: from the same round, or from a probe within ten seconds.

**Test.** `TestAVoteThatOnlyLiarsHoldMakesNoRivalCertificate`, which is expected to fail.

**Known issue.** If a member is restored from a snapshot taken just before a vote that has reached only hostile or absent members, it counts toward the hostile third. Beside a full third, two rival messages can then be certified, a receipt can be missed, or the key can fork.
