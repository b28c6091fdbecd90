# LM4. A receipt that was forged with an expired key could stop a long stream

State: fixed. It was left by [PL2](PL2.md).

**Found by.** A review of what the files of fixed bugs admit.

**How it showed.** A hostile member had been given 32 messages of a stream. After an outage it reported a forged receipt for 31 of them, and held the last. The stream got no receipt if its messages had over 768 KiB, or if its sender sent them again in several calls.

**Cause.** The messages before such a receipt are in no box, and go to the inbox from the sender's call. They had to come in one call, and to fit one direct frame with those that are held.

**Fix.** The member joins all waiting calls, going back by the hashes from the receipt. A run that is too large to go direct goes by the relays, which take a whole window. The calls then give their messages up, so no destination can have the parcel sent twice for one upload.

Certifying the earlier messages in pieces was not built. Voters know only the hash of the release, so each would need the chain that leads to it.

**Test.** `TestAForgedReceiptStopsNoLongStream`, in `internal/protocol/core`. Three of its four cases fail without the fix.

**Cost.** None for a healthy stream. The sender must still have all those messages in open calls at one member. By reading, a client on a slow line may offer less at once, and its stream then waits for a better line. None of that mail was accepted, and its sender keeps it.
