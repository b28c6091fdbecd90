# Forwarding a client's calls

**Decision.** Any node passes a client's calls on to any member, through that member's peer port and without reading them. The member charges them to the forwarder's address, and divides that by the client's.
It signs the answers that are otherwise its bare word. It still holds. [api.md](../docs/api.md#through-another-node) specifies it, and the code is `internal/daemon/api/forward.go` and `forwarded.go`.

## The problem

A client had to reach most members of its section. A page from an HTTPS origin could reach none, since browsers block plain HTTP, unless every volunteer had a certificate.
A client behind a firewall failed too, and so did a drain in a section where many had not opened the API's port.

## The options

None but those chosen was built.

| Question | Option | |
|---|---|---|
| Which way? | To the member's API | It does nothing for a closed port, and a census may list any URL. |
| | As messages of the protocol | The forwarder would need a second copy of every limit on readers and calls. |
| | **A connection to the peer port** | Every member has that open, and proves its key there. The same handler and guard serve it. |
| Where to? | An endpoint that the client names | That is a port scanner. |
| | **A member of a verified census** | The forwarder asks for it as a client would, and keeps it for ten minutes. |
| Who pays at the member? | The host that the forwarder names | Anybody can pose as a forwarder, and invent hosts or spend a victim's allowance. |
| | The forwarder | One client can use that up for all, and gets another allowance at each of 200,000 nodes. |
| | **The forwarder, under two shares** | Its clients divide one share, and a client's forwarders divide another. The name can only take away. |

**No rule can be fair to everyone here.** A member cannot tell a host that uses two honest forwarders from one that uses one, and is named by a liar as well. So each who names a host gets an equal part.
Each part has a burst, so thousands of forwarders would still bring thousands of bursts. The fifth and later therefore share one part, and the price is that five liars can slow a victim's forwarded calls.

## Wrong guesses

**"Clients verify everything already."** They do not. A drain ends on the word of a quorum, and a message is given up on the word of a third, and neither word was signed. A forwarder speaks for all members, so it could have
ended a drain with mail missing. TLS from end to end would cure that, but a page cannot speak it. So members sign those two answers, over everything that led to them: a signature over `caughtUp` alone would let the forwarder drop the mail before it.
Anyone on the path of plain HTTP can still fake them in a direct call. That has since been closed: members sign those answers in every call ([CL8](bugs/CL8.md)), and listings and acknowledgements too ([AW1](bugs/AW1.md)).

**A forwarder on the member's own machine** first lent its clients that machine's freedom from limits. In a siege, five hosts had 4,706 rounds of questions answered, where they get about 1,100 directly. Such a forwarder is now believed, and they have 965.

## Measured

One siege of each, with the nodes' directories in memory, in peace and then under attack. Nothing was lost, and nobody was turned away. **Both miss the aim that p99 at most doubles**, as [most attacks do](quotas.md#measured) with so fast a disk.

| Attack | Median, ms | p99, ms | MiB |
|---|---|---|---|
| via-questions | 7.3, 7.2 | 34, 74 | 40, 49 |
| via-reads | 6.9, 7.6 | 14, 162 | 40, 58 |

All nodes of a siege are on one machine, so the shares are tested only in package `api`, with a simulated clock. `browser/forward.test.js` runs a page from an HTTPS origin that can reach one address alone.

## What it leaves out

- A client has one forwarder, and waits while that is down. It does not turn to one by itself.
- A salvage is not forwarded, since it goes to nodes that no live census lists.
- A forwarder's 24 MiB hold about 250 open calls or connections of all its clients together (calculated). A large site needs several nodes, or a proxy on the node's machine.
