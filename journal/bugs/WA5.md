# WA5. Gateways with `--device 1/2` and `2/2` each sent the same key

State: fixed.

**Found by.** An independent test of the gateway, on real processes.

**How it showed.** One key was posted to both. Both answered 200, and the recipient read it twice.

**Cause.** The device's number chose the key log, though the help said that the default was 1.

**Fix.** Only `--key-log` chooses it.

**Test.** `TestApplications/gateways_of_two_devices_send_a_key_once`.

**Cost.** A gateway whose log followed from its device does not start until it is given that number as `--key-log`, and says so. If it went on in silence, it would send its keys again once its state was lost ([GA3](GA3.md)). Two such logs cannot be merged, since they may have one key for two messages.
