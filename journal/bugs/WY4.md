# WY4. `node --check` passed settings with which no node can start, and `publish` passed a rival

State: fixed.

**Found by.** An independent test of the operator's tools, on real processes. It gave `publish` as a lead, which a test with fake nodes then showed.

**How it showed.** `--check` exited with 0 for another network's file, and for two listeners on one port. The start then exited with 1, so systemd retried it for ever.
`network publish` exited with 0, and warned that "some anchors lack the revision yet", when an anchor had refused it as a rival.

**Cause.** Only the start made those comparisons. `publish` took an anchor's refusal for an outage. And a node's refusal does not say which revision it means, so a cure was called a rival at the other side's nodes.

**Fix.** `--check` and the start share both comparisons, and exit with 2. `--check` also refuses a private endpoint or API's URL on a public network.
`publish` exits with 5 just if the node or an anchor refuses a rival, and then lacks the new revision.

**Test.** `TestScripts/settings` and `TestPublishFailsJustIfAnAnchorRefusesTheRevisionAsARival`.

**Cost.** With an endpoint, `--check` looks up the anchors' names. A hostile anchor can make `publish` exit with 5, though the revision spreads, as its message says.
