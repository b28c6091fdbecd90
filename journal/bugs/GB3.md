# GB3. A copy's late letter could hide the whole reserve of a gateway's log

State: fixed. It came with the fix of [GB1](GB1.md).

**Found by.** The developer who was fixing [GB2](GB2.md), by reading.

**How it showed.** Only in its test. A gateway was killed before it sealed an epoch, and again when writing the log anew had filled the mailbox. Another copy's letter of the old epoch then came late. No later run could write a page.

**Cause.** While one entry was kept only by a letter of an earlier epoch, no letter of a later one was spare, and the whole reserve was of the later one.

**Fix.** Only those letters of later epochs stay that would keep that entry's key if its own letter became void. The horizon's letter may become void too, so it lets no deletion of a later epoch go.

**Test.** The log now has terms, so the tests of the old mechanism went. `TestRoom` and `TestCopiesAgreeOnOneMessageForEachKey` demand the outcome.

**Cost.** Twenty-four bytes of memory for each entry, and a second entry for each key in such a letter.

**Tries that failed.** One was dropped on paper. To keep every later letter that has the key would still hide the reserve, if the key is in its first letter.

**Attacked.** A tester attacked it on real processes, with two and three copies and small mailboxes. In 11,313 posts no key was forgotten, and no gateway stopped.
