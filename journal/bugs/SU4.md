# SU4. A webhook that reads a large file slowly never has it acknowledged

State: fixed.

**Found by.** A test of what the code assumes of its surroundings, on real processes.

**How it showed.** A webhook read 3 MB at 80 kB/s. Every call timed out, and it got the whole letter twice in 170 s.

**Cause.** The timeout was renewed when the connection took bytes, and the sockets took megabytes at once.

**Fix.** The gateway's socket holds at most 64 KiB that is unsent. For up to 1 MiB in the webhook's buffers, the webhook gets a further second for each 16 kB.

**Test.** `TestAWebhookHasTimeForWhatItsBuffersHold`.

**Cost.** A webhook that hangs on a file of 1 MiB or more holds its worker for 96 s, and not 30 s.
