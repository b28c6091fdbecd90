# The journal

One file for each key decision: the problem and how we knew, the options with their numbers, why one was chosen,
what failed, and the wrong guesses. Figures are measured unless they are marked as quoted or calculated. [The glossary](../docs/glossary.md) defines the terms of the design, and [words.md](words.md) the older ones.
These notes are history, so a file, flag or test that one names may have gone since. [docs/](../docs) says what is true now.

## Start here: twenty decisions

Read [ARCHITECTURE.md](../ARCHITECTURE.md) first, and then these in order. [The full list](#the-aim) follows them.

**What is judged**

1. [The main job](main-job.md) is the wait for a verified receipt, at p99 and under churn. The CPU for a message comes second.

**How a distant section is trusted**

2. [A section signs by a certificate that names its signers](certificates.md), and has no threshold key. A handover then generates no key, and a fork names its culprits.
3. [A quorum's signatures are summed into one](joint-certificates.md), which saved about 30% of the CPU.
4. [Keys expire after six hours](long-range-attacks.md), and live keys must confirm where a chain ends. That is the defence against former members who kept their secrets.
5. [A section agrees on a table of the keys that it trusts](table-of-keys.md), so it walks each chain once, and not once for each member and client.
6. [A stale section leaps over a long chain](leaps.md) on the anchors' word and a trail, because walking 400 links made receipts take over a minute.
7. [A place in the network costs an IPv4 address](tickets.md), and is drawn at random. That replaced proof of work.

**How a section changes**

8. [Consensus chooses only a key's successor](agreement.md), by Tendermint at a single height.
9. [Each link names the state with which the next key starts](closing-state.md), so a newcomer fetches that from anyone and checks only hashes.
10. [A merge takes four links](merging.md), and only the side that needs it ever waits. In the first design both sides did.
11. [A section that has restarted asks its neighbours whether it was restored from backups](restored-sections.md), and no timer ends that wait.
12. [A stopped section waits for the operators' order](rescue.md), unless the network has chosen [the register](register.md), which depends on the anchors instead.

**How a message travels**

13. [Messages need no consensus](messages-without-consensus.md). The sender orders them, and a quorum signs that they are on disk.
14. [A message is relayed once, and its certificate and receipt go direct](message-path.md). There is one kind of retry.
15. [The voters check the order of a sender's clients](guesses.md) inside the round that certifies, which took a receipt from seven round trips to five.
16. [Every retry draws on a budget](budgets.md) that only needed retries refill, since retries had kept an overload going.
17. [Only proof of a cut excuses a member from retrying](healing-by-destination.md), so a partition is cheap and a hostile leader still cannot keep mail back.

**How we know that it works, and where it does not**

18. [The simulator runs the production code](simulator.md) of nodes and [of clients](client-state-machine.md), so every failure replays from its seed.
19. [Some faults cannot be fixed](impossible.md), because two histories look the same to the program. Each such argument was attacked again before it was believed.
20. [Scale is judged on separate machines](the-climb.md). The simulator has passed builds that failed there, and on 500 machines two runs passed, one was late and one [collapsed](late-mail-on-crowded-machines.md).

## The aim

- [The main job, and its target](main-job.md)
- [The baseline](baseline.md)
- [Where the documents contradicted each other](contradictions.md)
- [What cannot be fixed](impossible.md)
- [What the fixes have cost a healthy network](cost-of-fixes.md), and [those since 626e01b6](cost-since-626e01b6.md)
- [Performance up to 626e01b6](performance-at-626e01b6.md)

## Trust

- [The security analysis](security-analysis.md)
- [Certificates, not threshold keys](certificates.md)
- [Joint certificates](joint-certificates.md)
- [A stranger's certificate](strangers-certificates.md)
- [Which scheme the summed signatures follow](summed-signatures.md)
- [Keeping founders out of plain sums](founders-sums.md)
- [Old keys, and a verifier that they cannot fool](long-range-attacks.md)
- [How links travel](proofs.md)
- [Links from live keys need no trail](following.md), since undone
- [New keys, off the path of mail](keys-with-mail.md)
- [What a node pays for many sections](many-sections.md)
- [The table of keys, and who walks a chain](table-of-keys.md)
- [Leaping over a long chain](leaps.md), and [a review of that and of guesses](review-of-guesses-and-leaps.md)
- [Proofs that nobody had checked](unchecked-proofs.md)
- [First contact, and what the anchors and a client's own section are trusted for](first-contact.md)
- [Succession of the network file](succession.md)
- [Receipts that last](stamps.md)
- [Mirrors of a sole anchor's stamps](stamp-mirrors.md)

## Sections

- [Section size, reserves and admission](sections-and-admission.md)
- [Admission by ticket](tickets.md)
- [Joins, storms of handovers, and wrong clocks](joins-and-clocks.md)
- [Agreement on a key's successor](agreement.md)
- [The closing state](closing-state.md)
- [Who judges which message has a number](judge.md)
- [Junk in a handover's pause](junk.md)
- [The first handover](handover.md)
- [Cheap handovers](cheap-handovers.md)
- [Handovers on full machines](handovers-under-load.md)
- [Handovers that cost what has changed](cost-of-churn.md)
- [The pause of a handover, and the loss of a leader](the-pause.md)
- [Splitting membership, and why three detectors and three collectors remain](owners-of-membership.md)
- [Splitting five large types, and why the protocol is larger all the same](large-types.md)
- [Merging](merging.md)
- [Nodes that move](moving.md)
- [Stopping, leaving, and the floor of four](seats.md)
- [One order for every stopped section](rescue.md)
- [One run by each operator](standing-word.md)
- [No second successor by a refounding](second-refoundings.md)
- [A restore is known to the section](known-restores.md)
- [The register: sections that come back without a person](register.md)

## Messages

- [Messages without consensus](messages-without-consensus.md)
- [The second message path](message-path.md)
- [Who leads a section](leaders.md)
- [Flow control: one signal, one window, one retry](flow-control.md)
- [Reading without a quorum](salvage.md)
- [When a drain is complete](drain.md)
- [Rules at the reader: blocks and confirmations](rules-at-the-reader.md)
- [What reserves copy](reserves.md)
- [Relaying, and what to do when it fails](relaying.md)
- [A silent third](silence.md)
- [Asking the fastest quorum first, and how long to batch](quorum-first.md)
- [A busy section](throughput.md)
- [Spacing a coordinator's rounds](spacing.md)
- [One hub for a section](hubs.md)
- [Overload, and why it did not end by itself](overload.md)
- [Whose mail fills the outboxes](allowance.md)
- [Streams](streams.md)
- [Closing streams](closing.md)
- [Success means saved](saved-means-saved.md)
- [A client that lasts, and one-offs](turns.md)
- [Order without a poll for each message](polls.md)
- [A quorum checks every rank](rank-checks.md), and then [the voters](guesses.md), also [for followers](followers.md)
- [Clients and a rolled-back section](rollbacks.md)
- [Mail behind a gap](gaps.md)
- [Sections that are restored](restored-sections.md)
- [Floods push back, and pass](floods.md)
- [How long unread mail is kept](retention.md)
- [Room follows readers](room-follows-readers.md)
- [Several devices on one identity](devices.md)
- [What each device has read, and when it may say so](device-cursors.md)
- [Revoking a device](revoking-devices.md)
- [Charging clients and strangers](quotas.md)
- [Telling busy from broken](lag.md)
- [How long a frame waited for the CPU](waiting.md)
- [Attacks on the new message path](path-attacks.md)
- [A full cache of parcels](parcel-cache.md)
- [Detours round a hop that has failed](detours.md)
- [Heartbeats](heartbeats.md)

## The edges

- [Transport, and the node's loop](transport.md)
- [Datagrams beside the connection](datagrams.md), since removed
- [What goes direct takes TLS](direct.md)
- [Storage](storage.md)
- [Upgrades](upgrades.md)
- [Memory, and garbage](memory.md)
- [What waking costs](waking.md), and [following messages](journeys.md) to see where their time goes
- [One connection for all of a client's calls](multiplexing.md)
- [Dead connections, and silent members](dead-connections.md)
- [Forwarding a client's calls](forwarding.md)
- [The client](client.md)
- [The client's policy as a state machine](client-state-machine.md), and [its devices, files and stamps in the simulator](client-core.md)
- [A second client, from the documents alone](second-client.md)
- [Shortening the specifications](specifications.md), and [the peer protocol before that](peer-protocol-in-detail.md)
- [The gateway, receipt files and honest health](gateway.md)
- [The gateway's log of keys](gateway-keys.md)
- [One file for a gateway's state](gateway-state.md)
- [A gateway for services](gateway-services.md)
- [One record for each sent message](sent-records.md)
- [A work queue](work-queue.md)
- [Partners: names, and one message to many](partners.md)
- [Two applications from the guide alone](from-the-guide.md)
- [The speed of each interface](interfaces.md)
- [Windows, 32-bit ARM, and a map of any network](platforms.md)
- [Envelopes, whole files and answers](files.md)
- [One rule for saved files](saved-files.md)
- [Clients on slow lines, and behind firewalls](slow-lines.md)
- [The map](map.md)
- [Rare cases for operators](operating-notes.md)
- [Older words](words.md)

## Finding out whether it works

- [The simulator](simulator.md)
- [The simulator at scale: hosts, lanes and shared disks](simulator-at-scale.md)
- [Modelling the handover](handover-model.md)
- [Why 10,000 seeds missed the holes, and what was done about it](stronger-tests.md)
- [Pinning what a release has stored](stored-data.md)
- [Everyday faults, and one judge for them](everyday.md)
- [What computing costs in the simulator](cost-model.md)
- [The workload runner](workload-runner.md)
- [Fitting the runner to a thousand hosts](many-hosts.md)
- [Large runs of the first message path](scale-runs.md)
- [A model of the target](forecast.md)
- [A lab that fails as real machines do, and what fills them in a collapse](honest-lab.md)
- [Attempts to collapse the network once it had budgets](collapse-attempts.md)
- [Figures of earlier builds](earlier-figures.md)
- [Budgets for retries](budgets.md)
- [The searches after a partition](shared-search.md)
- [What a partition costs](dark-sections.md), and [proof of a cut, which makes it cheap](healing-by-destination.md), and [fewer wide questions for a slow destination](facing.md), and [turns on busy machines](busy-turns.md)
- [A crowd of clients](crowd.md)
- [Statements in place of idle readers' audits](statements.md)
- [Idle clients in an overload](idle-clients.md)
- [A hot section's crew](hot-section.md)
- [The choice of hops](long-paths.md)
- [The climb to 500 machines](the-climb.md), with every run
- [Where the network stops at its limits](stops-at-the-limits.md)
- [Late mail on crowded machines](late-mail-on-crowded-machines.md)
- [The stand-in on 25 machines](stand-in-25.md), and [where the time goes](where-the-time-goes.md)
- [The stand-in on machines of one core, and on 100 of two](stand-in-one-core.md)
- [Batches that follow utilization](utilization.md)
- [A waiting client backs off on a signed word](busy-word.md)
- [Attackers, and what they broke](attackers.md)
- [The tiers of tests](test-tiers.md)
- [Why planted bugs survived](planted-bugs.md)
- [Runs of the tests, and tests that were replaced](test-runs.md)
- [Tests that failed by chance](failures-by-chance.md)
- [The fixes since 16816792, and what has checked them](fixes-since-16816792.md)
- [The checks after the last fixes](last-checks.md), and [what the reviews of the fixes left over](review-of-fixes.md)
- [One sweep for both clients and the gateway](sweep.md), and [independent checks since 252d2197](independent-checks.md), and [a review of changed tests](changed-tests.md)
- [The promises at aae01a19](promises-at-aae01a19.md)
- [The checks of the promises, run by run](audits.md)
- [One checker for all runs on real processes](one-checker.md), and [the promises with their bugs](promises-and-their-bugs.md)
- [The promises on separate machines](separate-machines.md)
- [What changed between the first version and aae01a19](changes-until-aae01a19.md)
- [Input that was silently misread](mistakes-in-input.md)
- [Ordinary surroundings](surroundings.md)
- [The manual, tried from the outside](first-reading.md)
- [Every bug, with its cause, its fix and its test](bugs/README.md)
