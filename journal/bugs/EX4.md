# EX4. A member could have its section's key renewed more often than is allowed, by asking a few fellows at a time

State: fixed.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** In a section of seven, one member asked another two of its fellows for a new key each time. It got 11 in five minutes, where four in an hour are allowed. Each pauses the mail.

**Cause.** Each member counted only the requests that it had been sent, and over a third are enough to start a handover.

**Fix.** The request is signed, and whoever grants it passes it on, so that all count it.

**Test.** `TestAMemberCannotHaveTheKeyRenewedMoreOftenByAskingFew`, in `internal/protocol/core`.

**Cost.** Two fields in `Renew`, and some 600 small messages for each request.

**Attacked.** It failed if an accomplice brought the requests ([DB7](DB7.md)).
