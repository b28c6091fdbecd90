# WA6. Flushed mail returned to one of several devices

State: fixed.

**Found by.** An independent test of the core, on real processes.

**How it showed.** A backup of a device's directory was given three letters that the device had flushed: after a merge, after members had lost their stores in turn, and after a third device was added.

**Cause.** One device's acknowledgement was a note beside the inbox, which no copy of the section's state carried. It also named one version of the list, so any edit voided it.

**Fix.** An inbox's record has [a cursor for each device](../device-cursors.md), named by its place. Members answer questions from those. A reader counts no answer that was given under another list, and acknowledges again what it is served behind its cursor.

**Test.** `TestADevicesCursorLasts`, `TestChangesOfTheDevices`, `TestAJoinCoversTheCursorsOfAllItsRecordsInAnyOrder`, `TestACopyTakesOnlyTheCursorsThatTheirDevicesHaveSigned`, `TestAStoreThatHasOnlyPartsGetsCursors` and `devices.test.ts`.

**Cost.** Disk format 7. Up to 173 bytes for each device that is ahead in a stream, and a second write of the inbox for its acknowledgement. Nothing for an identity with one device.

**What is left.** An inbox keeps the 16 furthest cursors. If over eight removed devices are ahead in a stream whose mail still waits, a listed one may have only its note.
