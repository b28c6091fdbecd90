# SU13. Mail stops while nobody reads the log

State: fixed.

**Found by.** A test of what the code assumes of its surroundings, on real processes.

**How it showed.** With a full pipe for standard error, a node and a gateway stopped at their next line, and `/livez` still answered 200.

**Cause.** The goroutine that logged also wrote.

**Fix.** Lines wait in a queue of 1 MiB, beyond which they are dropped and counted. A command waits up to 0.1 s for a line, once in a stall, so that a terminal shows it in order. A command that ends by itself still waits for its last words to be read. A node or a gateway waits a second or two. A Go program's own `Config.Log` is called as before.

**Test.** `TestNothingWaitsForTheReaderOfALog`, `TestAServiceExitsThoughNobodyReadsItsLog`.

**Cost.** A crash loses the lines that are still queued.
