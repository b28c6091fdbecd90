# ST3. A copy of a running sender may get no receipt for a message that has arrived

State: open.

**How it showed.** A directory was copied while a message was on its way, and the original then sent more without restarting. The copy was told that the message "may have arrived".

**Cause.** A receipt covers the stream's head. The copy lacks the hashes from its own message to there, and members keep only the last 256, and new members none.

**Fix.** Not yet tried. Members would have to keep a hash for every message for good. To infer the delivery from the later receipt would be wrong for a stream that was forked.

**Test.** `TestACopyGetsTheReceiptOfAMessageThatTheOriginalHasPassed`, in `client`.

**Known issue.** If you restore a backup that was taken while a client or gateway was sending, the messages then on their way can end as "may have arrived", with no receipt. They have arrived, once.
