# DK2. A member that comes back from a snapshot can vote against a vote of its own that only liars hold

State: fixed. It was part of what was left of DX1, and it raises the price that BJ6 records.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** Two of seven are hostile. They get one member's vote for a message. It is restored from a snapshot taken just before, and catches up with all the others, of whom no honest one has seen anything. They then get two more votes for that message, and three for a rival.
In the same way it could sign mail after a seal, or vote for two successors in one round.

**Cause.** Catching up finds all that a quorum has signed, but not a vote that is yet to be part of one. Marks find that, but only once an honest member has had one: from the same round, or from a probe within ten seconds.

**Fix.** [The protocol](../../docs/peer-protocol.md#votes-that-only-liars-hold) has the rules, and `model/restoring_test.go` searches them.

- Mail has a fence (`repair/fence.go`, `round/tokens.go`). A round's digest names a random token of each voter's, as one more leaf of its tree, so that clients see only a longer path. A voter retires its token before it lets a restarted member copy it. So a round from before the restart gets no more votes from those that the member has heard.
- Seals and ballots need none (`membership/qualms.go`). A member gives neither before a quorum has asked to close the key, and those remember that. Until enough have said that they have not asked, a restarted member signs no mail, and votes in the agreement as one that knows that it has forgotten. It can do without as many there as when it catches up, and asks for no seal unless it can vote ([QU1](QU1.md), which the first form of this fix caused).

**Test.** `TestAVoteThatOnlyLiarsHoldMakesNoRivalCertificate`, those of `fence_test.go` and `qualms_test.go`, three models and seven planted bugs. Tests that make proposals by hand get the voters' tokens from `send` and `tell`. In a run that logged each such proposal that was declined for its token, only the tests of the fence itself had any. The lab's attackers learn tokens as any coordinator does.

**Cost.** A new message, `Fenced`, and a flag each in `Compare`, `Contents` and `Ballot`. Under a key under which anyone has restarted, a proposal has 8 more bytes for each seat, and an attestation's path has up to one more hash.
A restart takes one or two timeouts longer if the section has had mail in the last twenty, and four times that from the member's fourth restart under one key.
If five or more of 25 are away or lie, or a handover has begun, a restarted member serves only under the next key, which it asks for. That took 4 to 6 s, and takes three more rounds of the agreement if the quorum needs its vote. Until then it counts among the restarted of [BJ6](BJ6.md). A member gets four such keys in an hour, and after that waits for the next handover.
Liars that keep saying that they have restarted can have rounds made again for as long as a member that the quorum needs is over four timeouts away, there and back.

**Tries that failed.**

- In the agreement too, a member allowed for any minority to be wrong, and it asked for the seal whether or not it could vote. That was [QU1](QU1.md).
- Every restart counts as having forgotten. A section that restarts whole then stops beside one dead member, and `TestASectionThatRestartsWholeWaitsForAllButFourOrForItsOperators` fails in all its cases.
- A vote leaves only once a quorum has said that it has the voter's mark. In the simulator a message then took 693 frames for 34, 71 ms of CPU for 18, and 560 ms for 424, and the tests of overload did not end in seven minutes.
  That covered only votes on mail, not ballots or seals, and it leaves a section without a quorum no way to confirm mail to readers.
- A voter told its new token only in its answers, and a member could have it changed once in 15 s. Each time that a round was made again, liars then had one that had just voted change its own, and that coordinator never finished (`TestLiarsThatHaveOneTokenAfterAnotherChangedStopNoMail`). A voter now tells all members, and no limit is needed.

**Attacked.** A tester found [QU1](QU1.md). Crash loops and 27 strikes in handovers gave no wrong answer.
