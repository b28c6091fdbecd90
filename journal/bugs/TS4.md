# TS4. A stranger could aim a node's or a client's connections at its own machine or private network

State: fixed. It was the harmful part of K19.

**Found by.** The developer who was working on K19.

**How it showed.** A node that was given an endpoint on loopback, as anybody can do with a parcel, dialled it. So did a Go client, with a URL that a node had named. What listens at such an address may trust whoever connects.

**Cause.** Endpoints were dialled wherever they led.

**Fix.** In a network whose anchors all have public addresses, a private, loopback or link-local address is dialled only if the operator, the application or the network file gave it (`internal/daemon/inward`). The check is made on the address that is dialled, so no name gets round it.

**Test.** `TestANodeOfAPublicNetworkDialsNoPrivateAddressUnlessItIsGiven` and `TestAClientOfAPublicNetworkDialsNoPrivateAddressUnlessItIsGiven`.

**Cost.** In a public network, a node that is listed by a name cannot be dialled from where that name leads to a private address.

**Attacked.** A tester attacked it on real processes, and it held for the Go client and nodes. `doctor` and the TypeScript client are part of [K19](K19.md).

**Test checked.** Each of the two fails without its half of the fix.
