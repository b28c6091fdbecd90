# The manual, tried from the outside

The manual had just been cut to under half, and several procedures had never been run. So its examples were run as written, at dac090d0, before the journal or the code was read. Each host was a network namespace with its own name and address, on four cores in all.

## What was run, and held

- **README and guide,** on `up` with 100 nodes: the commands, the limits on size, `await` for a reply and a confirmation, a second device, the three Go examples, a module of one's own, the TypeScript example installed from a clone, the `curl` recipe, and the fleet of 2,000.
- **Gateway:** statuses, batches, leases, the event stream and many identities. A real webhook checked signatures and a password, and answered 500, 429 with `Retry-After`, and 302.
- **Operating:** four hosts, joining (with `--dial-back 30s`), moving, leaving, every named metric, renewal, replacing an offline key, rival revisions and their cure, replacing an anchor with `--stamps`, losing three anchors of four with `--abandon-stamps`, `--without`, a trial, and a `no-quorum` rescue.
- **Upgrade:** five nodes, a reader and a gateway of aae01a19. Unread mail, a receipt file, a used key and a deleted key all came through.
- **Lab:** the examples of `sim`, `bench`, `scale`, `forecast` and `siege`, and the sample scenario. `make quick`, `heal`, `flat`, `audit` and `vectors` passed, as did one case each of `mutants` and `record`.

## What was wrong

| Where | Finding | Now |
|---|---|---|
| The store | [XF1](bugs/XF1.md) also held for a lost table or manifest. | Fixed, with tables that are cut short |
| Guide | `recv --drain` exits with 0 for missed mail at its first run, or after a local discard. `send`'s exit code 6 was not explained. | Mended |
| Gateway | A key may not start with `.`, `:` or `=`. The second example failed if pasted whole. | Mended |
| Operating | The report of a rival revision stays after the cure. Nothing said what `--abandon-stamps` costs, or how to print an old offline key. | Mended |
| Testing | The sample test is not in the tree. `make workloads ONLY=smoke` runs nothing, and passes. | The page says so |

These had been cut, and are back: SIGUSR1 makes a node leave; a node needs one address for four hours each week; when a disk counts as full; clients under rival anchors; a restored gateway's late 422. Repeated passages went in their place.

## Following ARCHITECTURE.md

Every named function was in its named file. The thread broke at these places, all mended:

- Message, steps 3 to 6: nothing calls `relay` or `present` in a straight line. They hang on a round's callbacks. "The source" was not defined.
- Step 8 was untrue for a forwarded message: the leader answers the member, and that answers the client.
- `Accepted` in the node's code is the glossary's *certified*, and `Kept` is its *accepted*. The names were left, and the page warns of them.
- Handover, step 9: none of the three named functions fetches anything. `startAdoption` and `catchUp` were missing.
- Step 10 read as if the leaver were given mail.

The handover reads more easily than the message path, whose `Propose`, `Receipted` and `record` still have conditions of many terms.

## Left open

`workloads/smoke.json`, the lab's first example, has no faults. On four cores it passed twice, but with a p99 of 6.4 s and 7.8 s. The simulator shows such a tail too: `lanternet-lab sim workloads/smoke.json --cores 4` has a slowest receipt of 7.3 s, against 15 ms with a core for each node.
No promise is broken, and the cause was not sought. A guess is that the CPU of the cold start leaves load control wary.

## Not run

Docker, the systemd unit, UPnP, TLS, proxies, `--salvage`, `checkpoint`, and the lab's `fit`, `host` and `merge`. For the other long targets, only their tests' names and flags were checked. `make release` was stopped after 200 s and three archives. TypeScript's further calls were checked only by name.
protocol.md and peer-protocol.md were only searched for diary. Of the earlier pages, the guide, gateway, operating, limits and changelog were compared.
