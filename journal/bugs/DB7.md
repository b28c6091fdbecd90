# DB7. Two members could still have their section's key renewed more often than is allowed

State: fixed. The rest of [EX4](EX4.md).

**Found by.** The developer who was attacking that fix.

**How it showed.** One member's requests reached two fellows at a time through an accomplice. A section of seven renewed its key 10 times in five minutes, where four in an hour are allowed.

**Cause.** A member passed a request on only if it had come from the one who signed it.

**Fix.** Whoever grants a request passes it on, wherever it came from.

**Test.** `TestAMemberCannotHaveTheKeyRenewedMoreOftenThroughAnAccomplice`, in `internal/protocol/core`.

**Cost.** None, since a member grants each fellow one request for each key.
