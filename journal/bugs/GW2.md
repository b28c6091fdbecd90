# GW2. A later release with over 128 kinds of message could not read its own frames

State: fixed.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** The test of upgrades builds a release that has each kind twice. Once there were over 64, its nodes rejected each other's frames.

**Cause.** A message's kind was written as one byte, and read as a varint.

**Fix.** It is written as a varint too.

**Test.** `TestTheNetworkIsUpgradedUnderLoad`, in `internal/livetest`.

**Cost.** None. The present kinds have the same bytes.
