# LO51. After a restore, `send --resume` replaced a stamped receipt by an expired one

State: fixed.

**Found by.** An independent test of the operator's tools, on real processes.

**How it showed.** A sender was backed up during `send --receipt`, and restored after the key had expired. The command that the next `send` printed overwrote the good file, and `verify` then exited with 9.

**Cause.** The record of a receipt that is still to be written can outlast the writing, through a restore or a kill. The file was replaced unread.

**Fix.** A file that holds a receipt of the same message takes the record's place. With a stamp it is left as it is.

**Test.** `TestOpenBugs/LO51`.

**Cost.** One read of the file, if it exists.
