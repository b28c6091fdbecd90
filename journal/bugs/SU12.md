# SU12. `recv --into` lists the whole folder for each file

State: fixed.

**Found by.** A test of what the code assumes of its surroundings, on real processes.

**How it showed.** Saving 100 files took 0.08 s in an empty folder, and 11 s beside 100,000 others.

**Cause.** It looked for the drafts that a kill had left of each letter.

**Fix.** It lists the folder once in a run.

**Test.** `TestAFolderIsListedOnceForTheDraftsThatKillsHaveLeft`.

**Cost.** The draft of a second command that is killed after that listing stays.
