# BK8. A client waits long for a receipt that members owe it which have lost power

State: fixed.

**Found by.** Someone who was attacking other fixes.

**How it showed.** Simulator seed 20136. Over a third of a section had a client's call for a certified message when they lost power. The message was recorded 7 s after the outage. The client then called one further member in each 10 s, the first three were censors, and it had no receipt after 30 s.

**Cause.** With calls open at over a third, a client takes one of them to be honest and at work, and resends more slowly. It watches those members only until its messages are certified.

**Fix.** While it puts its resend off for that reason, the Go client asks others for the receipt, as it does when its section is full. The TypeScript client had the bug too, and called three members in 30 s. It now goes on pinging while over a third have its call, and does not count those that are silent.

**Test.** `TestAClientAsksForAReceiptThatTheDeadOweIt`, in `internal/protocol/clientcore`, and "it does not count on members that have lost power while they owed a receipt" in TypeScript.

**Cost.** A stream that has waited so long makes two cheap calls and a ping every 3 s, or in TypeScript a ping to each of those members, unless its section has asked for rest.
