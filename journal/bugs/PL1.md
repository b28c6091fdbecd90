# PL1. Mail in doubt that its source can neither confirm nor deny keeps a mailbox's drains from ending

State: open. A cost of [EX3](EX3.md)'s fix.

**How it showed.** A sender closed its stream by signing two messages for one number. One member of the recipient's section certified one of them with an expired key. After the handover nobody served it, but nobody said that the mailbox was drained either.

**Cause.** Only a rival denies such mail, and the sender's next message is one only if the stream is still in use. A source that lacks the mail may have forgotten it, through old disks or because the stream is forked. By reading, a denial also removes nothing that the recipient has acknowledged, and a source that is down for good gives no answer at all.

**Fix.** One was tried, and withdrawn: a quorum's word that it lacks the mail counted as a denial. That ended the drains of a stream that is not forked, but can lose mail that has a receipt. To hand the messages to the source, as if they were sent anew, was not tried, and would not help a forked stream.

**Test.** The case "it is nobody's rival" of `TestForgedMailOfAForkedStreamHoldsUpNoDrain`, in `internal/core`, is expected to fail.

**Cost.** None.

**Known issue.** Someone who has one seat in a section, and the secrets of another section's key that expired since about the last handover, can keep a mailbox's readers from ever being told that they have all its mail. They have to connect again every few seconds, but get all other mail, and nothing is lost. An outage of over five hours can do the same to genuine mail that few members hold, which only a salvage then reads, if its sender has just forked the stream or old disks make the sender's section forget it.
