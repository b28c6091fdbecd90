# QS1. In a busy section one silent member holds up each question about a rank for 15 s

State: fixed.

**Found by.** Seed 6457 of `sim`, at e5838df9.

**How it showed.** A message was late. Three questions of one client had each gone on to the same silent member, which was near.

**Cause.** While its section is busy, a question waits 15 s before it calls a further member. It demotes a silent one only when it ends, so the client's other questions called that member meanwhile.

**Fix.** A question that needs a further member tries last one for which another question has waited over a second. First calls are as before, and no call is added. With the fix switched on only from 44 s of the failing run, that stream's first message is sent at 48.2 s in place of 60.7 s.

**Test.** `TestAMemberThatKeepsOneQuestionWaitingIsTheLastThatAnotherCalls`.

**Cost.** None was measured. The first question that meets a silent member of a busy section still waits 15 s.
