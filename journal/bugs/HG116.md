# HG116. Operators who are slower than a key never finish a checkpoint

State: open. With `--wait` it is fixed. It is what [WA77](WA77.md) left.

**Found by.** An independent test of the operator's tools, on real processes.

**How it showed.** The last operator signs after the renewal has expired, or after a running section has replaced its present key. All must then sign again.

**Cause.** A checkpoint names one key, and the command signed only the key that a named node reported then.

**Fix.** With `--wait` the command [stays for a day](../standing-word.md), signs each later key of the chosen branch, and exchanges signatures through the anchors. Signatures in a file still count for one key, and the command says so.

**Test.** `TestScripts/checkpoint-wait` on real processes, and `TestABranchGoesOnOnlyByDescent`. `TestCheckpointWithAFileSaysThatTheKeyHasChanged` has an expected failure for the command without `--wait`.

**Cost.** The command signs unattended, on the word of the named nodes.
