# Splitting five large types, and why the protocol is larger all the same

**Decision.** `Trust`, `Verifier`, `Ledger`, `Repair` and `Outbox` are split within their packages, with no change of behaviour. A test in `internal/lab/sizes` holds every type to 100 declared methods.

**A miss.** The aim was also a protocol with fewer lines, timers and kinds of message than at aae01a19, new features apart. It has more of all three.

## The problem

Each of these types was spread over about 20 short files, and any method could write any field. The files looked like modules and were none. `trust` had no tests of its own.

## The splits

| Type | Methods before | After | Its largest parts | Lines added |
|---|---|---|---|---|
| `trust.Trust` | 176 | 19 | `fetcher` 30, `Table` 28, `Server` 16, `Vouches` 14 | 322 |
| `chain.Verifier` | 136 | 70, of which 59 are its public API | `keyring` 26, `update` 26, `confirmations` 13 | 179 |
| `stream.Ledger` | 109 | 42 | `Bodies` 17, `Versions` 14, `Records` 12 | 117 |
| `repair.Repair` | 164 | 10 | `importer` 25, `Orphans` 20, `Arbiter` 17, `States` 16 | 255 |
| `outbox.Outbox` | 170 | 28 | `coordinator` 30, `dispatcher` 16, `calls` 13 | 283 |

Each part has its own fields, and pointers only to the parts below it. Two cycles are real, and became one function value each: a search that ends makes a new offer, and a fence that opens answers a question.

Two other ways were not taken. Embedding the parts would have left every call as it was, and so every method within reach of every other. A package for each part would have exported `send`, `want`, `fetch` and their many fields.

**What is still shared.**

- The parts of `trust`, `repair` and `outbox` embed a `view` of 13 to 21 queries.
- Eight parts of `outbox` reach into the fields of `limits`, and several write those of a `send` or a `pendingDelivery`.
- `atlas.Atlas` declares 87 methods, and has 156 with those of the verifier that it embeds.
- `client.Client` has 99. Only the fetching of a dossier's pages was taken out of it.

## The size of the protocol

These are the node's packages, without tests, test harnesses, `kv` and `clientcore`. None has generated code. A duration is a use of a unit of package `time`. A feature's column counts whole files, so its lines in shared files count as "the rest". Files are wholly the client's, and devices nearly so.

| | aae01a19 | c55da140 | Stamps | Closing | Rescue | Restart turns | Devices | **The rest** |
|---|---|---|---|---|---|---|---|---|
| Lines | 32,759 | 44,789 | 1,528 | 1,020 | 1,596 | 144 | 156 | **40,345** |
| Without comments, blanks and imports | 23,789 | 31,508 | 1,088 | 676 | 1,146 | 100 | 98 | **28,400** |
| Timer fields | 52 | 64 | 5 | 1 | 1 | 1 | 0 | **56** |
| Places that set a timer | 82 | 108 | 7 | 1 | 2 | 1 | 0 | **97** |
| Durations | 161 | 183 | 7 | 1 | 2 | 3 | 0 | **170** |
| Timestamp fields | 131 | 158 | 6 | 0 | 5 | 2 | 0 | **145** |
| Kinds of peer message | 81 | 102 | 14 | 3 | 2 | 1 | 0 | **82** |
| Conditions of four or more terms | 126 | 107 | 0 | 0 | 0 | 0 | 0 | **107** |
| Methods of the largest type | 250 | 87 | | | | | | **87** |

Among the rest, `Outcome` has gone, and `Busy` and `BusyVote` have come. Of its 7,586 further lines, about 1,000 are from these splits, and 2,000 from [that of membership](owners-of-membership.md). A split costs lines: types, constructors and imports.

There was little to delete. The four packages of the protocol had no function without a caller, and no code for old nodes. A search of the protocol and `chain` for runs of six like lines found 34 pairs, without tests and imports. Nearly all were codecs, switches and lists of fields. One was real: three packages looked up an anchor by its node's key, which `Terms.AnchorAt` now does.

## How we know that nothing changed

- After each landing's splits, 14 runs of the simulator gave the same hash of all frames, and the same log. They were hostile, plain, in turmoil and overloaded.
- `sim --overload --seed 1` took 3.5 to 4.0 s of CPU before the splits and 3.5 to 4.1 s after, in four runs each. The splits add about 7,700 allocations to its 7 million.
- The benchmarks of `chain` allocate as before.
- All 731 planted bugs of the protocol, `chain` and `client` compile. 29 were run, and 27 were caught.

The other two survived before the splits too. One named a package from which its test had moved, as did three more, and a run of no tests passes. A test now finds such names. `TestAHandoverInTheMidstOfADenialEnds` passes with the other bug, for a reason that was not traced, so its rule has a test in `repair` now. Three further bugs had stopped compiling, which only a run of them shows.

A wrong guess: that a run's whole output could be compared. It has pointers, the time that the run took, and a figure for a node's memory, which counts the new types.

## Words

| Was | Is |
|---|---|
| errand; watched, carried | pending delivery; standby, active |
| parcel; greeting | attempt; certificate request, or `Hello` |
| entrance; overrule, abdicate | admission; take over, step down |
| hearsay, firsthand | unverified, verified |
| `Mend`, `Canvass`, `Bequeathed`, `Estate`, `Heir` | `AntiEntropy`, `CatchUp`, `HandedOff`, `Owed`, `Successor` |
| fellow, scout, patience | peer or member, delegate, timeout |

The peer messages `Parcel` and `Greeting` keep their names, since reports count work by them. So do older tests.
