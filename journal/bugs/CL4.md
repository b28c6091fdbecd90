# CL4. `recv` acknowledges letters that exist only in a buffer

State: fixed. Also AN8.

**Found by.** The review of 273faac.

**How it showed.** After `recv --count 1 --bare > letter.txt` and a power cut, both the file and the mailbox were empty. A reader that took one line of 100 from a pipe or a socket left none in the mailbox.

**Cause.** A letter was acknowledged as soon as its write had returned.

**Fix.** `recv` syncs a file first, and on Linux waits until a pipe or a socket has been emptied by its reader. What a reader has taken and then throws away, as `head` does, is beyond its knowledge.

**Test.** In `internal/livetest`, `TestApplications/recv_syncs_a_file_before_it_acknowledges` and `recv_leaves_what_a_pipe's_reader_has_not_taken`; `TestRecvLeavesWhatTheReaderOfASocketHasNotTaken`. The test of the pipe once depended on `recv` being done within 2 s, and now waits for it.

**Cost.** One more sync for each letter that goes to a file. A parent process must read the pipe before it waits for the exit.

**Attacked.** A pipe that nobody reads lost no letter, but kept `recv` from ending: see [BA6](BA6.md).
