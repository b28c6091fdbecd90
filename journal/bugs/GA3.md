# GA3. A gateway that was given `--device` later, and then lost its state, sent its keys again

State: fixed. It came with the fix of [K11](K11.md).

**Found by.** A tester of the clients and the gateway, on real processes, five times in five.

**How it showed.** A gateway was started with no device, and later as `1/2`. It delivered a key, lost its state, and was started with the same command. It gave 404 for the key, and a post made a second message.

**Cause.** The address of its log of keys followed from the device of its first start, which only the lost journal had.

**Fix.** The address follows from the identity's secret alone.

**Test.** `TestHowCommandsEnd/a_gateway_keeps_its_keys_when_it_becomes_a_second_device` and `TestApplications/two_gateways_share_their_keys`, in `internal/livetest`.

**Cost.** Gateways that are different devices of one identity now share their keys, and the room for them. Each reads all that the other writes there.

**Tries that failed.** To go by the device's number was ruled out. A gateway may change that too ([BA1](BA1.md)), and perhaps just as its state is lost.
