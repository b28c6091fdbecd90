# GX3. In a section that forgets old streams, an occasional sender's message hangs

State: fixed.

**Found by.** An independent test of the message path.

**How it showed.** One directory wrote at hours 0, 15 and 63. The third message did not leave, with no fault at all.

**Cause.** Its rank had to be announced, and so stored in a box of the pair. Members tried only the stream with the highest rank, which they had closed, and so neither stored the rank nor said that they had no box.

**Fix.** A pair's summary also names its youngest stream, which is closed last. To keep the rank in the summary alone was not chosen, since no repair or handover copies that.

**Test.** `TestARankIsAnnouncedThoughItsOwnerIsForgotten`.

**Cost.** 8 bytes for each pair, in disk format 9.
