# Rolling upgrades

**Decision.** A node talks only to its own wire format, so a release that changes it is installed on all nodes together. A store is migrated as it is opened.

The rule below stood until the first change after a release, which did not keep it: [UG1](bugs/UG1.md). Signed claims, the records of the Merkle tree and clients' questions all changed,
and a release that read both and sent the old would have needed two of each. So the rule only let nodes accept each other that could not work together, and it is gone.
The price is the problem below. A network of volunteers will need some answer to it again, once formats have settled.

## The first decision

Nothing is negotiated. A release sends only what the release before it can read, and talks only to the wire formats next to its own. So a message changes over two releases:
the first reads a new kind, and the second sends it. The network file's `least_wire` says when the second may be run. A store is migrated as it is opened, in the same write that changes its version.

## The problem

A node refused any peer of another wire format. With half of the nodes upgraded, 95% of sections would have had a quorum on neither side (calculated), and a section without one goes on losing members that it cannot replace.

## The options

| | For | Against |
|---|---|---|
| Agree on a version for each connection, and translate frames | A change takes one release. | A relayed packet's body is read by a node that its sender has never met, so that needs another rule anyway. Every message's code would carry its history. |
| Switch the whole network when a revision says so, as Kafka and CockroachDB do | One release, and it covers relayed packets. | Volunteers cannot be made to upgrade by a date, and those who had not would all fall silent at once. |
| Fields with tags, which old nodes skip | It is familiar. | Every value has one spelling here, and an ignored field can be a broken rule. |
| **Readers first, writers a release later** | It takes three comparisons and no state, and covers relayed packets. | A change takes two releases, and nobody may skip one while the network has members that are two behind. |

## What was run

`TestTheNetworkIsUpgradedUnderLoad` builds two later releases from the present source. They give every message a new number, so that the last can say nothing that the first could read, and they rename the record that holds a node's seat.
It kills and replaces 14 nodes one at a time, twice over, under load. All 906 messages were read once and in order, the slowest receipt took 0.22 s, no node lost its place, and none of the first two releases rejected anything.
`TestAMigrationHappensOnceWhereverThePowerFails` cuts the power before each write of a migration.

## What is left

- **The rule is kept by people.** No test yet pins one release's frames for the next to read, since no network has been founded and formats still change freely. The first release needs one.
- **No real migration exists** for the same reason. One is held in memory until it is done, which suits records but not message bodies, and it cannot change the format of the log.
- `least_wire` is enforced by the newcomer itself. A hostile one could claim any version anyway.
- Nothing counts the old members that are left, but for asking each node.
- Signed formats are not covered. Clients read those too, and a new kind of link needs them to upgrade first.
