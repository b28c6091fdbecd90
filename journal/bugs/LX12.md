# LX12. Mail that returns after a rollback can never be opened by a device with its own key

State: fixed.

**Found by.** An independent test of devices, on real processes.

**How it showed.** After letter 7 was acknowledged behind a gap, letters 4 to 6 returned. Neither they nor letter 8 were yielded, even after `--unlock`.

**Cause.** An acknowledged sequel counted as all the numbers before it too. So each secret for those was dropped as it came.

**Fix.** An unlock is spent only once each of its letters is acknowledged under some name of the stream, in both clients. `--unlock` gives each run of numbers an unlock of its own.

**Cost.** An unlock whose letters never return stays until its sender's mail is discarded, with the later ones of its stream.

**Test.** `TestAnUnlockOutlastsTheGapOfItsLetters`.
