# BA10. Hundreds of hosts could end a search for a key that only a distant node had named

State: fixed. Part of BA9.

**Found by.** Someone who was attacking other fixes.

**How it showed.** 300 hosts that each named one made-up key pushed out the search that an honest distant node had joined.

**Cause.** A distant node is a stranger until its key is proved, and strangers share 256 places. Nothing tells that node from the others before the search has ended.

**Fix.** There are only so many sections. Each for which a stranger's search finds no room, or loses it, joins a queue, and is polled in its turn whatever else is named. What waited is dropped as before, but the mail is offered again, and then finds its key.
The polls take only free places, and give those up to known nodes.

**Test.** `TestStrangersCannotEndASearchThatAnotherHasJoined`.

**Cost.** Under such a flood a node routes up to 64 more questions a second. A turn comes within two minutes in a network of 8,000 sections, and within 30 s in one of 1,900.
