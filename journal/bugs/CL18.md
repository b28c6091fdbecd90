# CL18. `verify --to ""` checks nothing, and `keygen` can loop

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** A script with an empty variable got "valid receipt" for any recipient and content. `keygen` never ended if the key file was a dangling link.

**Cause.** An empty flag was taken for an absent one. `keygen` tried again for as long as the file both existed and could not be found.

**Fix.** An empty `--to` or `--payload` is bad usage. `keygen` reads the file once more, and reports what it finds.

**Test.** In `internal/livetest`, `TestApplications/verify_refuses_an_empty_claim` and `keygen_ends_at_a_dangling_link`.

**Cost.** None.

**Attacked.** `verify` was run with `--to=`, a blank, a repeated flag whose last value is empty, `--payload=`, an empty file and `/dev/null`, and `keygen` on a link to itself and on a directory. Each ended with an error.
