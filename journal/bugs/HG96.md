# HG96. A TypeScript reader hears nothing for over 30 s after a minority of its section loses power

State: fixed.

**Found by.** An independent test of the gateway and the readers, on real processes, in 2 of 2 runs.

**How it showed.** The packets of 4 members of 13 were dropped. `recv` printed the next letter at once, and TypeScript after 50 s.

**Cause.** A follower waited out its visit of 30 s at a dead member, and then went to the next in the census, which was dead too.

**Fix.** A follower pings its member every 7 s, unless a page is arriving. If that fails, it goes to the next member that answers a ping. The same case now takes 18 s. A first version sent no ping after an interval with any mail, and took 39 s.

**Test.** "a follower leaves members that fall silent", in `reader.test.ts`, at five moments of a visit.

**Cost.** About four pings in each visit, and one to every member after a failure.
