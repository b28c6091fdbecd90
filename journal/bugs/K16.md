# K16. `recv` yields by default mail that no section accepted

State: fixed.

**Found by.** The review of 273faac, among what that build's documents and tests already admitted.

**How it showed.** Whoever cut a reader off from its section for 30 s could have `recv` print, with a mark, messages that only their senders had signed.

**Cause.** Output for a person implied `--salvage`.

**Fix.** It takes `--salvage`, and otherwise the error says so.

**Test.** `TestLive/two_survivors`, in `internal/livetest`.

**Cost.** A reader whose section has no quorum must run the command twice.

**Attacked.** Only read, and no attack was run. Only the flag sets the client's `Salvage`.
