# WA19. True evidence of a fork is called invalid under an earlier network file

State: fixed.

**Found by.** An independent test of forks, on real processes.

**How it showed.** A section was refounded after a revision of the network file, and its lost members signed a renewal. With the first network file, `chain --evidence` failed, and `verify` exited with 5.

**Cause.** Both clients checked the fork under the caller's network file, without the revisions that the evidence brings.

**Fix.** They use those revisions.

**Test.** `TestEvidenceOfARefoundingVerifiesUnderAnEarlierNetworkFile`, whose vector TypeScript checks too.

**Cost.** None.
