# The security analysis

[docs/security.md](../docs/security.md) has the promises, the assumptions, and what users and operators must know of them. This is the analysis behind that page, attack by attack.
Assumptions have the numbers that they have there. [The older words](words.md) are explained apart.

## The assumptions in detail

- **Old disks.** A member that comes back with an old or empty disk [catches up, and signs nothing that it may have forgotten](../docs/peer-protocol.md#old-and-empty-disks).
  Nothing that has been certified is lost while those and the hostile members are together a minority. That holds also for [a vote that only liars have seen](../docs/peer-protocol.md#votes-that-only-liars-hold).
- **Handovers** need the first assumption until every section key that was born before a key's expiry, plus the skew, has closed. That is about an hour more, and at most a further `lifetime` unless a section is revived. [The table of keys](#the-table-of-keys) says why.
- **Clocks.**
   A node sees time elapse by the machine's monotonic clock, so no step of the wall clock counts as that, however small.
   A node's time never goes back past what it has seen elapse, or past its section key's birth less `skew`, though a crash may lose the last `skew` of that. It does go back
   over a jump or a downtime that neither confirms, if the machine's clock is put back by more than `skew`.
   A client's time goes back only when the anchors sign a challenge that it has just made, to say that the machine's clock is right, and never past an accepted key's birth less `skew`.
   A client with no state takes no key until the anchors have signed such a challenge, so a clock that is set back only keeps it from starting. One that has state can be [set back to its last run](../docs/limits.md#lost-mail-and-wrong-answers).
   So nothing that was signed earlier revives a key that it has seen expire, whoever controls its clock. While the anchors are down, a client whose clock was ahead goes on refusing the keys that had expired by that time.
   The anchors are those of a revision that is in force by the machine's clock, so [retired ones](#the-offline-keys) can confirm a clock that has been set back into their time.
- **Checkpoints by hand.** After an outage longer than `lifetime`, no signature can show that the renewal which a node reports is the real one. So an operator who signs with `lanternet checkpoint` answers for the nodes that they name.
- **Partitions.** To need a checkpoint after a long one is the price of P2. Outages only seconds apart count as one.

### How likely is the first?

These figures are calculated, for sections of 25.

| An attacker placed at random holds | Of 8,000 sections, at any one time: over a third hostile | a hostile quorum |
|---|---|---|
| 5% of all nodes | 0.015 | 5 × 10⁻¹³ |
| 10% | 3.7 | 4 × 10⁻⁸ |
| 20% | 370 | 0.002 |

Churn draws the sections again and again, so over time even a 5% attacker gets past a third
somewhere. **The promises are not for a network in which a third of all nodes are hostile**, only for
sections in which at most a third are. [Tickets](#tickets) make placement random, and make each node cost a share of an IPv4 address.

If 2% of nodes leave each hour and *every* leaver turns hostile, a key that began with 8 hostile
members has a hostile quorum after 6 hours with odds of 3 in 100,000, after 24 hours of 16%, and
after 57 hours of 94%. Hence the lifetime of 6 hours. A network that churns faster needs a shorter one.

## Tickets

A node needs a ticket from the anchors, which also decides its address. The limits below are the defaults, and [a revision can change them](../docs/operating.md#the-price-of-a-place).
**On an open network there are no tickets, and a node chooses its own address,** so anyone who can reach it can capture any section. `lanternet up` and the lab make such networks.

- **An IPv4 address has four slots.** For each ticket it must answer the anchors' calls for four hours, and the slot is then taken for a week. IPv6 addresses cost next to nothing, so they have no slots.
- **Nobody chooses a place.** Three of four anchors sign a claim to a slot. Only then do they give the outputs of four verifiable random functions (RFC 9381), whose hash is the place.
  Each anchor holds three of the four keys. So one alone can neither foresee a place nor withhold it, and no amount of CPU gives a second draw.
- **A seat ends with its ticket.** Each newcomer displaces one node whose ticket had expired when its own was issued, unless that would leave under `min_seats`. A founder's ticket is its entry in the network file, and gives it the place that it was founded with.
  A node gets its next ticket in time, and joins again wherever that says. While no tickets are issued nobody more is displaced, so an outage of the anchors empties no roster.
- **An evicted node returns to its place with the same ticket,** at once, and at the back of the reserves. So to flood honest members out of a section does not keep them out.
- **Every member checks every ticket,** a newcomer's and that of each node which a merge brings. So neither a hostile third nor a captured sibling can list invented nodes. A captured section can still list them in itself.

| Whoever has | Can |
|---|---|
| One anchor of four | Nothing, but use up the slack. An anchor whose clock has jumped ahead has forgotten which slots are taken, and counts as that one until its clock is put right. One that has lost its disk copies them from all the others first. So by silence a hostile one can keep another that restarts from issuing tickets, until its operator names it. |
| Two of four, or their absence | Stop all new tickets. Two that are hostile also hold all the keys. They can then put the tickets that they pay for in any section, and get more than one for a slot. That is true of two among any greater number too. |
| Three of four | Issue tickets without limit, and so capture any section. |
| The machine that ran `network init`, or drafted a revision that changed the anchors or the limits | Keep the keys that it dealt, and then put the tickets that it pays for in any section. Nobody can tell. A new deal ends that within a week. |
| The only anchor | All of the above. |

With three anchors or five, a bare majority lets one hostile anchor get two tickets for a slot. Use four, or raise `threshold`. When anchors are all replaced at once, the new ones do not know which slots are taken, so an address can hold twice as many for a week.
Anchors learn the IP address of every node, and anyone can have them dial any address and port, within [its share of their time](#what-a-stranger-can-make-a-node-hold-or-do).

### What addresses buy

These figures are [from models](tickets.md#the-price), with 2% of nodes leaving each hour.

| The attacker has | Among | It gets a third of |
|---|---|---|
| 16 addresses, one anchor, and 60 evictions of honest members an hour | 100 sections | nothing that it chose, in 20 runs of a year |
| 2,000 addresses | 8,000 sections | some section about three times a year |
| 18,000 addresses for a week | 8,000 sections | its chosen section, in about half of all tries |
| Addresses rented for four hours each, for about $2,000 in all | 8,000 sections | its chosen section |

The cost is in proportion to the size of the network. **A young network has next to no protection:** 16 addresses carry 64 nodes, which are a third of any network with under 130 honest ones.
A third stops its section, and a few times the price buys a quorum. A botnet, or a provider with addresses to spare, pays nothing. We know no cure for that which lets strangers join within hours.

### If a large provider is lost

Its nodes are spread over all sections at random, so the [table above](#how-likely-is-the-first) applies. If it had 10% of all nodes, about four sections in 8,000 lose over a third, and if 20%, about 370.
Those stop until enough of their members return, and stay readable. The others evict the lost, and many merge. A node that comes back with its directory, at any address, needs no new ticket, but a replacement waits four hours.

If the provider also had two of the four anchors, nobody new can join until they return or [are replaced](../docs/operating.md#revising-the-network-file). At 2% an hour the network then loses 38% of its nodes in a day. So put each anchor with another provider.

## The table of keys

A section agrees on the keys that it trusts, one for each address, as part of the state that each of its links names. Its members and newcomers take keys
from that table without walking their chains, so **they trust their own section's quorum for every key**. Anchors do not. A key taken so expires by its own birth.

- A key enters the table only by a certificate of a quorum under the section's present key. Each signer has accepted the key, holds every link to it from
  the *table's* key, and refuses a branch that steps over an entry, unless [a checkpoint has replaced](#what-the-anchors-are-trusted-for) an expired rival. So fewer than a quorum plant nothing. Nothing is trusted on the word of a key that has expired.
- Members renew an entry two hours before it expires, without mail. While an entry is live, no vouch leads the section onto another branch.
- Mail is stored only under a key that is at most 8 links from the table. Other mail waits for a certificate.

All members must judge the evidence in a closing state alike, whenever they judge it, or one stored receipt could stop a handover. So there a key counts if it was
unexpired when the closing key was born, less the skew, and it is in the table or follows by at most 8 certified links from an entry of which the same is true.
This is why assumption 1 lasts longer for handovers. Whoever holds the quorum of a key that expired within that time, and one seat in another section, can have that
section take false mail from it at its next handover. That mail must have its sender's signature, and is not served until its source has confirmed it.
Mail as it arrives, and syncs in the background, refuse every expired key, and every branch from one that no trail has confirmed.

**Such a key erases no accepted mail, and replaces none that has a receipt**, however late the handover is. In each box the closing state must satisfy the reports of all but a third of the members: it keeps all their mail,
or drops only what over a third of the members have seen live evidence against. Mail that it keeps so may be delivered again. A member that is catching up takes what it may have signed for even on expired evidence, but as *hearsay*:
it does not sign for that, and is no witness to it. The one exception is a position that the recipient has itself acknowledged, for which a member signs on the recipient's word. So a recipient that lies, with a forger's help,
can have a stream to itself released without having had its mail ([RV2](bugs/RV2.md)).

**Nor does it plant any.** What rests on an expired key, and has no more than a third of the members as witnesses, is marked in the root. Such mail is hearsay to all, and each drain ends as complete but for that stream, until its source
certifies it under a live key or a quorum of the source's members hold a rival. An outbox that may hold such a receipt, or may have forgotten one, is [in doubt](../docs/peer-protocol.md#an-outbox-in-doubt), and calls nothing accepted until the inbox has answered.
If false mail has no rival at its source, that is for good, unless the recipient discards it.

## What an old quorum can try

Each row is a scenario in `testdata/vectors/attacks.json`, run against a client's verifier and a node's.

| With all the secrets of an expired key | What happens |
|---|---|
| Sign a branch with fresh dates, or a successor where there is no real one | It stays a candidate, since no live key vouches for its end. If the real link arrives, the two are evidence, and the real one is accepted. |
| Sign a message or a receipt directly | Invalid: the key does not count. |
| Split into the real child and a fake sibling | A key holds the digest of the whole statement that made it, so the "real" child comes out different, and its trail does not fit. |
| Fake a merge | The same: the merged key holds both statements' digests. |
| Claim a foreign prefix | Links state no prefix. It is derived from the parent's. |
| Vouch for a fake | Every signer in a trail must be live, and the trail must start at the verifier's own section, or for a node at a neighbour. |
| Fork a key that expired a moment ago | The same as for any expired key: its links are no longer taken on their certificates. |

## What the anchors are trusted for

**A new client or a new node trusts the anchors alone** for its first key, and through that key for all the others. It is given a checkpoint and the key that this names, and no
chain. So does any client whose own key has expired, though honest nodes send it the links unless they fill more than a page. If `threshold` anchors sign for a false key, they can put all of these
in a network of their own making, and need no old quorum. In return, first contact costs the same at any age.

- A client with a live key of its own section never takes a start. Nor does a node that its own newest key lists, however old that is: it walks from that key to the checkpoint.
- Any node, an anchor included, takes a start for any section if its key there has expired and the checkpoint names a rival of it. It reports the replacement,
  and its section's table follows once a quorum has done the same. Hostile anchors can make up such a rival, but not unreported, and never of a live key.
- The Go client's `Config.Walk` refuses all bases, as `lanternet chain` does.
- A receipt file starts at the key that signed it, so most of the anchors together can forge one. The chain before that key would add nothing, since an attacker is assumed to hold every expired key.
- While the anchors are down, a node serves the last checkpoint that it has, with the links since, for as long as that key is live. That serves new nodes, and clients that return. A client with no state waits, since the anchors must confirm its clock.

**An anchor signs only for keys that it has checked itself.** It takes nothing from its section's table, and no key without its chain but the rival of an expired one, or one in a [rescue order](#rescues). It polls each section whose key is
overdue for renewal, and so takes every link while its parent is live, [with a trail if it can](bugs/HO20.md). So no expired key can mislead it unless it has been cut off from a section for longer
than `lifetime` less `renewal`. After that it needs [two trails](#two-trails), like any node. An anchor that is misled then is healed once the false key has expired: by the other anchors' checkpoint, or if they are too few by [an operator's](../docs/operating.md#choosing-a-branch) (`TestAMisledAnchorIsHealedByACheckpoint`).
But it follows the false key for as long as its holders renew that, with no further vouch. Its operator must then give it a fresh archive.

**A section keeps its own ancestry for good**, since stale sections need it. A link seats reserves only while a quorum of the new roster holds it, counting the leavers.
A leaver that holds it stays until a quorum of the members say that they do. So a section that grows fast waits for the copying, which takes 100 s for each year.

## Rescues

Without a [rescue order](../docs/operating.md#rescuing-stopped-sections) none of this applies. An order takes `threshold` anchors' keys, and counts for twice `lifetime`. It is the operators' word that each named key is its section's newest, and that the named members have stopped.

| | |
|---|---|
| One successor | Verifiers still need a checkpoint. An anchor signs for one successor of an expired key until the order ends. If the members had made their link before the drafting, or the section is founded again, the order names that successor, and the anchors sign for no other. Otherwise they sign only if the key had expired at the drafting. A quorum of its secrets can then win the race, or split the anchors until the order ends. |
| A forged link | A link from an expired key, or a refounding, is `disputed` unless all of that key's members that answer bear it out, or at least half of those and over a third of the roster. Whoever has lost members' secrets can answer for them, and with a quorum of secrets can have a false successor named. |
| No live key is replaced | Anchors and verifiers pass over a refounding until its key has expired. One that was ordered before then also needs a quorum of the survivors to say that the key has got no successor since. |
| A rival that turns up | It is refused and reported like any other. Whoever accepted it first keeps it until it expires. |
| If the absent were only cut off | With hostile members they may have made a quorum. Then the key has forked, and mail with their receipts is missing. |
| Fewer members | The hostile may be over a third of the survivors. The command shows how many can take the section over, and how many can fork its key. |
| Mail | All that a survivor holds is kept. What only lost members hold is missing until one returns, and for four times `lifetime` its stream waits at the gap, and drains are incomplete. Afterwards such a stream is [given up](../docs/api.md#rollbacks), and drains promise only the mail with later receipts. |

Retired anchors' keys can certify the refounding of an expired key, as its old quorum can certify any link. That makes evidence of a fork, and no key that counts.

## The offline keys

The network file has numbered revisions, as [TUF's root](https://theupdateframework.github.io/specification/latest/#update-root) has. Each names the anchors and the offline keys, is signed by
enough of the old offline keys and of the new, and is taken only in sequence. None can change the network's identity, a key's lifetime or the size of a section. Node keys, anchors' keys and offline keys must all differ.
But an anchor's key lies beside its node's, so whoever breaks into that machine has both.

| Whoever has | Can | Cannot |
|---|---|---|
| enough of the present offline keys | name any anchors, and so do [all that anchors can](#what-the-anchors-are-trusted-for); stop joins; lock the owners out for good | make a verifier with a live key accept another branch |
| enough offline keys that are retired | sign a rival, and so do the same to a verifier that has only an older file and meets them first | move one that holds the real successor, which reports the rival |
| enough keys of anchors that are retired | mislead a verifier that has not heard of the successor, until their revision expires, and any other until the successor's `retires` | do anything after that |
| a node | keep a revision from those who ask only it, until the last that they hold expires | alter, skip or take back one |

So **destroy retired offline keys**, and give newcomers a recent file. A node that is shown a rival passes it on with its heartbeats, so all nodes come to report it.

**A revision expires after a year**, which is what bounds the harm of withholding one. Without a successor, no node is admitted and no checkpoint counts. So no client can start or return after `lifetime`, no receipt file can be made, and
no section can be revived. Members and running clients go on, but the network shrinks with every node that leaves. If too many offline keys are lost, that is for good.
Verifiers do not limit `expires`: the command that signs does.

Retired anchors and an old quorum can sign any date. So a [stamp](../docs/protocol.md#stamps) counts only while its signers are enough of the anchors, unless their successors stamped it in time, or a revision sealed it no later than the one that replaced them.
`verify` knows of a retirement only if its network file, or the receipt file, has that revision.

## What a client's own section is trusted for

**A client trusts its own section's quorum for every key.** It takes other sections' keys from the table that its section agrees on, by a Merkle path under a key of that section
which it has verified and which counts, or by a certificate under such a key. It checks only the few links since. A captured section can therefore show its own clients a receipt from anywhere, or a
message certified anywhere, though it cannot sign as a sender. Before, that also took a quorum of some old key. P1 holds for a client from the table's key onward.

No other section's table counts, nor that of a key that has retired. A key taken from the table expires by its own birth, and only moves a head forward.

## Links from live keys

A verifier takes a link on its certificate alone only from a live key that it follows. Any other needs a trail or a checkpoint ([HO2](bugs/HO2.md)).

For a followed key nothing stands behind the first assumption. Whoever gathers a quorum of one that has been superseded, but has not expired, can mislead a verifier that has been away since, and meets the forger first.

## Two trails

A branch from a live key cannot be forged. One from an expired key can, and then a single captured section on the trail could pass it off.
So a verifier takes such a branch only on **two trails by separate ways**, on its own section's vouch or table, or on a checkpoint.
A captured section can split itself, so ways are separate only if they share no *region*: the widest prefix around a section that does not hold the verifier. A live key that the branch must pass through stands for one of the two.

Two such ways lead to every section that is no neighbour, in any tree. Take the first bit in which the two prefixes differ. An ordinary packet crosses it at its first hop, so all that way lies on the far side.
The second way stays on the near side, and ends at the target's neighbour across that bit. A node asks by both, and needs no anchor. It asks the anchors too if one way is blocked, and with neither its mail waits.
A client takes such a key from its section's table, and one that [walks](#what-the-anchors-are-trusted-for) needs a checkpoint.

A neighbour's half of a merge names the other side's pledge, and stands for the trail through that neighbour. So a node that has missed a merge needs one vouch for the other side, by the second way.

In a network of two sections there is no second witness, so a node whose own key has expired takes the other section's vouch for it.

## What a node passes on

A client blames the member that hands it a bad proof, so a node stores and serves only what it has checked itself.
Links come from its archive alone. Trails, vouches and checkpoints are kept only as `chain.Checked`, which nothing but the verifier can make,
and a trail is cut after its last good vouch. A node that is asked for links older than it holds reads them backwards from
the key that it trusts, checking each hash and certificate, and asks by more ways if a relay spoils them. It begins to prune once it has 32,768 such links.

Relays are the exception. They carry packets and answers for others, with their trails, and nobody takes those for the relay's word.
If one removes a checkpoint from an answer, the node asks the anchors itself.

## What P5 leaves out

A node is never answered with a link that it had when it asked. Mail brings a section only the links that its member says it lacks,
and a coordinator hands a member a link once. The simulator checks all three at every turn. A link can still [arrive twice](bugs/K43.md):

- **Crossing.** It came another way after the question left: with a second receipt, in a proposal, by a fetch, or in an answer that the node was passing on. Or two members sent it before either heard of the other's mail.
- **Retries.** A question that is asked again goes to several members, and each may answer.
- **Unheard of.** A leader passes the links that were new to it on to its members, and one of those had them by other means, such as an answer that it passed on.
- **Handovers.** The collector sends its section's link to every member, any member repeats it to one that is still voting, and each member sends half of a merge once to all of the other side.
- **Attackers** can send or replay anything.

## Handovers and merges

- **A closing state covers the signed reports of a quorum**, so it has all that was certified. Whatever is new in it has evidence, and every member that prevotes for it holds all of it on disk.
  A bad leader can alter nothing, and costs up to 3 s: eight in a row held a message for 24 s. The order of leaders changes from key to key.
- **A captured section can make a handover wait for every member**, with false receipts or rival certificates that it hands out just before its key expires. That is [EX2](bugs/EX2.md).
- **Only the section that asks for a merge is at risk in it.** It stops from when it yields until its sibling has absorbed it. If it dies, the sibling goes on serving,
  though one that has accepted cannot split until the other returns. A section whose sibling has split makes that whole subtree merge first.
- **The absorbing section keeps its roster.** The other's nodes become reserves. Its mail is taken as it is, so a captured section can yield false state under its own prefix. A node copies no more of that than takes it to twice its allowance of disk, and the merge then waits for more room.
- **A captured section can cut off the sibling that absorbs it.** It shows the sibling a yield, and others a different successor of the same key. Whoever has accepted that successor reports the fork, but never accepts the merged key,
  and so can no longer deliver to the sibling's addresses either. ([K47](bugs/K47.md)) The sibling keeps its roster and goes on serving.
  - **That lasts for as long as the asker goes on renewing its other branch**, since its neighbours follow a live key and no checkpoint deposes one. (`TestAForkedAskerThatGoesOnRenewingKeepsItsSiblingCutOff`)
  - **Once that branch has expired, a checkpoint heals them.** It takes an operator's only if the anchors took that branch too. (`TestThoseWhomAForkedAskerCutOffAreHealedOnceItsKeyHasExpired`)
  - A node that has only *heard* of the fork is not cut off. While the forked key is live, it accepts the one yield that the sibling's accepted absorption names, and keeps the evidence.
    That is the only case in which a known fork is followed, and it cannot arise within the assumptions, since a live key has signed twice.
  - If the fork is at a key *before* the one that yields, then hearing of it first is enough to cut a neighbour off: the absorption confirms the yield, but not the links behind it.
  - If over a third of the sibling hear of the fork first, it never absorbs the asker, and goes on serving as if that had died. (`TestThoseWhoHearOfTheAskersForkFirstStillReachItsSibling`)
- **A roster never falls under `min_seats`**, nor that of a network's only section under four. Leavers and the dead stay listed until others replace them.

## Joining, leaving and eviction

- **A newcomer signs its whole request**: its key, its endpoints, its address and its ticket. A leader can leave it out, but cannot alter it.
- **A newcomer is admitted** only while over a third of the members say that it is at their door, and a quorum finds its [ticket](#tickets) good.
  A notice of leaving names the address that it gives up. A node draws the end of that anew for each admission, so an old notice is worthless against it.
- **A ticket buys few handovers.** A node that leaves must wait 15 minutes to come back, unless over a third of the members have restarted or are new. One that has itself evicted need not, but takes `silence` over each turn.
  There is at most one handover in `silence`/3
  unless the section is under strength or can split. A node with a ticket can still cause a few needless renewals, and then one every two minutes, or every `batch`/2 if that is longer, by answering only some of the members.
- **A member is evicted on the word of a quorum**, each of whom has itself found it silent for `silence`, or has heard it say for 20 times as long that it cannot sign, or give a time that is wrong by more than `skew`.
  So is one whose signature the last handover lacked, and that then ignores each member's own request for one for as long. Handovers come at least hourly, so one that never signs goes within about 70 minutes, whatever it says.
  A hostile third can bring about none of this.
  A section that has members to spare [waits some minutes](../docs/peer-protocol.md#8-timers) before it hands over for the dead alone, so that sections which one fault has struck take turns. The dead count toward the third meanwhile.
- **A member that signs only those requests is evicted too**, once every handover for a whole `lifetime` has lacked its signature, under so many different leaders that they are over a third of the members.
  One of those was honest, and waited 400 ms for it. In a section of 25 that takes nine handovers or more, and so about half a day if nothing else happens there (`TestAThirdThatSignsOnlyRollCallsIsEvicted`).
  An honest member goes in this way only if it is that late for each of them. Any member can make it late once, so a handover counts only if the one before lacked it too, and the key is 20 s old. By then all have called it, and it waits for no snapshot and no `Level`.
  **A hostile member that takes part in handovers keeps its seat**, though it signs no mail, since a distant honest member's votes are never needed either. No rule can find one that works until the moment when it is needed. Both count toward the third.
- **Leavers do not leave a section to its dead.** A leader lets go only as many as leave two members beyond the new quorum who have reported for this handover. The rest wait for the eviction of those who have not, or for twice `silence`.
- **The leader of an absorption cannot choose among the sibling's nodes.** Each member passes it the requests that it has, and refuses a link that leaves one of those out, or changes the sibling's order.
- **A reserve cannot hold up those behind it.** If a handover has gone without its word that it is ready, and seats still wait, each member asks it for that word, and passes it on to the leader.
  A reserve that gives none to a quorum for `silence` is evicted, or for 20 times as long if it says that it is still catching up. One that gives it is seated, whatever it does next.

## Nodes that move

Only a node itself can say that it has moved, and every connection proves the node's key. A parcel's source signs its endpoint too. And a node [refuses a handshake](../docs/peer-protocol.md#2-transport) that was meant for an endpoint that is not its own, so no listing can put a middleman between two nodes.

- **A move counts only against the listing that it names**, and the highest number wins. So an old one can be replayed only to someone who lacks the later one, until the next handover, or if the node has since returned to that very listing.
  The node then hears of it from a heartbeat, and signs a higher one. A client drops a move whose member fails it, unless it is given that move again. (`TestForgedAndReplayedMovesMisleadNobodyForLong`)
- **A census changes an endpoint only on that node's `Ready`**, which is signed under the closing key. A hostile leader can leave it out, and the move then stands until the next handover.
- **Moves can be kept back,** since no key commits to them. Until the next handover, a member or a relay can hide them from a client or a distant section. A client asks an anchor once most members have failed it, and a distant member asks again every 15 s.
  If most of a section has moved within the hour, and relays drop its mail too, that can take a receipt past 30 s.
- **Nobody dials a node back after a move.** A seated node can therefore name any endpoint, and have its section, the neighbours and clients try to connect there. In a public network, nodes and Go clients [dial no private address](bugs/TS4.md) on its word. A ticket is paid for by the address at which the node applied, and ties it to none afterwards.
- **A client that knows only addresses that have all changed needs an anchor,** or a node that it is given.
- **UPnP has no authentication.** Another device at home can pose as the router, and make the node announce a wrong address. `--endpoint` rules that out.

## Joint signatures

Most certificates are one signature by a quorum, who are still named. It takes a share from every one of them,
whoever coordinates. Links use MuSig2, which holds whatever keys the others chose. [The journal](joint-certificates.md) has the review.

- **Shares are masked, so copies of a node's memory do not give its key away.** A node that is cloned, or resumed again from a snapshot, holds the same secret nonces twice and cannot know it.
  So each two signers derive a mask for the session from their keys, by Diffie and Hellman, which one adds to its share and the other takes away ([mask.go](../quorum/mask.go)), and a member gives a share only to a plan that names a quorum.
  A coordinator learns only the sum of the honest signers' shares, which holds a fresh nonce unless all of them were copied. The argument is ours, and [is in the journal](bugs/K13.md).
  A mask also hashes two random pads, which the signers hand each other on their connection, never store, and replace by their hashes when the section's key changes or expires ([pad.go](../quorum/pad.go)). So a coordinator that keeps the shares [gains nothing](bugs/BJ4.md) if the other signers' keys leak later.
  No nonce is ever stored, and each is wiped after ten minutes. Still, never run two copies of a node: they may sign against each other, and so count toward the third.
- **Attestations and vouches add their signers' keys plainly**, which is far cheaper to check, and is safe only if no key was made out of the others.
  So every newcomer signs a proof of possession, and each member checks it before it votes to admit. The founders are trusted on this, as part of the network file.
  A section in which assumption 1 has once failed could seat such a key, and its holder could forge that section's attestations and vouches, though not its links, until it is evicted.
- **No published proof covers that scheme.** It takes its keys from one published scheme and its nonces from another. [The journal](summed-signatures.md) has what following either would cost, and our argument.

  | | The joint key | The nonces' coefficient b hashes |
  |---|---|---|
  | Ours | The plain sum, with proofs of possession | The joint key, the signers, the two sums of nonces, the message |
  | SpeedyMuSig | The same | The joint key, the message, and *every signer's* nonces, which must all differ |
  | FROST3 | One key for all quorums, shared by a key generation | The same as ours |
  | MuSig2 | A sum with hashed coefficients | The joint key, which fixes the signers, the two sums of nonces, the message |

  What is unproved is that SpeedyMuSig stays unforgeable when the coordinator adds up the nonces, as it does in the other two. Our proof of possession is also an
  ordinary signature of a digest with a purpose of its own, where SpeedyMuSig's has a hash function of its own.
- **A summed certificate cannot be relabelled**, since its signers are named in what they sign. Hostile members whose keys add up to nothing can still be
  named without taking part, which is no more than publishing their secrets would allow.
- **The proof is narrower than the use.** MuSig2 with two nonces is proved in the random oracle and algebraic group models,
  for a group of prime order and keys that do nothing else. Here the group has a cofactor: nodes' keys must be of prime order, but a hostile signer's nonces need not be. And a node's key also makes plain
  signatures, agrees on masks and serves in TLS. The review found no attack in that. It was no outside audit.
- **A stated joint key may be off by a point of small order**, if all the signers hashed it so. That is the price of a batch that
  always agrees with a single check. It gives a forger eight keys to aim at in place of one, which is our argument and not the paper's.
- **A hostile member can force lists**, which cost bytes and CPU but are as safe. A coordinator passes over one that spoils
  a share or a vote for a minute, but not one that is merely late at times. To find who spoilt a share it asks in the next round for the points of that session's masks. One that lies about those takes one honest member with it. A link or a vouch for which it withholds its share stays a list.
- **A key's first leader collects its handover**: the votes and the link. All of that is signed or hashed, so it can alter nothing.
  If it lies or falls silent, members tell each other instead, which [costs time](cheap-handovers.md#what-a-bad-collector-costs) and thousands of frames.

## What a stranger can make a node hold or do

Memory and work are charged to the IP address that caused them, and shared fairly among addresses. [api.md](../docs/api.md#10-limits) has the limits for clients.
A peer that is of neither the node's section nor a neighbour pays for every frame, and loses frames of over 1 MiB. Such strangers share a tenth of the node's time, beyond a burst of 50 ms each.
A host may make 128 handshakes at once, and then shares 50 a second with the others. A known node pays only for what is invalid, and is then slowed but still heard.
It is not slowed for what is inside the packets that it passes on. But the checks of those share a tenth of the node's time, and beyond its bearer's share a packet is taken for unsigned.
A distant chain that a node fetches for a client or a stranger is charged to that host, link by link, and all such fetches share another tenth of its time, which is about 1,700 links a second.
[lab.md](../docs/lab.md#sieges) measures all this, and [the journal](quotas.md) has the figures. These remain:

- **Valid mail is not charged,** and [from many addresses it can turn others away](bugs/K30.md). A host that sends as fast as it can on streams that it has opened makes everyone's mail slower, and so does one that opens its ration of streams at every member. Others are still let in.
- **The slowest honest calls still wait.** On a section whose p99 is 15 ms, floods of connections, frames or calls at every member have taken it to between 100 and 280 ms, and further on a machine that was short of cores. [The journal](quotas.md#where-the-tails-come-from) has the causes, and the figures with real round trips.
- **Each address has its burst.** An attacker with hundreds gets that many bursts, and leaves each honest host only an equal share. Clients behind one NAT share one account.
- **A proxy on the node's own machine hides its clients' addresses**, and must limit them itself.
- **A [forwarder](../docs/api.md#through-another-node) has one host's allowance at each member, for all its clients.** They divide half of it equally. Many forwarders bring a client no more than one, so it can have one and a half allowances in all.
  A liar who names a client's address takes an equal part of what that client may have forwarded, and nothing of what it may do directly. Five liars can leave it almost none.
- **Members and neighbours may ask as much as they like**, within a bounded share of each turn. A node that is joining, or whose key has expired, cannot tell strangers from them.
- **Searches for distant keys have 256 places for strangers and 256 for known nodes, and the questions that a node routes for others have 256.** Whoever has the most loses one to a newcomer, and a search counts for the one with the fewest of those who want it. Followed sections need no place. A section for which a stranger finds no room is polled in its turn, at 64 a second.
- **A used pass is on the disk one sync later**, and works no more even after a restart. Without TLS, whoever can overhear a pass can overhear the mail, or use the pass first.

## Filling a section's outboxes

Mail that awaits its receipt is charged to the member that brought it. However much a hostile third proposes, to however few, in however many versions or
under however many identities, an honest member's share of the entrance stays open: in a section of 25, that is 800 messages or 5 MiB at a time. A voter takes
30,000 messages or 192 MiB on each of a member's two accounts, and as much from all its background syncs together. [The journal](allowance.md) has the tests. These remain:

- **A member's stuffing passes no window.** It adds to the lag, and so narrows [the window](../docs/peer-protocol.md#5-flow-control) through which honest mail enters.
- **A client can use up an honest member's share**, like any other client. Mail that cannot be delivered does so cheaply: a forked stream until a sync finds the fork,
  and mail for a section that has stopped until that returns. An eighth of the share stays open for each other destination, until 50 of them have stopped too.
- **A closing state takes all that a quorum reports**, since any of it may have been accepted. So what a stuffer gives to single members, or a coordinator keeps from some, is [copied before the seal](../docs/peer-protocol.md#copying-before-the-seal).
  On lines of 100 Mbit/s the pause then stays [under 5 s](junk.md#the-result), on few streams or on many. The handover is late, by up to `renewal`, and the section is throttled meanwhile, to 2 MiB of certified mail a second. A member that merely says that it is behind
  does that for 8 to 20 s, and a second for each MiB that has come under the key and is still held. A member's offer can also make the others take as much as a third's allowances, once under each key.
  The leader uses the lightest reports. But until a quorum's have come, and while a member catches up after a restart, only the line's speed limits what it stores.
- **Stuffed mail costs work.** It is delivered like any other, as fast as the CPU allows, and accepted mail that a stuffer itself took waits among it, unless its sender sends it again.

## Filling a disk

Every box is charged to someone, with its head and its evidence: an inbox to its sender's account with that recipient, and an outbox to its sender. Each kind has its own part of a node's allowance, so unread mail
closes no outbox. [api.md](../docs/api.md#room) has the shares, and [the journal](floods.md) the tests.

| Of an allowance of 8 GiB | Open to anyone | Then for those who have an account | At most |
|---|---|---|---|
| Inboxes | 3 GiB | equal shares of 512 MiB | 5 GiB |
| Outboxes' heads, and evidence of forks | 1.5 GiB | equal shares of 512 MiB | 2 GiB |
| Mail that awaits its receipt | [by member](#filling-a-sections-outboxes) | | 1 GiB |

These remain:

- **Identities are free, so a stranger can keep the spare room full**, and [unread mail is kept for good](retention.md). The section then takes nothing from a sender that the recipient has not allowed and has never heard from.
  An attacker that opens over 8,000 accounts beforehand can also shrink the shares below 64 KiB, and with hundreds of thousands leave no room in them.
- **P4 needs room on the disk.** A source learns that room is short only from a receipt, and a hostile member need not heed it. Once inboxes take nearly 5 GiB, or [the disk itself is full](operating-notes.md#resources), all new mail is refused, and what was accepted waits in its outbox.
  It is never dropped, and arrives within 30 s of there being room.
- **Whoever fills the outboxes' part** keeps out senders that have no stream there: for 60 hours or, with [streams that have no date](#streams), until the operators give more disk. With [identities that it has made known beforehand](bugs/RM2.md) it can fill the rest too, and then no stream can be opened.
- **A node takes its section's closing state whole.** So one with a smaller allowance than two thirds of its fellows can be taken past it. Leaders prefer reports that fit, and members hold out for that. But each handover may bring 768 KiB more,
  and [a hostile member's whole report](bugs/RM1.md) if no quorum of others come in time.
- **The allowance counts the present state.** What the last root or a tree that is being copied still names is kept besides, as is the store's own housekeeping.
- **A discard takes a member's word for a head.** A hostile one can thus have a message dropped that arrives later, if it can tell that message's hash beforehand: one that it has seen on its way, or one that has no salt, is not encrypted and can be guessed. That must be from a sender whose mail was being discarded.
- **A hostile leader can say that its section is crowded.** Each message for it then takes a round trip more.
- **A block is advice to the sender's section.** What that accepts all the same is delivered and read. Members see a recipient's rules, and a sender can find out that it has no room.

## Streams

A stream's head tells a repeat from a new message, and lets the recipient's section sign a fresh receipt. Both sections keep it while they have room.
A section that is short [closes](../docs/peer-protocol.md#closing-streams) its oldest streams that have all their receipts, and refuses them for ever after. An inbox goes only once all its mail is acknowledged and its source has closed it. So nothing comes twice, and nothing accepted is dropped.

- **A message is remembered for at least 48 hours,** or eight lifetimes of a key. Clients write in a stream for 12 hours, and none is closed under 60. A third of a section can have none closed, but a flood can, and so can a captured destination for its own recipients.
- **A sender that returns later** is told that its message may have arrived, even if it never left.
- **Streams with no date are never closed.** Such are rules, a gateway's key log, and those of clients that draw the whole nonce at random.
- **A client opens new streams after a crash,** since its state may be an old copy. After a clean close it [resumes](../docs/api.md#resuming) them.
- **Order rests on the two sections.** A quorum of the sender's tells a client that starts its identity's highest [rank](../docs/api.md#order), and says in each certificate whether there are other streams. If there are, a quorum of the recipient's says that nothing earlier is left. Between two clients that run at once, order also rests on their clocks.
- **A message that was saved but not accepted** has no order with another directory's.
- **An old copy of a sender**, from a backup or a snapshot of its memory, [learns what became of its messages](../docs/api.md#old-copies) only while some member has the hashes of all that followed them. Otherwise they end as "may have arrived" ([a limit](../docs/limits.md#lost-mail-and-wrong-answers)).

## Mail without a quorum

A receipt's 17 signers include 9 honest ones, so with 12 of 25 gone, the hostile among them, as few as 5 copies may be left. Each letter says how much of it is proved.

| Proof | When | What it shows |
|---|---|---|
| `section` | More than a third of the members are up, under a live key that they have not sealed. | P1 and P3: it was accepted, it comes once, and no other message has its number. |
| `sender` | Otherwise, by a [salvage](../docs/api.md#salvage), for as long as one node that holds it can be reached. | Its sender signed it, for this recipient and at this place in its stream. |

Libraries, the gateway and `lanternet recv` yield the second kind only if told to, and with a mark, since P1 does not hold for it. A hostile node can serve under that label a message that
was signed but never accepted, or one branch of a stream that its sender forked, or mail that a reader without state has acknowledged. It cannot alter mail, nor reorder or skip any within a stream.
Salvaged mail is never acknowledged and moves no cursor, so it cannot displace what was recorded. A hostile third cannot start a salvage in a section whose other members answer, though whoever cuts the reader off from the members for 30 s can. These remain:

- **A salvage can be delayed.** Each hostile member that serves new, attested mail has a turn of 10 s, or up to 30 in TypeScript. A reader that knows no member finds them on hearsay, and
  each hostile node that it knows can send it to 256 URLs of its choice. Naming a survivor with `--node` avoids that.
- **A reader that already follows its mailbox** when the quorum goes salvages only once its subscription ends.

A [drain](../docs/api.md#5-reading) is complete only on the word of a quorum that serves under one key. So with up to a third hostile, it lacks no unacknowledged mail whose receipt was signed before it began.
Otherwise it yields what it can, and after 30 s without a letter ends as incomplete, for which `recv --drain` exits with 6. That happens whenever a third or more do not answer: the hostile, the dead and those with no API that the reader can reach, taken together.

## When the assumptions fail

- **Over a third of a live key** can stop its section, make a reader take mail that was never
  accepted, and, given a split among the honest, get two links or two messages certified for one
  place. Two links are evidence that names more than a third of the roster.
- **A quorum of a live key** is the section. It can lose or misreport the mail under its prefix and
  choose its successors for ever. It cannot sign as a sender, or attest for another prefix.
  With a sender's help it can certify a longer rival of a stream, which then replaces that sender's unread mail in other sections' inboxes, receipted or not.
- **That quorum can also vouch for anything** that a trail may reach through it. To get a fake key of another section
  accepted, it needs as well a quorum of the victim's *newest* key of that section. An older key is no use, since its branch would step over the newer.
  A quorum of a live key [needs no vouch](#links-from-live-keys). That of an expired one also needs [a second captured section](#two-trails), on another way to the victim.
- **If a trail or checkpoint confirms a rival**, which is a branch that contradicts an accepted link or steps over an accepted key,
  the verifier refuses it, keeps its own branch and reports the fork. Nothing is frozen. So a verifier that was
  led onto a false branch first stays there for as long as that is live. Keys are ordered by birth, so outrunning the real generations gains nothing after that:
  a key that was born after the false one expired replaces it, if it comes as a start or from the own section's table. The replacement is reported.
- **Hostile anchors** can mislead [whoever starts at a checkpoint](#what-the-anchors-are-trusted-for). Together with an old quorum they can lead any verifier onto a fake branch from that key,
  unless it has already accepted a later key of the real one.

Where a verifier holds both links of a fork, it keeps them as evidence that anyone can check. Behind a key that it trusts without the chain, or has
pruned, it sees only that a branch steps over that key. It then stores and reports the two keys, which convince nobody else. So a node shows the branch to the section of the key that it steps over, which holds the whole chain, makes the evidence and spreads it.
A node whose key is live does not walk a branch that starts behind it, unless a trail or a checkpoint confirms that. It checks only a link that shows a fork.

### How far the harm spreads

These are measured in the simulator, by `beyond_test.go`, on eight sections of 25 of which one has fallen. Every other section then hands over,
and each section sends a message to each. Of those 64, 15 have an end in the fallen section. A node is *misled* if it trusts a key that no section made.

| In the fallen section | No receipt in 30 s: of the 15 | of the other 49 | Misled: its 16 honest members | the 175 nodes elsewhere |
|---|---|---|---|---|
| 8 are silent, or report false keys | 0 | 0 | 0 | 0 |
| 9 are silent | 15 | 0 | 0 | 0 |
| 9 forge, equivocate, lie in syncs, drop mail and fork an old key | 0 | 0 | 0 | 0 |
| 9 put false keys of its neighbours in certificates, syncs and reports | 0 | 0 | 0 | 0 |
| All 25, with the quorum of every expired key. Others hold live keys of all sections. | 0 | 0 | | 0 |
| The same, but others hold only expired keys of distant sections | 0 | 0 | | 0 |

- **Nine members harm only their own section** in these runs. Mail and trails go round it. Within it, the nine that lied had two messages certified
  under one number. Nine whose reports are all false stop their section at its next handover, as nine silent ones do.
- **Two captured sections can mislead those to whom they lie on separate ways**, where keys have gone stale, until the false keys expire. They can renew them for as long as they are captured. Then checkpoints replace them, and that is reported. Meanwhile each victim loses
  the mail to and from the sections that it was misled about, and would take the attacker's receipts for it. A section renews its table in the background,
  so keys go stale only in one that has been cut off for hours. The captured section here goes on delivering its own mail, which it need not.
- These are the attacks that we thought of, on one seed and three bits of prefix. They are a lower bound on what an attacker can do.

## Outside the promises

- **Privacy.** Members and relays see who writes to whom, when, and how much. The network itself only signs. The client
  encrypts payloads to the recipient unless told not to ([api.md](../docs/api.md)), with no forward secrecy: a stolen
  recipient's key opens all that was ever sent to it.
- **A sender that cheats.** One that signs two messages for one number closes its own stream. What was accepted still arrives, and the rest may or may not.
- **Backdating by the present anchors.** A threshold of them can stamp any date, and the next revision seals that, even if it replaces them for theft. No outside witness signs their logs.
- **Stolen or weak application keys.** There is no revocation. Under ZIP-215 anyone can sign for a
  public key of small order, which no honestly generated key is.
- **Denial of service.** Memory is bounded and the cheap checks come first, but a stranger can still make a
  verifier work. Unproved links take up to about 8 MB. The ends of those branches are shared among the hosts and known nodes that sent them,
  so to undo a node's catch-up between two pages takes an old quorum and over a thousand hosts.
- **Nuisance by members.** A hostile third cannot stop mail while the rest stay up, but it can cost each message [some retries](../docs/peer-protocol.md#4-a-retry), and make others spend CPU searching for
  keys that do not exist ([the journal](attackers.md)). A relay that confirms packets and drops them is left once another of its section has answered an offer. Two members together can have [any number of questions multiplied](bugs/LA1.md). They can also [stuff their section's outboxes](#filling-a-sections-outboxes).
- **A leader sees all of its section's traffic**, and any member can become one by claiming to be central, which the others cannot check. It can forge nothing, and a member serves a call itself after a timeout.
  It [loses its place](../docs/peer-protocol.md#leaders) if it is late, or makes members do its work. But it keeps it if it [relays for accomplices and not for others](bugs/LA2.md). A [loaded](../docs/peer-protocol.md#5-flow-control) member leaves a leader that gives it no turn in 16 s. One that gives it just that, one call in 16 s,
  cannot be told from an honest leader at its least window, and keeps its place for as long as something else keeps the machines loaded.  A third can make all members loaded, if one honest member is lagging.
- **A member that lies with `waiting`** costs a client 4 s, and a third that all do so 25 s. One that always serves just within the 4 s keeps its clients. P4 does not cover mail that is not yet accepted.
- **Whoever has seen a message can replay it**, and so learn how far its stream has got, or have its receipt signed again at the cost of
  two rounds. `Receipt` and `Explain` answer only the sender, and set off no work.
- **Punishment.** Evidence names those who signed both sides. Nothing is at stake, and nobody is expelled for it.
