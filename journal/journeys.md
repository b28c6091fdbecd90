# Following messages

**Decision.** In the lab, each node notes what caused it to send something for a sampled stream. The report joins those notes into each message's critical path.

## The problem

The report had totals of CPU by kind of work, and the whole wait for a receipt. It could not say which step was slow, or what the slowest messages waited for. Hosts of a large run never talk to each other, and each has 65 kB for its summary.

## Options

Only the last was built.

| Option | |
|---|---|
| A histogram of each step at each node | It cannot say what the slowest messages waited for, and a round's 17 voters would count alike, though only the last matters. |
| Timestamps in the receipt's path | That changes the wire format for the lab's sake, and leaves out the voters. |
| A trailer on each frame, added by the lab | It changes the bytes that are measured, and lab nodes could not talk to others. |
| **Notes at each node, joined afterwards** | Chosen. It takes one more call in `env.Tracer`, and clocks that agree. |

## Measured

- With every message followed, the recorder takes 2.1% of the nodes' CPU in `perf`. A run follows about 8,000, which is a quarter of `steady.json`.
- Two hosts that followed 7,555 messages wrote 2.5 MB of summaries in all. With the stand-in's faults, 2.5% of the slowest messages' time could not be traced, and none in its quiet stretch.
- In 300 s of 64 nodes with eight links, 28 of the slowest 48 messages were put down to a handover, which held the 48 for 570 ms on average.

## What it cannot tell

A held message is put down to a handover, or to missing keys, if its node heard of one meanwhile. That may be chance. All that a client does before its first call is one figure.
