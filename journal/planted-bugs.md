# Why planted bugs survived, and where their tests now live

**Decision.** A planted bug names a test of the package that owns its rule. A test of several nodes shows that the outcome is right. It cannot show which defence made it so, and each new defence hides an older one from it.

## The problem

A whole run at b6d5171b left 21 bugs alive, and five that did not build or drew another complaint ([KN17](bugs/KN17.md)). Trying most of the list again found six more survivors. None of these was a bug in the product, and the product was not changed.

## What each needed

| Planted bugs | Why they survived | What catches them now |
|---|---|---|
| Nine of `repair`, about expired evidence, doubts and a peer's bare word | The tests of `core` ended well with the bug in place. Which later mechanism saved the mail was not traced. | `repair/lapsed_test.go`, in which one member copies from up to three. |
| No expiry | A rival branch also needs a trail (by reading). | A test of `chain`. |
| Inboxes that never turn mail away | `InboxesClosed` still keeps the disk from filling (by reading). | An existing test of `space`. |
| A rule taken for mail | **The test had become empty.** Its fake members no longer served rules. | The same test, whose members serve them again. |
| An anchor that votes against what it holds | **The test had become empty.** The copy after a start gave the anchor the statement that it was to have missed. | The same test, after that copy. |
| Questions that multiply | The limit is now checked in two places, and the patch removed one. | The patch raises the limit itself. |
| A lone member's old store | Not traced. | Another existing test. |
| Credit (two bugs), the queue, certifying again, a false census, a gateway's page, a survey's witnesses, a quorum's word on a rank | The tests of outcomes passed, for reasons that were not traced. | A small test in each package. |
| A client that overtakes accepted mail | The test's earlier clock was fast, so the check of ranks held the message back. | A test in which no rank is in the way. |
| No turn is forced | A probe round the cut now ends the excuse first. | A test in which those probes are lost. Mail then takes 39 s, and without the forced turn it has not come after three minutes. |
| A member lets a new stream overtake accepted mail | The voters refuse that stream too, and have a planted bug of their own. | It is **deleted**. The member's check stays, since it spares a round. |
| Two about forgotten mail | They drew another complaint of the same test. | That complaint. |
| A reader that takes streams as they come | The patch left a variable unused. | A patch that builds. |
| An anchor's patrol, and silent members | They were caught again, with no change. | The same tests. |

One of the 26, about a neighbour's certificate, had already left the list.

## New planted bugs

There are 44 more: 5 in the leap, 8 in the anchors' roots, 11 in guesses and lifts, 8 in removing a device, and 12 in the register. New tests catch 22 of them, of which ten had first survived the nearest existing tests.
What voters check of a device with a key of its own had no test in `core`. It has `revoking_test.go` now.

Three more were tried and left out. Two remove a member's own check of a removed device, which the quorum's check makes harmless. The third broke its test for another reason than the one meant.

`chain`'s own tests covered 84.8% of its statements, and 82.0% under `-short`. They lacked bases, entries, refoundings and bundles, which only other packages tested. `go test -short -cover ./chain` now gives 90.2%.

## The tool

A whole run left each bug's builds in the shared cache, and used half the cores. Each bug now builds in a clone of one warm cache, made of hard links, and the clone is removed.

The build is most of the cost: one bug that `core` catches took 32 s on a busy machine, and its test under 4 s. For this work a throwaway script put all the bugs into one build, each behind a switch, and tried 749 in 13 minutes on two cores.
It was not kept. It cannot patch a constant, it misses an import that a patch leaves unused, and it reported two false survivors whose patches reached past the end of a function.

## What has been run

Of the 894 planted bugs, 781 were tried at 7bd5e58c or just after, and each is caught with its complaint. The tool itself ran 36 of them, each beside a run of its tests without the bug. The script ran the rest, with no such run.

The other 113 name tests of the simulator or of real processes, and were not tried in this work. [The last checks](last-checks.md) say when the whole list was last run.
