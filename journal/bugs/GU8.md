# GU8. A letter that a program repeats can be read too early, if its signer still sends without `Config.Hold`

State: open.

**Found by.** Reasoning about [followers' guesses](../followers.md), before any release. 252d2197 had no guesses, and asked no such thing of those who call `Original.Repeat`.

**How it showed.** A hostile member kept a client's guesses, and another client repeated its first letter. A third, with a faster clock, then had a receipt. The first client sent a second letter, which was repeated too. The member served that letter's guess, and a reader took it before the third client's.

**Cause.** A repeat does not know the rank that its letter had, so it makes a lift. A stream has only one, so a repeat behind it takes an odd rank. Voters pass that unchecked, and no claim says that the letter needs it. A guess that was signed after the lift can thus be served in its place.

Gateways are not affected, since they hold their letters, and those are no guesses.

**Fix.** None yet. Set `Config.Hold` in a client whose letters may be repeated while it runs.

**Test.** `TestARepeatLetsNoGuessPass` in `client` has real clients and a real reader, among scripted members of which one is hostile.
