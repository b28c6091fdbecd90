# K30. A flood of valid mail from many addresses turns honest senders away

State: open.

**Found by.** The review of 273faac, among what that build's documents and tests already admitted.

**How it showed.** While a section is behind, 800 addresses each leave a message waiting at a member. An honest sender's larger one is then refused. The same flood from 16 addresses turns nobody else away.

**Cause.** A member shares its room and its turns equally among addresses, and nothing tells many addresses of one attacker from many senders.

**Known issue.** Sending is free, so a flood of valid mail slows a section, and from many hundreds of addresses makes it refuse honest mail for as long as it lasts. That is before acceptance, so nothing is lost.

**Test.** `TestAFloodOfValidMailTurnsNobodyElseAway`, which is expected to fail.

No fix is possible without a price for sending or for an address.

**Tried since.** An address with one call was allowed to displace smaller ones, as it may in the API's memory. That passed the test as it stood. But the flood's next call displaced the honest one again, so the change was dropped, and the test's flood now goes on after the honest call.
To remember refused addresses, and admit them in the order of their first refusal, would turn the refusal into a wait that grows with the flood's addresses. It is needed in the API's memory too, and has not been built.
