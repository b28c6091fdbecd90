# The first handover

**Decision.** Each member of a new key gathered the state for itself, from a quorum of the old key's sealed members, by comparing hash trees.
[An agreed closing state](closing-state.md) has replaced this design, because one member could bring about the stall that the last section below thought remote.

## The problem

A certificate needs a quorum, so a message that was accepted may be held by only one honest member of any other
quorum. When the key changes, the new members must find all such messages, from peers of whom a third may lie, in a
pause that does not grow with the size of the state.

## The rule

Members seal the old key, and a member of the new one activates once it has taken everything that a quorum of sealed
members report. It takes a box if the evidence verifies, or if more than a third report it. A peer counts only when
all that it reported has been taken, so a liar can fail to count and nothing more. Restart, reserves, the sibling
before a merge and background repair are the same sync with other goals: whom to ask, and how many must count.

## Finding the differences

Only the tree was built. The other figures are calculated.

| | Equal states cost | A pause takes | Catch |
|---|---|---|---|
| Send every summary | 15 MB a peer at 100,000 streams | seconds | |
| A change log, with a cursor for each peer | each change, to and from all: about 60 KB a message | 2 trips | cursors must survive restarts and old disks |
| A hash tree, descended one bit at a time | one hash | 14 trips at 100,000 streams | |
| **A hash tree, answered 256 subtrees at a time** | one hash | 1 trip if equal, at most 4 at 100,000 | |

A box's place in the tree is the first 32 bits of its owner's address and then a hash. So a split hands over a
subtree, and one busy mailbox still spreads out. A write only forgets the cached hashes above it; hashing waits until
someone compares. Members that have sealed go on taking messages without signing, so the states are usually equal
and the first answer ends the sync. [simulator.md](simulator.md) has the measured pause.

Under load they are never equal, and comparing in pairs was a quarter of a handover's frames. It is now the fallback: members first go by
[the leader's inventory, and what each says that it holds beyond that](cheap-handovers.md#the-inventory).

## What went wrong

- **"Only activated members seal" deadlocks.** We wrote it so, and the model of `model/` found the run: a key is
  activated by a bare quorum, a third of which then go silent, and its successor waits for ever for one more sealed
  report. A member that was too late to activate has signed nothing under that key, so it may truthfully report as
  sealed, and now does.
- **We let only the section and its sibling ask for state.** After a split, one half may split again before the other
  has synced, and its members were then nobody's sibling. The simulator found it within 100 seeds.
- **A founder with an empty disk started the network again**, in the first outline. That is a fork. Now an empty store
  always joins, and `network init` writes the founder's store.
- **A restart could make a section unreadable.** A restarted member catches up with a quorum before it does anything, so with 12 of
  25 gone and the rest restarted nobody ever served. We found it by reading. After 10 s without a quorum, such a member now syncs with
  more than a third, and may then hand out and witness the mail that it holds. It never says that a reader is caught up, since it cannot know.
- [bugs/earlier.md](bugs/earlier.md) has those that could have lost data.

## What is left

An entry that only one honest member holds, and whose evidence is older than the key, can be taken by nobody, so that
member's report never counts. It takes a source that has been unable to redeliver for hours, and a third of the members
each in that state, to stall a handover. We chose the stall over guessing.
