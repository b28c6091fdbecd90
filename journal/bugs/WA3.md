# WA3. A restored gateway delivered half a file as whole

State: fixed.

**Found by.** An independent test that backed up a running gateway, on real processes.

**How it showed.** `bodies/` was copied during an upload, and the journal after its 202. The recipient got half of the file, not marked incomplete, and the key got 200.

**Cause.** The gateway signed whatever it found in `bodies/`.

**Fix.** A body is checked against its record's digest first. If it differs the key is refused, and may be posted again.
The client's copy of a file is written again from the body if need be. If a backup has neither, the key takes its outcome from the log.

**Test.** `TestABodyThatIsNotAsItWasPostedIsNotSent` and `TestASavedFileGoesOnFromEitherCopyOfItsContent`, in `internal/gateway`.

**Cost.** A file is read once more.
