# SU2. Any user of the machine can read a default gateway's mail, and send as it

State: fixed.

**Found by.** A review of the defaults.

**How it showed.** A gateway without a token served whoever reached its loopback port.

**Cause.** Loopback is shared by all users of a machine.

**Fix.** Without a token, the gateway asks the kernel who owns the other end of each connection (`sock_diag`), and serves only its own user. `/livez` and `/readyz` stay open. Where that cannot be asked, it refuses to start without a token. The kernel names root for a socket that is closed, and a listener for one that has gone, so both are refused. Root is not let in, since proxies that run as root serve everyone.

A token by default, or a Unix socket, would have changed every `curl` line. `/proc/net/tcp` lists all the machine's sockets for each connection.

**Test.** `TestWithoutATokenOnlyOneUserIsServed`, `TestADefaultGatewayRefusesAnotherUser`, `TestASocketThatIsNotOpenHasNoOwner`.

**Cost.** Four system calls for each connection.
