# WA23. `stamp` replaced a link, and opened a file's mode

State: fixed.

**Found by.** An independent test of the commands.

**How it showed.** `stamp` on a link said "proof for good", and the archived file had no seal. A file of mode 600 had 644 afterwards.

**Cause.** `ReplaceFile` renamed over the path as given, and set the mode.

**Fix.** `ReplaceFile`, with which every command writes, follows links, keeps an existing mode, honours the umask, and refuses what is no regular file.

**Test.** `TestAFileIsReplacedAsIfInPlace`, in `internal/daemon/node`.

**Cost.** None.
