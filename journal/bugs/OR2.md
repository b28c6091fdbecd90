# OR2. One liar can let an open client's new stream overtake another's accepted mail

State: open. The last release kept this order against a hostile third.

**Found by.** A review of [ranks from a clock](../polls.md).

**How it showed.** Two clients were open. One had 1 accepted, whose receipt was slow. The other then sent 2, and a follower read 2, 1. At first that needed no liar.

**Cause.** A client learns only at its start which mail is on its way. After that, only the member that it calls and that one's leader hold a new stream back.

**Known issue.** If two clients of one identity are open at once, one lying member or leader can have the first message of one's new stream read before mail of the other's that was accepted earlier and had no receipt yet. Nothing is lost or repeated.

**Test.** `TestClientsThatAreOpenTogether`, which is expected to fail. `TestAnOpenClientsNewStreamWaitsForAnothersAcceptedMail` shows that honest members keep the order.
