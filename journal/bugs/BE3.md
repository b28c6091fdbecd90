# BE3. A gateway that was slow to resume could match a key with another's message

State: fixed. It came with the fix of CL10.

**Found by.** Someone who was attacking other fixes.

**How it showed.** It was found by reading. It takes messages of two streams to one recipient that end between two steps of a gateway's start. A key that the client had never been given was then taken for sent, and later outcomes went to the wrong keys.

**Cause.** The journal's mark of the last outcome covers its own stream alone, and the gateway looked for it only at the front of the client's messages.

**Fix.** It skips all messages up to the last that the mark covers.

**Test.** `TestResumingSkipsTheMessagesOfEveryStreamThatHasEnded`, in `internal/gateway`. It tests the rule, and does not stage the race.

**Cost.** None.

**Attacked.** Only read, and no attack was run. Only the way in which `resume` uses the rule was looked at.
