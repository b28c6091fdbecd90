# CF1. `Ack` and `Flush` succeeded for a letter of an earlier Client, and acknowledged nothing

State: fixed.

**Found by.** A tester of the clients, on real processes, three times in three.

**How it showed.** A Go program drained a letter, closed its client and opened it again. `Ack` and `Flush` both succeeded, and the letter came again.

**Cause.** A client passed over in silence any acknowledgement beyond what it had yielded itself, though [LD1](LD1.md) and its documents say that it takes an earlier Client's letters.
If it had skipped the letter, because that was acknowledged elsewhere, it saved the whole gap with a cursor that had passed only a part, and its counts of missed mail were then wrong.

**Fix.** It moves the stream's cursor to the letter, and counts as had what the earlier Client had. A gap is saved only as far as the cursor has passed it.
A letter that no Client of the network has yielded, such as one that was read back from a file, is checked against its sender's signature first. `Ack` fails for one that is not genuine, or is another identity's.
The TypeScript client was not affected: a letter is acknowledged only through the client that yielded it, which rejects once it is closed. The gateway answers 404.

**Test.** `TestALetterOfAnEarlierClientIsAcknowledged`, and the three others in `client/earlier_letters_test.go`.

**Cost.** A letter that was read back from a file does not say what was skipped before it in its stream. If the letter that told of that was never acknowledged itself, `Client.Missed` leaves those out.

**Tries that failed.** None.

**Attacked.** A tester attacked it on real processes, with random runs, and it held.
