# What changed between the first version and aae01a19

This was the changelog at that release.

## Fixed

[journal/bugs](bugs/README.md) has each bug, with what its fix cost.

- **Old and empty disks** no longer lose mail or fork a key. A restarted member catches up before it signs or answers, and a wiped one goes back to its seat. A section that restarts whole [now needs about 21 of 25](../docs/operating.md#after-a-restart), or the operator's `--without`.
- An old `store/` from when the network was smaller than a section no longer starts a network of its own, and a restarted node that is told to leave first makes sure that no section lists it.
- A member that was away when its section sealed its key no longer keeps members with old disks from finishing the handover.
- A new anchor issues tickets as soon as a revision names it. A node gets a ticket also after it has lost its key, or after a revision that has shortened tickets.
- A member goes back to its seat also if its `store/` is from another address, or if it has only its key and the section's key has expired.
- After an outage that outlasts a key, a section with a minority of old disks can be revived, and its streams go on: it asks the far section for the receipts that it has forgotten, also those of mail that has been read.
- On slow uplinks a burst of large mail causes a third of the traffic that it did. It [can still make other mail late](bugs/CN1.md).
- **A full disk** [pushes back](operating-notes.md#resources), and no longer ends a node. Each node holds 48 MiB in reserve.
- **Accepted mail arrives** through forks, restarts and handovers. "Accepted" now comes with the receipt, or after a second round, which takes over a second.
- **One sender's mail is read in order** across restarts with kept, restored or no state. Each start of a client opens new streams, and those wait until its earlier mail to that recipient is delivered.
- Mail whose acknowledgement was flushed does not come again. `Flush` waits for a quorum. The Go client's `Ack` takes an earlier Client's letter without reading it again, and fails for another identity's.
- Members sign their refusals and their word that a mailbox is empty, so no forwarder or router can change an outcome. The TypeScript client locks its store, against other containers too. A discard, or the undoing of a rule, is on a quorum's disks before it succeeds.
- `send` says "saved" only of what is, `--lines` says how many it took and sends no half line if its input fails, and `--resume --receipt` writes a receipt that was left over. `recv` acknowledges only what its file or its reader has, and salvages only with `--salvage`.
- The gateway keeps what it answered with 202, exits if it cannot save, and lets a letter that the webhook refuses hold up only its own sender. Its `receipt.number` is the one that the receipt and the letter have.
- `verify` refuses a file that the recipient would never see, and exits with 9 once the receipt's anchors have retired. A receipt file starts at its own key, and no longer lets nodes decrypt its message.
- **A member that is restored from a snapshot cannot contradict a vote that only liars hold.** A restart takes a second longer while mail flows, and beside five dead members it takes a new key. It does not ask for the old one to be sealed unless it can help to make the new.
- A founder whose `store/` is restored from when it was alone waits for its network, and no longer serves or forks its old key.
- **A restart allows for liars too.** It waits if five or more of 25 are unheard and they and the restarted are over a third, and so does a founder's first start. A restarted anchor catches up before it issues tickets.
- **Evidence under an expired key** no longer erases or replaces mail at a handover, and mail that only an evicted member holds comes back however late. If its source has forgotten it, the node hands it back there. If the source can never certify it, the node keeps it for a salvage, and is free to join or leave.
- **A restored gateway sends no key again.** It writes its keys ahead to the network, so a message waits for one more receipt, and after a start some answers wait for a quorum.
- **A gateway's snapshot brings no deleted key back**, and tells no outcome of a use that was deleted. A key that got 429 is free for other content too. The log of keys has a new format, and each write to it is followed by a reading.
- **A gateway keeps room to delete keys**, even if it runs only in short spells, or beside a copy with the same device number, and finds that room again after a restart.
- **A gateway forgets no key.** When the network has no room for more, it refuses new ones with 429 until some are deleted. A post from before another copy deleted its key is `unknown`, and is not sent again. One from after that is sent, even where the key was still pending. A gateway keeps its device number, and a GET of a key that is not pending needs the section's quorum. A post that a deletion overtakes is not sent again, and a gateway that stops gives no 500. Discarded mail no longer keeps other mail from a webhook.
- A copy of a sender, or one whose memory was rolled back, learns what became of its messages. Each message carries a salt. A reader is told how much mail others have acknowledged without it.
- **Machines with no CPU to spare work off their backlog.** The longer a node is swamped, the longer it waits before it repeats anything or does another's work, and waiting clients no longer starve a third of a section.
- **A network whose sections are all far behind each other** catches up on full machines, though slowly, where it used to collapse. One member fetches each chain for its section, and only about a quorum walk it.
- A member that forges a receipt is passed over as a leader or hop, and a loaded node checks no more of its forgeries.
- A burst of new streams no longer slows the network to a crawl: one member polls its section for all its clients. A full section asks its waiting clients for rest.
- A link from an expired key needs two separate trails or a checkpoint. A client with no state has the anchors confirm its clock, and cannot start while they are down. Rival revisions are passed on.
- A flood of challenges no longer keeps new clients from starting: a node asks the anchors about all their clocks at once. The answer has a new field, `among`.
- A leader that serves badly loses its place, and neither junk nor one liar holds mail up for long at a handover.
- In a public network, nodes and Go clients dial no private address on another node's word.
- `DELETE /v1/mail/ID` covers only its letter's stream, since it could drop an unread letter after a restart. Two blocks or allowances at once no longer undo each other, and an identity that has blocked itself can still make rules.
- A drain that had stalled no longer ends early, and `missed` counts nothing twice, nor in TypeScript what was acknowledged during a later reading. Mail that waits for another device no longer hides missed mail, in up to 256 streams. `recv` stops if its device seems to have a new number, and says what to do.
- `/readyz` waits until a node has copied its section's history, and a reserve its mail, so that a rolling wipe loses neither. `--api off` is gone. An anchor that moves lists its new API, a node gets its ticket back after a revision, and one over its bandwidth still gives receipts.
- `lanternet chain` prints a long chain whole. `doctor` fails an anchor that lacks its key. A damaged file of a client's or a gateway's is refused.
- The gateway's `DELETE /v1/mail/ID` answers 204 only once a quorum has the acknowledgement, and 202 if `wait` is over first. A device that replaces another with an overlap no longer inherits its acknowledgements.
- `up` waits for the nodes of a run that was killed.
- A node refuses a `mailbox` of under 512 KiB, in which a gateway could not keep its keys.
- Several frames by which a stranger or one member could crash a node or stop a section are refused, and a node outlives a panic in the protocol.

## Added

- [Tickets](../docs/security.md#tickets) replace proof of work: a place takes an IPv4 address and four hours, and lasts a week. `status` says what a newcomer is waiting for. `network init` and `revise` have `--slots`, `--dial-back` and `--ticket-lifetime`, and `--difficulty` is gone. The stage `working` is now `applying`.
- [Several devices](../docs/api.md#several-devices) on one identity each get all the mail: `--device 1/2`, and the clients' setting of that name.
- `lanternet mailbox`, both clients and the gateway [list a mailbox, discard mail unread, and block or allow a sender](../docs/api.md#the-mailbox).
- Each sender has [a share](../docs/api.md#room) of a mailbox and of a section's disk, so a flood no longer shuts out those who already write, and a node keeps to its `disk`.
- `lanternet trace` says where a waiting message is, and why, by the new call [`Explain`](../docs/api.md#where-a-message-is). Without a recipient it traces the messages that have no receipt yet. `lanternet status` names the leader.
- [docs/peer-protocol.md](../docs/peer-protocol.md) specifies what nodes say to each other. There is [a glossary](../docs/glossary.md), and [a network on four hosts](../docs/operating.md#four-hosts-step-by-step), step by step.
- [Rolling upgrades](../docs/operating.md#stopping-upgrading-and-leaving): neighbouring wire formats work together, a store is migrated at the first start, and a program that is too old or too new says so.
- Offline keys [revise the network file](../docs/operating.md#revising-the-network-file), with `lanternet network keygen`, `revise`, `sign` and `publish`: they renew it each year, and can replace the anchors and each other.
- A letter says how many before it were `missed` because another device acknowledged them, and `recv` warns of that.
- A node [keeps its seat when its address changes](../docs/operating.md#addresses-routers-and-moving), and opens its ports on a home router by UPnP (`--router`). A private address on a public network is an error.
- A node remembers `--endpoint` and `--api-url`.
- Any node [forwards a client's calls](../docs/api.md#through-another-node), so one HTTPS address serves a hosted page or a client behind a firewall: `--via`, and the clients' setting of that name.
- Mail in a section without a quorum can be [salvaged](../docs/security.md#mail-without-a-quorum) from any node that holds it, even after a seal or with an expired key. It is marked, and is asked for with `--salvage` or the clients' setting of that name, and every letter has a `proof`.
- `lanternet gateway` [sends and reads over plain HTTP](../docs/gateway.md), for programs in any language.
- `lanternet verify --payload FILE --to IDENTITY` checks what a receipt is for. The TypeScript client reads and writes the same files.
- `status`, `doctor`, `/readyz`, the log, the metrics, an alert and a sender's error say how many members are up, and how many are needed.
- `lanternet doctor --node URL` checks a node from another machine.
- `make release` makes archives with checksums, and `lanternet version` names the build.
- An example of [central monitoring](../docs/operating.md#watching).
- `lanternet-lab sim FILE` [runs a workload in the simulator](../docs/lab.md#in-the-simulator), at prices that `lanternet-lab fit` measures. `bench --node-cpus` pins the nodes.
- The simulator runs hosts in parallel and shares their disks, so [200,000 nodes fit](scale-runs.md#large-simulations). `sim --overload` checks that a network drains after an overload.
- The map shows overload and waiting mail, and has a list for choosing a node.

## Changed

- A handover pauses mail for 4.5 round trips, where it took 6.5. Junk from hostile members now [puts it off](../docs/peer-protocol.md#copying-before-the-seal), and no longer stops mail for minutes.
- The [message path](../docs/peer-protocol.md#3-a-message) is new. A full section no longer refuses mail: `Send` answers [`waiting`](../docs/api.md#waiting), and both clients then hold back their other messages, oldest first.
- The `linger` setting is gone, and so are `lingers` and `reach_ms` from `Ping`. Take it out of `lanternet.toml`. A hop's `took` is now for how long the message was that node's business.
- Package `client` exposes no internal type, and imports nothing of the server. `client.Node` and `client.Status` are gone: use `lanternet status --json`, or the API.
- The network file and receipt files have version 2, and a checkpoint names its revision. An anchor signs with `anchor.key`, which `network contact --anchor` makes. Delete a local network that an older build made.
- The Go client makes all its calls to a node on [one multiplexed connection](../docs/api.md#one-connection-for-all-calls), in under half the packets. `Config.Transport` is a `*client.Transport`, and a proxy before a node must pass HTTP upgrades on.
- A section [agrees on its state](security-analysis.md#handovers-and-merges) at each handover, so one member can no longer stop it there, and a section that dies in a merge no longer stops its sibling.
- A drain [is complete only on the word of a quorum](../docs/api.md#5-reading), and so can no longer miss mail that has a receipt. Otherwise it ends as incomplete after 30 s, and `recv --drain` exits with 6. `caughtUp` comes with `serving`.
- A node that is told to leave waits until its section lets it go, and no longer exits after two minutes. Rosters never fall under 20.
- A section [agrees on the keys that it trusts](security-analysis.md#the-table-of-keys), and renews them in the background. Its newcomers and stale members walk no distant chain.
- First contact costs the same at any age. New clients and nodes start at the anchors' checkpoint, and clients take distant keys from their own section's table.
  [Both are trusted for more](../docs/security.md#what-the-anchors-are-trusted-for) than before. `Prove` has a `start` field, and a Proof has bases.
- A node whose section has no quorum is not ready: `/readyz` answers 503, and `status` and `doctor` exit with 7.
- `lanternet verify` exits with 9 for a receipt whose key has expired.
- `lanternet checkpoint` signs only what a named node reports, shows each key and asks first (or takes `--yes`), and refuses plain HTTP to another machine.
- A rival branch is refused and reported, in `status`, the log and `lanternet_rivals_total`, and no longer stops a section's mail. The TypeScript client has no `ForkError`, and cannot read its older state.
- `doctor` dials the addresses that the section lists, and not those that the node believes in. It passes a newcomer that the anchors can reach, even if its router cannot be dialled from inside.
- The TypeScript client reads about twice as fast, since its acknowledgements share calls in the background. In Node 20 a program no longer lingers for five minutes after `close`.
- `verify` says so if a receipt is from another network, where with `--payload` it blamed the content.
- `network init` gives every anchor an API, so a new client starts from any of them.
- Receipt files have a new field, so older ones cannot be read.
- `recv --drain` no longer makes an identity out of a mistyped name.
- Beside a local network, `status` and `doctor` without flags look at its first node.
- The map and `lanternet chain` say which part of a local network's chain is invented.

## The first version

Commit `bfa52d6`: nodes, sections that split and merge, receipts, the Go and TypeScript clients, the map, the simulator and the lab.
