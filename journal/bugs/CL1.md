# CL1. `send` says "saved, do not send it again" of a message that it could not save

State: fixed. Also PR3.

**Found by.** The review of 273faac.

**How it showed.** On a full disk `send` exited with 8, `send --resume` then exited with 0, and the message never arrived.

**Cause.** `Client.Send` returns before the sync, and the command took every later error for "saved".

**Fix.** `Sending.Save` says whether a message is on disk. The command chooses its exit code in one place, after it has closed the client, from what is saved. A commit whose last sync fails may be in the file all the same, and is reported as "may or may not be saved". A failure that comes after the message was saved, such as a full standard output, now exits with 8 and not 1.

**Test.** In `internal/livetest`, `TestApplications/send_says_saved_only_if_it_is` and `send_is_truthful_whichever_sync_fails`; `TestSendSaysSavedOnlyOfWhatItSaved` in `record`.

**Cost.** None.

**Attacked.** A closed pipe ([BA5](BA5.md)), a receipt that cannot be kept ([BA2](BA2.md)) and the TypeScript client ([BA4](BA4.md)) got round it. A review of the other exits found them true. After SIGKILL nothing can say whether a message that has no trace left was delivered: that takes the gateway's keys.
