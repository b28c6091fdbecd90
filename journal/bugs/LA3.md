# LA3. Forgers and constant handovers fill the cores of a small machine, and mail is then late

State: open. Part of PR8.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** `harsh-attack.json` has 200 nodes, 70 of them hostile, a join every 3 s and 60 messages a second. On four cores it failed twice of twice: 3,630 and 5,223 of 10,764 messages had receipts when it gave up, before and after the fixes of [PR8](PR8.md).
The cores were full from the twentieth second, and carried about 25 messages a second. In the first run they stayed full for two minutes after the clients had stopped. At half the size, on the same cores, it passed once before those fixes, and after them failed once, with 137 messages late just after the healing, and passed twice.

**Cause.** A message costs 55 ms of CPU there before most of the attacks begin, which is over three cores. A profile shows no one loop. The largest parts are the checking of forged receipts and links, searches for keys that are made up, and the attackers' own signing.
With the cores full, timeouts are five times as long, and one handover took four minutes.

**Fix.** Two causes are gone: [SL1](SL1.md) and [SL2](SL2.md). With neither, but with [the backoff](../flow-control.md#backoff), 5,149 had receipts when it gave up, with the first 7,355, and with both about 8,900. It was not run on eight cores.
What is left is that the mail and the handovers, one in each section every 20 s, take 2.5 of the four cores before most attacks begin, and all four with them. So the backlog of the partition finds no capacity to spare.

**Test.** `TestFullMachines/ForgersAndJoins`, in `internal/lab/sim`, is expected to fail. It has half the size, on 1.5 simulated cores, which carry it without its faults. It tries further seeds as that of [AU1](AU1.md) does. The whole run is `make workloads ONLY=harsh-attack`, which names this bug when mail is only late. It needs cores of its own.

**Cost.** None.

**Known issue.** If a third of the nodes forge and lie while others keep joining, machines that would otherwise cope can run out of CPU, and receipts then take minutes. Fixes were tried, and cured only a part of it.
