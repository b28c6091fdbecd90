# GA15. Two running gateways with one device number could fill their log so that neither could write

State: fixed. It came with the fix of [SR2](SR2.md). What a restart could still do is [GB2](GB2.md).

**Found by.** A tester who was attacking that fix, on real processes, four times in four.

**How it showed.** With mailboxes of 1 MiB, two gateways that shared a log kept over a thousand keys. Neither gave a 429. Then both said that they could not write, and deletions and messages waited for minutes, through a restart too.

**Cause.** Both saw the reserve run short at once, and both wrote the log anew, so each entry took its room twice and freed it once. Each also counted letters that the other had acknowledged, and so took the mailbox for larger than it was.
And each knew only of its own refusals, and forgot those when the other moved the bounds.

**Fix.** A gateway reads after each step of a rewrite, and leaves out what another has written. It stands back for one whose stream has a lower nonce, until that has written nothing anew for 15 s. A step takes at most an eighth of the slack, or one page.
It asks what is acknowledged before it believes that the mailbox holds more than it knew. A rewrite that leaves no reserve counts as a refusal, and a refusal outlasts a reading from the start.

**Test.** The log now has terms, so the tests of the old mechanism went. `TestRoom` and `TestApplications/two_gateways_share_their_keys` demand the outcome.
On real processes the old code stalled again at 1,211 keys. The new gave 429 in each of four rounds, went on deleting, and forgot no key.

**Cost.** One drain for each step of a rewrite, and one question to the section for each 16 KiB by which the log passes its largest size. Calls to the gateway that stands back wait for the other's rewrite, and up to 15 s more.
Nothing locks the log, so the room is a margin: each further copy may write one step twice. It has been tried with up to three.

**Tries that failed.** One was dropped on paper. A second sender would always have room, by the rule of shares, but readers take its letters for a stranger's, so that is a new format.
