# CX2. On full machines, a section in which over a third have old disks stayed sealed though all its members were up

State: open. It may be part of RC1.

**How it showed.** Once in three runs of the outsider's `old`, on cores that were 99% busy, where a receipt took 3.4 s before any fault. Nine of 25 came back from old disks, and eight others were down for 10 s. Some 45 s after all were up, 16 were sealed and the nine still catching up.
The run then killed its minority, as it always does, so it does not show whether the handover would have ended. All mail with a receipt could be salvaged, and no answer was wrong.

**Cause.** It was not found. The nine had noticed their old disks, and must copy every other member after it has sealed. At least four of them last logged that they waited for just one member, which was up, and logged no change in the next 34 s.
A survey asks again only after a pause that grows with the machine's lag (`poll` in `repair/survey.go`), which may be all. A wait that never ends has not been ruled out: see `awaitedByInquest` in `membership/forget.go`.

**Fix.** None was tried yet.

**Test.** `make outsider ONLY=old`, beside other work that fills its cores. It fails only now and then.

**Known issue.** If over a third of a section come back from old disks on machines with no CPU to spare, the section can stay stopped for over 45 s after all its members are up, and it is not known for how long. Nothing was lost. No fix has been tried.
