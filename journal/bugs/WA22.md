# WA22. A batch changed its text, and the key `/` could not be read

State: fixed.

**Found by.** An independent test of the gateway, on real processes.

**How it showed.** Half a surrogate pair was delivered as U+FFFD, and of two `text` fields the last. The key `/` had a 200, and then 404.

**Cause.** Package `json` does both in silence, and no wildcard of `ServeMux` matches a lone `%2F`.

**Fix.** Such batches get 400. That key has routes of its own, so one that is already stored can be read.

**Test.** `TestABatchIsReadAsMeantOrRefused` and `TestEveryKeyCanBeNamedInAPath`, in `internal/gateway`.

**Cost.** A batch is scanned several times.
