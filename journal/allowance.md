# Whose mail fills the outboxes

**Decision.** Each outbox that awaits its receipt is charged to the member that last added to it, so that no member can use up the others' room.
**The allowance holds**, but the intake of a congested section, mentioned below, has given way to [flow control](flow-control.md).

All runs here are simulated, each under one seed unless more are named, with two sections of 7.

## The problem

The entrance closed when a member's outboxes held 20,000 messages or 128 MiB, whoever had brought them. Voters limited each
outbox but not their number. So one member could propose mail of its own, never carry it, and have its fellows refuse every
client. We knew that from reading. With the attacker written (`internal/lab/attack/stuff.go`), two stuffers that kept it up for 10 s did this:

| They brought it | Longest wait to be accepted | Most that a member held |
|---|---|---|
| by proposing to everyone | 12.9 s | 86,529 |
| to fewer than a quorum | 1.0 s, since others were open | 131,933 |
| in two versions | 10.0 s | 84,410 |
| by listing it in syncs | 7.2 s | 101,285 |

## Options

Only the last was built; the others were rejected by argument.

- **Carry it off.** Takeovers do already, but a member can bring mail faster than it can be delivered.
- **Drop what was never accepted.** A member cannot tell. The certificate is with the coordinator, who is the attacker.
- **A limit for each sender.** Identities are free.
- **Count only a member's own clients.** A refused client goes to the next, so a partition would leave 30 allowances to deliver in 30 s.
- **One pool at the voters, with a share for each.** Fill it at all members but one, and that one's rounds are declined for no fault of its own.
- **Charge each outbox to whoever last added to it** (`internal/protocol/allowance`).

It has four rules.

1. **A member's share of the entrance stays open**, however much others have brought. Without an attacker one coordinator may still use the whole allowance.
   The price is that honest members can now take twice as much in a partition.
2. **A voter takes one and a half allowances from an account**, which is more than an honest coordinator's clients can bring. Each member has a second account
   for what it only passes on. With one, a stuffer could plant mail at a single member, and let that one's takeovers use up its credit with the rest.
   All syncs share an account, and those in the background stop taking outboxes when it is spent.
3. **A takeover draws the account first**, and then the stream.
4. **Takeovers have rounds of their own**, which hold no others back.

## Measured

The attacker is now shorter with its long streams, and withholds its votes. Each rule was taken out in turn, and the first three rows are in `make mutants`.

| | Without | With |
|---|---|---|
| The share: longest wait to be accepted | 7.4 s | 1.1 s or less |
| Rounds of their own: the same, under two versions | 11.8 s | 1.1 s or less |
| Drawing the account: 200 streams of a dead coordinator, among 32,768 stuffed ones | 18.3 s | 6.8 s |
| The account for syncs: most held, with the first attacker | 101,285 | 30,688 |

With two sections of 25, 8 stuffers and two versions, the longest wait was 1.1 s. With 7 of them, a dead coordinator's mail took 12 s.

Among 200 quiet nodes, frames (48.49 a message), syncs, checks and latencies were the same before and after, to the last digit. Bytes rose by 0.1%.
A busy section's throughput was not measured again, and no stuffer has been run in real processes.

## What failed, and wrong guesses

- **The first attack did little.** The stuffers' own outboxes were empty, so refused clients turned to them and were served. Now they refuse too.
- **The accounts were not enough.** A stuffer gave one member another version, and withheld its group's votes. Each takeover of such a stream was then
  neither won nor lost, and kept one of its coordinator's four rounds for a second. Clients waited 12 s behind them, with the entrance open. Hence rule 4.
- **Rule 3 looked needless**, since the first two tests passed without it. It took tens of thousands of streams to show a difference.
- **The stuffer in syncs went blind** when a gap in an outbox stopped setting off a sync. The test's lower bound on what was held caught that.

## Left

- **A congested section can still be closed.** Its [intake](overload.md#goodput-keeping-the-work-together) counts everyone's waiting streams, and 16 are enough.
  With links that jitter by 300 ms, one stuffer kept clients out for 63 s, which was all of its attack; under a silent member they waited 1 s.
  Every cure that we thought of lets each member take a little regardless, and so scatters the work of an honest overload, which is what the intake is there to stop. [That went with the intake.](floods.md#measured)
- The others are in [security.md](security-analysis.md#filling-a-sections-outboxes).

## A forked outbox

This has since been mended: accepted mail arrives even if its stream forks ([PA3](bugs/PA3.md)).

Once a sync has shown that a sender signed two messages for one number, nobody signs for that stream again. What was accepted, even before the
fork, is then carried only by a member that has its certificate, and only while that key counts. If that member dies, the mail stays on disk undelivered.

That is an exception to the letter of P4, and we left it. It takes two signatures of the sender's, so nobody else can bring it about, and a sender that asks is told that the stream is closed.
It cannot be mended by signing again: with a third silent, the rest cannot tell which version was certified, and a wrong guess would break P3. To put the certificate
on a quorum's disks before saying "accepted" would cost every message another round. To hand it round afterwards would only shorten the window.
