# LY1. `recv` acknowledges a file that it never saves, if another letter had the same name and content

State: fixed.

**Found by.** An independent test of the clients.

**How it showed.** Two customers sent the same `order.txt`. `recv` printed one path for both, and a script that moved each file away found the second missing.

**Cause.** Any file with a letter's name and content was taken for that letter's own earlier copy.

**Fix.** A file is marked with its letter's ID, in an extended attribute, or on Windows in a stream. It counts as an earlier copy only with that mark, or with the ID in its name. A record in the reader's state was not chosen: several commands save into one folder, and `--keep` could never erase it.

**Test.** `TestTwoLettersWithOneNameAndContentGetTwoFiles`.

**Cost.** On a file system without such marks, a letter that comes again gets a second file.
