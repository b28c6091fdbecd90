# KL5. A gateway or a Go client whose directory was deleted goes on saying that mail is saved

State: fixed.

**Found by.** The test of [SU1](SU1.md), on real processes.

**How it showed.** A running gateway's state was deleted. It stayed ready, and answered 202 during an outage. After a restart the key gave 404, and the message never arrived.

**Cause.** A file that has lost its name still takes commits.

**Fix.** Before and after each commit, `boltfile` checks that the name still leads to the open file. Otherwise the commit fails, so a client stops and a gateway exits. The gateway also checks before each 202, which a repeated post gets without a commit, and for `/readyz`.
Messages that only the deleted file had are lost with it, as with any lost disk. A copy that overwrites the file in place is not seen.

**Test.** `TestNoCommitSucceedsOnceTheFileHasGone`, `TestNothingIsSavedInADirectoryThatWasDeleted`, `TestApplications/a_gateway_whose_state_is_deleted_saves_nothing`.

**Cost.** Two `stat` calls for each commit, and one for each 202.
