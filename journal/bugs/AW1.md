# AW1. A forwarder or a router could call a mailbox empty, or fake a discard or the undoing of a rule

State: fixed.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** `Mailbox` listed nothing, and `Discard` returned although the mail was still there. `Reset` and `Flush` rested on the same answers.

**Cause.** Nobody signed the answers to `List` and `Acknowledge`, even in forwarded calls. The TypeScript client also counted the members of an outdated census.

**Fix.** Members sign both, and both clients demand that. That a member lacks acknowledged mail is now a signed response too.

**Test.** `TestNobodyOnThePathCanSpeakForTheMembers`, and "nobody on the path can list a mailbox, or take acknowledgements" in TypeScript.

**Cost.** A signature for each such call, and two changed responses.

**Attacked.** By reading, no signed answer fits another request, member or network. But members with old disks signed false listings: see BB1.
