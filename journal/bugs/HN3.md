# HN3. Junk on many streams makes a handover pause mail for about 15 s

State: fixed. Part of K35.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** Once the members were level, a third gave each of them 1,536 empty messages, each on a stream of its own. The pause was 16 to 18 s, where the target is 5.

**Cause.** The throttle weighed a message on a new stream like one more on an old one, though it costs several times as much to copy.

**Fix.** A record with new messages or a fork weighs 2,560 bytes more. That would have throttled honest sections, whose mail is also on many streams, but theirs is now [given back](HN4.md) once it is certified.
[The journal](../junk.md#what-is-left) has other ways to lengthen the pause, which have not been run.

**Test.** `TestJunkOnManyStreamsDoesNotLengthenThePause`, in the simulator. The pause is 2.7 s.

**Cost.** Under the throttle a section takes at most about 650 small messages a second into boxes that are all different. Members find each other far at 250 such records, where it took 1,500, and the handover is then some seconds later.

**Tries that failed.** Reopening the window as soon as the copying begins made the pause 5.5 s.
