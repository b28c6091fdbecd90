# LO64. A file that a rollback divides is lost, though a holder brings its lost parts back

State: fixed.

**Found by.** An independent test of rollbacks, on real processes, in 2 of 2 runs.

**How it showed.** A section lost a few parts of a file, and recorded the rest in a sequel. The reader got the file as incomplete. When the lost parts returned, its drain yielded nothing.

**Cause.** Both clients dropped the parts behind the gap, and the acknowledgement of the incomplete letter took those from the mailbox.

**Fix.** A reader saves those parts in its state before it yields the incomplete letter. Once the gap is filled it yields the file again, whole and late. The saved parts go at a start after that is acknowledged.
To leave them in the mailbox instead would leave all later mail of their stream unacknowledged, for good if no holder returns.

**Test.** `TestADividedFileComesWholeOnceItsGapIsFilled` and `reader.test.ts`, each for every gap in a file of four parts. The case on real processes passes.

**Cost.** Up to 64 MiB of the reader's state for each divided file, for good if its gap is never filled, and a few times that of memory while it is saved or joined. The ID comes twice, so a program that skips known IDs must not save an incomplete letter's.

**What is left.** Only the reader has those parts, so the file is lost if its state is lost meanwhile. A file with two gaps has no test.
