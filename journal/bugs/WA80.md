# WA80. After a rollback, TypeScript gives up some mail that it could have moved

State: fixed.

**Found by.** An independent test of the fix of [WA76](WA76.md), on real processes.

**How it showed.** All four disks were restored, and a client wrote to 600 recipients. In two runs, 69 and 241 messages were shown to nodes after the client had reported the rollback, and then ended as "may have arrived". They never arrived. With 100 recipients none did.

**Cause.** By reading: `outbox.ts` tests `mayBeLost` before it waits for the window, and `batch` always takes the first message.

**Fix.** The client tests it at the moment at which it would show the message. With that change alone, the messages that were given up after the client knew fell from between 83 and 194 of 600 to none.

**Test.** "after a rollback, all the new mail to 600 recipients arrives", in `clients/typescript/test/rollback.test.ts`. `TestMailToManyRecipientsGoesOnAfterARollback/Idle` demands the same of Go.
