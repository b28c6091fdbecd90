# A waiting client backs off on a signed word

A client could not believe one member that said to wait. So each waiting stream called over a third of the members, pinged them all, asked after receipts and looked whether the section had changed.
The members' `rest` slowed only what came after the first nine calls. With a price for packets, `make flat` made 360 calls for each receipt.

Now over a third [sign that they are loaded](../docs/protocol.md#busy), and one answer proves what took nine calls.
