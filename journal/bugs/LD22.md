# LD22. A client that had been refused for overload could take just over five seconds to notice that there was room

State: fixed.

**Found by.** `make race`, in which `TestARefusalIsReportedAndThenOutlasted` failed once. It then failed 16 times in 1,600 at 895bb05 too.

**How it showed.** The test demands a receipt within 5 s of the end of a long refusal.

**Cause.** The client's longest wait was drawn from 3.75 to 5 s, and the round trips came on top of that.

**Fix.** The wait is 4.5 s at most.

**Test.** That test, unchanged. It showed the bug in about one run of a hundred, and passed 4,000 in a row with the fix.

**Cost.** Such a client asks about 2% more often.

**Attacked.** Not yet.
