# The map

**Decision.** The map polls the nodes' ordinary API, and draws the paths of real receipts, so a node has no code for it. It is for local networks only. This holds.

## The problem

Splits and merges are what is unusual about Lanternet, and in a terminal they are two lines of a log. The page that
`lanternet up` serves (`internal/web`) had to show them as they happen on real nodes, and let a visitor cause them.

## What was chosen

Only the first option in each item was built, so the comparisons are arguments.

- **The page asks, and the server keeps no timers.** A look is one `Status` call to every node, shared by open pages
  for 300 ms. With 164 nodes it took 20 ms (median of 10, on a busy 32-core machine) and made 63 KB. A stream
  of events from the nodes would be more exact, but would put code for a picture into every volunteer's node.
- **The chain is on the nodes' word**, from `History`. A client could verify it, as `lanternet chain` does, but it
  needs a vouch for each section, and would wait just when things are broken and one most wants to look. Receipts and
  the evidence of forks are verified.
- **Paths are those of real receipts**, for messages that the page sends between ordinary clients. Nodes keep no
  record of others' paths. Others' mail shows only as a flare of the nodes that record it.
- **"Grow until a split" adds nodes everywhere**, because nobody may choose an address. It would be quicker to
  start nodes and keep those that land well, but that is an attack, and the production binary has none.
- **Even looking is a POST**, so that the standard library's cross-origin check covers everything. The Host must
  be loopback too, or a hostile name that resolves to 127.0.0.1 would count as the same origin.

In one run from 100 nodes, shrinking a section until it merged took 3.5 s. Growing until the next two splits took 5 s
and 7 s, and ended with 164 nodes. A second run, with the machine overloaded by other work, took 3.9 s, 36 s and 19 s;
`docs/map.png` is from its end.

## What only the screenshots showed

The assertions passed with all of these in place:

- When the lanterns moved after a merge, the paths being replayed stayed, and ended in mid-air.
- Long paths all sagged to one depth, and ran together.
- A stopped node was said to hold 0 messages, which nobody knew.

## Limits

The map is for local networks only. No test shows it a real fork, since the production binary cannot make one: a Go test
gives the server real evidence, and the browser test gives the page a made-up answer. Only Chromium has been tried.
