# BA1. A gateway that is made a second device forgets its keys and the messages that it answered with 202

State: fixed.

**Found by.** Someone who was attacking other fixes.

**How it showed.** Started again with `--device 2/2`, it gave 404 for a key that it had delivered. Posting that again made a second message.

**Cause.** The name of its directory had the device's number, as that of `recv` does. So it began with an empty journal, and nobody sent what was pending in the old one.

**Fix.** A gateway's directory is the same whatever its device. Since [GA3](GA3.md) it refuses to start under another number.

**Test.** In `internal/livetest`, `TestHowCommandsEnd/a_gateway_keeps_its_keys_when_it_becomes_a_second_device`.

**Cost.** Two gateways of one identity on one machine need a directory of identities each.

**Attacked.** Only read, and no attack was run. Nothing else in the directory's name depends on the device.
