# Keeping founders out of plain sums

**Decision.** Signers that include a founder use MuSig2. The network file is unchanged.

## The problem

A founder's key came with no proof of possession, so it could cancel others in a plain sum ([HO1](bugs/HO1.md)). Network files that exist have no such proofs, and their stores and receipt files are full of plain sums with founders in them.

One part cannot be solved. Given B and C, the key `x·G − B − C` is as random as an honest one, and the signature under the sum is an ordinary one. So an old network file and a bare old receipt look the same whether they are honest or forged. A verifier that has nothing else must take both or neither.

## The options

None but the last was built.

| Option | Why not |
|---|---|
| Proofs in the network file | It does nothing for the files that exist. |
| Nodes gather the founders' proofs, and pass them to clients | Every verifier needs new state, and its verdict depends on what it has heard. A founder that has left never gives one. |
| Lists of signatures wherever a founder signs | No verifier would learn a new form. But a young network would check 17 signatures for each certificate. |
| A flag in each key that new programs make, and the old rule under older keys | Every old file verifies as it is. But a hostile founder goes on forging files, and has them stamped, for six hours after the upgrade. |
| **MuSig2 wherever a founder signs** | |

## What earlier programs signed

| Where | It counts |
|---|---|
| From a node to a client, or with mail between sections | Never. The section signs again. |
| In a member's state, when others copy it | As evidence under an expired key, which anybody may have forged. The mail is copied, and the evidence destroys nothing by itself. |
| In a receipt file with a stamp from before the upgrade | As before. Anchors now cosign for another purpose, so no more such stamps can be had. |
| In any other receipt file | With a proof of possession from each founder that signed. `stamp` fetches those. |

Refusing such evidence in a member's state was tried. A section that loses power in the middle of a delivery then never catches up.

## Wrong guesses

- **That a link proves possession for its signers**, since it uses MuSig2. A hostile signer may be able to make its share out of the honest ones' in the same session, so we do not rely on it.
- **That any signature under the key would do as a proof.** A joint signature is an ordinary one, and a hostile key can be chosen to be a joint key. The proof has a purpose of its own.
