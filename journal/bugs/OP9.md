# OP9. A new client could not start while its proof ended on a full page

State: fixed.

**Found by.** A tester who was attacking OP1, on real processes.

**How it showed.** Under a section's 128th key, and some others of that kind, `send` and `recv` with a new identity exited with 6: the node "gave no census of the newest key".

**Cause.** A node gave the census only with a page that was not full. A full one can happen to end at the newest key, and a client then asks for no other.

**Fix.** That page has the census too (`endsAt` in `trust/serve.go`).

**Test.** `TestAFullPageThatEndsAtTheNewestKeyBringsTheCensus`, and the tester's run through 400 keys.

**Cost.** For a full page that may need the census, a node looks up its links twice.

**Attacked.** A tester attacked it on real processes, and it held through 585 keys.
