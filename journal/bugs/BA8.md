# BA8. An endpoint that was signed by a clock far ahead is believed until then

State: fixed.

**Found by.** Someone who was attacking other fixes.

**How it showed.** A parcel whose endpoint was signed a day ahead had it dialled. Whoever got that endpoint after the node had moved could have stood in between, as in [ED1](ED1.md).

**Cause.** Only the signature's age was bounded.

**Fix.** It must be within an hour either way.

**Test.** `TestOnlyAnEndpointThatItsNodeHasLatelySignedIsDialled`.

**Cost.** None.

**Attacked.** Only read, and no attack was run. An endpoint that was signed just under an hour ahead is believed for two hours, and no longer.
