# Shortening the specifications

**The problem.** Each fix had appended a sentence to one of the three specifications, often with a coined word. They had
grown to 35,500 words, and a rule that safety needs looked the same as a retry interval.

| Page | Words before | Budget |
|---|---|---|
| [protocol.md](../docs/protocol.md) | 8,299 | 6,500 |
| [api.md](../docs/api.md) | 12,012 | 5,000 |
| [peer-protocol.md](../docs/peer-protocol.md) | 15,171 | 6,000 |

**The options.** Tighter sentences alone could not do it, since the prose was too dense already. More pages would have met
each budget, and left the reader as much to read. So each fact was sorted by who needs it:

| A fact that | Went to |
|---|---|
| a second implementation needs in order to be correct | the page |
| only tunes a client | the comment of `internal/protocol/clientcore` |
| says how a node counts a client's memory and work | the comment of `internal/daemon/api` |
| names a request's fields | `node.proto`, which had them already |
| describes a file of vectors | `testdata/vectors/README.md` |
| only tunes a node | its constant's comment. [The old page](peer-protocol-in-detail.md) is kept whole. |

The table of all digests went, and each digest now stands beside its format. The numbered headings stayed, because the
TypeScript client and the checkers cite them.

**What the comparison with the code showed.** The pages were wrong or silent on these points, and the code was not changed:

- A seal that leads to no listed log makes a timestamp invalid. The page could be read as ignoring it.
- Nobody is to blame for a fork in which one link is a refounding.
- A Ref with a prefix of over 32 bits is invalid in Go. The TypeScript client has no such rule, but never accepts one either.
- Go refuses a network file whose parameters are out of order. No page said so, and the TypeScript client does not check it.
- Two formats were both called `Path`. One is now `TreePath`.
- A client's later ranks stay above a rank that it has asked a quorum for.
- One table still gave a wait of 20 s that the Go client no longer has.
- `BusyVote`, `Busy` and five of the digests that nodes sign were not listed.

**What is not shown.** The TypeScript client and `tools/outsider` were written from the long pages. Nobody has yet written a
client from the short ones.

## The second cut

The features since 252d2197 had brought the manual from 40,100 words to 47,900. `go test ./docs` now holds it under 40,000, and the README within 1,200. Neither count includes the list of known issues.
That count has the top-level pages and `docs/`. It leaves out the READMEs of `model`, `workloads`, `testdata/vectors`, `tools/outsider` and the TypeScript client, which have about 8,300 words.

| Page | Words before | After | What went |
|---|---|---|---|
| peer-protocol.md | 7,585 | 3,500 | Tables of message names, tuning, and the encodings that only nodes use. The comments of `internal/protocol` had them already. The invariants stayed. |
| CHANGELOG.md | 3,005 | 1,700 | Changes that ask nothing of a user |
| README.md | 2,154 | 1,100 | The open bugs that lose no mail, which are now linked by kind |
| The other user pages | | | What `--help` and `openapi.yaml` say |

protocol.md and api.md lost under 2%, since a second client needs nearly every sentence. The price is that a second *node* can no longer be written from the peer protocol's page.
