# HG35. After a repeated acknowledgement, a Go reader on a slow line never got a file

State: fixed.

**Found by.** An independent test of the clients, on real processes.

**How it showed.** A device was added. Another then fetched 49 MB for a file of 12 MB, and was not done.

**Cause.** A stream whose acknowledgement had been repeated was left out of `seen` for good, so that other members would prompt it too. Each member's turn then began before the file.

**Fix.** Such a stream is left out only while nothing beyond the acknowledgement has come. TypeScript already did so.

**Test.** `TestChangesOfTheDevices/RemindedBeforeLongMail`.

**Cost.** None.
