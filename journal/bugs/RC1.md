# RC1. A large enough backlog can still fill the machines, and keep them full

State: open. It is what is left of [CO1](CO1.md), and of K28.

**How it showed.** In the simulator, 950 messages of 300 senders pile up in a partition. With 0.4 of a core for the 50 nodes they all arrive within 85 s of the healing, where before CO1 was fixed 370 were still missing after 100 s. With 0.15 of a core, which carried their rate before the partition, none arrives in ten minutes.
On real processes an earlier form of that fix left 260 nodes at 25 messages a second, of about 150, with 2,000 still to go.

**Cause.** A client that waits is a load by itself, and that load does not fall when its answers are late. In the simulated run the clients made 460,000 pings and 87,000 requests for proofs, beside 55,000 sends. Whether that is also the cause on real processes is not known.

**Fix.** None yet.

**Test.** `TestABacklogDrainsOnAMachineOfAnySize`, in the simulator, is expected to fail. `make collapse` runs four workloads on real processes.

**Cost.** None.

**Tries that failed.** Clients that call a further member of a full section every 160 s, and not every 20.

**Known issue.** If an outage or a burst leaves very many clients waiting on nodes with little CPU, their calls alone can keep those nodes full, and mail then crawls or stops until clients go away or CPU is added. Accepted mail is kept. A fix was tried, and cured only a part of it.
