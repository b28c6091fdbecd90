# CL2. A restarted gateway drops messages that it answered with 202

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** A gateway that was cut off took 3,000 messages and was killed. It came back while the mailbox was full, and called up to 2,762 of them refused.

**Cause.** The 202 was given once the journal had the message. The client had yet to save it, and at the restart was free to refuse it.

**Fix.** Nobody is told "pending" before the client has saved the message, whether by the POST or by a GET that runs beside it. What is in the journal alone was therefore promised to nobody.

**Test.** In `internal/livetest`, `TestApplications/a_gateway_keeps_what_it_answered_202`.

**Cost.** A POST waits for a second sync, which callers that write to one recipient do not share.

**Tries that failed.** A call that made the client take a message in spite of its limits also passes the test. It was dropped, since a GET could still say 202 of a message that was then refused.

**Attacked.** A review of a kill between any two of the journal's and the client's writes, also with a new stream at each start, found no way to put them out of step. A change of `--device` lost the whole journal: see [BA1](BA1.md).
