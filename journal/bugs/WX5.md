# WX5. `lanternet up` took a partner's name

State: fixed.

**Found by.** An independent test of the sender, on real processes.

**How it showed.** After a trial, `send bob` went to the demonstration's identity, on every network.

**Cause.** `up` wrote its key without the check for partners' names, and an own identity was preferred.

**Fix.** `up` takes `bob2` then, and likewise for `alice`. A name that an own identity and a different partner both have is refused, with the two ways out.

**Test.** `TestAPartnerKeepsItsName`.
