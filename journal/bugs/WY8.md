# WY8. `send --resume` did not report the messages that were delivered as it started

State: fixed.

**Found by.** CI, beside other load: `TestWhatCommandsWrite` once counted 3,969 of 4,096 messages.

**How it showed.** The command printed nothing of the first messages of a backlog. They were delivered, and had their records.

**Cause.** A client sends as soon as it is open. The command first read its recipients' names from all pending records, and only then asked what was pending.

**Fix.** It asks first. With a pause of 0.7 s after the reading of names, the test counted 770 and 0 before, and all 4,096 after. A moment remains between the opening and that question, in which a receipt would need a connection and two rounds.

**Test.** `TestWhatCommandsWrite`, which shows it only by chance without that pause.

**Cost.** None.
