# SL1. A member checked every forgery of a fellow, and still followed it as its leader

State: fixed. It was a part of [LA3](LA3.md).

**Found by.** The developer who was fixing LA3, on real processes.

**How it showed.** In 50 s of `harsh-attack.json` the nodes rejected 186,000 things. `Release`, `Delivered` and `Accepted` took 39 s of the 89 s that they spent on messages.

**Cause.** A false certificate was charged to its sender, which slows only one that takes much of a whole core, and none on loopback. Nothing remembered who had sent it, though no honest node does.

**Fix.** A member or neighbour that sends a receipt with a false certificate is no leader, helper or hop for 8 minutes. Meanwhile a node that is short of time does none of the work that it asks for. Its votes still count.
A voter now checks a stored receipt before it shows that to a coordinator, so that it cannot be made to look like a forger. The same 50 s then had 21,000 rejections, nearly all of retired keys, which cost no signature, and those three messages took 12 s.

**Test.** The first two in `internal/protocol/core/forgers_test.go`.

**Cost.** One more check when a voter objects because of a receipt. A forger's own clients wait for another member while the machines are loaded.

**Tries that failed.** Looking at only eight of the links that come unasked saved some more, and was in that run. But two tests of captured sections mislead their victims with longer proofs of that kind, and would have had to be replaced, so it was taken out.

**Attacked.** One run on real processes with nine forgers passed.
