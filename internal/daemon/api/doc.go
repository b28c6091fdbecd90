// Package api carries the calls of package call over HTTP, as the Connect
// service in proto/. Handler is the node's end, and package remote the client's.
//
// Every method is unary or streams from the server, so browsers and curl can
// use them all. A client that makes many calls upgrades its connection instead,
// and sends them as the frames of package mux, which take far fewer packets.
//
// docs/api.md lists the limits that a client meets. This is how they are counted.
//
// # Memory
//
// A connection counts 32 KiB, and 16 KiB more if it is multiplexed. A call counts 16 KiB, and thrice the bytes of its
// request and of the response on its way. When the budget is full, the host with the most loses its newest calls and
// connections. A host that needs under 512 KiB always gets in. Open streams of HTTP/2 have a budget of their own, of
// 32 MiB in all and 16 MiB for a host, beyond which the connection is closed.
//
// # Work
//
// Work is counted from a list of prices, so that a slow machine does not make honest hosts look greedy:
//
//	a call, a connection, a frame                  0.2 ms, 1 ms, 0.01 ms
//	a megabyte                                     20 ms
//	a signature                                    0.06 ms
//	each piece that is forwarded                   0.05 ms
//	each record beyond 128 that a proof reads      0.01 ms
//	each stream of old mail that is served         0.1 ms
//	a message that needs its rounds again          2 ms
//	a Prove that asks other nodes, or a challenge  3 ms, 0.6 ms
//
// A Send with new messages and an Acknowledge that drops mail cost nothing, since admission control limits those. A
// host gets its burst of 50 ms at a quarter of real time, beyond the first 2.5 ms.
//
// # Forwarding
//
// A forwarder looks the member up in the verified census of its section's newest key, and connects to the member's peer
// endpoint. So forwarding works though the member's API port is closed. At the forwarder a call counts 16 KiB more,
// and each connection to a member 32 KiB. A host may make 32 such connections at once, and all hosts then share 10 a
// second.
//
// At the member, forwarded calls count as the forwarder's, or as the client's if the forwarder is on the same machine.
// In addition the clients of one forwarder divide a share equally, and so do the forwarders of one client. A share is
// 10 MiB, half a host's work, and 2.5 new streams a second after 25 each.
package api
