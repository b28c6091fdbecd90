# BA11. An anchor with an old or empty disk signs again for a slot that is taken

State: fixed. What is left is DK7.

**Found by.** Someone who was attacking other fixes.

**How it showed.** An anchor gave a slot to one node and refused it to a second. Once its disk was wiped, it gave it to the second too.

**Cause.** What an anchor had signed for was on its disk alone, and it did not catch up as a member does.

**Fix.** The anchors keep a record of certified claims, which none can invent (`admission/register.go`). None draws a place until most of them have that claim on disk, and each keeps one for a slot at a time. So a claim that was signed and kept back is worth nothing once a rival has been drawn.
An anchor that starts copies that record, and issues nothing until no majority can hide among the unheard, itself and one hostile anchor: of four, it needs all the others. `status` and the log name them, and `--without` is the operator's word.
If all that it hears have restarted too, a majority will do.

**Test.** `TestAnAnchorWithAnEmptyDiskSignsNoSlotTwice`, `TestOfTwoCertificatesForASlotOnlyOneIsDrawn`, `TestAHostileAnchorCannotMakeUpThatASlotIsTaken` and `TestAnAnchorGoesOnWithoutOneThatItsOperatorHasGivenUp`.

**Cost.** Four messages, and a field in `Status`. A draw takes a round trip among three anchors, where any two did alone. An anchor stores about 300 bytes more for each ticket, and fetches them all from each of the others when it starts.
If one anchor of four is down or silent and another restarts by itself, no tickets are issued until the first is back or the operator names it. Checkpoints do not wait.

**Attacked.** An old network file got round the copy (BJ3, fixed). A silent anchor does stop all tickets when another restarts by itself (BJ6): the one that starts cannot tell it from the only honest keeper of a claim.
