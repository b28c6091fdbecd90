# CL15. A gateway runs on after its client has stopped

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** Ten seconds after a full disk had room again, every acknowledgement still got 500.

**Cause.** Only the loop that reads mail noticed that the client had stopped, and it was waiting for the program.

**Fix.** The gateway waits on `Client.Wait`, and exits.

**Test.** In `internal/livetest`, `TestApplications/a_gateway_whose_client_fails_exits`.

**Cost.** None.

**Attacked.** Only read, and no attack was run. Nothing was found.
