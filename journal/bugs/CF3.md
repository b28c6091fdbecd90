# CF3. After a restart, the gateway's `receipt.number` was not the number that the receipt and the letter had

State: fixed.

**Found by.** A tester of the clients, on real processes, three times in three.

**How it showed.** For the second post, which came after a restart, the gateway said 2. `verify` and the recipient said 1.

**Cause.** It gave the client's own count, which runs on through all of a directory's streams, and not the number in the stream that `openapi.yaml` promises.

**Fix.** It gives the number that the receipt has. `send` still names its messages by that count, which it does not call a number in a stream.

**Test.** `TestLive/healthy/killed_gateways`. It demanded the count, and now demands the letter's number, and that each stream comes whole and in order.

**Cost.** `receipt.number` starts again at 1 after each start, so it does not tell which of two posts came first.

**Tries that failed.** None.

**Attacked.** A tester tried it again on real processes, briefly, and it held.
