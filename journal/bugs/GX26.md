# GX26. In an outage, a post behind a file got no answer

State: fixed.

**Found by.** An independent test of the commands and the gateway, on real processes.

**How it showed.** With `wait=0` it was still unanswered after 45 s, and so was a batch with one such message.

**Cause.** A refusal is told only after a reading of the log, which had no bound.

**Fix.** Every call about a key stops waiting for a log that cannot be read. A post then gets what the gateway knows, marked `unchecked`, which here is 429. Other calls get 503.

**Test.** `TestEveryCallIsAnsweredInAnOutage`.

**Cost.** A DELETE can get 503 after 35 s.
