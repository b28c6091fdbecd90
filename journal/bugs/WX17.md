# WX17. A removed device's `send --resume` exits with 4 for a letter that its recipient has read

State: fixed.

**Found by.** An independent test of devices, on real processes.

**How it showed.** It said that the first of three delivered letters would never arrive.

**Cause.** Members refuse a call for its last message, and the client gave up the whole stream. The command took any removal for a refusal.

**Fix.** A Go client that is called removed offers its messages one at a time, and so gets the receipts of all that was certified. `send` exits with 4 only for a new run of which nothing was accepted. Otherwise it says that the message may have arrived, as the records of both clients always did.

**Test.** `TestARemovedDeviceGetsTheReceiptsOfWhatWasCertified`.
