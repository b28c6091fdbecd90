# WX33. A webhook whose host is down uses up attempts

State: fixed.

**Found by.** An independent test of the gateway.

**How it showed.** With a host that dropped packets, a good job died, and later ones overtook it.

**Cause.** Only a failed dial was spared. The call's 30 s ended first, with another error.

**Fix.** A call that never had a connection costs no attempt, whether the dial, a proxy or TLS failed. After a call that had one and got no answer, the gateway dials that address again. If the host is silent or unreachable, the attempt does not count. If it refuses, the attempt counts, since the job may have crashed the webhook.

**Test.** `TestAWebhooksJobIsChargedOnlyForItsOwnFailure`.

**Cost.** One empty connection after each unanswered call, and up to 5 s. A proxy's own 502 still counts, as the gateway cannot tell it from the webhook's.
