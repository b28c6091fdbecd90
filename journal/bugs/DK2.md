# DK2. A member that comes back from a snapshot can vote against a vote of its own that only liars hold

State: open. It is part of what is left of DX1.

**How it showed.** Two of seven are hostile. They get one member's vote for a message. It is restored from a snapshot taken just before, and catches up with all the others, of whom no honest one has seen anything. They then get two more votes for that message, and three for a rival.

**Cause.** Catching up finds all that a quorum has signed, but not a vote that is yet to be part of one. Marks find that, but only once an honest member has had one: from the same round, or from a probe within ten seconds.

**Test.** `TestAVoteThatOnlyLiarsHoldMakesNoRivalCertificate`, which is expected to fail, and `TestAMembersProbesGiveAwayAVoteThatOnlyLiarsHold`.

**Tries that failed.** Three were built and run, and each stopped the attack of the test.

- Every restart counts as having forgotten. A section that restarts whole then stops beside one dead member, and `TestASectionThatRestartsWholeWaitsForAllButFourOrForItsOperators` fails in all its cases.
- A vote leaves only once a quorum has said that it has the voter's mark. In the simulator a message then took 693 frames for 34, 71 ms of CPU for 18, and 560 ms for 424, and the tests of overload did not end in seven minutes.
  That covered only votes on mail, not ballots or seals, and it leaves a section without a quorum no way to confirm mail to readers. It was not kept.
- A fence. A round's digest names a random token of each voter's, as one more leaf of its tree, so that clients see only a longer path. A voter draws a new token before it lets a restarted member copy it, and declines any round that names an old one.
  A round that was made before the restart then gets no more votes from those that the member has heard. With the attack changed to fetch the tokens, the first message got one honest vote where it had got three. It takes about 200 lines, and was not kept, for three reasons.
  It covers only votes on mail, so a ballot, a report or a seal that only liars hold is forgotten as before. A hostile member can void the rounds in flight by saying that it has restarted, and the pause that limits this also delays honest restarts.
  And founders count as restarted, so every proposal that a test or an attacker of the lab makes by hand needs tokens, or is declined and tests nothing: 8 of the first 143 tests of `internal/core` failed, and were not gone through.

It is not shown to be impossible. The fence looks sound for mail, and what is left is to port those tests and attackers, and to give the agreement a fence of its own.

**Known issue.** If a member is restored from a snapshot taken just before a vote that has reached only hostile or absent members, it counts toward the hostile third. Beside a full third, two rival messages can then be certified, a receipt can be missed, or the key can fork. Three fixes were tried. Two failed, and the third covers only mail and is not finished.
