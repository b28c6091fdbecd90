# Dead connections, and silent members

Both cures had to keep one rule: a client dials and calls no more when nodes are merely slow. Handshakes from retries have fed collapses.

## A change of address

A client that moved to another network waited 63 to 76 s for receipts. Its pooled connections came from an address that was gone, and each took 45 s of silence to be given up.

| Option | Verdict |
|---|---|
| Give a connection up after 10 s | 23 and 27 s. An overloaded node is silent too, so its clients would all dial again. |
| Dial afresh when a call times out | Not built, for the same reason. |
| `TCP_USER_TIMEOUT` | Not built. It also ends a connection whose window is closed, which is how a full node pushes back. |
| Ask `TCP_INFO` whether the far kernel acknowledges | Added later, for [a router that forgets](bugs/HG38.md). It works only on Linux, and for a reader only once that sends something. |
| **Ask the machine every 2 s whether it still has the connection's address** | Chosen. It sends nothing. The longest wait in the schedule `roaming` was 1.4 s, for senders and readers. |

This adds a timer and removes none: the ping after 30 s still finds a node that has died. So it does a router that changes its own address and drops the old connections without a reset.
A loopback address is never watched, so the lab pays nothing.

`fetch` does not say which address a call has, so the TypeScript client in Node ends its open calls when any address goes. Only its reader needed that, since it would have waited out its visit of 30 s.

## Silent members

A drain asks exactly a quorum, waited a second for the silent, and forgot them. A gateway's POST needed about five drains.

| Silent, of 25 | POST before | Asking all 25 | **Benching the silent** |
|---|---|---|---|
| 3 | 5.1 s | 0.07 to 0.11 s | 1.15 s once, then 0.11 s |
| 7 | 5 to 9 s | 0.08 to 0.20 s | 2.2 s once, then 0.10 s |

Asking all costs every drain half as many calls again, and eight more connections. The bench already existed for senders. A member goes on it only if a member that was asked later has completed the drain promptly, so a section that is slow all over benches nobody.
A process that drains once has nothing to remember, and still takes 1 s beside three silent members and 2 s beside seven.

The TypeScript client asks one member and then all, so it only had to stop starting with a silent one.
