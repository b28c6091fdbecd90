# GU1. One member could misorder mail with a lift that it had seen

State: fixed.

**Found by.** [A review](../review-of-guesses-and-leaps.md), before any release.

**How it showed.** Members signed claims that put a lift on another stream's unread mail. They also let the same lift, with a higher number, displace the true one, which left its guess bare.

**Cause.** Only a lift's rank and hash were signed. Nothing tied its number or its stream to that hash.

**Fix.** A lift carries the previous hash and the content's hash, and members work out its position from those.

**Test.** `TestMisplacedLift`, in `internal/protocol/core`.

**Cost.** 64 bytes in each claim that has a lift.
