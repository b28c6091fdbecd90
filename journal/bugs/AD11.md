# AD11. Mail from an identity's devices has no order if they have different keys or grants

State: open.

**Found by.** A review of the promise of order for each sender, by reading.

**How it showed.** A letter that one such device sends after another's receipt can be read first. Since [GX10](GX10.md)'s fix, that holds for two grants of one key too, which a Go reader of 16816792 often kept in order.

**Cause.** Order belongs to [a writer](../writers.md), so that a removed device cannot hold up the others.

**Fix.** [One order for all devices](../revoking-devices.md#options) was rejected, and nothing else has been tried.

**Test.** None yet.
