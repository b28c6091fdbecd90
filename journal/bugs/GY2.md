# GY2. A wait never returned a reply that its own client had read

State: fixed.

**Found by.** An independent test of the clients.

**How it showed.** A client read and acknowledged 200 replies of 60 kB, and then awaited each. In Go 131 waits never ended, and in TypeScript 63.

**Cause.** An acknowledged reply was only in a cache of 8 MiB, which took anyone's answers.

**Fix.** Answers that the application has read, from those to whom its client has written, go on a shelf. That has at least the latest 64 MiB, of which each answer counts 1 KiB more. Strangers get no room there. See [the decision](../waits-for-answers.md).

**Test.** `TestAWaitGetsAReplyThatItsOwnClientHasAcknowledged`, and TypeScript's "a wait gets an answer that its own client has acknowledged, whatever strangers send".

**Cost.** Up to about 300 MiB in two files with no name in Go, and 64 MiB of memory in TypeScript, also for a program that never waits. A wait still misses an acknowledged reply that is older than the shelf, or than its client.
