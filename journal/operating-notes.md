# Rare cases for operators

[The operators' manual](../docs/operating.md), [the gateway's](../docs/gateway.md) and [the limits](../docs/limits.md) had grown by an exception for each fix, until the common tasks were hard to find.
They now hold what a reader must know or do. These notes keep the rest: what a node does by itself in rare cases, and why some limits cannot be lifted. [The older words](words.md) are explained apart.

## Joining and moving

A ticket lasts a week, and belongs to `node.key`. A node that is evicted, or has lost `store/`, comes back with it at once, and one that has left after 15 minutes.
The node gets the next by itself. Soon after the old one expires a newcomer takes its place, and it joins another section.

A new member copies its section's history in the background, which takes about 100 s for each year. A node that leaves waits until a quorum of those who stay have that history.

If the clock jumps ahead, the node stops signing, and starts again within seconds of its being put right. A member that
cannot sign for ten minutes, or whose clock is wrong by over five for as long, is due for eviction, and then has to join again. So is a reserve that is still catching up after it has kept others from their seats for ten minutes.

The data directory, `~/.local/share/lanternet/node` unless `--dir` names another, holds `node.key`, `network.json`
and `store/`, [`reserve/`](#resources), the node's `address`, its key's `generation` if it was a member while the network was smaller than a section, and an anchor's also `anchor.key`. The node refuses a key that other users can read, but mends the mode 660 that Kubernetes gives it. **Never run two copies of a directory**:
they count as a liar, and a section can bear only a third of those. Only the keys are worth a backup. A node that comes back with an old `store/`, or with none,
[catches up before it signs](../docs/operating.md#after-a-restart), but an empty one is the safer, since the node then knows. To move a node to another machine, stop it and move the whole directory.

A node that was given no endpoint looks at its address every 30 s, and needs no restart. `lanternet doctor` shows where others look for it.
Its ticket stays good, but the next needs four hours at one address, so a node whose address changes more often than that gets none.

Without `--endpoint`, a node gives the machine's own address. If that is private and the network is public, it asks the home router by UPnP to forward its two ports, from others if those are taken, and gives the router's address.
The ports close 20 minutes after the node has stopped, unless the router has no leases. `--router off` forbids this, and `--router URL` names the router's description where the search finds nothing, as in a container.

**A private address on a public network is an error**, and the node does not start. A network is public if none of its anchors has a private address. If the router refuses, forward the ports by hand and give `--endpoint`, best as a name that follows your address.

## Resources

Allow a node 16,384 open files, as the shipped unit does. It keeps 320 for its store, or half of a limit below 640. It hangs up on new clients once half of the rest are in use, and on new peers at three quarters.

A node holds 32 MiB in `reserve/`, as files that look empty, and 16 MiB inside its log, which nothing else can take. Its disk counts as full once less than an eighth is free, or 256 MiB if that is less, or 32 MiB if that is more. The node then says so in its log, and takes no new mail, whatever its cap.
It still starts, serves readers and takes acknowledgements, on its reserve if it must. Make room, and mail flows again within 30 s. The room of mail that has been read comes back by itself, at the latest soon after the next handover.

If those are used up too, the node [waits for room](bugs/DK5.md) and signs nothing. Do not delete anything in `store/` to make some. Only Linux sets a reserve aside, and not on every file system.

A stream's head lets its sender have a receipt when it returns late. Each counts for about 1 KiB in each of its two sections. A long stream's last hashes take up to 28 KiB more, but give way first.
Once over a third of the members are short of room, the section [closes its oldest finished streams](../docs/security.md#streams). Allow 8 GB of `disk` for each million that it should remember. It must have room for those of the last three days.

## Leaving and founding

**`lanternet leave` gives the seat up for good.** Run it on the node's machine, as its user or as root, with the node's `--dir`. It sends the process SIGUSR1, which a script may do too, so nothing on the network can ask for it.
The node hands over its seat and its unread mail, and exits with 0. In a section at its least size it first waits for a newcomer or a merge. Meanwhile `leave` shows what keeps it.
A node that has lost track of its seat, or has restarted within six hours of joining, first asks every section whether it is listed there, and waits for any that is down. A new key that has never knocked leaves at once.

**Founders** are the first section. Each but the one that ran `init` must run `network found` once, before its first start and within a key's lifetime. Without that it takes itself for one that has lost its disk, and waits to catch up with the others.
A founder's entry in the network file is its first ticket, so one that is evicted comes back at once.

A section admits at most 8 newcomers at a handover, and keeps 64 waiting.

## After a restart

If five or more are away, or a handover has begun, a restarted node also signs no mail until the section has a new key, and asks for one. It counts among the restarted until then, so wait for it to be ready before you restart another. If more fall silent meanwhile and it could not vote on that key, it does not ask the others to seal, and they go on serving readers.

`--without` holds only under the section's key of that generation, so one that is left in a service's command line does nothing later. Once over a third of a section have used the flag, those that were already waiting take their word, and hostile members may make up that number with you alone. If it was untrue, mail with receipts may be lost, and the key may fork.
If over two thirds have lost their disks, the nodes wait for those instead, since mail may have been lost with them. Name them in the same way to go on without it.

**A section that restarts whole makes no new key until it has asked a neighbour for its latest,** so that a rollback cannot fork that. It needs answers from over two thirds of any one neighbour's members, which answer as soon as they run.
A network of one section does not wait. If no neighbour answers, the log says so, and the section goes on after five minutes (a twelfth of `renewal`). It waits less, down to 10 s, if its own key or all its neighbours' are about to expire or have. Meanwhile it admits and evicts nobody, and members that need a new key sign no mail.
If a neighbour shows a later key, the members are `catching-up` until a disk with that key's state returns. If there is none, the section needs [a rescue](../docs/operating.md#rescuing-stopped-sections).

**A node that finds that its disk is old or empty signs no mail until its section has a new key**, since it has forgotten what it signed under this one. It asks for that key, which takes some seconds, and is `catching-up` meanwhile.
If the others are too few to make it, the node helps them, but only once it has heard from every one of them. So nine old disks and one dead member wait for `--without`, and name the dead member.

**A node that was once the only member, or one of under 20,** may have nobody to ask with a store from that time, so it goes by the file `generation`, and waits until its network finds it. If that has evicted it, name any member with `--seed`.
Name those that it waits for, itself included, with `--without` only if there is no such network. **Never restore its whole directory from that time**: if it was the only member, [it would start a network of its own](../docs/limits.md#rollbacks).

A handover can wait for a dead member too, if a captured section has told the others different things just before its key expired. The log says that it needs more reports, and `status` names whose. If that member is gone for good, restart the others with `--without` for it. That counts only while they do not hear from it.

**An anchor that has restarted issues no tickets until it has heard from the other anchors**, since it may have forgotten which slots are taken. `status` and the log name them, and `--without` works for them too. Its checkpoints do not wait. If all that are up have restarted, most of them are enough.

**A node that has lost `store/` goes back to its seat**, by the file `address`. If it has lost that too, its fellows' probes lead it back, as long as it has its key and its endpoint. So they do if its `store/` is from when it had another address.
If the section's key has expired meanwhile, the node may need [a rescue](../docs/operating.md#rescuing-stopped-sections) first, and goes back about 30 s after that.
Wait for `/readyz` before you wipe the next member of a section. That includes the copying of the section's history, about 100 s for each year of it, during which the node already signs.

## Checkpoints by hand

`lanternet checkpoint --node URL` signs the key, or the agreed renewal, that a node which you trust reports. It signs only what over a third of that node's section report too, and nothing if as many report a rival. With `--few`, members that are only behind the node count for it.
The URL must be HTTPS or on this machine, as the end of an SSH tunnel is. Signatures gather in `checkpoint.json`, as for a rescue. `lanternet up` runs this by itself for its local network.

Use it for a disputed section, or if nodes report a fork and cannot reach a section that is honest. Those have taken a false branch, and heal by themselves once that has expired, unless the anchors were misled too. Then name a node of that section and one that reports the fork.

## The gateway

Calls come one at a time, or with `--workers N` for up to N senders at once. Letters that have failed get at most half of the workers, or half of a single one's time.

Each sender's mail comes in order, and nothing is skipped. `number` counts within a `stream`, and a sender may open a new one at any time. A crash between your taking a letter and its
acknowledgement makes it come again, with the same `id`. So does putting back or losing the gateway's state before the section has an acknowledgement, which may be so after a 202, a webhook's answer or a lease's 204. A gateway that is one of several devices needs its state even after a 204, once the section's members have been replaced. Save the ID in the same transaction as the letter's effect, and skip those that you have.

An identity that has been used takes two file descriptors and up to 400 kB, and each open call takes another descriptor. Nodes [limit each host](../docs/api.md#10-limits), so a gateway's identities share those limits.

An identity whose line ends with a number has a log of its own, as with that `--key-log`. A new one takes a core about 1.5 s to make.
So end the line with `1` for an identity that has had a gateway of its own, or is to move between gateways. An identity's calls fail, with the cause, if its state belongs to another log.

New messages get their 202 without the network. Calls about other keys need the section's quorum, unless this run has seen the key delivered or deleted. So a copy may still give the receipt of a key that another has deleted.

Gateways with different `--key-log` numbers have separate keys. The default is the number in `--device`, or else 1. A gateway does not start with a lower number than its state has. After its state is lost, give it the same one again.

## Limits

- **A section whose last key has expired can choose between a sender's rivals.** A neighbour [sends on its accepted mail](../docs/peer-protocol.md#stranded-mail). If a restored sender has signed two messages for one number, a hostile quorum of that key or the one before can have the other one delivered. So it can if the neighbour and the destination only believe that the key is the last, having been cut off from the section for over five hours. Nobody outside can tell which of the two was accepted.

- **Once a section has closed streams, a letter may say too little of what was missed from its sender.** Gaps within a stream are still told. The total from all senders stays exact, unless the identity has never listed a device. A count for each sender would grow for ever.

- **An identity that has listed a device takes 3 KiB of its section for good.** With the default `disk`, a section bears about half a million beside the target's streams.

- **A section that has no room lists no device.** A first reader goes on after 10 s, so that it can empty the section. Two may then take each other's mail, and are told so.

- **A [rescue](../docs/operating.md#rescuing-stopped-sections) needs** enough anchors running, and in each section one member that has its disk and serves an API. A section needs a second order if its agreed successor lacks a quorum too, or if its absent members return just as its key expires. It has been run with four sections, and not with thousands.

- **If over half of a section are hostile or are restored from snapshots at once, mail with receipts can be lost,** and a drain can end without it. That takes snapshots since which no honest member that they hear has dealt with them. The mail comes back if a member that holds it does. Later mail of such a stream is [given up](../docs/peer-protocol.md#a-stream-that-its-destination-has-lost): after 90 s if its sender waits to be told or it keeps other mail out, and otherwise after a day.
  Each member then has the same disk and gets the same messages as after a power cut beside a dead member, which a section must survive. Only a witness outside the section could tell the two apart, and every receipt would have to wait for that witness. [These ideas were tried.](bugs/DK1.md)
