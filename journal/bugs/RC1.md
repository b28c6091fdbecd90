# RC1. A large enough backlog can still fill the machines, and keep them full

State: open. It is what is left of [CO1](CO1.md), of [RC3](RC3.md) and of K28.

**How it showed.** In the simulator, 950 messages of 300 senders pile up in a partition. With 0.2 of a core for the 50 nodes they all arrive after the healing. With 0.1, which is not much over what their rate needs, next to none has after four minutes.
On real processes an earlier form of the fix for CO1 left 260 nodes at 25 messages a second, of about 150, with 2,000 still to go.

**Cause.** A client that waits is a load by itself, so some number of them fills any machine. In the simulated run they made 79,000 pings and 63,000 requests for proofs, beside 29,000 sends. The TypeScript client still pings at a fixed pace.

**Fix.** None yet.

**Test.** `TestABacklogDrainsOnAMachineOfAnySize`, in the simulator, is expected to fail. `make collapse` runs four workloads on real processes.

**Cost.** None.

**Tries that failed.** A further call to a full section every 160 s, and not every 20, changed nothing. Asking for the section's proof only every 20 s in a long wait helped, with 897 messages against 533 on 0.15 of a core. It was not kept, since a client would take that much longer to find a section that has moved on.

**Known issue.** If an outage or a burst leaves very many clients waiting on nodes with little CPU, their calls alone can keep those nodes full, and mail then crawls or stops until clients go away or CPU is added. Accepted mail is kept. Fixes were tried, and cured only a part of it.
