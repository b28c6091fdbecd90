# WA70. A deadline that has passed can become no deadline

State: fixed.

**Found by.** An independent test of the TypeScript client, and a search for the same mistake.

**How it showed.** A letter with `deadline: new Date(0)` never lapsed. By reading, neither did one from `send --deadline 0s`.

**Cause.** Zero stands for none, in the envelope and in the flag.

**Fix.** TypeScript refuses a `deadline` or `sent` that is not between 1970 and 9999, as Go and the gateway did. `send` exits with 2 for a `--deadline` of 0, as it did for a negative one.
Go's zero `time.Time` still means none, as documented, and so does its JSON form at a gateway.

**Test.** "content arrives unchanged or is refused whole", in `clients/typescript/test/files.test.ts`, and `answeredCommands`, in `internal/livetest`.

**Cost.** None.
