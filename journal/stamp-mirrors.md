# Mirrors of a sole anchor's stamps

## The problem

An operator backs up two keys, and a lost store is copied back. A network's only anchor had nobody to copy its [stamps](stamps.md) from ([LO13](bugs/LO13.md)). With two anchors or more the threshold is at least two, so every stamp has a second copy.

## Options

Only the last was built, so none has figures.

| Design | Outcome |
|---|---|
| A second file beside `anchor.key` | It dies with the disk, and a backup of it is always old. |
| Members read the log as anchors read each other's | The anchor would take a member's word, so one member could fill its log. The order would be lost too, and with it a draft's head. |
| Members copy the Merkle pages of each new head | Up to 11 kB for each level, stamp and member (calculated), and the partial pages become garbage. |
| Stamps as mail in the section | Mail expires, and counts against a mailbox. |
| **Members keep segments that the anchor has signed** | Chosen. |

- **A segment leads from one head to the next,** so a mirror's head confirms the whole log before it. One exchange serves a new stamp, a new member and an old log.
- **The anchor takes back only what it has signed.** A mirror can withhold, and nothing else.
- **Of m mirrors, m/3+1 confirm a stamp, and m-m/3 end a restoration.** So a hostile third blocks neither. If it lies so that a restoration ends early, the honest holder's stamps are added when they come, in another order, and the log is closed again if it was closed.
- **Mirrors report unasked,** since a wiped anchor may come back in another section. A former mirror stops once the present ones have caught up. Otherwise every node would in time be reporting, since nodes move each week.
- **The archive needs no signature.** Revisions and closed logs name its heads, so mirrors copy it with the anchors' code.

## What failed

At first only an anchor in office copied the archive. A sole anchor that was wiped just before its replacement so never got the older logs back, and its successors knew no mirrors. Random histories found that. It now copies throughout the overlap, and the successors also ask their own sections.

The anchor also first polled every member every 5 s, stamps or none. `TestAnIdleNodeSendsLessThanAFrameASecond` refused that. It now polls only once there are stamps, and only the mirrors that are behind or have not reported.

## Not done

Only its owner can turn a mirror's segments back into a log. So a sole anchor that is lost must be started again from its keys before its overlap ends, or its unsealed stamps are lost. Nothing deletes a former mirror's copy.
