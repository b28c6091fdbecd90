# GA6. Two TypeScript clients in different containers both opened one store, and a saved message was lost

State: fixed. It was left by [CL12](CL12.md).

**Found by.** A tester of the clients and the gateway, on real processes, twice in two runs.

**How it showed.** Two network namespaces shared a directory. A client in each saved a message during an outage, and was killed. The next client's `flush` succeeded, and only one message arrived.

**Cause.** On Linux the lock was a socket's abstract name, which other network namespaces do not see. Both clients wrote the same record for their streams.

**Fix.** Each client also listens on a socket of its own in the directory, and then tries the others there. If one answers it does not open. One that refuses was left by a crash, and is removed.

**Test.** "a directory has one client though they are in different containers", in `clients/typescript/test/store.test.ts`. It is skipped where a process cannot make a namespace.

**Cost.** On Linux a store needs `/proc`, and a file system that can hold a socket. Some tools do not copy a directory that has one. Two clients in different containers that start at the same moment may both be refused. Machines that share a directory over a network do not see each other's lock, which was [LM1](LM1.md).

**Attacked.** A tester attacked it on real processes, and it held in 1,047 contended openings.
