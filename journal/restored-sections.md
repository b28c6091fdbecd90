# Sections that are restored

**Decision.** A section that has mostly restarted asks its neighbours whether it has gone back, and no timer ends that wait. If it has, it waits for all its members, and fetches its lost mail from the sources.

## The problem

If most of a section comes back from backups, its members see a power cut ([DK1](bugs/DK1.md)). They then went on without the few that held the latest mail, and forked their key if no neighbour answered in five minutes ([KN7](bugs/KN7.md)).

## The options

Those that were not built were weighed on paper.

| Question | Chosen | Against the others |
|---|---|---|
| Who keeps a member's counter? | One member of each neighbour, which gets it with the heartbeat that it had already | Over a third of a neighbour would make sure of an honest keeper, for nine times the connections. Each restored member has its own keepers, and it is enough that a third of them find out. |
| What does a keeper's proof do? | The member needs every fellow to catch up | A fellow's proof stops a member until the next key, and a quorum of those waits for an operator. A section that has lost nothing more to wait for would then stop, where it goes on today. |
| Does a restart wait for a neighbour before it serves? | Only if a member is missing | With all there, it has all that a restore within one key would leave. Any power cut beside a dead neighbour would stop the mail. |
| May an expired key be renewed unchecked? | Yes | We first had it wait too, and a dozen tests of revivals failed. That link counts only by the operators' word. |
| Where do sources keep the bodies? | In a log by time, for two renewal intervals and a 128th of `disk` | To leave them in the outbox saves a write, but every handover, trim and repair would have to know of them. |
| Do drains wait for the return? | While mail keeps coming, for up to ten minutes | Readers hold some new mail until a drain is complete. We first had drains wait for every source, and [one dead section held them up](bugs/HG97.md). |
| Who starts the return? | Each restored member asks one member of every other section | A source would have to ask again about every stream, which doubles the cost of those with one message. |

A source signs again only for a stream's last 256 messages. So the asker reads the log latest first, gets a certificate for each stream's end, and knows the rest by its hashes.
To keep uncertified mail on the disk would need a limit, which a longer file would pass. Certificates for earlier positions would need a quorum that still has each hash, and new members have none.

## What failed

- **A member first asked its neighbours as soon as it started.** One old disk beside six empty ones then learnt of the lost key before the six had copied it, and a stream was given up after the rescue. It now asks only once it has copied enough.
- **It first read the log oldest first,** into one buffer, which [one file could fill for good](bugs/LO68.md).
- **It first waited for its keepers for one round.** If the neighbour returned later, a quorum could answer just before the keeper. The wait now runs from the first answer.
- **A test of the call to a lone founder passed without any call.** Its network had a made-up history, so the node was no founder.

## What is left

Acknowledgements are not retained, so a reader with no state gets the returned mail again. The rest is in [KN7](bugs/KN7.md).

Three tests had changed with this decision. That a section which restarts beside dead neighbours makes keys is checked again, as an expected failure of [HG74](bugs/HG74.md). Dead nodes no longer answer in the turmoil fuzzer and the tests of hearsay, whose members now get the order that their status asks for.
`TestAFewMembersThatAllRestart…` has no neighbour, and lost no check: its network's first key had a new birth, so an ordinary renewal fell within the test.
