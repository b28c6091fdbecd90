# SU6. `send A B C text` sends B and C to A as text

State: fixed.

**Found by.** A trial of the product as a new user.

**How it showed.** It exited with 0, and only A got a message.

**Cause.** Every word after the first was text.

**Fix.** `send` refuses a word that consists of identities, and a first word of several that names another of the user's, unless `--` comes before it. Sending to each was rejected: one exit code and one `--receipt` cannot say which of several messages must be sent again.

**Test.** `TestScripts/mistakes`.

**Cost.** None.
