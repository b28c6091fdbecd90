# K19. A stranger can make a node connect to any endpoint

State: open.

**Found by.** The review of 273faac, among what that build's documents and tests already admitted.

**How it showed.** A parcel whose source has signed for a third party's endpoint makes a member dial that. A salvage can likewise send a reader to URLs that hostile nodes name.

**Cause.** A destination asks the source for its certificate, so it must dial before it has anything to check, and keys cost nothing.

**Fix.** Only in part: in a public network, nodes, Go clients and `doctor` [no longer dial private addresses](TS4.md) on another's word. Nor does the TypeScript client call one (`inward.test.ts`). But `fetch` does not show the address that it dials, so a name gets past that check in a browser, or in Node if its answer changes between two lookups. The check is shared by the clients of a process, so an open client of a private network lifts it. ED1 keeps a stranger from naming another node's key, and since [EG5](EG5.md) a node refuses such a dial before it has signed anything. A cure for parcels would have the source dial first, which changes the path of every message.
It would leave the anchors, who must dial any applicant where it says to count its hours, and any seated node, which may list any endpoint.

**Test.** `TestAStrangerCannotAimANodesConnections`, which is expected to fail. `TestANodeOfAPublicNetworkCannotAimTheDoctorAtAPrivateAddress` must pass.

**Cost.** In a public network, a TypeScript client looks up a node's name before each call.

**Known issue.** A stranger can have a node, or a client that is salvaging mail, open connections to public addresses of the stranger's choice, and a TypeScript client, by a name, to private ones too. A node sends only the start of a TLS handshake, and no mail is at risk.
