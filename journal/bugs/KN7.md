# KN7. A restore of most of a section can lose mail that has receipts, and a drain may not say so

State: open. Most of it is fixed. [DK1](DK1.md) and [a later attempt](../impossible.md#every-witness-has-forgotten) show that the rest cannot be.

**Found by.** A review of the limits against the second and third promises. [DK1](DK1.md) had been closed as a limit, with a fix for only a part.

**How it showed.** Four of seven members were restored from snapshots, while the other signer of a receipt was cut off. Six then said that the mailbox was empty, which completes a drain.

**Cause.** To its members, such a restore looks like a power cut. They asked their neighbours only for the latest key, and for at most five minutes.

**Fix.** [Three things](../restored-sections.md) were built. A restarted section makes no key until a neighbour has answered, however long that takes. Neighbours keep the members' rollback counters, so a restored majority waits for every fellow. Sources retain delivered mail for two hours, and a restored section fetches it.

Drains wait for that fetching, and it goes on after a restart. On real processes, a drain just after a restore lacked a file of 40 MiB in 2 of 2 runs before, and in none of 3 now.

**What is left.**

- Nothing shows a restore in a network of one section, or from snapshots under 30 s old. A drain can then end without mail that has a receipt. In a network of one section the key can also fork, which [heals](LO27.md) if a holder returns. A holder that boots with the others [is waited for](WA75.md).
- A lone founder that is restored, and that no call reaches, [serves alone](KN9.md).
- If every member is restored, drains can be complete before a keeper has shown that, which takes a round trip if one is up. After that they [end as incomplete](RD5.md) for two hours, and are then complete without whatever has not come back.
- Mail that no source retains is lost. So is the rest of its stream up to the restore, since that cannot be joined to the inbox.
- An identity's rules come from its own section, so no source retains them. A device whose addition is lost is off the list, and the other devices' acknowledgements then remove mail that it has not read, even mail from after the restore. Its next reading is refused as unlisted, and once it is added again it is told how many letters it has missed. Seed 900299 of `sim --users` failed on that at f42d7653, since the simulator's checks take a listing to outlast a restore. A device that has seen the longer list could hold its acknowledgements back, which was not tried.
- If the whole list is lost, members count one device's acknowledgement only once all have acknowledged. A running device's flush therefore never ended while another was away, as in seed 7 of `sim --users` at e5838df9. After 30 s it now looks for its place again, as it would after a restart, and so lists itself alone. Members could instead count an acknowledgement under a list that they lack, but one that merely lags would then confirm a cursor that it has not made.

**Not yet tried,** though it may cure the usual case. Fetch retained mail after every restart of a majority; have senders keep bodies briefly after the receipt; have a device that saw a longer list hold its acknowledgements.

**Test.** `TestNeighboursTellARestoreFromAPowerCut`, `TestSourcesRefillASectionThatWasRestoredWhole`, `TestNoDrainIsCompleteBeforeTheLostMailIsBack`, `TestWholeRestart` and `TestOpenBugs/DK1` are for the fix. `TestAMajorityOfFreshSnapshotsLooksLikeAPowerCut` and `TestAFounderThatIsRestoredAndCutOffRejoinsOnceItIsReached` show the limit, and demand that it heals. `TestADeviceWhoseAdditionWasRolledBackIsToldWhatItHasMissed` demands those two answers for a device, and `TestAFlushEndsThoughTheListOfDevicesWasRolledBack` that its flush ends.

**Cost.** A section that restarts while no neighbour has a quorum up makes no new key, and serves only if all its members are there. If that lasts, [it needs a rescue](HG74.md). A restart of most of a section beside a dead member takes one second longer, and five if a keeper is down.
After a restore, drains and the mail that readers hold for one wait until 15 s after the last mail has come back.
Each message to another section is written once more at its source, which keeps up to a 128th of `disk` more. A member sends and stores 60 more bytes every ten seconds.
