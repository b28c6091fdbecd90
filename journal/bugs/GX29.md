# GX29. Once another machine had opened a TypeScript directory, sends hung behind a file

State: fixed.

**Found by.** An independent test of the operator's tools, on real processes.

**How it showed.** Neither a saved file nor a later letter to its recipient had settled after 60 s, so the application never got its `NotSavedError`.

**Cause.** A write that the fence refuses was tried again for ever, as if the disk were full.

**Fix.** That refusal has an error of its own, on which the client ends as if it were closed. What it has saved ends with that error and is the later client's to send. All else ends with `NotSavedError`.

**Test.** "a client ends once its store is taken, though a file is on its way".

**Cost.** Its reading ends too.
