# HG106. A GET with `wait=0` hangs while the key log cannot be read

State: fixed.

**Found by.** An independent test of the gateway.

**How it showed.** While the section was down, `GET /v1/messages/KEY?wait=0` for an unused key had no answer in 120 s. Nor had `…/reply` and `…/confirmation`.

**Cause.** Only a reading of the log can show that no copy has used a key, and `wait` did not bound the wait for that.

**Fix.** Once `wait` is over, such a GET checks every 5 s whether the log can be read, as `/readyz` does, and answers 503 if not. A reading that is only slow is still waited for.

Three waits stay as they were:

- A POST that needs the log gets no answer, as the manual says. Programs post again after that, and the Python example would stop at a 503.
- A DELETE and the GET of a receipt file have no `wait`.
- `…/reply?wait=0` for a delivered key drains the mailbox, which fails with 503 after 30 s without progress. Ending that by pings would also end a drain that fills a slow line, at every try.

**Test.** `TestOpenBugs/WA65` and `TestAGetThatIsNotToWaitSaysThatTheLogCannotBeRead`.

**Cost.** A caller can get 503 where it would have had its answer after the outage.
