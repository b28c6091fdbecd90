# HG14. After a moment's full disk a gateway could not acknowledge, and said that it was ready

State: fixed.

**Found by.** An independent test of the gateway, on real processes.

**How it showed.** Each acknowledgement of a letter that asked for confirmation got 500, long after there was room.

**Cause.** The client that sends confirmations had halted, and nothing watched it.

**Fix.** The gateway ends when that client does, as with its main one.

**Test.** `TestAGatewayEndsOnceItCannotConfirm`, in `internal/gateway`.

**Cost.** None.
