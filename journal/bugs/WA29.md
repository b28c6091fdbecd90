# WA29. A removed device went on reading

State: fixed.

**Found by.** An independent test of the clients, on real processes.

**How it showed.** A running `recv` printed a message that was sent after its removal. A removed gateway lent the letters that it had fetched.

**Cause.** A member checked a reader's device only when the `Read` began. The gateway's backlog ran on after its reading had ended.

**Fix.** A member checks the device before each page of mail, and ends the `Read` with `DEVICES`. That is all that nodes can do: a member that lags or lies can still serve a removed device, which has the identity's key.
A gateway that is not listed lends nothing.

**Test.** `TestAnOpenReadOfARemovedDeviceGetsNoLaterMail` and `TestAGatewayThatIsNotListedLendsNothing`.

**Cost.** Each edit of the list has the running readers subscribe again.
