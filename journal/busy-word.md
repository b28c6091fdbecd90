# A waiting client backs off on a signed word

A client could not believe one member that said to wait. So each waiting stream called over a third of the members, pinged them all, asked after receipts and looked whether the section had changed.
The members' `rest` slowed only what came after the first nine calls. With a price for packets, `make flat` made 360 calls for each receipt.

Now over a third [sign that they are loaded](../docs/protocol.md#busy), and one answer proves what took nine calls.

## What it gained

Every figure is from one simulated run. The first two columns are a9aed0f4 with its polls switched off, without and with the word, so they show this change by itself.
The third is the tree at the time of writing, which also bounds the nodes' own retries, and has each client poll once as it starts.

| | Before | With the word | The tree |
|---|---|---|---|
| `make flat`, packets of 350 µs: receipts in the minute | 175 | 1,913 | 4,645 |
| Calls, and ms of CPU, for a receipt | 363, 692 | 6.1, 63 | 4.9, 26 |
| `make flat`, free packets: receipts | 13,270 | 15,252 | 14,330 |
| Calls, and ms of CPU | 5.9, 9.0 | 1.4, 7.9 | 2.1, 8.5 |
| `tipping-cpu.json --until 90s`: receipts and calls a second at the end | 13, 621 | 38, 144 | 109 receipts |
| Its ms of CPU for a receipt, at the end | 443 | 156 | 51 over the whole run |
| `make heal`: receipts, of 1,019 | All | **68** | All |
| Calls, and ms of CPU | 57, 39 | | 26, 30 |

The word alone did not cure the tipping, since that loop is among the nodes. `make heal` still delivers nothing in the first minute after the healing.
On 30 real processes beside busy loops, a TypeScript client was given the word in 33 calls, believed it each time, and had all its 100 receipts.

## What failed

- **A section can be too starved to sign.** In `make heal` the answers came so late that no client held a word, and 300 clients made up to 900 calls a second for good. The old `rest` had come with a ping, which takes no turn.
  Now a client only probes while over a third are silent, since there is no quorum then. The first form let any answer end a member's silence. It passed twice, and failed once other changes had redrawn the run, at 370 calls a second: answers did come, only late. So a late answer counts as silence.
- **No refresh at all under the word** left a client with members that no longer served (plain seed 1797). **A long pause after any refusal** cost 17 s after a split (seed 6457). Load explains only `OVERLOADED`.
- **Backing off without bound once over a third hold a call** failed the tests in which an answer is lost, or a member that owes a receipt freezes. One probe in 7 s for the whole client keeps those, and does not grow with its backlog.
- **Doubting all holders at the moment of pinging them** replaced the living too: 21 calls in two minutes, where the test allows 16. They now have half a second to answer.

## Choices

- **Over a third sign, and not a quorum.** One honest signer is enough, and a section whose machines differ is stalled by a third.
- **A client asks for the word.** A client of aae01a19 takes a third `waiting` for a fault. It is given no word, and has lost the `rest`.
- **A call gets the word once.** Renewing it on open calls would show an overload's end within 30 s, and not 90. But each waiting client would then cost a packet in every period. That was not built.
- **The word goes by the machines' clocks.** A client whose clock is 30 s ahead never believes it. One that is behind can be shown old words for as much longer. Members whose clocks differ make none. Each of these costs only time or calls.
- **The way to a third without the word is as before,** nine calls in 25 s. Calling later would save calls only in short waits, and leave less of the 30 s.
- **The pings remain, at one in 7 s.** Nothing else notices within 10 s that the holders have lost power.

Only a sender is given the word. A client that only reads goes on with one audit in 16 s.
