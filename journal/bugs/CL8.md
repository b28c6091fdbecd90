# CL8. Any router on the path could have a message given up, or a mailbox called empty

State: fixed. Also AN7, a flaw of an earlier cure that this one does not have.

**Found by.** The review of 273faac.

**How it showed.** A message that arrived was given up as a conflict, and a drain ended as complete and empty while mail waited.

**Cause.** Members signed refusals and `caughtUp` only in forwarded calls.

**Fix.** Members sign them in every call, and both clients demand that. URLs are unchanged, so clients still share connections.

**Test.** `TestNobodyOnThePathCanSpeakForTheMembers`, `TestApplications`, `TestClientsThatShareATransportShareItsConnections`, and the TypeScript tests named "nobody on the path".

**Cost.** A signature for each such answer, and a hash of the mail that is served before `caughtUp`. A refused `Send` now has a response before its error in direct calls too.

**Attacked.** Only read, and no attack was run. No signed answer fits another request. A signed refusal can be replayed for the same messages, which says only what that member once said.
