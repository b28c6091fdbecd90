# CL7. A forwarder could end a drain early

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** A drain ended as complete without a letter that had a receipt.

**Cause.** The member signs the messages that it serves but not their attestations. With the attestation of a stream that had been read, new mail was skipped by that stream's cursor.

**Fix.** Both clients refuse a run whose messages are not all of its attestation's stream, before they skip any.

**Test.** `TestNewMailCannotBePassedOffAsAnotherStreams`, `TestApplications`, and "a forwarder cannot end a drain early" in TypeScript.

**Cost.** None.

**Attacked.** Only read, and no attack was run. A forwarder can regroup messages into other runs, but each run must be of one stream, so none is skipped without an error.
