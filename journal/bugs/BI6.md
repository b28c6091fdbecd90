# BI6. A gateway whose backup has an older journal than its client sends a message twice, or nothing more

State: fixed. It was left by K11.

**Found by.** Someone who was attacking other fixes.

**How it showed.** A backup of a running gateway copies its files one by one. With the journal the older, the client had a message of which the journal knew nothing. That left without its key in the log, so the repeated post made a second one. Behind a pending key it stayed held, and so would all later mail to its recipient.

**Cause.** A start took the journal to be never behind the client.

**Fix.** It withdraws the messages that the journal lacks. If the original has sent them, the log has their keys.

**Test.** `TestApplications/a_gateway_is_restored_from_a_torn_backup`, in `internal/livetest`.

**Cost.** None.
