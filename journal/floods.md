# Floods push back, and pass

**Every box is charged to an account, and each kind has its own part of the disk. When room is short, the sender's section asks before it accepts, and only those who already have an account get a share.** This holds.

## The problem

A review did four things to the first version, the first on real processes and the rest in the simulator.

- One stranger closed a mailbox in 20 s with 270 MB, to a friend as well. The only cure was to download it all.
- Unread mail counted against the same limit as outboxes. Three hours after a flood, nobody in that section could send.
- Inboxes never refused, so the flood could go on until the disks were full.
- Evidence of a fork was two whole messages, 128 KiB, and counted against nothing. Nor did streams' heads.

Two things make this hard. Accepted mail must be delivered, so only the sender's section can refuse, and it does not know the recipient's. And identities are free, so a limit for each sender limits nothing.

## How the source finds out

All but the last were rejected by argument.

| Option | Why not |
|---|---|
| A flag in the receipt, for the mailbox, as before | It shuts out the friend too. |
| A flag for each sender | Each fresh identity gets a window of 2 MiB through before its first receipt. 1,500 of them fill 3 GiB. |
| Strangers trickle through | 64 KiB a minute from each of 8,000 sections is 8 MB a second, and the friend queues with the strangers. |
| The inbox holds back its receipt | That breaks P4 in every flood. It is kept as the last resort, for inboxes that are quite full ([RW3](bugs/RW3.md)). |
| A quorum signs a permit | Anyone could then set off rounds in a section that is already flooded. |
| **The source asks one member** | |

One member's word is enough. A false "no" costs a retry, since the next inquiry goes to another. A false "yes" gains a hostile member nothing that it cannot do by proposing mail itself, and the last resort bounds both.
For the same reason voters no longer check the flags in a claim. That check was a danger too: had it covered the disk, members with different allowances would have refused each other's rounds.
While nothing is short, nobody asks, and a message's path is as it was.

## Who has a share

A sender has one if the mailbox still has one of its streams, or if the recipient has allowed it. The answer is a number of bytes, and the source takes only as much of a run as fits.
Our first design answered yes or no. But then 512 identities that had each written once could send a window each, and use up the gigabyte that was kept for everyone.

We had planned to give little room to addresses that have never shown a key. Keys under a chosen prefix take 8,000 tries, so that would stop nobody, and it would hurt a recipient that has yet to read for the first time.

## Rules are mail

A block has to be durable, to be handed over, and to be made from any device. A new kind of record would have needed its own join, proof and round. So a rule is a message that the recipient sends to itself, and
acknowledging it takes it back. Discarding is an acknowledgement too, of a head that `List` names. Neither adds anything to the state or the handover.

## Forks, and mail for a dead section

Two signed headers prove a fork as well as two messages do, in about 260 bytes. The bodies of a forked outbox are dropped as soon as no certificate can carry them, however the fork came to light.

The circuit breaker keeps new mail for a dead section outside. But each new leader takes some before its own breaker opens, and that could use up the entrance's allowance. So a little of it stays open for each other destination,
and retries take the destinations in turn.

## Measured

In `internal/protocol/core/flood_test.go`, with two sections of 4, disks of 16 MiB and messages of 16 KiB. Each rule has a planted bug in `make mutants ONLY=floods`.

| Attack | A node of the flooded section holds | A sender that wrote before |
|---|---|---|
| 1,000 fresh identities write once; 356 get in | 5.8 MiB | gets every message through, also after all nodes have restarted |
| 16 that had accounts then each hand over 2 MiB | 6.6 MiB | gets a long run through in parts, as the recipient reads |
| A member of the source proposes 32 MiB past the entrance | 10 MiB | is refused until there is room; what was accepted waits, and is then delivered |

One test proved less than we thought, until its planted bug showed it: the 16 had unread mail, and so no room at all, and the size of an answer never mattered.
`flooded mailbox` in `TestLive` fills a mailbox, blocks and discards on real processes.

"One hostile member can close a congested section's entrance" was true of the first message path, where one stuffer kept clients out for 63 s on links that jitter by 300 ms. It no longer is:
under each of four kinds of stuffer the longest wait to be accepted is 1.4 to 2.8 s. On hosts that are 80% busy the slowest receipt takes 2.0 to 3.6 s. (Both are simulated, under one seed.)

## Attacked by someone who wrote none of it

| Attack | Result | Now |
|---|---|---|
| A member lists a head that does not exist, at a high number, and a discard signs it. Later it skips that sender's new mail, with the acknowledgement as its excuse. | **One member lost unread mail.** Readers compared only the numbers, so one read message 3 without 2, and its next acknowledgement would have dropped both. | The excuse must be of exactly the position that the run starts after, as an honest member's always is. |
| It lists the identity's mark, at a time of its choice. | The discard signed that, so the member could have the identity's streams forgotten early. | No stream is forgotten, and such marks are gone ([RW1](bugs/RW1.md)). |
| A captured source certifies runs, and shows all of each but the first message. | The rest was stored in no box, and so was charged to nobody and never deleted: 20 MiB on a disk of 16. | Nothing of a run is stored until it reaches the inbox's head. |
| A flood that is kept for an hour goes on until one message is turned away. | It never expired. | [Nothing expires](retention.md). |

The first two are in `client/mailbox_test.go`, and the others in `internal/protocol/core/room_test.go`.

## Left

[security.md](../docs/security.md#filling-a-disk) lists it. Above all, nothing here tells a stranger with many identities from many strangers, so the spare room can be kept full.
