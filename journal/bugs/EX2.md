# EX2. A captured section can make another's handover wait for a member that is dead

State: open. The rest of [BC2](BC2.md).

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** As in BC2, but two members of seven were given receipts, and one of the others died. The section stayed sealed. Rival certificates for an inbox can do the same.

**Cause.** Six reports cannot show which side is true. The two may be honest, and have signed for later mail with the dead member and two liars. Or they may be the liars, and the mail that the rest hold is owed.

**Fix.** In part, with [PL2](PL2.md): a receipt with no mail behind it is taken back, and its outbox is in doubt, which answers the try below. If the two members also hold messages behind their receipts, no fix is possible while a state has one record for a box: in the one case it must keep the later record, in the other the earlier, and the reports are the same. A state that holds both was not built. The section waits, since either guess loses mail, and `status` names the member. It goes on when that member is back, or once the others are restarted with `--without` for it.

**Tries that failed.** A release in doubt with no mail behind it was taken to be owed to nobody, since to leave it out loses no message. The section then went on. But with genuine receipts at the two members, it went back from the fifth message to the first, and three members took a rival of the second, as in [BK1](BK1.md). The model of the closing state did not object to that rule.

**Test.** The case "a third with messages, and one is dead" of `TestACapturedSectionCannotStopAnotherWithReceiptsThatExpire`, in `internal/protocol/core`, is expected to fail. The next case shows the way out.

**Cost.** None.

**Known issue.** Someone who has captured a section, which is beyond what the network is meant to bear, can make another section's handover wait until all its members are up. Nothing is lost, and `--without` ends the wait for one that is gone.
