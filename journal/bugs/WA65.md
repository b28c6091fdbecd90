# WA65. A gateway's `/readyz` stays 200 while no mail can move

State: fixed.

**Found by.** An independent test of the gateway.

**How it showed.** The members of its section answered the gateway, but were cut off from each other, and `/readyz` stayed 200. With a token of `--others` it also stayed 200 while the key log's section was dead.

**Cause.** The check only pinged members, and only those of the caller's section.

**Fix.** `Headcount` also asks the quickest member whether it hears a quorum, and asks all if it does not. Members that hear none do not count. The gateway checks the key log's section too.
The answer follows the members' own, so it lags a partition by the time that they take to notice. A quickest member that lies can keep it at 200.

A second test found the same while the section's disks were full, and look-ups then hung behind the write. A page that has had no receipt for 30 s now fails both with 503.

**Test.** `TestOpenBugs/WA65` and `TestAGatewayThatCannotWriteItsLogIsNotReady`.

**Cost.** One status request for each check, which is at most once a second for an identity.
