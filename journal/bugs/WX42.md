# WX42. A member whose disk had room again said that it was ready, and lacked most of its section's mail

State: fixed.

**Found by.** An independent test of the operator's tools, on real processes.

**How it showed.** 60 MB got receipts while one member's disk was full. Seconds after room was made, `/readyz` gave 200. The member had 5 to 22 MB, and the rest a minute later.

**Cause.** The member knew that it had refused mail, but waited for the survey that runs once a minute.

**Fix.** When a full disk has room again, the member copies from over a third of its section at once. Until that survey is complete, its status says that it still copies the section's mail.

**Test.** `TestAMemberIsNotReadyUntilItHasWhatItsFullDiskRefused`.

**Cost.** One survey for each time that a disk stops being full.
