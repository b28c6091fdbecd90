# TU1. A client whose clock an attacker sets back to its last run believes the keys of that day

State: reopened as [KN8](KN8.md). It is in [the limits](../../docs/limits.md#lost-mail-and-wrong-answers). It is what is left of K9.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** A client came back with its directory, and with a clock that said that no time had passed. It took a receipt from the holders of a key that had really expired.

**Cause.** By its clock the key that it has saved is live, so it asks nobody. A clock that is held still under a running client does the same.

**Fix.** None is possible that keeps promises 10 and 81. Take two histories. In one the clock is right, the anchors are down, and the client's section is up: its mail must arrive, as `TestMailGoesOnWhenEveryAnchorHasGone` and `TestAnApplicationFollowsAMergeWithoutTheAnchors` demand.
In the other a month has passed, and an attacker holds the client's clock, its connections and every key of that day. It can show the client exactly the bytes of the first, at the same readings of its clock. So a client that takes the receipt in the first takes it in the second.
Only the anchors' fresh word differs, and to wait for that at every start, and every few hours after, would put them on the path of all mail. A client with no state needs them anyway, and [does wait](K9.md).

**Challenged** by someone who had not written that argument. It stands for a client that starts again, and it lies outside the assumption that clocks are within five minutes. These were tried on paper, and none was built.

| Idea | Why it fails |
|---|---|
| Ask the anchors at each start, but go on if they are silent | The attacker holds the connections, so they are silent. |
| Go on without the anchors for only so many starts or messages | It bounds the forgeries, but stops honest mail in an outage of the anchors, and the first forgery still passes. |
| Ask other sections, or many nodes | Every key that the client knows is from that day, and all may be hostile once expired. Only the anchors are trusted for longer. |
| Ask a time service, or trust the dates of files | The first is one more anchor that can be cut off. The second is the same clock. |
| Have members erase old keys | A member can keep a copy while it behaves well, and the assumptions allow that. |
| A proof of sequential work | It shows that at least so much time has passed. The client needs to know that at most so much has. |

**One part can be beaten:** a clock that is held still under a *running* client. An attacker who sets the clock through the network does not hold the monotonic clock, so the two histories differ there.
Both clients [now count by it](KN8.md). A reboot defeats that.

**Test.** `TestAClockThatIsSetBackDeceivesAClientOnlyUntilItIsRight` in `client`.
