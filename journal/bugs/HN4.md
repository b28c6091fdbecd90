# HN4. One member that says that it is behind slows a busy section's mail during a handover

State: fixed. Part of K35.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** A section held 63 MiB of unread mail and carried 500 messages a second. One member said throughout that it was still copying. The handover took 52 s, and a message waited 15 s, where the target is 5.

**Cause.** Mail is throttled until all members are level or a deadline has passed, and the throttle could not tell mail that a quorum takes from junk that one member gets.

**Fix.** Under the throttle a coordinator shows each round's certificate, and the members give that round's weight back, at up to 2 MiB a second. It paces its rounds so that they fit the window.
A liar still makes the handover late, but mail goes on.

**Test.** `TestOneLiarDoesNotHoldUpABusySection`, in the simulator, where the longest wait is 1.4 s. It now lets the lines empty first, and demands that the liar is waited for.
`TestOnlyAQuorumsCertificateGivesARoundsMailBackToTheThrottle` and `TestJunkBeyondACertifiedClaimIsNotGivenBackToTheThrottle` guard the rule.

**Cost.** The message `Won`, for each round of a handover in which over 96 KiB come. A hostile coordinator can leave eight members some MiB further behind at the seal. Junk still competes with mail for the window.

**Attacked.** A round could give back more than it took ([BM5](BM5.md)). A run whose first message follows a gap is not weighed, but none of it is stored.
