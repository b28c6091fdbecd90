# LX17. The upgraded Go client took over its application's bucket `sent`

State: fixed.

**Found by.** An independent test of the operator's tools, on real processes.

**How it showed.** An application shared its file through `Config.DB`, and had a bucket of that name. After the upgrade neither build opened the client, or the bucket filled with the client's records.

**Cause.** The ledger was given a name that the release had left to applications, and adopted any such bucket.

**Fix.** In an application's file the ledger is in `lanternet-sent`. It stays in `sent` only if a client of format 6 or later has written a ledger there. So a file on which 16816792 has failed opens again.

**Test.** `TestTheLedgerLeavesAnApplicationsBucketAlone`.

**Cost.** Records that 16816792 has already mixed with an application's stay mixed.
