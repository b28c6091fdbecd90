# BK7. An evicted node never joins again if it holds mail that its source will not certify again

State: open. The rest of [BK6](BK6.md).

**How it showed.** In BK6's test, the mail with receipts comes back. But the holder still has the last message, which had none and which the source has dropped, and waits for ever for its section to take that. By reading, it is the same if the source no longer knows the hash of the holder's last message, because a later one has had its receipt ([SR3](SR3.md)) and nobody has that one.

**Cause.** Nothing tells the holder that a source will never answer. A certificate for an earlier position does not, since any member can replay one.

**Fix.** Not yet tried. It takes a statement by the source's quorum that the position has had no receipt.

**Test.** The case "it is evicted, and the sender has forked" of `TestMailComesBackAlthoughItsHolderHasMoreThatHadNoReceipt`, in `internal/core`, is expected to fail.

**Cost.** None.

**Known issue.** A node that was evicted, or is leaving, with a message that its section lacks and whose certificate has expired waits for good if the sender's section cannot certify that message again, as after its sender has signed a rival. `status` says what it waits for, and it joins again with an empty directory.
