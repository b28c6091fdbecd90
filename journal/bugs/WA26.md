# WA26. After one large reply, waits for other replies found nothing

State: fixed.

**Found by.** An independent test of the gateway, on real processes.

**How it showed.** While some wait was open, a small reply came and then one of 5 MB. Waits of 30 s for the first then failed, again and again.

**Cause.** The running look had passed that reply, and the cache had dropped it. The mailbox was read again only after 30 s, just as the wait ended.

**Fix.** The Go and TypeScript clients note which answers a look has dropped, and start again at once when one is wanted. That replaces the timer.

**Test.** `TestAnAnswerThatALargeOneHasPushedOutIsFoundAtOnce`, in `client`, and `answers.test.ts`.

**Cost.** A look keeps the names of up to 65,536 answers.
