# HT1. A hot section is slow under a hostile leader, or in a handover with a liar

State: open.

**Found by.** The developer of [the crew](../hot-section.md), in three runs of the simulator at 4,000 messages a second from 252 sections.

**How it showed.** When a black hole took the lead, about 3,200 messages a second arrived, with a p99 of 6 to 8 s. It was barred after 20 s, and retries were still as many 10 s later, when the run was cut.
In another run the section changed its key after 60,000 messages, and next to nothing arrived for about 5 s, until that run was cut.

**Cause.** Only the leader names the crew, so behind a hostile one all mail goes by offers. Why the bar did not help was not traced: the next leader may have been hostile too. A handover's work grows with the mail since the last.

**Fix.** None for the hostile leader. An honest handover now [drains the section](../the-pause.md#a-hot-section) first, which `TestAHandoverDelaysAHotSectionsMailByLittle` tests.
If one member says that it differs, all still copy each other under the throttle, which passes about 650 small messages a second.

**With large messages it breaks the 30 s.** In a script, a section of seven takes 12 MB a second for 5 s. Its slowest receipt takes 1.4 s with an honest leader and a handover, and 57 s behind one black hole, which is still the leader when the burst ends. The backlog drains at about 25 messages, or 1.2 MB, a second. At a quarter of that load the slowest took 23 s.

**Test.** `TestAHotSectionKeepsUpBehindAHostileLeader`, in the simulator, is that script, and is expected to fail. For small messages: `make build`, then `bin/lanternet-lab sim speed/sections/hostile.json --prices speed/sections/prices.json --until 41s`. When a black hole leads differs from build to build.

**Known issue.** A section that takes thousands of messages or several megabytes a second falls behind while a hostile member leads it, and for as long as a hostile or very slow member puts off its handover. Receipts took 6 to 13 s for small messages, and a minute after 60 MB of large ones. Nothing is lost.
