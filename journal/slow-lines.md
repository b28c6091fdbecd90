# Clients on slow lines, and behind firewalls

**The problem.** A tester put a client behind `tc`, with 25 members and letters of 60 KB. At 2 Mbit/s a reader with 40 letters had none after 120 s, and kept its line full.
At 1 Mbit/s a sender delivered 22 and 5 of 40 in 140 s. The client took each slow call for a silent member, and gave the same bytes to further members.

## Reading

Bytes that arrive now put the reader's alarm off, while they come at 128 kbit/s or more. A hostile member can send bytes too, so each member's count for 15 s unless they bring a new letter.
For that a node's first page has 128 KiB, where it had 512, and later ones double. The cost is two more pages for a long backlog, and that each hostile member can hold a reading up for 15 s, once.
A drain that finds several members sending keeps one. A follower whose line is too busy for an audit drains instead, so members still take turns.

| Real processes, one run each | The line needs | Before | Now |
|---|---|---|---|
| `recv`, 40 letters, 2 Mbit/s | 10 s | None in 120 s | 11 s |
| `recv --drain`, 20 letters, 256 kbit/s | 38 s | | 43 s |
| `recv`, the same | 38 s | | 43 s |
| `recv --drain`, 2,000 letters of 1 KB, 1 Mbit/s | 16 s | None in 120 s for `recv` | 22 s |
| TypeScript, 20 letters, 256 kbit/s | 38 s, or 50 in base64 | | 56 s |

Smaller first pages alone, with bytes not yet counted, took the first row to 19 s. The second still ended with no letter.

A node cannot take back what it has written to its socket, and acknowledgements would wait behind that. So the Go client gives no new call to a connection on which a frame has taken 0.3 s, and closes it with its last call.

## Copies of one page

Those rules failed as soon as two readings shared a line, or one line paused ([HG91](bugs/HG91.md), [HG92](bugs/HG92.md), [HG93](bugs/HG93.md), [HG94](bugs/HG94.md)).
Both the 128 kbit/s and the 15 s assumed that a page has the line to itself. Each copy made that less true, and so caused the next.

| Option | Verdict |
|---|---|
| Count all readings' bytes, and put every alarm off while they come | Not built. One trickling member, or one busy identity, would end all audits of a gateway. |
| Double a reading's patience after each try | Not built. The copies still grow with the backlog. |
| A `Read` that only says whether there is more | Not built. It changes the API, and a reader must still decide when to fetch a page elsewhere. |
| Ration the requests to further members while the line is busy | Chosen: one in 15 s for the whole `Transport`, and two more for each that is answered within a second. So a line that only seems busy soon allows them all. |

When several members send at once, the one that has come furthest goes on, if it keeps half the pace of the fastest. Its limit is the size of a page, and not a time.
A first version also hung up on silent members that had been sent 10,000 cursors. It then sent those again after each turn, and `TestManyStreamsOnASlowLine/Drain` ran out of its 750 s. It takes 571 s, and took 576 s before.

That version also lifted the ration whenever the bytes paused. With 30 identities and 13 members at 512 kbit/s, one pause had every reading drop its member twice, and 70 s of mail took 240 s.
A line now allows one request a second for 15 s after it was busy, and a follower keeps a member that has begun a page. That case takes 136 and 140 s. In its first 45 s over half of the bytes are not mail: each identity fetches its own proofs and list of devices.

TypeScript counts the bytes of its whole process, but each drain has its own ration. Each of its calls has a connection, so a page does not wait behind another, and an abort ends it.

| Real processes, one run each | The line needs | Before | First version | Now |
|---|---|---|---|---|
| A gateway with 20 identities, 1 Mbit/s | 24 s | 12 of 80 letters in 305 s | 31 s | 33 s |
| 200 identities, 10 Mbit/s | 16 s | 456 of 600 in 309 s | 23 s | 22 s |
| 4 identities, 256 kbit/s | 44 s | None in 303 s | 63 s | 75 s |
| Leases beside a wait for a reply, 256 kbit/s | 94 s for both | Neither in 420 s | 131 s | 78 s for the lease |
| 3 MB at 256 kbit/s, with a cut of 10 s or 25 s at 64 kbit/s | 104 or 113 s | 5 of 16 readers in 330 s | 116 to 168 s | 120 to 159 s |
| A TypeScript drain of 1.5 MB, 25 members, 256 kbit/s | 47 s | Not in 240 s | 67 to 69 s | 59 to 67 s |

