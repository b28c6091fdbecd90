# GA2. The TypeScript client lacked two of the Go client's rules for the time after an outage

State: fixed.

**Found by.** The developer who was comparing the two clients' fixes, after [BK8](BK8.md).

**How it showed.** Over a third had said to wait, though not that they were full, and it gave a further member that said nothing 20 s. And after an outage that outlasted its section's key, it had called only four silent members 15 s after the section was back.

**Cause.** The simulator had found both in the Go client, which alone it runs.

**Fix.** As in Go, such a member has 7 s, and a client whose section's key has expired forgets whom it has called and what they said.

**Test.** "after a word to wait that is not full, it does not wait long for a silent member" and "it starts over once its section's key has expired", in `clients/typescript/test/flow.test.ts`.

**Cost.** A few more calls in those cases.
