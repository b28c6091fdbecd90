# HG22. One stuck message withheld the receipts of all others

State: fixed.

**Found by.** An independent test of the commands.

**How it showed.** With one saved message to a recipient who had blocked it, `send --resume --receipt` wrote nothing, though its own file was delivered.

**Cause.** The resume ended at the first message that failed.

**Fix.** It goes on with the other recipients' messages, and writes a receipt that has come whatever else is pending. The exit code still tells of the stuck message.

The first version took a failure for a timeout that the others had shared. An independent test of the fix showed that a refusal, which comes at once, then cut them short.

**Test.** `TestWhatCommandsWrite/each_receipt_goes_to_its_own_file` and `/a_refusal_holds_up_no_other_mail_of_a_resume`, in `internal/livetest`.

**Cost.** None.