With 25 members the first version took 175 s for the lease, and `/readyz` gave 503 once in three calls. That was not traced.

## Sending

`fetch` does not tell how many bytes have left, and a kernel's buffer hides it from Go. So both clients estimate their line from how long a call takes, offer a few seconds of mail at a time, and allow twice that.
To allow 256 kbit/s for a whole window of 2 MiB would have let each silent member cost a minute. The cost is that a new client's first call has one large message, or 64 KiB.

| Real processes, one run each | The line needs | Go | TypeScript, whose base64 adds a third |
|---|---|---|---|
| 20 letters, 256 kbit/s | 38 s | 41 s | 55 s |
| 40 letters, 1 Mbit/s | 19 s | 22 s | |
| 40 letters, 2 Mbit/s | 10 s | | 16 s |

With no time at all allowed for a small call, `TestAStarvedMemberCostsOneFurtherCall` made 24 calls where 17 may be. Why was not traced. Small calls keep their microsecond for each byte.

The first estimate charged the line with all the time to a certificate. Where that took over a second, a client on a fast line sent messages of 64 KiB one at a time for good, and two drawn seeds missed the 30 s.
Now a large message needs only some room, which alone takes `TestASlowSectionDoesNotMakeLargeMailGoSingly` from 19 of 41 receipts in 30 s to all in 27 s.
And the time after a member's `waiting` is the section's, up to three quarters of the whole. That changes nothing in the test, but seed 700196 passed only with both.

## Many streams

Letters were not all that grows. So do a reader's cursors (41 bytes a stream), its acknowledgements (220), its questions (72) and a listing (110), and most of those go to or come from every member.
Each had a fixed time, after which the same bytes went to further members ([HG7](bugs/HG7.md), [HG8](bugs/HG8.md), [HG9](bugs/HG9.md), [HG39](bugs/HG39.md)).

| Option | Verdict |
|---|---|
| Longer timeouts alone | Not built. A node gives a request 30 s, and 24 requests of 41 KB that share the line need 31. |
| One call at a time, always | Not built. A fast line would pay a round trip for each member, and 15 s for each silent one at 10,000 streams. |
| A digest in place of the cursors | Not built. It changes the API and its transcripts, and while mail flows no two members have the same sum. It alone would make a request's size constant. |
| Calls take turns, by a measured rate | Chosen: `Pacer`. Only an answer whose signature covers the request measures the line, so no member can make it seem faster. A measurement holds for 10 s. |

Whatever can be divided is also bounded: 256 acknowledgements, and pages of 64 KiB. Only a member's first request in a drain is no stall, and only steps that an honest member can have taken put a command's timeout off. Otherwise a section without a quorum would keep its clients for ever.

| Real processes at 256 kbit/s upstream, one run each | Go | TypeScript |
|---|---|---|
| A new letter after 22,000 acknowledged streams | Under 1 s | |
| A drain of 10,000 held streams, 25 members, 2 Mbit/s down | 659 s | 612 s |
| A listing of 3,000 senders, 22 members, 256 kbit/s down | 235 s | 318 s |

The first version passed the bugs' scripts, and failed in two ways with ten times their streams. Acknowledgements and cursors had separate accounts, and calls that were given up still left the kernel's buffer, so 8,000 acknowledgements were not stored in 300 s.
They now share one `Pacer`, and acknowledgements go first. And a member's turn included the time of its request, so from 7,500 streams on each request bought one page.

## Closed ports

Most members that cannot be dialled are down. If every client had those forwarded, each failure would load the living members. So a client turns to forwarders only when it reaches less than a quorum.
Until then a closed port counts toward the third that may fail.

## What is left

A file of over 16 MiB that follows another stream of its sender's is fetched twice. The reader must hold it until a drain is complete, and has room for 16 MiB. This was read from the code, and not timed.
