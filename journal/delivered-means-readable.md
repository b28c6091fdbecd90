# A letter is pending until its unlock has a receipt

**Decision.** A receipt that names a lock is recorded only once the unlock has ended. Until then the letter is in its stream and on disk, exactly as if the receipt were still on the line. The rule is in `clientcore/unlock_wait.go`, and in TypeScript's `Outbox.unlock`.

## The problem

The receipt ended the letter, and the unlock was a debt beside it. Only `Sending.Delivered` waited for that. The record, `Accepted`, `Config.Ended`, `send --resume` and the gateway did not, so each could call locked mail delivered ([LX11](bugs/LX11.md), [WX12](bugs/WX12.md), [WX14](bugs/WX14.md), [WX16](bugs/WX16.md)).

## Options

| Option | Verdict |
|---|---|
| A stored state "locked" in the record | After a restart such a record has no message. The gateway and `send --resume` would each need a second way to follow it. |
| Forget the letters, and hold back the turn's records and results | Moves, withdrawals and later streams all count on the queue as it is. |
| Wait inside the check of each receipt | Each would cost a round trip in turn, and a busy stream has dozens open. |
| Hold the verified receipt in the courier | Chosen. A late receipt is a case that all other code handles already. The driver's list of locked letters, and the result that ended them, have gone. |
| Accepted mail carries its secret for the lock | A sender learns the lock from the recipient's section, and acceptance is for when that is out of reach. A saved lock may be a removed device's. |

## Costs

A stream's window moves only with the unlock, so a stream that is bound by its window has up to half the speed to such devices. A letter that is written while an idle stream's unlock is on its way waits for that. Mail to other identities takes none of these steps.

With the nodes and the sender on one busy core, in two runs each, a file of 16 MiB took 3.3 and 3.6 s, against 2.8 and 3.1 s before. 5,000 lines took 2.2 and 2.5 s, against 2.5 and 2.8 s. No line with a long round trip was measured.

A letter whose unlock can never be sent has no receipt in its record, whose state is `unknown`.
