# AD8. With the register, three restored anchors can fork an expired key

State: open.

**Found by.** The model for [HX2](HX2.md).

**How it showed.** Three anchors of four refound a key, and are all restored from earlier backups. If a majority of the members then asks again, with old disks or from an absence, the key is refounded a second time. One restored anchor is enough beside a hostile one. The fork is reported once a node of the first branch returns.

**Cause.** No honest anchor is left that knows of the entry. To the anchors that looks like a power cut.

**Tried.** Anchors wait until they have copied each other, which cures two restored ones. Waiting for every member would end all refoundings, and waiting for a person after every restart of three anchors would give up what the register is for. Asking a quorum of the section's neighbours for a later key has not been built. It would help only where a neighbour has heard of that key, and was not restored.

**Test.** `TestAKeyIsRefoundedOnceThoughAllItsAnchorsAreRestored`.
