# ME9. An honest relay sends frames that nobody can read

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** A relay gathered 200 packets with trails of empty vouches into one frame, which the next hop lost whole.

**Cause.** An empty vouch takes 38 bytes to send and 296 to hold, and a full frame of them was beyond what the decoder would make room for.

**Fix.** The decoder allows 1.5 MiB beyond three times its input.

**Test.** `TestARelayMakesNoFrameThatCannotBeRead`.

**Cost.** Decoding one frame may take 0.5 MiB more.

**Attacked.** Only read, and no attack was run. The room is granted for each decoding, and what it is used for is still counted.
