# The register: sections that come back without a person

**State.** A design, with [three models](../model/README.md#the-register). Nothing of it is built. Numbers are for 25 seats and four anchors, but moves in the end of one key are counted at 13 seats. What is marked *argued* is in no model.

**Decision.** The anchors agree on each key's one successor before its members sign it. They then know whether a key has a successor, so they can revive a stalled key of any age, or refound it. The network file chooses, and the register is off by default.

## The problem

A section that is off for over five hours waits for `lanternet rescue` ([K26](bugs/K26.md)). So does one that has lost its quorum ([KN11](bugs/KN11.md)), and one whose members restart beside over four dead ones ([BJ6](bugs/BJ6.md)). A volunteer network has nobody on call.

Suppose that a link from K can be accepted though no lasting witness has heard of it. In one run K gets such a link, and its members leave and later show the witnesses another. In a second run K only stalled, and its honest members show that other link. The witnesses see the same, so to heal the second run is to fork the first. A witness must therefore hear of every link first.

| Option | Verdict |
|---|---|
| Anchors revive a key if they know no successor | Forks when they have missed a link (14 moves). |
| Anchors refound once a lease is over | Forks likewise (14 moves). |
| Neighbours as witnesses | The same outage expires their keys (argued). |
| Each anchor signs the first successor that it sees | Two against one deadlocks. They need an agreement. |
| A restarted member waits only 10 s beyond a quorum | As a prototype it turned a wait into a wrong answer in four tests of `core`, and one forked a key. Left out: every check after a restart stays. |
| **A register, and refounding at expiry** | Chosen, as an option of the network. |

## The price

- Once the anchors have been away for five hours, all mail stops until they return. A section that had sealed stops at once.
- Whoever gathers a quorum of a *stalled* key's secrets can choose its successor, though not fork it. Without the register, the secrets of any expired key are harmless.
- Two hostile anchors of four can fork a key.
- A refounding goes on where a restarted member would wait. With over four liars it can lose a receipt. Readers are told, by `refounded`.

So a network whose operators can be reached within a day should leave it off. One with nobody on call, and anchors in several countries, should turn it on (argued: the simulator has not run either).

## The rules

A key is **bound** if its root names a revision that has the register on, and no later revision has abandoned that. Any other key behaves as today.

### 1. A link

1. A member of a bound key sends its `Ready` only if a quorum of anchors has just answered the leader. So a section seldom seals while they are away (argued).
2. After `decide`, the leader shows the anchors the statement, a quorum's precommits, and the TreePath of the parent's revision. Any member repeats that after a timeout.
3. The anchors run `agreement`, once for each parent. A statement is valid if the parent is in their register, the parent is bound, and either a quorum decided the statement or rule 2 allows it. **The parent's age does not matter.**
4. Each anchor syncs the decision with its proof, and signs it. A quorum of those signatures is the **entry**. It never expires. The statement's children are then in the register.
5. A member signs the link of the entry's statement and no other, even if it has decided another.
6. Once the parent has expired, the anchors' certificate may stand in for the members', for every kind of statement. Without that, a section that loses its ninth member just after an entry can neither link nor be refounded.
7. An anchor checkpoints a bound key's child only if it is registered. An anchor that has lost its disk counts as the faulty one until it has copied the others.

A child that is expired at once is the parent of the next entry. Proofs do not grow, since an ordinary link is unchanged.

### 2. A refounding

An anchor prevotes for a refounding if all of this holds:

- The key has expired by every clock, and has no entry.
- **A majority (13) of the last live key's members ask for it.** A series of refoundings is counted against that same roster.
- Those that it drops have not answered this anchor for ten minutes, in which the anchor heard the others.
- It seats the reserves, and whoever waits with a ticket for the prefix.
- The roster keeps `min_seats`, with the dead listed if need be, and a quorum of it (14) has answered.

The child is never live, and keeps its parent's pledge. Each of its members, newcomers too, copies every survivor that answers within ten minutes, and only then reports. An ordinary handover follows, by rule 1.

**A member that is still recovering asks for the refounding, and under the refounded key that copy ends its recovery.** It must not wait there for all but *spare*, since the roster may list six dead. These two rules replace the bounded wait: a section that restarts beside dead members heals once its key has expired.

### 3. A merge

- A yield is its key's one successor, though it makes no key. Such a key is never refounded.
- An absorption is valid only if its yield has an entry. **Members of a bound key prevote for an absorption only with that entry,** which `Half` carries.
- If the yielding key is not bound, the anchors enrol its yield, and only while that key is live. Later it takes a rescue.
- The merged key's revision is in the absorption's root.

If every holder of a yielded state is lost, people decide, as for any lost root.

### 4. A revision

- **A root names a revision.** Each `Ready` gives its sender's latest, and the root takes the highest that witnesses give, or its parent's if that is higher (argued). A key stays bound, or unbound, for its whole life.
- **Turning it on.** The first bound key of a line has no entry behind it. Its members have it **enrolled** as they activate. Anchors enrol a key only if they would checkpoint it today: live, and confirmed. A founding file that has the register on enrols the first key. A key that expires unenrolled needs a rescue.
- **Turning it off.** New roots name that revision, and so are unbound. The anchors go on serving keys that are still bound, and refuse all others, even the child of an entry.
- **Changing the anchors.** An old anchor that holds the next revision *closes*: it syncs that it will sign no further entry, and then reports every decision that it has signed, with its proof, and every enrolment. The new anchors agree on one opening register, the union of a quorum's reports. They sign those decisions again, and serve all bound keys from then on. Handovers wait between the closing and the opening. Every revision does this, even with the same anchors.
- **Anchors that are gone** cannot close, and would stop all mail for good. So a revision may **abandon** the register. Keys that name an earlier revision are then unbound, and no anchor serves them again. The offline keys thereby vouch that the old anchors are stopped for ever. If they still run, a key can fork.

## Formats

| What | Change |
|---|---|
| Network file, Terms | `register` bool, and `register_from`, the lowest revision that is not abandoned. Both are absent by default, so today's IDs stand. With `register`, `threshold` must be a quorum of the anchors: a mere majority of five shares no honest anchor. |
| The root | One record with the revision's number, absent until some revision has had the register on. |
| `Ready` | The sender's latest revision. |
| Link | A form whose certificate is the anchors', with `under`, for a parent that has expired. A refounding's Diff may add members. Such a link confirms nothing: its end needs a trail, or a checkpoint in force. Go, TypeScript, `tools/audit` and the vectors change together. |
| Peer messages | Ask for and return an entry; the anchors' ballots; enrol; close, and copy the register. `Petition` asks for a refounding. |
| An anchor's disk | Each line's last entry, with the decision's proof; the open agreements; the closed mark. An entry may go once its children have entries. So an anchor must also refuse a parent that overlaps an entry of a later generation, or a laggard's report would reopen it (argued). |

## The order in which to build it

1. The register as a package without I/O, around `agreement`, with enrolment. Measure 8,000 entries in 30 s on two cores: that probably needs one signature for a batch of ballots.
2. The Terms, the root's record, and closing, copying and abandoning. Without those no network may turn it on.
3. Rule 1 with merges, and the new form of Link. This heals an outage of any length.
4. Rule 2. This heals lost quorums, and restarts beside the dead.
5. The simulator's faults with liars and old keys, both with and without the register, and then `network init`'s question.

## What the search found

| Claim | Holds while | One beyond |
|---|---|---|
| No fork | at most 16 lie | 17 fork the key |
| A handover loses no receipt | liars and unnoticed old disks are at most 8 | 9 lose one |
| A refounding loses no receipt | those and the absent are at most 16, so always with four liars | five liars and twelve absent lose one |
| It heals | 17 honest members answer; or 13 do, and the honest are a quorum of the new roster | 13 absent or silent need people |

The first design had rules 1 and 2, and one paragraph on revisions. It failed in these ways. Each is now a planted flaw, and the rules above have the mend.

| The first design | Counter-example | Mend |
|---|---|---|
| The new anchors copy a threshold of the old | They copy. The old anchors, still running, register a refounding. The new ones register another successor (11 moves). | Close before reporting. |
| What is copied is certificates | Two honest anchors sign, and only the liar has the certificate. No report has the entry (11 moves). | Report what was signed. |
| A statement is valid if its parent is a registered key | The register is turned off. The last entry's child links unregistered, and expires. The anchors know no successor, and register a rival (13 moves). | The parent must be bound. |
| The same | The register is turned on, and no key's successor is ever valid. To take any key whose links verify lets leaked secrets fork its parent (7 moves). | Enrol live, confirmed keys. |
| A takeover always copies | The old anchors are lost, and no bound key ever links again. | Abandoning. |
| An absorption is a statement like any other | A captured asker signs a yield, and registers a change. The anchors then certify two owners (6 moves). If only the anchors check, the honest sibling seals for a statement that cannot be registered, until its key expires (4 moves). | Members demand the yield's entry. |
| It relied on the bounded wait | Members that restart beside the dead never ask, or wait again under the refounded key. | The end of rule 2. |
| Over a third may ask for a refounding | With 16 absent, one liar hides a receipt. | A majority. |

The majority has a cost: liars that fall silent count as absent. Four of them and nine dead members need people, where a third would have healed.

## What the models leave out

- Both agreements are ideal, and so is the one on an opening register. There is no clock but a key's expiry, which all see at once.
- The three models are searched apart. No run has a merge and a revision together, two revisions in a row, rival revisions, a split, or a refounding of a refounded key.
- With eight liars, a refounded roster of 20 is over a third hostile until newcomers dilute it. The search shows only that they are under half.
- A rescue beside the register is not modelled. An anchor must put an order for a bound key through the same agreement.
- The pause of a handover, and the anchors' load, are not measured.
