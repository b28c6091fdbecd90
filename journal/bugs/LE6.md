# LE6. Half of a merge is sent again to nodes that have it

State: fixed. Part of K43.

**Found by.** The review of 273faac.

**How it showed.** In two minutes of a merge that was waiting, the sibling's members were sent 763 links that they had.

**Cause.** Those who had yielded, and the leader of the absorption, repeated the link itself.

**Fix.** A repeat only names the link, and whoever lacks it asks.

**Test.** `TestAYieldIsNotSentAgainToThoseWhoHaveIt`, in the simulator.

**Cost.** There is a new message, `Half`. A node that missed the link waits one more round trip.

**Attacked.** 200 random merges were run with lost frames, most of all those that carry halves, with restarts, and in half of them with an heir that also knocked as a newcomer. Each had ended three minutes after the losses did, and mail flowed.
