# GA3. A gateway that was given `--device` later, and then lost its state, sent its keys again

State: fixed. It came with the fix of [K11](K11.md).

**Found by.** A tester of the clients and the gateway, on real processes, five times in five.

**How it showed.** A gateway was started with no device, and later as `1/2`. It delivered a key, lost its state, and was started with the same command. It gave 404 for the key, and a post made a second message.

**Cause.** The address of its log of keys followed from the device of its first start, which only the lost journal had.

**Fix.** The address follows from the device's number alone, and a gateway without a device is number 1. A gateway does not start under another number than its state has.

**Test.** `TestHowCommandsEnd/a_gateway_keeps_its_keys_when_it_becomes_a_second_device`, in `internal/livetest`.

**Cost.** A gateway cannot change its number, as [BA1](BA1.md) let it. One that has no state cannot check it, and under another number is another gateway, with other keys.

**Tries that failed.** At first all gateways of an identity had one log. That made two running writers of it the usual case, and a tester soon found [GA11](GA11.md), [GA12](GA12.md) and [GA15](GA15.md).

**Attacked.** In its second form a tester attacked it on real processes, and it held.
