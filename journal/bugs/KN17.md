# KN17. The tests miss some of the bugs that `make mutants` plants

State: fixed.

**Found by.** A whole run of `make mutants` at b6d5171b. The tests caught 770.

**How it showed.** These 21 survived:

- no expiry
- answers: a rule is taken for mail
- base: an anchor that lets distant keys lapse
- floods: inboxes that never turn mail away
- gateway: a page counts in another stream than its term's
- trimming on a peer's word in a copy
- judge: passing over an expired receipt without a doubt
- judge: catching up without those who could raise a doubt
- lapsed: passing over all evidence under an expired key
- lapsed: passing over an outbox behind a gap
- lapsed: passing over an outbox under an expired key
- lapsed: never going back for disputed mail
- lapsed: a member that is not copied again still opposes
- reclaim: certifying again only what has had its receipt
- hearsay: in place of a chain that the member has signed for
- a member that is alone believes a store from under an earlier key
- path: credit that silence does not narrow
- path: believing any census
- attack: whatever is in an outbox skips the queue
- sending: silent members are tried one at a time
- rescue: a survey believes only former members

These 5 did not build, or failed their tests with another complaint:

- judge: a neighbour certifies any position
- forgotten: a receipt for a rival of acknowledged mail
- forgotten: no answer to a longer rival
- order: a reader takes streams as they come
- order: questions multiply with the backlog

**Cause.** Most named a test of several nodes, which ended well in spite of the bug. One test no longer set up its own case. Of the five, one patch did not build, one had gone stale, and two drew another complaint.

**Fix.** Each of these that is still planted is now caught, most by a small test in the package that owns its rule. [The journal](../planted-bugs.md) has each case, and says that 113 bugs with slower tests were not tried again.

**Test.** `make mutants ONLY=name` shows each. CI runs only `TestEveryBugCanStillBePlanted` and `TestEveryBugNamesATestThatExists`.
