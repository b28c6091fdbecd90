# LM3. A first reader that a full section has refused can be listed later

State: limit. It was left by [HG64](HG64.md).

**Found by.** An independent test on real processes, for 6 of 6 refused readers.

**How it showed.** Several first readers started at once in a section with no room. One read, and the others were refused. Once there was room all were listed, so mail was kept for readers that had stopped.

**Cause.** A reader sends its rule before it knows that it has won, and a message that is accepted cannot be taken back.

**Fix.** [None covers every case](../impossible.md#the-program-is-cut-off-and-must-answer). Keeping the mail is the safe side. `lanternet devices` shows such a reader, and `--remove` frees the mail.

**Test.** `TestARefusedFirstReaderThatIsListedLaterOnlyHasMailKeptForIt`, in `client`. It plants the late rule.
