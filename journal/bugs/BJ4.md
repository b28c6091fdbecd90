# BJ4. A node whose memory was copied loses its key once its fellows' keys leak, however much later

State: fixed. It was what was left of K13.

**Found by.** Someone who was attacking other fixes.

**How it showed.** In a section of four, a hostile coordinator gets three copies' shares for one nonce, which tell it nothing, and keeps them. Later it gets the key of the one other member that its plan named, and works out the copied node's key.
In a section of 25 it needs those of eight members of its own choice, beside its third. They need not have signed, or even have been up.

**Cause.** The masks came from the signers' lasting keys alone, so they had no forward secrecy. Yet once a section key has expired all its members may turn hostile, while the copied node may still be serving under the same key of its own.

**Fix.** Each member draws a random pad for each of the others, and hands it over on their TLS connection, which is forward secret (`quorum/pad.go`, `membership/pads.go`). A mask hashes both signers' pads as well.
Pads are never stored. When the key changes, and when it expires, both ends replace a pad by its hash, which takes no message, and wipe those of members that have left. So neither a member's key, nor its disk, nor its later pads give an earlier mask, and one that asks in its name later gets only a later pad.
A signer's own pad is always in its mask, so a pad that is lost or false can only spoil a signature, which then becomes a list.

A member keeps the masks of its last 32 shares for each coordinator until the key changes, and answers an audit from those. Otherwise a liar could change its pads before the audit, and have all the others blamed.

What is left takes over a third while the key lives: every honest signer of the plan must have given its pads away, or had its memory read, before they were replaced. Go does not wipe the copies that it makes of a value, nor the buffers of a connection, so this does not hold against one who searches a process's freed memory.

**Test.** `TestKeysThatLeakLaterDoNotUnmaskACopiedNode`, `TestPadsAreNotHandedOutOnceTheirKeyIsOver`, `TestMembersAgreeOnPadsAfterARestart` and `TestAMemberThatChangesItsPadsDoesNotHaveTheOthersBlamed`.

**Cost.** A new message, `Padded`, of about 36 bytes: one each way for each member after a start or on taking a seat, and with each probe. The simulator's stand-in for signatures has no masks, so it sends none unless a test uses Ed25519.
If a pad is lost, rounds with both members are lists until the next beat or probe, and both may be passed over for a minute. A liar that holds a spoilt round open for 32 more can still have the others passed over, which costs lists and nothing else.

**Attacked.** A thief with a fellow's key asked for pads once the key had expired: naming old, future and overflowing epochs, after the member's clock was set back by three hours, after its machine was made anew in the same process, and as the first thing after a sleep of eight hours. It never got a pad from while the key lived.
