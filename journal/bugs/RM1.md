# RM1. A hostile member's report can still take its fellows past their allowance

State: open.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** As [DX5](DX5.md), but with one honest member of four whose reports never come. A fellow that was allowed 4 MiB held 21.

**Cause.** A closing state must cover the reports of a quorum. Nobody can tell mail that only a liar holds from mail whose other holders are silent, and which has a receipt.

**Fixed in part.** It took no hostile member. An honest one whose operator had given it more disk gathered all that the others turned away, and its fellows then held 20 MiB of an allowed 4.
A member now turns parcels away, and answers inquiries with no room, while fewer than a quorum [say that they still sign for new mail](HG73.md). A third cannot bring that about. `TestOneLargeDiskGathersNoMail` and `TestMailMovesSoonAfterAQuorumHasRoomAgain` check it.

**Known issue.** In a section that is full, a hostile member can add 768 KiB to every disk at each handover, and all that it has gathered if so many honest members are slow that a quorum needs its report, or to a member that catches up from it. Nothing is lost, but a disk that fills so [makes its node wait](RM4.md).

**Test.** `TestAReportThatAQuorumNeedsFillsNoDisk`, which is expected to fail.

**Tries that failed.** DX5's fix only puts such a state off. To refuse it for good was tried: the disks then kept to their allowance, but in this bug's test the section made two handovers in 20 minutes, where over ten were due. To leave its mail out could lose some that has a receipt.

Two more were argued, and not built. The source knows which mail has no receipt, but one may be on its way, and a handover would wait for other sections. To bound a report by a size that the section has agreed on would shut out honest members whose disks are larger, with mail that they have signed for.
