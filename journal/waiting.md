# How long a frame waited for the CPU

**The drivers tell the machine how long each frame had been on this machine when its turn began** (`core.Frame.Waited`).
On Linux the start of that wait is the kernel's receive timestamp. Elsewhere it is the time of the read. This holds.

## The problem

Flow control needs to tell full cores from a slow network. On a machine whose cores are full, a frame lies in its socket until the
process runs at all, so a clock that starts at the read misses that part of the wait.

## The options

| Where the wait starts | Cost | Why, or why not |
|---|---|---|
| At the read | None | It cannot see the time before the reader runs. It remains for macOS. |
| At a time that the sender writes in the frame | Some bytes | It counts the network and the error of two clocks, and the sender can lie. |
| At `SO_TIMESTAMPNS`, read with `recvmsg` | No further system call for a read, and one for each new socket | Chosen. |

Only the last was measured. These are the proposals of `workloads/collapse.json`, with its 200 nodes on two cores of a shared machine,
and round trips of up to 220 ms injected. The burst is 40 times the calm rate.

| When | Proposals | Median | 90th percentile |
|---|---|---|---|
| Calm, the first 9 s | 4,276 | 1.4 ms | 7 ms |
| The first 6 s of the burst | 8,847 | 156.6 ms | 966 ms |
| The next 14 s of the burst | 14,597 | 1,376.9 ms | 4,360 ms |

## What does not count

- **The network.** A frame waits from its last byte. The lab injects its delays before a frame is sent, so they are left out too.
- **Time for which the node chose not to read:** a pause, a peer's used-up share of a turn, or the memory for large frames.
  What came meanwhile counts as arriving when reading resumed. Otherwise one flooding peer could pass for overload.
- **A step of the wall clock,** on which the timestamps are. Each read compares that clock with the steady one, and if they have parted,
  what is in the socket counts as arriving then.

The simulator counts from a frame's arrival to its turn's start on a core, less the fixed time for which inputs gather.
In both drivers, a process that is stopped, or far behind with its disk, does count that time.

## Limits

A read brings one timestamp, that of the last packet in it, so frames that are read together with later ones seem to have waited less than they did.
That follows from how Linux stamps TCP, and was not measured.

A packet that overtakes a lost one keeps its own timestamp, so its wait would include the retransmission, and a hostile peer could do that on purpose.
So a wait of over 4 ms is cut to the time since the connection last had bytes in order, which `TCP_INFO` tells. [The attack](path-attacks.md) has the figures.
