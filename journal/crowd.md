# A crowd of clients

**Decision.** The clients of one program hold one copy of each key, and each still verifies for itself. An idle client checks its key with one small call to one member. All who put the same question to a node share the one that it routes.

## The problem

With 92,000 clients the lab's load generator filled five cores and 52 GB. The 1,150 nodes spent their time on routed questions for keys: see [CW1](bugs/CW1.md).
