# Bugs found up to the first release

The letters of an id say only which review found it. Each file gives its bug's state, and [README.md](README.md) lists the open ones. [earlier.md](earlier.md) has the bugs from before this list.

| Id | What happens | See also |
|---|---|---|
| [AK1](AK1.md) | A device that replaced another with an overlap inherited its acknowledgements | AK3 |
| [AK2](AK2.md) | The gateway said that a letter would not come again before a quorum knew | PR6 |
| [AK3](AK3.md) | A device that takes another's number while it is behind can still inherit its acknowledgements | AK1 |
| [AK4](AK4.md) | A renumbered device can have to wait for a member that is down | AK1 |
| [AN1](AN1.md) | A forwarder could have any message given up |  |
| [AN2](AN2.md) | One answer made a client take 5 GB |  |
| [AN3](AN3.md) | One member stopped a TypeScript client's sending and draining after a handover |  |
| [AN4](AN4.md) | Idle connections end a node that is short of descriptors |  |
| [AN5](AN5.md) | One node kept a salvage from ending |  |
| [AN6](AN6.md) | One node hid the only copy of mail from a salvage |  |
| [AW1](AW1.md) | A forwarder or a router could call a mailbox empty, or fake a discard or the undoing of a rule |  |
| [AW2](AW2.md) | One member could undo a mailbox's rule by serving it as mail |  |
| [AW3](AW3.md) | A receipt file still needed a whole chain if its section had merged since the receipt | TR11 |
| [AW4](AW4.md) | After a power loss a client counted on its calls to the dead |  |
| [AW5](AW5.md) | The TypeScript client could not check the evidence of a fork | K15 |
| [AW6](AW6.md) | One member could call a mailbox empty, or make up its mail |  |
| [AW7](AW7.md) | One member could hold up a discard or a rule by keeping a handover back |  |
| [BA1](BA1.md) | A gateway that is made a second device forgets its keys and the messages that it answered with 202 |  |
| [BA2](BA2.md) | `send` exits with 1 for a message that was delivered, if it cannot keep the receipt |  |
| [BA3](BA3.md) | `send --receipt` gives one message the receipt of another with the same content |  |
| [BA4](BA4.md) | The TypeScript client does not say that a message was not saved |  |
| [BA5](BA5.md) | `send` dies of a closed pipe without saying what is saved |  |
| [BA6](BA6.md) | `recv` and `send` ignore SIGTERM while nobody reads their output |  |
| [BA7](BA7.md) | One member can take all of a fellow's time with junk inside packets |  |
| [BA8](BA8.md) | An endpoint that was signed by a clock far ahead is believed until then |  |
| [BA9](BA9.md) | A few strangers can end a search for a distant key that members need |  |
| [BA10](BA10.md) | Hundreds of hosts could end a search for a key that only a distant node had named | BA9 |
| [BA11](BA11.md) | An anchor with an old or empty disk signs again for a slot that is taken | DK7 |
| [BA12](BA12.md) | One member can take all of a fellow's time with moves of its own |  |
| [BB1](BB1.md) | Members with old disks listed a mailbox as empty |  |
| [BB2](BB2.md) | A hostile third could still call a mailbox empty | AW6 |
| [BB3](BB3.md) | A hostile third could hold up a listing, a discard or a rule for hours |  |
| [BB4](BB4.md) | One node could still keep a salvage from ending | AN5 |
| [BB5](BB5.md) | A liar could hide from a salvage a survivor that no known node named | AN6 |
| [BB6](BB6.md) | A full disk stayed full after its mail was read, if the first compaction had no room |  |
| [BB7](BB7.md) | A member that kept a handover back could have a mailbox called empty, or hold up a discard | AW7 |
| [BC1](BC1.md) | Old disks lose mail that has a receipt if their section's key has expired |  |
| [BC2](BC2.md) | A captured section can seal another for good with receipts that expire | EX2 |
| [BC3](BC3.md) | The simulator took a genuine key for one without a chain |  |
| [BC4](BC4.md) | Old disks that nobody notices can lose accepted mail behind an expired receipt | BC1 |
| [BD1](BD1.md) | Accepted mail stays in a section that has lost its quorum, if the survivors do not restart | HA10 |
| [BD2](BD2.md) | Two members with an expired key stop every handover, by a record that nobody has checked | TR2, PA3 |
| [BD3](BD3.md) | One member keeps the certificate of accepted mail from being renewed | HA10 |
| [BD4](BD4.md) | A leader has all honest mail refused for good at busy members, by serving an accomplice now and then | PA8 |
| [BD5](BD5.md) | After an overload, an idle leader goes on taking seconds for each round | PT3 |
| [BE1](BE1.md) | Mail that kept coming kept a reader from every new stream | CL9 |
| [BE2](BE2.md) | After a restart a flush said that acknowledgements were safe which no member had | PR6 |
| [BE3](BE3.md) | A gateway that was slow to resume could match a key with another's message | CL10 |
| [BE4](BE4.md) | A client whose memory was rolled back could be given an earlier message's receipt, or fork its stream | CL10 |
| [BE5](BE5.md) | One member could spoil a receipt file with a checkpoint of retired anchors |  |
| [BF1](BF1.md) | One member stops a section with old disks for good, and nobody names it |  |
| [BF2](BF2.md) | A liar keeps members with old disks from serving until they are evicted |  |
| [BF3](BF3.md) | A hostile coordinator gets a receipt from members that have not caught up |  |
| [BF4](BF4.md) | A wiped member that has strayed stops one of its two sections, with every node up |  |
| [BF5](BF5.md) | Sections that each need a node which has strayed between them wait for their operators | BF4 |
| [BG1](BG1.md) | A full outbox behind an expired receipt lets a silent third keep a section from closing its key |  |
| [BG2](BG2.md) | One member with an expired key can stop the revival of a section with many old disks |  |
| [BH1](BH1.md) | A listing left out mail that had a receipt, if members lacked different streams of one sender | BB2 |
| [BH2](BH2.md) | A relay and a past member keep a source on an old census, with one new move after another | ME3 |
| [BH3](BH3.md) | A TypeScript client wrote to its store after it had given back the lock | CL12 |
| [BH4](BH4.md) | Requests that differ at each member's door keep newcomers out | HA8 |
| [BH5](BH5.md) | `recv` and `send` do not end while nobody reads their errors | BA6 |
| [BI1](BI1.md) | A member that passes words on out of order gives a stream too low a rank | RC5 |
| [BI2](BI2.md) | Liars that change their words hold up a reader | RC5 |
| [BI3](BI3.md) | A TypeScript client that is rolled back to the middle of a burst sends some of it twice | BE4 |
| [BI4](BI4.md) | A restored gateway sends a message twice if its key has been deleted and used again | K11 |
| [BI5](BI5.md) | A restored gateway takes the new use of a deleted key for a repeat, and never sends it | K11 |
| [BI6](BI6.md) | A gateway whose backup has an older journal than its client sends a message twice, or nothing more | K11 |
| [BI7](BI7.md) | A running gateway took the new use of a key for a repeat, if it was pending there and another copy had deleted it | BI5 |
| [BI8](BI8.md) | A backup that was put back after another copy had run sent a post again, if its key had been deleted meanwhile | BI4 |
| [BI9](BI9.md) | `gateway` does not end on a signal while nobody reads its output | BH5 |
| [BJ1](BJ1.md) | An operator's old word, and a hostile third, let a later restart end a drain early | DX1 |
| [BJ2](BJ2.md) | Liars keep every restart in store, and stop their section at a later change of key | DX1 |
| [BJ3](BJ3.md) | An anchor with an empty disk and an old network file signs again for a slot that is taken | BA11 |
| [BJ4](BJ4.md) | A node whose memory was copied loses its key once its fellows' keys leak, however much later | K13 |
| [BJ5](BJ5.md) | A section's first start waits for more founders than a quorum | DX1 |
| [BJ6](BJ6.md) | A silent third and one ordinary restart stop a section until an operator speaks | DX1 |
| [BJ7](BJ7.md) | A member that spoils shares is never found, and has all the others show their masks for good | K13 |
| [BK1](BK1.md) | A hostile third can take a stream back to before its receipts, by turning it into hearsay |  |
| [BK2](BK2.md) | Mail that a root lacks never comes back if its holder has a later message too | BK6 |
| [BK3](BK3.md) | A member never asks for the mail that it has set aside while the stream's next message is being offered |  |
| [BK4](BK4.md) | A member that leaves takes with it mail that the root lacks |  |
| [BK5](BK5.md) | A founder that was only a reserve never joins again once it is evicted with mail |  |
| [BK6](BK6.md) | Mail that a root lacks never comes back if its sender has signed a rival of a later message | BK7 |
| [BK7](BK7.md) | An evicted node never joins again if it holds mail that its source will not certify again | BK6 |
| [BK8](BK8.md) | A client waits long for a receipt that members owe it which have lost power |  |
| [BL1](BL1.md) | One host's challenges kept every new client from starting | K9, BL2 |
| [BL2](BL2.md) | A stranger with a hundred hosts could keep new clients from starting | K9, BL1 |
| [BL3](BL3.md) | The test of a kept receipt hung now and then |  |
| [BL4](BL4.md) | A dark section on one of the two ways held up other sections' mail for 51 s | K48 |
| [BL5](BL5.md) | A node that moved counted one captured section as two witnesses | K48 |
| [BL6](BL6.md) | A new client that waited for the anchors did not say so | K9 |
| [BM1](BM1.md) | A third that goes on asking for rest holds new messages and readers for minutes after an overload | CP1 |
| [BM2](BM2.md) | Two nodes of other sections can depose a section's honest leaders without end | K42 |
| [BM3](BM3.md) | A third can depose any honest leader by hiding a message from it | K42 |
| [BM4](BM4.md) | A third can prolong a rest for those who were already waiting in an overload | BM1 |
| [BM5](BM5.md) | A hostile coordinator can reopen the throttle with rounds that took nothing from it | HN4 |
| [CF1](CF1.md) | `Ack` and `Flush` succeeded for a letter of an earlier Client, and acknowledged nothing | LD1 |
| [CF2](CF2.md) | A TypeScript reader was told that it had missed mail which it had acknowledged itself | LD4 |
| [CF3](CF3.md) | After a restart, the gateway's `receipt.number` was not the number that the receipt and the letter had |  |
| [CF4](CF4.md) | An identity that had blocked itself could make no further rule |  |
| [CF5](CF5.md) | `send --lines` delivered half a line as a whole message when its input failed | CL5 |
| [CF6](CF6.md) | The count of missed mail shrank while another device was behind | CF7 |
| [CF7](CF7.md) | With over 256 streams, mail that waits for another device can still hide missed mail | CF6 |
| [CH1](CH1.md) | A section whose key changed every minute never let go of the other half of a split |  |
| [CH2](CH2.md) | A wiped member that could hear nobody said that it had left, though it had its seat | DK4, CH3 |
| [CH3](CH3.md) | A member with nothing but its key says that it has left, if no fellow can reach it | DK4, CH2 |
| [CL1](CL1.md) | `send` says "saved, do not send it again" of a message that it could not save | PR3 |
| [CL2](CL2.md) | A restarted gateway drops messages that it answered with 202 |  |
| [CL3](CL3.md) | A gateway survives a failed write to its journal, and then loses, misreports and repeats mail |  |
| [CL4](CL4.md) | `recv` acknowledges letters that exist only in a buffer | AN8 |
| [CL5](CL5.md) | `send --lines` says "do not send it again" of lines that it never took |  |
| [CL6](CL6.md) | `recv` discards empty messages |  |
| [CL7](CL7.md) | A forwarder could end a drain early |  |
| [CL8](CL8.md) | Any router on the path could have a message given up, or a mailbox called empty | AN7 |
| [CL9](CL9.md) | Mail from one honest sender was read out of order | PR5, K7, OR2, OR3 |
| [CL10](CL10.md) | A restored sender reported "delivered" for a message that never arrived | PR4, OR1 |
| [CL11](CL11.md) | A restored sender denied a delivery, or waited for ever |  |
| [CL12](CL12.md) | The TypeScript client's store and drain lost mail or misled |  |
| [CL13](CL13.md) | One stranger's letter stops all mail to a webhook | AN9 |
| [CL14](CL14.md) | One member could stall a client |  |
| [CL15](CL15.md) | A gateway runs on after its client has stopped |  |
| [CL16](CL16.md) | A first start on a full disk makes every later start crash |  |
| [CL17](CL17.md) | `send --receipt` loses the receipt if it cannot write the file |  |
| [CL18](CL18.md) | `verify --to ""` checks nothing, and `keygen` can loop |  |
| [CN1](CN1.md) | On slow uplinks a burst of large mail holds up a whole section | K45 |
| [CO1](CO1.md) | On full machines each late answer made more work, so a burst and a few crashes left the network collapsed | RC5, RC1 |
| [CO2](CO2.md) | During a partition every member filled a window of its own, and all were let go at the healing |  |
| [CO3](CO3.md) | A Go client that was short of CPU piled up goroutines without a bound |  |
| [CO4](CO4.md) | A network in which every section is stale is slow to catch up on full machines, and used to collapse | RC5, CP1, CP2 |
| [CP1](CP1.md) | Clients that waited were a load that kept full machines full | RC1, CO4 |
| [CP2](CP2.md) | A reader that waited for its marks read from every member, and each ran a round for it | CO4, RC1 |
| [CR1](CR1.md) | A burst or a healing on full machines stalls the mail before it drains | RC1 |
| [CR2](CR2.md) | Waiting clients starved a third of a section, and then called ever more members | RC1 |
| [CR3](CR3.md) | A handover waited out a backoff that had ended | RC1 |
| [CX1](CX1.md) | A restored gateway said "unknown" of a message for which it had answered 200 |  |
| [CX2](CX2.md) | On full machines, a section in which over a third have old disks stayed sealed though all its members were up | RC1 |
| [DB1](DB1.md) | A handover while forged mail is being disowned leaves its section sealed for good |  |
| [DB2](DB2.md) | Forged hearsay takes the place of mail with a receipt that a root lacks |  |
| [DB3](DB3.md) | A member that a merge makes a reserve never hands back mail that the root lacks |  |
| [DB4](DB4.md) | A member drops the other half's mail after a split if it is evicted, or the halves merge again, before they have taken it |  |
| [DB5](DB5.md) | Forged mail that is disowned during a sync comes back as certified |  |
| [DB6](DB6.md) | Mail whose source has forgotten it is never delivered, though a node holds it | PL1, BK7 |
| [DB7](DB7.md) | Two members could still have their section's key renewed more often than is allowed | EX4 |
| [DI2](DI2.md) | A member that comes back forgets its votes, its lock and its seal | DX2 |
| [DI3](DI3.md) | A full disk stopped a node, which could then not start again | K21 |
| [DI5](DI5.md) | A log that had lost its end opened without a word |  |
| [DI6](DI6.md) | Some signatures and claims left before the sync |  |
| [DK1](DK1.md) | If most of a section comes back from snapshots or lies, a drain can end early, or the key can fork | DX1 |
| [DK2](DK2.md) | A member that comes back from a snapshot can vote against a vote of its own that only liars hold | DX1 |
| [DK3](DK3.md) | Another section's ballots keep a member that has strayed from being evicted |  |
| [DK4](DK4.md) | A wiped member that is told to leave before it has found its seat goes like a crash |  |
| [DK5](DK5.md) | A node whose disk gives it no room for long enough serves no reader until there is some | RM4 |
| [DK7](DK7.md) | If all the anchors that are up restart, one that has lost its disk can sign again for a slot that is taken | BA11 |
| [DS1](DS1.md) | At a lag of two seconds or more, a key's renewal takes minutes, or never comes |  |
| [DS2](DS2.md) | A founder with a store from when it was alone loses mail with a receipt, and forks the network | DS3 |
| [DS3](DS3.md) | A founder whose whole directory is restored from when it was alone starts a network of its own | DS2, DK1 |
| [DS4](DS4.md) | A gateway gives a receipt file before its log of keys has the delivery | CX1 |
| [DS5](DS5.md) | A member that was given up and has come back still counts for a state that drops mail with a receipt |  |
| [DS6](DS6.md) | Beside a dead third, one slow disk keeps a handover from ever ending | SG1 |
| [DX1](DX1.md) | Hostile members and snapshots that nobody can tell from current disks end a drain early, or fork the key | DK1, DK2, BJ5, BJ6 |
| [DX3](DX3.md) | Members that have forgotten keep out of the agreement, and the section stops for good | DI2 |
| [DX4](DX4.md) | A section that is full of mail which nobody reads refuses new mail for good |  |
| [DX5](DX5.md) | One member filled its fellows' disks through handovers |  |
| [DX6](DX6.md) | The lag that a pause leaves does not fall, in the simulator |  |
| [ED1](ED1.md) | A stranger can cut two sections off from each other |  |
| [ED2](ED2.md) | One frame from a stranger kills any node that has no place yet | HA3 |
| [ED3](ED3.md) | A captured section crashes every member of its sibling, again after each restart |  |
| [ED4](ED4.md) | A stranger has its frames taken for those of the node's own machine, which has no limits |  |
| [ED5](ED5.md) | A stranger that takes all places for key searches stops accepted mail | K29 |
| [ED6](ED6.md) | A handshake that ends late is taken for a restart, and frames are lost |  |
| [ED7](ED7.md) | One member's URL makes every proof of a merging section's key fail |  |
| [ED8](ED8.md) | Just over a third can make every honest member spin for ever |  |
| [EG1](EG1.md) | Any panic in the protocol ends the process, and so whoever finds one can end a section |  |
| [EG2](EG2.md) | A stored message or link on which the protocol panics at every start would keep a node from serving |  |
| [EG3](EG3.md) | A section in which nobody has a neighbour's census never gets it |  |
| [EG4](EG4.md) | The simulator cannot see what follows from pausing a peer or charging a stranger |  |
| [EG5](EG5.md) | A captured section could have its neighbours dial other honest sections through a middleman |  |
| [EG6](EG6.md) | An old quorum could delay a catch-up for as long as it kept sending fake branches | K29 |
| [EG7](EG7.md) | A captured section can have a neighbour's members dial each other through a middleman |  |
| [EG8](EG8.md) | A member can have any number of small packets multiplied by relays | PA13 |
| [EX1](EX1.md) | An inbox signs a receipt for a message of which it holds a rival |  |
| [EX2](EX2.md) | A captured section can make another's handover wait for a member that is dead | BC2 |
| [EX3](EX3.md) | A certificate that is forged with an expired key plants mail where no member holds a rival | HN2, PL1, PL2 |
| [EX4](EX4.md) | A member could have its section's key renewed more often than is allowed, by asking a few fellows at a time |  |
| [EX5](EX5.md) | A captured section fills its sibling's disks by asking to merge |  |
| [FC1](FC1.md) | Liars can make honest members look slow, and so put a client's next question off by two minutes | RC5 |
| [FC2](FC2.md) | `up` can fail if it is started right after it was killed |  |
| [GA1](GA1.md) | Two copies of a gateway whose clocks disagree can mistake the order of a post and a deletion | BI8 |
| [GA2](GA2.md) | The TypeScript client lacked two of the Go client's rules for the time after an outage |  |
| [GA3](GA3.md) | A gateway that was given `--device` later, and then lost its state, sent its keys again | K11 |
| [GA4](GA4.md) | Mail that had been discarded stayed in a gateway's memory, and in the end stopped all mail to its webhook | CL13 |
| [GA5](GA5.md) | A discard or a reset that had succeeded was undone if the section crashed just afterwards |  |
| [GA6](GA6.md) | Two TypeScript clients in different containers both opened one store, and a saved message was lost | CL12 |
| [GA7](GA7.md) | A post whose caller had gone sent its message again, once its key was deleted | BI5 |
| [GA8](GA8.md) | A gateway that was being stopped answered a waiting call with 500 |  |
| [GA9](GA9.md) | A restored gateway answered 422 for a key that had been deleted and used again | BI8 |
| [GA10](GA10.md) | A restored gateway answered a GET with the receipt of a use that had been deleted | K11 |
| [GA11](GA11.md) | One of two gateways answered a GET or a DELETE from its old journal, and a message was never sent | BI5, GA3 |
| [GA12](GA12.md) | Two gateways each acknowledged the copy of a key that the other kept, and the key was sent again | SR2, GA3 |
| [GA13](GA13.md) | A repeat that waited for the log was sent again if its key was deleted meanwhile | GA7 |
| [GA14](GA14.md) | A gateway with an old memory answered a right post with 422 | BI7 |
| [GA15](GA15.md) | Two running gateways with one device number could fill their log so that neither could write | SR2 |
| [GB1](GB1.md) | Two gateways that wrote their log anew at once could forget a key, if a third one's letter came late | KL1 |
| [GB2](GB2.md) | A gateway that had shared its log with a copy could lose sight of its reserve at a restart, and then stopped for good | GA15 |
| [GB3](GB3.md) | A copy's late letter could hide the whole reserve of a gateway's log | GB1 |
| [GB4](GB4.md) | Nodes took a mailbox size in which a gateway could not keep its reserve | GA15 |
| [GB5](GB5.md) | A gateway stops while its section's mailboxes are set smaller than its keys | GB4 |
| [GW1](GW1.md) | Two strangers' letters on which a webhook hangs slow all other mail to a trickle | CL13 |
| [GW2](GW2.md) | A later release with over 128 kinds of message could not read its own frames |  |
| [GW3](GW3.md) | Two liars of seven could keep a question from the honest members for over 30 s after an outage | RC5 |
| [HA1](HA1.md) | One member crashes all the others with one node of a tree |  |
| [HA4](HA4.md) | One member pauses its section for minutes with 2,500 empty messages |  |
| [HA5](HA5.md) | The leader of an absorption chooses who is seated |  |
| [HA6](HA6.md) | After a checkpoint, a merge stands still for up to an hour |  |
| [HA7](HA7.md) | A leader dates a key so that other sections refuse it for minutes | TR9 |
| [HA8](HA8.md) | Requests that can never be admitted keep newcomers out | K25 |
| [HA10](HA10.md) | Accepted mail never leaves a section that has lost its quorum |  |
| [HA11](HA11.md) | Large junk pauses mail at a handover for over 30 s | K35, HN3, HN4 |
| [HA12](HA12.md) | One machine captures the section at a chosen address | K52 |
| [HN1](HN1.md) | The reserves of a section that merges lose their places |  |
| [HN2](HN2.md) | A certificate that is forged with an expired key replaces mail in an inbox at a handover | K8, EX3 |
| [HN3](HN3.md) | Junk on many streams makes a handover pause mail for about 15 s | K35 |
| [HN4](HN4.md) | One member that says that it is behind slows a busy section's mail during a handover | K35 |
| [HU1](HU1.md) | Damage to a client's or a gateway's file ended a drain without its mail, changed a message, or crashed the program |  |
| [HU2](HU2.md) | A member that had its section's key but no fellow's present address never caught up |  |
| [K3](K3.md) | A section that loses over a third of its members for good never signs again by itself |  |
| [K5](K5.md) | A device that was not told of the others could miss mail without a word |  |
| [K9](K9.md) | A new client whose clock an attacker set back could be shown a replayed checkpoint | TU1 |
| [K11](K11.md) | A gateway that was restored from a backup sent a used idempotency key again |  |
| [K13](K13.md) | A node that is resumed again and again from one snapshot of its memory can give its key away | BJ4 |
| [K15](K15.md) | Some forks were reported only where they were seen |  |
| [K16](K16.md) | `recv` yields by default mail that no section accepted |  |
| [K18](K18.md) | A restart forgets used passes, so that each works once more |  |
| [K19](K19.md) | A stranger can make a node connect to any endpoint |  |
| [K20](K20.md) | A receipt file let the nodes that stored its message decrypt it |  |
| [K24](K24.md) | A hostile third and one more fault stop a section |  |
| [K26](K26.md) | A partition or an outage that outlasts a key does not heal by itself |  |
| [K27](K27.md) | Once the network file has expired, no new client or node can start |  |
| [K30](K30.md) | A flood of valid mail from many addresses turns honest senders away |  |
| [K34](K34.md) | Junk fills the cache of parcels beyond the bound on a node's memory |  |
| [K42](K42.md) | Hostile leaders are not replaced |  |
| [K43](K43.md) | A node can be sent a link that it has, when copies cross in flight or its leader passes one on |  |
| [K44](K44.md) | Four planted bugs are not caught |  |
| [K45](K45.md) | The system fails some demands that its tests once made |  |
| [K46](K46.md) | Some of the checks excused more than the promises do |  |
| [K47](K47.md) | A captured section that asks to merge and then forks cuts its honest sibling off |  |
| [K48](K48.md) | A captured section with an expired quorum misled sections whose keys were stale |  |
| [KL1](KL1.md) | A gateway's snapshot wrote deleted keys into its log again, so their next messages got 200 and were never sent | SR2 |
| [KL2](KL2.md) | A gateway's snapshot answered a GET with the receipt of a use that had been deleted | GA10, GA11 |
| [KL3](KL3.md) | A restored gateway answered a right post with 422, if its backup had that key as refused | GA9, GA14 |
| [KL4](KL4.md) | A gateway that ran in short spells could fill a small mailbox with deletions, and then stopped for good | SR2 |
| [LA1](LA1.md) | Two members together can have any number of small packets multiplied by relays | EG8 |
| [LA2](LA2.md) | A hostile leader that relays only its accomplices' mail keeps its place | K42 |
| [LA3](LA3.md) | Forgers and constant handovers fill the cores of a small machine, and mail is then late | PR8 |
| [LA4](LA4.md) | After a handover, a further message on its stream locks out accepted mail |  |
| [LA5](LA5.md) | A member that falsely claims to be central leads, and makes mail 1.7 times as slow | K42, K45 |
| [LD1](LD1.md) | After a gateway's restart, an acknowledgement dropped a letter that the program had never had | CL9 |
| [LD2](LD2.md) | Two blocks of one sender at once both succeeded, and left no rule |  |
| [LD3](LD3.md) | A drain that had been cut off for a while ended as complete without mail that had receipts |  |
| [LD4](LD4.md) | A reader was told that it had missed mail which it had had |  |
| [LD5](LD5.md) | A device that got a new number repeated its mail, or dropped mail unread |  |
| [LD6](LD6.md) | The chat example lost lines that were typed during an outage |  |
| [LD7](LD7.md) | The documented rolling wipe lost a section's ancestry for good |  |
| [LD8](LD8.md) | A reserve was called ready before it had caught up, and when it heard nobody |  |
| [LD9](LD9.md) | With a third of a section's members on `--api off`, its readers got no mail |  |
| [LD10](LD10.md) | An anchor that had moved went on listing its old API |  |
| [LD11](LD11.md) | Nodes over their bandwidth refused the receipts of mail that they had delivered |  |
| [LD12](LD12.md) | After any revision of the network file, a node that lost its disk could not get its ticket back |  |
| [LD13](LD13.md) | A node's own advice deleted an anchor's key, and `doctor` then passed it |  |
| [LD14](LD14.md) | `lanternet chain` left out the early keys of an old network, and called a late one the first |  |
| [LD15](LD15.md) | After rival revisions had been cured, a restarted anchor waited for good for anchors that were up |  |
| [LD16](LD16.md) | A ticket that was issued under one of two rival revisions is refused by those who had the other | LD15 |
| [LD17](LD17.md) | One anchor that was down, or had been wiped, kept a node from getting its ticket back |  |
| [LD18](LD18.md) | A forwarder could have the TypeScript client give up a message that it was asking about |  |
| [LD19](LD19.md) | A network's only anchor that lost its disk never caught up by itself |  |
| [LD20](LD20.md) | After an outage that outlasts a key, a section with a minority of old disks may never be revived | RV1 |
| [LD21](LD21.md) | After such a revival, a stream can be refused for a gap although all its earlier messages have receipts | LD20, RV1 |
| [LD22](LD22.md) | A client that had been refused for overload could take just over five seconds to notice that there was room |  |
| [LE1](LE1.md) | A minority's crashes lose a section's ancestry | K4 |
| [LE2](LE2.md) | One member kept a reader from its confirmed mail | K32 |
| [LE3](LE3.md) | A flood of false links keeps a section from being revived |  |
| [LE4](LE4.md) | Five silent leaders stop a section that has yielded for over 30 s |  |
| [LE5](LE5.md) | A stranger slows the copy of a section's ancestry to a trickle |  |
| [LE6](LE6.md) | Half of a merge is sent again to nodes that have it | K43 |
| [LE7](LE7.md) | Mail brings links to a section that has fetched them already | K43 |
| [ME1](ME1.md) | One node that also knocks as a newcomer stops both sections of a merge |  |
| [ME2](ME2.md) | One member on the way holds accepted mail by hiding its destination's members |  |
| [ME3](ME3.md) | A relay keeps a source on an old census |  |
| [ME4](ME4.md) | One client closes a section's entrance while any one section is dark |  |
| [ME5](ME5.md) | A leader's plan makes an honest member hold a false link |  |
| [ME6](ME6.md) | One member has honest members paused for what they pass on |  |
| [ME8](ME8.md) | A stranger keeps a neighbour's new key from a section for 46 s |  |
| [ME9](ME9.md) | An honest relay sends frames that nobody can read |  |
| [OD1](OD1.md) | Members that were evicted while they were cut off delete mail that only they hold | DX1 |
| [OD2](OD2.md) | Mail that a root lacks is lost if its holders cannot hand it back in time | OD1 |
| [OD3](OD3.md) | A node with an empty disk never joins if the section that it first asks has stopped |  |
| [OP1](OP1.md) | One store from when the network had two members lost mail with a receipt, and forked the network | DS2 |
| [OP2](OP2.md) | A full disk kept a node's generation from being saved, so that an old store was believed | DS2, OP1 |
| [OP3](OP3.md) | A member with an old or empty store said that it had left, on no word or a stale one | CH2, DK4 |
| [OP4](OP4.md) | A node with a new key and its old store knocked with the old key's ticket |  |
| [OP5](OP5.md) | A new anchor issued no tickets until the next handover |  |
| [OP6](OP6.md) | After a revision that shortened tickets and ended the old ones, their holders got no new ones |  |
| [OP7](OP7.md) | A seed was ignored if it was a fellow, so a network that had moved whole stayed down |  |
| [OP8](OP8.md) | `up` deleted a network and its mail if `nodes.json` was missing |  |
| [OP9](OP9.md) | A new client could not start while its proof ended on a full page |  |
| [OP10](OP10.md) | A wiped member gives up its address on the word of a fellow with an old disk | OP3 |
| [OP11](OP11.md) | A member with only its key that has strayed leaves only its second seat | CH3 |
| [OU1](OU1.md) | Members with old or empty disks catch up from each other, lose mail that has receipts, and fork the key | OU2, DI1, HA2, PR2, K2, DX1 |
| [OU3](OU3.md) | A member with an empty disk joins another section, and its own stops for good | DI4, HA9, PR1 |
| [OU4](OU4.md) | A handover lets leavers go and keeps the dead, and the section stops for good |  |
| [PA1](PA1.md) | One member stops its section for good, by making the others' reports unreadable |  |
| [PA2](PA2.md) | One member closes the entrance for a healthy destination, with a certificate for another branch |  |
| [PA3](PA3.md) | Accepted mail is lost when its stream forks, as it does when a sender is restored from a backup | K1, OR5, PR4 |
| [PA4](PA4.md) | Stuffing for a dark section locks out accepted mail for a healthy one |  |
| [PA5](PA5.md) | A backlog of outboxes, stuffed in or left by restarts, holds accepted mail for over 30 s | OU5 |
| [PA6](PA6.md) | Two members stop all new mail by passing each call to and fro |  |
| [PA7](PA7.md) | One dark section blocks mail for its healthy sibling, in a network of 8,000 sections |  |
| [PA8](PA8.md) | One leader has all new mail refused for good, by saying that it is crowded |  |
| [PA9](PA9.md) | One leader that says to wait holds a call for minutes on busy machines |  |
| [PA10](PA10.md) | A mailbox that has been emptied is still said to be full | ME7 |
| [PA11](PA11.md) | After an overload a client gave each liar 20 s | K37 |
| [PA12](PA12.md) | Three members delay mail by over a minute, with late answers to pings |  |
| [PA13](PA13.md) | One node has its junk multiplied 253 times |  |
| [PA14](PA14.md) | A voter that has missed a receipt does not catch up, and accepted mail is late |  |
| [PL1](PL1.md) | Mail in doubt that its source can neither confirm nor deny keeps a mailbox's drains from ending | EX3 |
| [PL2](PL2.md) | A receipt that is forged with an expired key ends a stream that holds no mail | EX3 |
| [PR6](PR6.md) | Mail that was acknowledged and flushed came again | OR4 |
| [PR7](PR7.md) | A reader that is killed is told that it missed mail which it has had |  |
| [PR8](PR8.md) | Under attack and after outages, some receipts come later than 30 s, and three did not come before the run ended | K38, K40 |
| [PR9](PR9.md) | `send --resume` exits with 0 and gives no outcome |  |
| [PT1](PT1.md) | Accepted mail of over 768 KiB on one stream waits for a handover that is put off, at either end |  |
| [PT2](PT2.md) | Accepted mail stays in a section that has lost its quorum for good, if its destination is out of reach until the certificate's key has retired |  |
| [PT3](PT3.md) | A backlog drains slowly if a section's new leader is on a machine with no CPU to spare |  |
| [QU1](QU1.md) | One restart beside dead members that are under a third seals a section for good | DK2 |
| [RC1](RC1.md) | On machines with no CPU to spare, lateness made more work, and a backlog did not drain | CO1, RC3, K28, CP1, CP2 |
| [RC2](RC2.md) | A backlog of more than 30 s of capacity does not arrive within 30 s of a heal |  |
| [RC3](RC3.md) | The pings of Go clients that waited could keep a section full for good | RC1 |
| [RC4](RC4.md) | A Go client that has waited long is slow to notice a power loss |  |
| [RC5](RC5.md) | A burst of new streams slows the network to a crawl, since each first asks every member for its rank |  |
| [RC6](RC6.md) | Clients asked slow members for their marks over and over, and threw late answers away | RC5 |
| [RM1](RM1.md) | A hostile member's report can still take its fellows past their allowance |  |
| [RM2](RM2.md) | Identities that were made known beforehand can keep everyone from opening a stream |  |
| [RM3](RM3.md) | The bodies of a copy that was never finished stayed for good |  |
| [RM4](RM4.md) | Whatever has filled a node's disk can take its reserve too, and the node then serves no reader | DK5 |
| [RM5](RM5.md) | One member could use up the known senders' room for streams with fresh identities |  |
| [RV1](RV1.md) | A section that has forgotten a stream's last receipts can accept a rival of a delivered message | LD21 |
| [RV2](RV2.md) | After a revival with a minority of old disks, a stream whose mail was read stops for good | LD21, RV1 |
| [RW1](RW1.md) | A sender that returned late got its own section's word in place of a receipt, or gave up what it had saved |  |
| [RW2](RW2.md) | A network's limit dropped unread mail that had a receipt |  |
| [RW3](RW3.md) | Blocks and shares held back mail that had been accepted |  |
| [SD1](SD1.md) | Mail is late if most of a section restarts in a handover, beside a hostile third |  |
| [SD2](SD2.md) | Mail is late through a merge and a split in a row, beside a hostile third | SD1 |
| [SG1](SG1.md) | On disks whose syncs take two seconds a handover never ends, and the section stays sealed |  |
| [SL1](SL1.md) | A member checked every forgery of a fellow, and still followed it as its leader | LA3 |
| [SL2](SL2.md) | After a split on full machines, members began to copy each bequest again and again | LA3 |
| [SR1](SR1.md) | An old copy of a sender cannot learn the fate of a message that its stream has left far behind | ST3, BE4 |
| [SR2](SR2.md) | A restored gateway did not know the keys for which the network had no room | K11 |
| [SR3](SR3.md) | Long streams closed a section to new ones twenty times sooner than short ones | ST1 |
| [ST1](ST1.md) | The heads of finished streams stay on disk for good, and in the end no new stream is taken |  |
| [ST2](ST2.md) | A member served a message twice in one call after a handover had rolled its inbox back |  |
| [ST3](ST3.md) | A copy of a running sender got no receipt for a message that had arrived |  |
| [SY1](SY1.md) | Members with stores from another address, and their section, wait for each other for good |  |
| [SY2](SY2.md) | Members that have only their keys never find their seats once the section's key has expired |  |
| [SY3](SY3.md) | `checkpoint` revives no section whose last key is held by a third of its members or fewer |  |
| [SY4](SY4.md) | A salvage is served the same messages twice in one call | BK7 |
| [TR1](TR1.md) | One member cuts its section off from a distant section for good |  |
| [TR2](TR2.md) | A receipt that is forged with an expired key erases accepted mail at a handover | K8, HN2 |
| [TR3](TR3.md) | `verify` said that a file was delivered which the recipient never sees |  |
| [TR4](TR4.md) | `verify` passed a receipt that retired anchors had forged |  |
| [TR5](TR5.md) | One member exhausted the memory of a client that saves a receipt, or stalled it for hours |  |
| [TR6](TR6.md) | One node stalled the TypeScript client for 17 minutes |  |
| [TR7](TR7.md) | Genuine evidence of an old key's fork could not be saved or verified |  |
| [TR8](TR8.md) | TypeScript called a genuine receipt file invalid past 16,384 links |  |
| [TR10](TR10.md) | Forks of expired keys make a node's status unreadable for good |  |
| [TR11](TR11.md) | No receipt file could be made for another section past 32,768 links |  |
| [TR12](TR12.md) | Good receipts were refused after a jump of the clock |  |
| [TS1](TS1.md) | A node whose chain ended in half of a merge, or was pruned, was sent that chain again from its first link | K43 |
| [TS2](TS2.md) | Thirty-two hosts whose challenges had wrong times kept every new client from starting | BL1 |
| [TS3](TS3.md) | A sender with several calls open was sent the same links with each receipt | K43 |
| [TS4](TS4.md) | A stranger could aim a node's or a client's connections at its own machine or private network | K19 |
| [TT1](TT1.md) | A late round from before a split brought back mail of the other half | CH1 |
| [TT2](TT2.md) | A member with several heirs whose keys changed often never let go of their mail | CH1 |
| [TT3](TT3.md) | A member that had missed the seal stopped a handover for good, if others had old disks |  |
| [TT4](TT4.md) | A member with only its key left while its section was calling it back | DK4, OP3 |
| [TU1](TU1.md) | A client whose clock an attacker sets back to its last run believes the keys of that day | K9 |
| [VO1](VO1.md) | A member that may have signed under the next key says that it is sure, and another then serves there without catching up |  |
| [VO2](VO2.md) | A member that has forgotten its seal serves under a key that it knows to be decided |  |
| [WL1](WL1.md) | Once it is told "full", a sender with many streams to a dark section keeps back its other mail |  |
