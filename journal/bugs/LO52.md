# LO52. One identity under two names of `--others` lost keys

State: fixed.

**Found by.** An independent test of the clients and the gateway, on real processes.

**How it showed.** One key was posted with both names' tokens at once. About one in seven then had 410, and was never sent.

**Cause.** Both names shared one keeper of the key log, which takes its offers for those of one sender.

**Fix.** The gateway refuses a repeated identity, its own too, as it did a repeated name.

**Test.** `TestScripts/mistakes`, in `cmd/lanternet`.

**Cost.** An identity cannot have two tokens.
