# HU1. Damage to a client's or a gateway's file ended a drain without its mail, changed a message, or crashed the program

State: fixed.

**Found by.** A developer who was hunting for new bugs, on real processes.

**How it showed.** Files were damaged between runs of the real commands. One flipped bit in a reader's `client.db` moved a cursor on, and `recv --drain` exited with 0
and gave none of eight letters that had receipts. Other bits stopped that reader for good. A file that was cut short, or had a page of zeros, crashed every start with SIGBUS or a panic,
and an empty one was taken for new. A gateway signed "pay 900" where its journal had been given "pay 100". The TypeScript client's files had no check either.

**Cause.** Bbolt has checksums only on the two pages that end its commits, and trusts all others. Only saved messages were checked, by their signatures.

**Fix.** `internal/boltfile` keeps a sum of the hashes of all records, in the same commits. Before bbolt is let at a file, it reads every page, with bounds, and checks the structure and the sum.
A damaged file is refused with `client.ErrDamaged`, and the error says what to do. Each file of TypeScript's `directoryStore` ends with a checksum.
Damage to the page that ends the last commit looks like a power cut before that, and gives the state of the commit before, as a backup would. So does a lost file of `directoryStore`.

**Test.** `TestADamagedFileIsRefusedOrHoldsWhatWasWritten`, `TestASoundFileIsNeverCalledDamaged`, `TestAGatewayDoesNotSendWhatHasRottedInItsJournal`, and "a directory refuses a record that is not as it was written".

**Cost.** The formats of those files, so that older ones are refused. A hash for each write. A gateway reads its whole journal at each start.

**Attacked.** A tester flipped a bit in the id of an inline bucket's page. The file passed, and bbolt then panicked at every large write. That id is now checked (`TestAnInlinePageThatNamesAnotherIsRefused`).
