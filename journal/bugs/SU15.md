# SU15. What root runs locks a directory's owner out

State: fixed.

**Found by.** A test of what the code assumes of its surroundings, on real processes.

**How it showed.** After root's `stamp`, a user's receipt of mode 600 belonged to root, and its other hard link stayed unsealed. So did any state, store or saved file that root made in a user's directory.

**Cause.** A file is replaced by a rename, and a new file belongs to its maker.

**Fix.** A replaced file keeps its owner. What root makes belongs to its directory's owner, from the moment it is made, but for an offline key. `stamp` also writes a file's other hard links, in place, while the name that it was given has a whole copy.

Becoming the owner would have lost root's access to certificates and low ports. Mending owners at the exit would not have survived a kill.

**Test.** `TestWhatCommandsWrite/root_leaves_all_to_the_directory's_owner`, which needs root, and `TestARewrittenFileKeepsItsOwnerAndItsLinks`.

**Cost.** Four system calls for each file that root makes.
