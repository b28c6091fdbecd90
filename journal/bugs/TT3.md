# TT3. A member that had missed the seal stopped a handover for good, if others had old disks

State: fixed.

**Found by.** Someone who was checking the tests, in the simulator with `--turmoil`: seeds 123 and 150 at dde32c1.

**How it showed.** Six members of seven sealed their key and prevoted for a successor, and three of them then came back with old disks. Once the seventh was back too, all were up and nobody said that it waited for anyone, but the section stayed sealed.

**Cause.** A member that has forgotten votes only when all the others have stopped signing mail. A member seals when a leader asks it to, or when it judges a new proposal. After a quorum of prevotes, leaders only repeat that value, which is not judged again, so the seventh never sealed.

**Fix.** A member seals as soon as it knows of such a quorum (`drive` in `membership/successor.go`). The key can sign no mail by then in any case.

**Test.** `TestAMemberThatMissedTheSealDoesNotStopAHandoverForGood`, and a planted bug. Both seeds pass.

**Cost.** None.

**Attacked.** A tester ran 100 handovers with kills and old or empty disks on real processes, and all ended. The build before stalled in only one of 36, so that is weak evidence.
