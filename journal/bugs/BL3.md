# BL3. The test of a kept receipt hung now and then

State: fixed. The fault was the test's.

**Found by.** Someone who was attacking other fixes.

**How it showed.** `TestLive/healthy/kept_receipt` ran out of time in two runs of four by itself, and in 1 of 64 with four at once, with "this member would give the receipt at once".

**Cause.** In an idle section a receipt reaches the other members after 3 s, which is just when the client first asks two of them for it. If both lacked it, the client rightly sent its message again after 5 s, since the test had kept back the word that a quorum keeps the certificate.
The test then broke every such call at every member, for good. So the client had no open call about which to ask, and no honest member to call.

**Fix.** The test's members answer such a call with the certificate, and keep the receipt again. It can still come only from asking others.

**Test.** With a client whose first inquiry always misses, it passes after 8 s. With one that never asks, it fails.

**Cost.** None.
