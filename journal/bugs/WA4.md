# WA4. Ctrl-C on a pipe into `send --file` could send the fragment as a whole file

State: fixed.

**Found by.** An independent test of the public interfaces, on real processes.

**How it showed.** SIGINT to `producer | lanternet send shop --file /dev/stdin` delivered the first half in 2 tries of 22, and 2 of 37. While the writer was silent, `send` also ignored SIGTERM.

**Cause.** The writer's death looks like the end of the input, and that could be seen before the signal. `--lines` took half a line for a whole one in the same way, as a rest of [CF5](CF5.md).

**Fix.** At the end of a pipe, and at a last line without a newline, `send` waits 0.1 s, has the runtime pass on all signals so far, and saves nothing if one has come. A signal also ends the wait for a silent writer.

A writer that dies alone leaves the same bytes as one that has finished, and only its parent learns the difference. To refuse a piped last line without a newline would cover `--lines`. It was not built: `printf` and joined lists give such lines, as several of the project's own tests do, and each would lose its last message.

**Test.** `TestWhatSendSaves`, in `internal/livetest`.

**Cost.** 0.1 s for a file from a pipe, and for a last line without a newline.
