# SU5. Mail waits on a webhook's dead HTTP/2 connection

State: fixed.

**Found by.** A test of what the code assumes of its surroundings, on real processes.

**How it showed.** A middlebox swallowed the connection. Mail stopped for 120 s with three senders, and 269 s with eight.

**Cause.** Under HTTP/2 a call that times out leaves its connection in use.

**Fix.** A connection that is silent for 10 s is pinged, and closed 15 s later. The client's connections had pings already.

**Test.** `TestAWebhooksDeadConnectionCostsOneCall`.

**Cost.** A ping every 10 s on a quiet connection, which closes after 30 s.
