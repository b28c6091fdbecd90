# LD7. The documented rolling wipe lost a section's ancestry for good

State: fixed.

**Found by.** A tester of the operator's tools, on real processes, twice in two.

**How it showed.** On four hosts, half a year old, one member after another lost `store/`, each once the last had answered `/readyz` with 200. After the fourth nobody had the early links. That one never got past key 0, and `lanternet chain` failed for good.

**Cause.** A wiped member copies the history in the background, at 100 s for each year. It was called ready as soon as it had the mail. No earlier run on real processes had a network old enough for that to matter.

**Fix.** A node's status says what it `lacks`, and it is ready only once that is nothing. `status`, `/readyz`, `doctor` and the log say that it is copying the history. It signs meanwhile, as before.

**Test.** `TestTheAncestrySurvivesARollingWipe`, in the simulator.

**Cost.** A wiped or new node is ready 100 s later for each year of its section's age. If a history has been lost, its section's nodes are never ready.

**Attacked.** A tester attacked it on real processes, and it held, with a rolling wipe at 1,500 keys, and six wipes through a split and a merge.
