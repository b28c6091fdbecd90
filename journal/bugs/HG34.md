# HG34. Without a temporary directory, a stranger's file broke every wait for an answer

State: fixed.

**Found by.** An independent test of the gateway, on real processes.

**How it showed.** With `TMPDIR` missing, as in the project's image, calls for a reply got 500.

**Cause.** The onlooker that looks for answers has no directory, so it kept files in the system's.

**Fix.** It uses that of the client which it is beside.

**Test.** `TestApplications/a_gateway_finds_answers_without_waiting`.

**Cost.** None.
