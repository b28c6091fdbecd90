# BJ2. Liars keep every restart in store, and stop their section at a later change of key

State: fixed. It came with the fix of DX1.

**Found by.** Someone who was attacking other fixes.

**How it showed.** Six of 25 restart one at a time while all are up, and five hostile members tell each that the key has a successor. Minutes later the five ask for a new key, and fall silent. The section stopped for good, with 20 honest members up.
In a section of seven, one liar and one crash did it. Founders count as restarted, so it needed no restart at all.

**Cause.** A member that cannot rule out a successor catches up again under the next key. Since DX1 a restart has no slack in that sum, so one bare claim was enough, under each key in turn.

**Fix.** The claim counts only with the quorum of precommits, or the link, that an honest member has for it. One that lacks them is taken for a denial, which a hostile member could always have made.

**Test.** `TestLiarsCannotKeepARestartInStoreUntilTheKeyChanges`.

**Cost.** Two bytes in `Contents`, and a certificate while a key is decided and has no successor yet.

**Attacked.** The proof held, by reading: it must be of this key, and a liar that withholds one is counted among the hostile third. But a member did too little with a true one: it said that it was sure (VO1), and served under the decided key (VO2). Both gave a wrong answer, and are fixed.
