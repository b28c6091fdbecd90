# PA6. Two members stop all new mail by passing each call to and fro

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** On idle machines, none of 23 calls was accepted in five minutes.

**Cause.** A member forwarded a call again whenever its leader had changed, and two liars changed it at will by their scores. So it never served the call, and blamed nobody.

**Fix.** A call goes to two leaders at most, whether they time out or break their connections. Then the member serves it.

**Test.** `TestTwoLeadersCannotPassACallToAndFro`.

**Cost.** None.

**Attacked.** Only read, and no attack was run. Every way of passing a call on goes through the one count.
