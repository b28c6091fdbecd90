# OR2. One liar can let an open client's new stream overtake another's accepted mail

State: fixed. aae01a19 kept this order against a hostile third.

**Found by.** A review of [ranks from a clock](../polls.md).

**How it showed.** Two clients were open. One had 1 accepted, whose receipt was slow. The other then sent 2, and a follower read 2, 1. At first that needed no liar.

**Cause.** A client learns only at its start which mail is on its way. After that, only the member that it calls and that one's leader hold a new stream back.

**Fix.** No member signs for a new stream while it holds the certified mark of another of that pair's, whose mail is ranked no later (`Ledger.Overtakes`). A quorum stores that mark before the mail is called accepted, so an honest voter has it. No round, message or state is added.

The rule goes by ranks, so two new streams cannot wait for each other, and a busy stream cannot starve a new one.

**What it does not restore.** The reader still goes by ranks. So a slow clock together with a liar breaks this order, as it does [any other between open clients](OR3.md).

**Test.** `TestALiarHasNoNewStreamCertifiedAheadOfAcceptedMail`. The first test ran against the client's fake members, which have no voters.
