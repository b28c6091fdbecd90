# BA10. Hundreds of hosts can end a search for a key that only a distant node has named

State: open. Part of BA9.

**How it showed.** 300 hosts that each named one made-up key pushed out the search that an honest distant node had joined.

**Cause.** A distant node is a stranger until its key is proved, and strangers share 256 places.

**Fix.** Not tried, beyond BA9. Nothing tells that node from the others before the search has ended.

**Test.** `TestStrangersCannotEndASearchThatAnotherHasJoined/300_hosts,_for_a_distant_node`, which is expected to fail.

**Cost.** None.

**Known issue.** In a network of over 256 sections, an attacker with over 256 addresses can keep a node from looking up a distant section's new key, for as long as it goes on. Mail that comes without that key's proof then waits, and none is lost.
