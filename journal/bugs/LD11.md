# LD11. Nodes over their bandwidth refused the receipts of mail that they had delivered

State: fixed.

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** A message was accepted, and all members then went over their caps. It was read, but `send --resume` never got the receipt, and said that it was not accepted.

**Cause.** The daemon refused every `Send` and `Receipt`, before the protocol could see that nothing in them was new.

**Fix.** The daemon only marks a `Send`, and the protocol refuses it if it has a message that the member does not hold. A restarted client that offers old and new messages in one call still waits for both.

**Test.** `TestAMemberOverItsBandwidthRefusesOnlyNewMail`. `TestOverBandwidthOnlySendersAreRefused` demanded that a `Receipt` be refused, and now checks the mark.

**Cost.** A node over its cap still spends bandwidth on receipts.

**Attacked.** A tester attacked it on real processes, and it held, with two, three and four of four nodes over their caps.

**Test checked.** The first fails if all or none are refused, and the second without the mark. Nothing shows both halves together.
