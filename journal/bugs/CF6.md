# CF6. The count of missed mail shrank while another device was behind

State: fixed. [CF7](CF7.md) is what is left.

**Found by.** A tester of the clients, on real processes, three times in three with each client.

**How it showed.** Five letters were discarded unread, and one of two devices read ten others. `recv --drain` gave no warning, and TypeScript's `missed()` went from 5 to 0.

**Cause.** A reader took all that it had acknowledged to have left the mailbox. Members count only what all devices have acknowledged.

**Fix.** Both clients ask without naming a device, and so hear how far each stream's mail has left. One of several devices also names the streams that it is through with, the latest first.

**Test.** `TestMailThatWaitsForAnotherDeviceHidesNoMissedMail`, and "mail that waits for another device hides no missed mail".

**Cost.** Such a device's question names up to 256 streams, where it mostly named none. `recv` and the gateway ask it once a minute.

**Tries that failed.** None.

**Attacked.** A tester attacked it on real processes, with random runs, and it held.
