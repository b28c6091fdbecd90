# CL6. `recv` discards empty messages

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** Of three lines sent with `--raw`, of which one was empty, two were printed and all were acknowledged.

**Cause.** An empty raw message was taken for the probe of `trace`.

**Fix.** The probe has a marker of its own.

**Test.** In `internal/livetest`, `TestApplications/recv_shows_an_empty_message`.

**Cost.** Readers other than `recv` see that marker where they saw an empty message.

**Attacked.** Only read, and no attack was run. A raw message that is exactly the probe's marker is taken for one, and `recv` says so.
