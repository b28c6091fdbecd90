# SU9. Keys can reach a core dump that is piped to a program

State: fixed.

**Found by.** Reading core(5).

**How it showed.** It was not run, since `core_pattern` belongs to the whole machine.

**Cause.** The kernel ignores an `RLIMIT_CORE` of 0 when it pipes a dump.

**Fix.** On Linux every command clears `PR_SET_DUMPABLE`.

**Test.** `TestACrashDumpsNoKeys` checks that flag.

**Cost.** Only root can attach a debugger, or read a command's memory with `strace`.
