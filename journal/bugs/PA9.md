# PA9. One leader that says to wait holds a call for minutes on busy machines

State: gone.

**Found by.** The review of 273faac.

**How it showed.** A call was accepted after 2 min 19 s.

**Cause.** A busy member served a call itself only in a turn of its own, once in 125 s.

**Fix.** A loaded member serves the call that has had no turn at the leader for 16 s, and passes that leader over.

**Test.** `TestOneLeaderThatSaysToWaitHoldsNoCallForMinutes`.

**Cost.** None.
