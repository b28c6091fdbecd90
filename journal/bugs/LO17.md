# LO17. `send --resume --receipt` wrote another message's receipt

State: fixed.

**Found by.** An independent test of the commands.

**How it showed.** Sends to Anna and to Ben were both killed. The resume for `ben.json` exited with 0, and wrote Anna's receipt there. Run again as it advised, it replaced that by Ben's.

**Cause.** A receipt that is owed did not record its file, and a resume wrote the oldest.

**Fix.** It records the absolute path, and a resume writes only the receipt that asked for that path. A later message takes a path over, and the earlier receipt's gets a suffix. One that could not be written may go to the same name in another directory. A record of 626e01b6 names no file, and goes to any that does not exist.

The first version let all three kinds go to any new file. An independent test of the fix got Anna's receipt into Ben's file again that way.

**Test.** `TestWhatCommandsWrite/each_receipt_goes_to_its_own_file`, in `internal/livetest`.

**Cost.** A resume under another name is refused, and prints the right command.
`equal messages have receipts of their own` resumed twice into one file that nobody had asked for. It now names two files, and demands the same.
