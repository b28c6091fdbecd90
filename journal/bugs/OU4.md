# OU4. A handover lets leavers go and keeps the dead, and the section stops for good

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** Ten of 30 members gave notice, and seven others crashed 0.2 s later. The link let all ten go, and left 13 members of 20, where 14 were needed.

**Cause.** The leader counted the `Ready`s of nodes that had gone since, and was content with a bare quorum of the new roster.

**Fix.** The leader leaves out the `Ready`s of absent nodes. Just before it proposes, it detains as many leavers as it takes to have two members beyond the new quorum that are present and have reported since the seal. So it notices crashes after the draft too, even those that break no connection. Members that crash after they have reported count against the new roster, like any that crash under the new key: over a third of that is [K3](K3.md).

**Test.** `TestAHandoverDoesNotLetLeaversGoAndKeepTheDead`, in the simulator.

**Cost.** A proposal has one more field. If the reports at hand leave too little slack, the leader waits up to 0.4 s for more. Leavers may wait for an eviction, or for twice `silence`.

**Tries that failed.** Going by broken connections alone missed the members that had lost their power.

**Attacked.** By reading only. A leader that detains everybody gains nothing over one that leaves their notices out, and one that detains nobody still needs the `Ready`s of a quorum of the new roster.
