# LD9. With a third of a section's members on `--api off`, its readers got no mail

State: fixed.

**Found by.** A tester of the core, on real processes, three times in three.

**How it showed.** Seven healthy nodes, three of them with `--api off`, gave receipts for three messages. `recv` printed the first and waited for good, and `--drain` exited with 6.

**Cause.** A reader needs a quorum's word before it takes a sender's next stream. A member without an API cannot give it, directly or through a forwarder, but takes a seat and counts as up. Fewer than a third of them would still use up the section's room for faults.

**Fix.** The setting is gone, and a node that is given it says why it does not start. A member whose API port is merely closed can still be reached through a forwarder.

**Test.** `TestScripts/settings`, in `cmd/lanternet`.

**Cost.** An operator can no longer run a node that serves no applications.

**Attacked.** Only read. A tester saw that the setting is refused.

**Test checked.** It fails without the fix.
