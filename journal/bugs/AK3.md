# AK3. A device that takes another's number while it is behind can still inherit its acknowledgements

State: fixed. It is what [AK1](AK1.md) left.

**Found by.** The developer who fixed AK1.

**How it showed.** Device 1/3 reads three letters and is given up. The third takes its number, and reads one as 1/2. A new device is added, so it becomes 1/3, and is not served the other two.
By the code, AK1's own history does the same if no device acknowledges that stream under the higher count, or if a member missed that acknowledgement and so has the old note still, or is hostile and replays it.

**Cause.** An acknowledgement signs a stream, a position, a number and a count. The former holder's is byte for byte what the next would sign.

**No whole fix was possible** in that format. The former holder's note and those of the other devices make a complete acknowledgement, on which every member must drop the mail, perhaps before the renumbered device has made any call. The acknowledgement would have to sign which set of devices it belongs to.

**Tries that failed.** Making the notes under lower counts void was built, and cures AK1. These were rejected by argument:

- **Making those under higher counts void too.** One hostile member could then replay an old note of each count in turn, and keep the stream's mail from ever being dropped.
- **A client that ignores notes beyond its own cursor.** Its state does not say which number it had, so a device that is restored from a backup would be given flushed mail again ([PR6](PR6.md)). It would not help if the other devices read first.
- **Counting such letters as missed at once.** They may still come, if the note is lost or the count changes, and members that differ in their notes might never agree on the count.

**Fix.** An acknowledgement signs the version of [a list of keys](../devices.md), and no place in that passes from one reader to another.

**Test.** `TestADeviceInheritsNoAcknowledgement` in `internal/protocol/core`, `TestNoTwoReadersHaveTheSamePlace` in `mail`, and `TestDevices/Numbers` in `client`.
