# LO20. `recv` acknowledged mail that it had printed to a closed output

State: fixed.

**Found by.** An independent test of the commands.

**How it showed.** `recv --drain >&-` exited with 0, and the message was gone.

**Cause.** Go's runtime opens `/dev/null` in place of a closed standard file, so the write succeeded. Two more of the kind were found by reading: `--bare` prints a lapsed letter to standard error and waited only for standard output, and without `--json` most commands ignored a failed write.

**Fix.** `recv` hands a letter over on the output to which it went. It acknowledges nothing whose only copy went to a `/dev/null` that is open for reading too, which is how the runtime opens it. A shell's `>/dev/null` is open only for writing, and still drops mail on purpose. `app.print` returns its error.

**Test.** `TestWhatCommandsWrite/recv_acknowledges_nothing_that_its_output_has_lost`, in `internal/livetest`.

**Cost.** Python's `DEVNULL` and Node's `ignore` open `/dev/null` just as the runtime does, so `recv` refuses those too, except for files that it saves. The changelog says so.
