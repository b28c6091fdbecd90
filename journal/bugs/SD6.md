# SD6. Members that dawdle make a client take its line for slow, and a burst is late

State: open.

**Found by.** The simulator, with seed 410200 at 16816792.

**How it showed.** A client had 38 messages of 64 KiB waiting when an outage ended. A third of its section was hostile, and dawdled. Each call took about 2 s and carried one to five messages, so the last six had no receipt after 30 s. All arrived in the end.
In a script with no outage, a burst of 40 was accepted in 5 s by an honest section, and in 46 s beside eight dawdlers.

**Cause.** A client estimates its own line by how long a call takes to be certified or answered ([slow lines](../slow-lines.md)). A delay by the section looks the same, so the client offers as little as 64 KiB at a time.

**Fix.** None. With a least offer of 4 MiB the script is in time, which confirms the cause. But on a line that is slow indeed, that would put minutes of mail ahead of every other call. A cure needs a measure of the line that no member can slow.

**Test.** `TestABurstIsInTimeBesideADawdlingThird`, in the simulator, is expected to fail.

**Known issue.** Hostile members that dawdle can slow one client's large mail to about 60 kB a second, so a burst of over 2 MB can take over 30 s. Nothing is lost.
