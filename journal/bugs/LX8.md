# LX8. A repeated `QueueAt` made its directory unopenable, or deleted a saved file

State: fixed.

**Found by.** An independent test of the sender, on real processes.

**How it showed.** A program handed over all undelivered messages at each start. After two starts in an outage, `Open` failed with "a saved message is damaged", or a file ended with `ErrCopyLost`.

**Cause.** Only the last stream's nonce was compared with the place, so two streams got one name. Both copies of a file had the place's salt for a name.

**Fix.** A place that is pending gives its `Sending` again, and refuses other content. The new copy has a name of its own. A restore tells two streams of one name apart, so a directory that has this damage opens.

**Test.** `TestQueueAtAgainIsTheSameMessage`.
