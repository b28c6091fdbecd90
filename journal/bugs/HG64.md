# HG64. First readers that raced in a section without room could all be refused

State: fixed.

**Found by.** Reading, in the search for the cause of [HG62](HG62.md).

**How it showed.** Against simulated members, which had divided their grants among two, three or five first readers, each reader was told that it is not listed, though nobody was.

**Cause.** A reader whose rule has no receipt after ten seconds asks for [a grant](../device-cursors.md#first-readers-in-a-full-section). Readers that ask at once can divide the members. Each took the refusal of over a third for a rival's quorum.

**Fix.** In both clients, a refused reader that has any member's grant lets all grants lapse, and claims again after a random 65 to 75 s. The member that hears the earliest claim grants it, so at least one reader stays.
Meanwhile the reader asks without claiming, and stops if a rival is listed or has acknowledged mail. Its reading waits, so it is given no mail before a refusal.

**A try that failed.** A refused reader waited 30 s more for its rule, withdrew that, and tried again. But its reading did not wait so long, so a second reader was given mail before its refusal.

**Test.** `TestOneOfTheFirstReadersThatDivideTheGrantsReads`, `TestAFirstReaderOutlastsARivalThatHasStopped/DividedGrants` and `flush.test.ts`. The second was wrong as an expected failure: its simulated members shared one grant, so the rival had them all.

**Cost.** Divided readers start up to 75 s later. One member's false grant puts a second reader's refusal off, for as long as the first has acknowledged nothing.
A rule cannot be taken back. If a refused reader's is recorded later, that reader is listed too, and mail is kept for it until it is removed ([LM3](LM3.md)).
