# BJ4. A node whose memory was copied loses its key once its fellows' keys leak, however much later

State: open. It is what is left of K13.

**How it showed.** In a section of four, a hostile coordinator gets three copies' shares for one nonce, which tell it nothing, and keeps them. Later it gets the key of the one other member that its plan named, and works out the copied node's key.
In a section of 25 it needs those of eight members of its own choice, beside its third. They need not have signed, or even have been up.

**Cause.** The masks come from the signers' lasting keys alone, so they have no forward secrecy. Yet once a section key has expired all its members may turn hostile, and nobody need have erased anything, while the copied node may still be serving under the same key of its own.

**Not yet tried.** Each two members would have to agree on a secret from keys that they draw for the purpose, sign and erase, and agree again after each restart. Masks that did not match would then be common, and a member that erased nothing could still sell its part.
To make no joint signatures for mail would cure it too, at twenty times the size of a certificate.

**Test.** `TestKeysThatLeakLaterDoNotUnmaskACopiedNode`, which is expected to fail.

**Known issue.** If a running node is cloned, or resumed more than once from a snapshot of its memory, a hostile fellow member can keep its answers, and work out its key if it ever gets the keys of the rest of a quorum of that time, even after they have left. Give such a node a new key.
