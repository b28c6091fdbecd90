# TH2. One letter from a device with its own key stops a reader of 252d2197

State: limit.

**Found by.** [A check of revoking](../independent-checks.md#revoking-a-device), with the released command.

**How it showed.** A mailbox had a letter from such a device, and one from an ordinary identity. The released `recv --drain` printed neither, and exited with 1 and "malformed encoding". `mailbox` failed likewise. Anyone can send such a letter.

**Cause.** The stream's name has the grant, which that client cannot decode, so it drops the whole page.

**Fix.** None: the reader must upgrade. It then got both letters. Nodes could leave such streams out for an earlier client, but its drains would then be called complete with mail waiting.

**Test.** None.

**Limit.** A client of 252d2197 reads nothing while such a letter waits. Nothing is lost.
