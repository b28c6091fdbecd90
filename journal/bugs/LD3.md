# LD3. A drain that had been cut off for a while ended as complete without mail that had receipts

State: fixed.

**Found by.** A tester of the clients and the gateway, on real processes: three times in three with `recv`, and twice in four with TypeScript.

**How it showed.** A slow program drained 424 letters, and its link dropped for 48 s. `recv --drain` then exited with 0, and 10 to 14 letters were missing. They were still in the mailbox.

**Cause.** A stream that is parked during a drain needs one more, unless it began after the application asked. The reader took that for certain whenever a drain had started with streams already parked, as one does after a complete drain. But one also starts so after a stall.

**Fix.** The reading remembers whether a drain has been complete, and goes by that alone (`swept`, in both clients).

**Test.** `TestADrainThatHasStalledStillWaitsForEveryStream`, and "a drain that has stalled still waits for a stream that it meets afterwards".

**Cost.** At most one more drain after a stall.

**Attacked.** A tester ran the first case again with each client, and it held.
