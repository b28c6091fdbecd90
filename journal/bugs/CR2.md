# CR2. Waiting clients starved a third of a section, and then called ever more members

State: fixed. It was a part of [RC1](RC1.md).

**Found by.** The developer who was fixing RC1, by counting why the simulator's clients made each call.

**How it showed.** After a healing on a full machine, 300 clients made 100 calls a second for two minutes, and no round found its quorum. With a quarter of the members too starved to answer pings, one message cost 28 calls in four minutes in Go, and 35 in two in TypeScript, though the section had asked for rest.

**Cause.** A client that replaced the call at a silent member hung up its oldest, which still counted, and so needed a further one. The Go client never counted a member again whose answer had been late, and one open ping kept it from asking the others for their rest.
All Go clients of a region also called the members in the same order, so the same third had every call.

**Fix.** Both clients hang up a call that no longer counts before one that does. The Go client counts a member again once its answer comes, allows any member the time that over a third have needed, and after its first three calls goes by an order of its own.

**Test.** `internal/protocol/clientcore/starved_test.go`, and "a starved member costs one further call" in TypeScript.

**Cost.** A Go client's fourth and later calls may go to distant members. For a minute after a third have answered it slowly, it can take as long to notice a power cut. The TypeScript client still replaces, once, each call whose member is late with a ping.

**Tries that failed.** To keep the oldest call whenever another's member was silent took 37 s, and not 36, to get past a power cut. The Go client now keeps it only if its member is resting, or has answered since.
