# PR7. A reader that is killed is told that it missed mail which it has had

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** The recorder saw "missed 1" ten times, in `recv`, the webhook and the library.

**Cause.** The client told the section of an acknowledgement before its cursor was on disk.

**Fix.** It syncs first.

**Test.** `TestACursorIsOnDiskBeforeAnyNodeHearsOfIt`, in `internal/protocol/clientcore`.

**Cost.** None, since `Ack` makes the same sync.

**Attacked.** By review, the TypeScript client already saves a cursor before it tells any node.
