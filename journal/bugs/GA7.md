# GA7. A post whose caller had gone sent its message again, once its key was deleted

State: fixed. It came with the fix of [BI5](BI5.md).

**Found by.** A tester of the clients and the gateway, on real processes, three times in three.

**How it showed.** With a few members paused, a caller gave up on a post, posted again, had its 200, and deleted the key. Seconds later the key existed again, and the message arrived twice.

**Cause.** The first request was still finding out what held it up. It then found no record, took that for an old copy's deleted one, and submitted anew.

**Fix.** A request submits once. Since [BI7](BI7.md) the log judges every post, so the retry is not needed. One whose key is deleted while it waits gets 410.
Its stamp is taken before it waits for its recipient's turn, and a repeat that the log has confirmed stays one, so a deletion cannot overtake it there either.

**Test.** A deleted key is now spent, so the tests of its second use went. `TestADeletedKeyIsSpent` and `TestALatePostOfADeletedKeyIsNotSentAndLosesNoLaterOne` demand the outcome.

**Cost.** A caller whose key another thread deletes is told `unknown` of a message that was delivered. A request that reaches the gateway only after the deletion is still a new use, as it must be.
