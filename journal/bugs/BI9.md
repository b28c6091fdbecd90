# BI9. `gateway` does not end on a signal while nobody reads its output

State: fixed. It was left by BH5.

**Found by.** Someone who was attacking other fixes.

**How it showed.** With its output and its errors in a full pipe, it still ran six seconds after SIGTERM, and kept its directory locked. `send` and `recv` ended.

**Cause.** Only those two gave up their writes.

**Fix.** The gateway does so too.

**Test.** In `internal/livetest`, `TestHowCommandsEnd/a_full_pipe_for_its_errors_does_not_either`.

**Cost.** A goroutine for each line of its log.
