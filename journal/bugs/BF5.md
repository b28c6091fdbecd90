# BF5. Sections that each need a node which has strayed between them wait for their operators

State: open. It is what is left of BF4.

**How it showed.** One member of each of two sections is wiped, keeps only its key, and is seated in the other before it is evicted. Then two more of the seven in each are wiped. Neither section can release its stray, and a node serves in one section at a time.

**Cause.** A node with two seats is dead to one of them, and old disks and dead members together are then over a third (DX3).

**Test.** `TestSectionsThatHaveSwappedStraysGoOn`.

**Tries that failed.** Letting each section call the node back in its turn. Two strays then changed places for ever, and stopped both.

**Known issue.** If members lose their `address` files with their stores, and are seated in other sections before their own have evicted them, a section in which a third more are then wiped or restored can stop with every node up. It names the strays, and goes on with `--without` if it has a quorum without them. One fix was tried, and failed.
