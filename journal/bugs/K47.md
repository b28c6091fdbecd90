# K47. A captured section that asks to merge and then forks cuts its honest sibling off

State: open.

**Found by.** The review of 273faac, among what that build's documents and tests already admitted.

**How it showed.** A captured section showed its sibling a yield, and the other sections a renewal of the same key. The sibling absorbed it, and no mail from the others then reached the merged section.

**Cause.** The merged key descends from the yield. A verifier that has accepted the renewal cannot take it without accepting two successors of one key, which P2 forbids.

**Fix.** None was tried. A verifier could accept the merged key for the absorber's addresses alone, but both verifiers keep one head for a whole prefix, and routing and the table of keys rest on that.
Or the sibling could absorb only once every neighbour of the asker has vouched for the yield, so that none of them can take a renewal; a merge would then wait for all of those.
The harm ends once the false key has expired and a checkpoint has replaced it, which the attacker can put off by renewing that key.

**Test.** `TestWhomACapturedAskerThatForksCutsOffFromItsSibling`, in `internal/protocol/core`, is expected to fail in its last case.

**Cost.** None.

**Known issue.** An attacker that holds over two thirds of one section can cut the honest section next to it off from the rest of the network, for as long as it keeps that hold.
