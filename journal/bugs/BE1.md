# BE1. Mail that kept coming kept a reader from every new stream

State: fixed. It came with the fix of CL9.

**Found by.** Someone who was attacking other fixes.

**How it showed.** A stranger sent faster than the application read. In five minutes the application was given nothing of another sender's second stream.

**Cause.** A reader holds a new stream until a drain is complete, and the drain never was. A member said `caughtUp` only once each box was empty, and did not go on listing while new mail was due. And a drain went no faster than the application.

**Fix.** A member says `caughtUp` once it has served what each box held when it was listed. If a held stream's sender has been given nothing for 10 s, both clients pass over the rest of that drain's mail at the network's pace, hand out the streams of all other senders, and fetch the rest again.

**Test.** `TestMailThatKeepsComingDoesNotKeepAReaderFromCatchingUp` in `internal/protocol/core`; `TestAStrangerCannotKeepASlowReaderFromANewStream` and `TestMailThatWasPassedOverIsReadOnceAndInOrder` in `client`; "a drain that a stranger keeps going…" in `order.test.ts`.

**Cost.** Mail that is passed over is fetched twice or more, for at most half of a reader's time. Behind a flood a new stream waits about 20 s, and twice the time that it takes to fetch the mailbox.

**Attacked.** 150 random readings by the Go client were run against the fake network, with several streams for each sender, slow applications, restarts of the reader, handovers, outages, and up to a third of members that were mute, slow or hid streams. No letter was lost, repeated or out of order, and no drain ended early. The member's side and the TypeScript client's hurry were only read.
