# KN6. A wrong clock reorders the messages of two clients of one sender

State: fixed.

**Found by.** A review of the limits against the third promise. [OR3](OR3.md) had been closed as a limit, with no fix.

**How it showed.** An earlier client's clock was an hour ahead. Two later clients sent 1, 2 and 3, with 3 after the receipt for 2. They were read as 1, 3, 2.

**Cause.** The order between streams rests on ranks, which came from the senders' clocks unchecked. With one hostile member a slow clock did the same, and so could two ranks that tied.

**Fix.** In both clients, no node sees a message until a quorum, asked after it was sent, has no rank as high for that recipient. Otherwise the message asks for its rank. Every message pays that round, since [no client can know that it is alone](../rank-checks.md).

**Test.** `TestClientsThatAreOpenTogether`, in `client`, and "a busy client's message is read after what a client with a faster clock has had a receipt for", in `order.test.ts`.

**Cost.** A poll before each batch of a stream: one round trip to a member, and one from there to a quorum. A busy stream can wait for two. A client has 64 questions open at most, which bounds how many recipients it can write to in a round trip. [The decision](../rank-checks.md) has the figures.
