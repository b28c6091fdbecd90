# DI3. A full disk stopped a node, which could then not start again

State: fixed. Also K21.

**Found by.** The review of 273faac.

**How it showed.** One stranger filled a section's disks in 14 s. All its members exited, none could start, and mail that had a receipt could not be read. The allowance for inboxes cured that only where the disk was larger than the allowance, and nothing else filled it.

**Cause.** Any write without room was fatal, and to open the store takes room. So did to acknowledge mail: a body that some tree named was copied aside, and what was deleted was freed only by later writes.

**Fix.** A node holds a reserve of 32 MiB, and watches the disk. When that is nearly full it takes no new mail, and sweeps and compacts what has been read. A write without room draws on the reserve, and waits if that has gone. A compaction is put off instead. An acknowledged body stays where it is until a sweep.

**Test.** `TestMailFromAnotherSectionKeepsToTheDiskAllowance`, `TestASectionWhoseDisksAreFullRefusesMailAndServesReaders`, `TestOneFullDiskStopsNoMail`, `TestAnAcknowledgementTakesLittleRoom`, and those in `internal/daemon/store/reserve_test.go`. `make full-disks` fills real file systems under real nodes.

**Cost.** 32 MiB for each node, and it leaves 32 to 256 MiB free. The room of acknowledged mail may come back only after the next handover. [RM4](RM4.md) is what remains.

**Tries that failed.** With the reserve alone, a reader used it up by acknowledging, and all six members waited for good.

**Attacked.** 216 accepted streams that were turned away for a minute, and for three hours, all arrived within 30 s of there being room. A compaction that was put off was never tried again: see BB6.
