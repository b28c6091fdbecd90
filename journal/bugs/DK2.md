# DK2. A member that comes back from a snapshot can vote against a vote of its own that only liars hold

State: open. It is part of what is left of DX1.

**How it showed.** Two of seven are hostile. They get one member's vote for a message. It is restored from a snapshot taken just before, and catches up with all the others, of whom no honest one has seen anything. They then get two more votes for that message, and three for a rival.

**Cause.** Catching up finds all that a quorum has signed, but not a vote that is yet to be part of one. Marks find that, but only once an honest member has had one: from the same round, or from a probe within ten seconds.

**Test.** `TestAVoteThatOnlyLiarsHoldMakesNoRivalCertificate`, which is expected to fail, and `TestAMembersProbesGiveAwayAVoteThatOnlyLiarsHold`.

**Tries that failed.** Two were built and run, and each passed the test.

- Every restart counts as having forgotten. A section that restarts whole then stops beside one dead member, and `TestASectionThatRestartsWholeWaitsForAllButFourOrForItsOperators` fails in all its cases.
- A vote leaves only once a quorum has said that it has the voter's mark. In the simulator a message then took 693 frames for 34, 71 ms of CPU for 18, and 560 ms for 424, and the tests of overload did not end in seven minutes.
  That covered only votes on mail, not ballots or seals, and it leaves a section without a quorum no way to confirm mail to readers. It was not kept.

It is not shown to be impossible. What has not been built is a fence: a round's digest would name the run of each member that has restarted under the key, and voters would refuse one that names an earlier run than they have let copy them.
That costs nothing while nobody restarts, but needs a limit on how often a hostile member can void rounds, and a rule of its own for the agreement.

**Known issue.** If a member is restored from a snapshot taken just before a vote that has reached only hostile or absent members, it counts toward the hostile third. Beside a full third, two rival messages can then be certified, a receipt can be missed, or the key can fork. Two fixes were tried, and failed.
