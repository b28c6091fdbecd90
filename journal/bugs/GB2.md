# GB2. A gateway that had shared its log with a copy could lose sight of its reserve at a restart, and then stopped for good

State: fixed. It is what the fix of [GA15](GA15.md) had left.

**Found by.** A tester who was attacking that fix, on real processes: once in five random runs with faults, and then four times in four.

**How it showed.** Mailboxes had 1 MiB. One copy posted a key, and another some 900. The first went on until the mailbox refused its letter, and was restarted then. It answered no more calls, and nor did a gateway with no state. No key was forgotten.
The code before GA15's fix stalled too, but in one run of five. It had taken more keys before that refusal, so the counts do not compare well. Every such stall needed two streams that were written at once, which one gateway alone does not make.

**Cause.** The reserve was the letters before the first needed one, in the order of reading. A running copy reads them as they come, but a new one reads one whole stream after another. What the first had written anew then came before the old letters that it replaced.

**Fix.** The reserve is the oldest letters of each stream, and they are acknowledged in their streams. Two kinds of letter still go only with all that were read before them: one with an old deletion whose key is in a letter that is not void, and one that came after its epoch had ended.
It should also free a mailbox that was stuck in this way, since its test starts from one.

**Test.** The log now has terms, so the tests of the old mechanism went. `TestRoom` and `TestCopiesAgreeOnOneMessageForEachKey` demand the outcome.
On real processes the old code stalled again twice in two runs, and the new answered within 10 s.

**Cost.** Sixteen bytes of memory for each entry, and a set of the needed letters each time that the reserve is counted.

**Tries that failed.** One was dropped on paper. Without those two exceptions a deleted key comes back, or a key is forgotten, as their planted bugs show.

**Attacked.** A tester attacked it on real processes, with two and three copies and small mailboxes. In 11,313 posts no key was forgotten, and no gateway stopped.
