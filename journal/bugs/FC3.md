# FC3. A file that another program is writing gets a receipt for a mixture of its versions

State: fixed.

**Found by.** A test of the product's surroundings, on real processes.

**How it showed.** A writer had given a file of 24 MiB its size, and filled it in within half a second. `send --file` exited with 0, and the recipient got a file that was partly zeros.

**Cause.** The client copies a file before it signs, so later changes do no harm. Nothing looked whether the file had changed during that copy.

**Fix.** `steadyfile.Reader` compares a regular file's size and time before and after the reading. A small file is read between two writes, so the second look waits until the file is 100 ms old. `Post`, `send --file` and `send < FILE` use it. In TypeScript the platform refuses a Blob whose file has changed since it was opened, and the error now says so. The gateway is given bytes and not a file, and checks its own copy by a digest.

**What it cannot see.** A writer that pauses for the whole reading and for 100 ms, or in TypeScript for the reading alone, looks like one that has finished. So does one whose writes leave the file's time as it is.

**Test.** `TestAFileThatChangesWhileItIsReadIsNotSent`, `TestAFileEndsWellOnlyIfItIsLeftAlone`, and "a file that changes while it is copied is not sent" in TypeScript.

**Cost.** A file that was written under 100 ms ago waits for the rest of that time.
