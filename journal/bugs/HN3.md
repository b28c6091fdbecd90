# HN3. Junk on many streams makes a handover pause mail for about 15 s

State: open. Part of K35.

**How it showed.** Once the members were level, a third gave each of them 1,536 empty messages, each on a stream of its own. The pause was 16 s, where the target is 5.

**Cause.** The throttle weighs a message on a new stream like one more on an old one, though it costs several times as much to copy.

**Fix.** None was tried. A larger weight for each record would throttle honest sections, whose mail is also on many streams. The cure is to stop only the streams that differ, which is a new design. [The journal](../junk.md#what-is-left) has other ways to lengthen the pause, which have not been run.

**Test.** `TestJunkOnManyStreamsDoesNotLengthenThePause`, in the simulator, is expected to fail.

**Cost.** None.

**Known issue.** A hostile third of a section can make its mail wait about 15 s at each handover, on lines of 100 Mbit/s. On slower lines, or together with other faults, that can pass the 30 s.
