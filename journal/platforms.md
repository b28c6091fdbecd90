# Windows, 32-bit ARM, and a map of any network

**The problem.** A new user found that neither the program nor the Go client compiled for Windows or for a 32-bit Raspberry Pi, that `up` took 4.7 GB of disk, and that only `up` had a map.

## Windows

One program is built for every system, and `node`, `up`, `leave` and `doctor` refuse on Windows. Leaving the node's packages out with build tags would have split the files that read keys and network files, for the sake of nine stubs.

Compiling was the smaller part. Most of these would have compiled, and then failed or been unsafe:

| On Unix | What Windows would have done | Now |
|---|---|---|
| Modes 600 and 700 | Go ignores them, and shows 666, so every key was refused. A second disk is open to all users. | Keys, state and their directories are created with an access list for the user and the system. Setting it afterwards would let another user open the file first. `ReadKey` checks the list. |
| Syncing a directory, or a file that is open for reading | Access denied | Each is opened for writing. |
| Renaming or removing an open file | A sharing violation | Drafts are opened to allow it. Replacing a file that another program reads is tried for two seconds. |
| `flock` | | `LockFileEx`, beyond the content |
| `recv` acknowledges once a pipe's reader has the letter | | `FlushFileBuffers`, and then a look at the pipe's state. Under Wine the flush alone succeeded after the reader had ended, which would have lost the letter. A reader that ends at once after reading may now get the letter again. |
| A saved file cannot run | A stranger chooses `.exe`, or `NUL` | It is marked as a download, and a device's name gets a prefix. |
| Data in the home directory | A roaming profile copies it, and so makes two senders of one stream | `%LocalAppData%` |
| The gateway asks who owns the caller's socket | | It needs a token, as on macOS. `GetExtendedTcpTable` gives only the ID of the process that made the socket, which may have ended and been reused. |

A crash exits with 2 there, as bad usage does. Go's runtime has no other code for it.

`make emulated` runs the shipped program under Debian's Wine 8. That lacks `bcryptprimitives.dll`, so the test links one that forwards Go's single call. Wine turns access lists into Unix modes and has no alternate streams.
So inheritance, the download mark, and durability after a power cut are unchecked. No real Windows has run any of it.

## 32 bits

Two constants overflowed, and one comparison of times was cut to an `int`. A Merkle tree there has at most 2^26 records. Three seeds of the simulator (7, `--users` 11, `--turmoil` 3) gave the same traces built for 386 as for amd64.
Four ARM nodes under QEMU carry messages and files. QEMU has no io_uring, so that path is only compiled.

**`make emulated` has failed in one of two runs on ARM.** A new gateway's first message was still pending after 120 s, and was delivered once after a restart. A dump of another such gateway showed it searching for its key log's identity.
That takes 65,536 key derivations on average, and one takes 430 µs there, against 12 µs on amd64. So the search takes about 30 s, and by calculation over 120 s in one run of fifty or more.
The search must give the identity that earlier releases found, so it cannot be made shorter. It could use all cores, which was not built. The test keeps its limit.

## `up`

25 nodes take 1.2 GB on ext4, nearly all of it room that they hold in reserve.

## The map

The map of `up` believes every node. Among strangers one node could then claim a late generation, and replace the picture, or name any address to be asked.
So `lanternet map` takes sections and members from a client's proofs, and dials through the client's guard against private addresses. It visits four sections for each look, and each at most every 3 s.
