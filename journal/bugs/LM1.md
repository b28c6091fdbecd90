# LM1. Two machines that shared a TypeScript store could lose a saved message

State: fixed. It was left by [GA6](GA6.md).

**Found by.** A review of what the files of fixed bugs admit.

**How it showed.** By reading, and in the test. Another machine's socket refuses a connection, as a crash's does, so both clients opened the directory. Each then wrote the same record for its own stream, and the next client found only one of the two.

**Cause.** Node has no lock on files, and nothing stopped the earlier client from writing.

**Fix.** Each client has a staging directory in the store, and changes the store only by renames from or to that. A client that opens the store removes all other staging directories before it loads.
The file system orders that removal with every rename. So whatever the earlier client has saved is loaded by the later one, and its further sends end with `NotSavedError`.

| Option | Why it lost |
|---|---|
| Honour another machine's socket | A store would stay locked after each crash and move. |
| A lease that the holder renews | A frozen client writes after its lease. |
| Look for one's own lock before each write | The same, between the look and the write. |
| Names of records that two clients cannot share | It changes the format, and leaves the cursors and the deletions. |

**Test.** "a client on another machine changes nothing once its directory is taken", in `clients/typescript/test/store.test.ts`. A container whose socket is deleted stands for that machine. No network file system was tried.

**Cost.** A deletion is a rename and an unlink. Opening a store needs room for one directory. The later client wins, where on one machine the earlier does.
