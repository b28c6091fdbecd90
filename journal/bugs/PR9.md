# PR9. `send --resume` exits with 0 and gives no outcome

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** In 19 runs of 288 it printed nothing, and it made `TestScripts/health` fail once.

**Cause.** The command listed the pending messages after it had connected, and some had ended by then.

**Fix.** It lists them as soon as the client is open.

**Test.** `TestResumeSaysWhatBecameOfEachMessage`, in `internal/livetest/record`.

**Cost.** None.

**Attacked.** Only read, and no attack was run. The list is taken before the command connects.
