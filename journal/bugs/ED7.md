# ED7. One member's URL makes every proof of a merging section's key fail

State: gone.

**Found by.** The review of 273faac.

**How it showed.** A URL that was not UTF-8 kept the response to `Prove` from being encoded.

**Cause.** The sibling's URLs were copied into a protobuf string unchecked.

**Fix.** The server already leaves out those that are not text.

**Test.** `TestOneMembersBadURLSpoilsNoProof`.

**Cost.** None.

**Attacked.** By review, a URL in a move is made text like one in a census, and a salvage names its holders in bytes.
