# PA10. A mailbox that has been emptied is still said to be full

State: gone. Also ME7.

**Found by.** The review of 273faac.

**How it showed.** Senders were told for ten minutes that an empty mailbox was full, when its leader dropped parcels, or a stranger showed an old receipt again.

**Cause.** The source kept a mark that only a relayed parcel could clear, and that any old receipt could set.

**Fix.** A receipt now only raises a doubt. The source then asks a member of the destination, drawn by lot, how much room there is.

**Test.** `TestAMailboxThatWasFullTakesMailAgainThoughParcelsAreLost` and `TestAnOldReceiptDoesNotKeepAnEmptyMailboxFull`.

**Cost.** None.
