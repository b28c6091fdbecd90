# RD5. A section that knows of its restore still completes drains

State: fixed. A part of [KN7](KN7.md).

**Found by.** A review of the bugs that lose mail, by reading.

**How it showed.** After a restore of a whole section, a drain ended as complete [once nothing had come back for 15 s](HG97.md). It then lacked any mail with a receipt that no source retained, or whose source was down.

**Cause.** Members told readers of a restore only by holding back their key while mail kept coming. That could not last, since one old disk would have held up drains.

**Fix.** A member that a keeper has shown its old disk says so at the end of each drain, under its signature, for the two hours in which sources retain mail. It saves that time. If over half say so, the drain yields all that there is, and ends with a `RestoredError`.

A restored member catches up with all its fellows, so mail is lost only if a whole quorum was restored. A drain that hears of a restore therefore goes on until over a third are intact, or over half are restored. If neither comes about, it stalls and is incomplete.

| Considered | Against it |
|---|---|
| Count only the first quorum's answers | With five of seven restored, those can be three restored members and two intact ones. |
| Refuse if over a third say so | Three old disks of seven lose nothing. A hostile third and one old disk would fail all drains. |
| Demand that half are intact | Three old disks and one dead member of seven would stall every drain. |
| Refuse only while mail is being fetched | Mail from the same section is retained nowhere, and its fetching ends at once. |
| Refuse for a day, as after a refounding | No mail comes back after two hours, and no member is still expected. |

A gateway goes on reading its key log in that time. To wait would bring nothing back, and would stop its sending.

**Test.** `TestADrainInASectionThatKnowsOfItsRestore`, in `client`; `TestARestoredSectionTellsItsReaders`, in `internal/protocol/core`; `TestAForwarderCannotHideARestore`; and "a drain beside 5 restored members", in TypeScript.

**Cost.** For those two hours drains fail even if all has come back. A search for an answer that has not come fails too, so a gateway gives 503 in place of 204.
