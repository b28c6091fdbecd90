# BA4. The TypeScript client does not say that a message was not saved

State: fixed.

**Found by.** Someone who was attacking other fixes.

**How it showed.** The store failed once. `send` rejected as it does for a message that is saved, which must not be sent again, and the message never arrived. It is [CL1](CL1.md) in the other client.

**Cause.** Every failure was the same kind of rejection. After a put that had failed half-way, the message was also overwritten by the next, or else sent by a later client.

**Fix.** `send` rejects with a `NotSavedError` if the store lacks the message, or the client was closed already. If the store has it in spite of the failure, it is put again until that succeeds.

**Test.** "a send says whether a store that failed has its message", in `clients/typescript/test/faults.test.ts`.

**Cost.** Each failed put makes the client load its store.

**Attacked.** 40 random runs of the TypeScript client on real nodes had a quarter or more of its store's calls fail, before or after they took effect, over several restarts of sender and reader. Nothing arrived that was said not to be saved, and all else arrived once and in order.
