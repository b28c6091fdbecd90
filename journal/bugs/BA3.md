# BA3. `send --receipt` gives one message the receipt of another with the same content

State: fixed.

**Found by.** Someone who was attacking other fixes.

**How it showed.** Two equal payments waited at once. Both files had the first one's receipt, and the second's was gone for good.

**Cause.** The note of a wanted receipt named only the recipient and the content.

**Fix.** It names the message's number too.

**Test.** In `internal/livetest`, `TestHowCommandsEnd/equal_messages_have_receipts_of_their_own`.

**Cost.** None.

**Attacked.** Only read, and no attack was run. A note that a kill leaves for a message that was never saved can get the receipt of the same content sent again under that number, which is a true one.
