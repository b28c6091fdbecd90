# HX2. With the register, two anchors that were restored from backups forked a key

State: fixed.

**Found by.** An independent test of chains of keys.

**How it showed.** Four of seven were refounded. Two anchors then came back from backups, beside one that had been away, and refounded the same key again.

**Cause.** A restarted anchor voted 1.5 s after a hearing opened, whether or not it had copied the others.

**Fix.** An anchor votes for an unordered refounding only if it cannot have forgotten an entry of that key: it has run since the key was made, or has heard all anchors, or has copied so many that have that every entry has a signer among them. See [the decision](../second-refoundings.md).

**Test.** `TestRestoredAnchorsRefoundNoKeyTwice` in `model`, and `TestRestoredAnchors`.

**Cost.** If two anchors of four restart while a third is away, a key from before then is refounded only once that one returns, or on any rescue order from after its expiry. Revivals do not wait. The simulator's operators give that order in just this case, as in seeds 10 and 24 of `sim --register`. Three restored anchors are [AD8](AD8.md).
