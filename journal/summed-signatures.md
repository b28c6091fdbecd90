# Which scheme the summed signatures follow

**They follow no published scheme exactly, and the documents now say so.** Attestations and vouches keep SpeedyMuSig's keys, and now bind their nonces as FROST3 does.
Their signers are named in what is signed, a node's key must be of prime order, and an unspent nonce is wiped after ten minutes. Links stay MuSig2. This holds.

## The problem

The documents called the scheme "FROST3 with every signer needed". An audit found that wrong: FROST3 hashes the set of signers into the nonces' coefficient b, and we did not.
It found no forgery, but three lesser holes.

| Hole | Why the tests missed it |
|---|---|
| With hostile keys X and −X, anybody could relabel a signature by 9 as one by 17. | Our one test of rogue keys had a key made out of *honest* ones, which cannot prove possession. X and −X both can. |
| A key of small order proved possession with a constant. | The vectors required such signatures to verify, as ZIP-215 demands. Nobody asked whether such a key should be admitted. |
| Up to 69 nonces for each fellow waited without limit, so any old snapshot of memory could give away the key. | The tests crash nodes and roll back their disks, and neither brings a nonce back. |

## The options

`go test ./quorum -run '^$' -bench 'Stranger|Signer' -count 3`, medians, on a busy shared machine. The last column is calculated, for a message that shares no round:
57 checks of a stranger's certificate, and 34 shares. It cost about 25 ms of CPU and 138 KB when we [last measured it](strangers-certificates.md).

| | Checking 21 strangers, µs | One of 17 signers, µs | For each message | Proved |
|---|---|---|---|---|
| MuSig2 exactly | 330 | as ours, once it has met the signers | 15 ms more | Yes |
| SpeedyMuSig exactly | 59 | 200 | 4 ms and 35 KB more | Yes |
| FROST3 exactly | Not built | | A key generation at every handover, and [no named signers](certificates.md) | Yes |
| **Ours, with the signers hashed in** | **59** | **78** | One more SHA-256 for each check | No |

SpeedyMuSig is the near miss. Each signer must receive, hash and add up everybody's commitments, and `BenchmarkSigner` times only the adding. That is a sixth more CPU and a quarter more bytes,
on a path that already costs too much, so we did not take it. If the path gets cheap enough it is the one to take, since no verifier would change.

We could not get the papers. The formulas for SpeedyMuSig are from Aztec's implementation of its figure 7, and those for FROST3 from the draft of BIP 445.

## What is unproved, and why we believe it

The gap is that the coordinator adds up the nonces, and signers hash only the sums. MuSig2 is proved with that, under keys with coefficients. FROST3 is proved with that, under one shared key.
We found no proof of it under a plain sum that changes with the signers. This is our argument, and no proof:

- The known attacks on two-round schemes (Wagner's, and ROS) vary what multiplies a signer's secret while its effective nonce stays the same. Here that multiplier is the challenge alone.
  The challenge follows from the joint key, the message and R, and b hashes everything that these are made of. So no change to a session leaves the signer's nonce as it was.
- Proofs of possession let a reduction treat the others' keys as known offsets to the honest one, as SpeedyMuSig's does.
- A proof of possession and a joint signature use the same hash, but never the same message: one signs a `join` digest, and the other a hash with a tag of its own.

## The smaller decisions

- **The signers go into the message, and not only into b.** Hashing them into b changes no verifier, and was the audit's advice. But it does not stop relabelling, because a verifier never sees b.
  Refusing X and −X at admission cannot work either: the hostile know their secrets, and can make any subset add up to nothing.
- **Keys are checked where they enter**: at admission, in the network file, and when a peer connects. Verifiers keep ZIP-215's rules, under which single and batch checks agree.
  An application may still choose a key of small order, and then anybody can sign as that application.
- **One book holds every nonce** (`internal/protocol/env/nonces.go`), and wipes the old ones whenever the clock moves, before any input is taken. A timer would be too late: a resumed node may meet a proposal first.
  A coordinator forgets commitments a minute sooner, so after ten idle minutes its first round ends in a list. A snapshot that was resumed with its old clock was as dangerous as ever, until shares came to be masked ([K13](bugs/K13.md)).
  At first nonces aged by the node's own time. That stays ahead after a jump of the clock has been undone, so a snapshot of 11 minutes still gave a share, and one of 20 if the clock had been an hour fast.
  They now age by every movement of the machine's clock, in either direction.

## Wrong guesses

- **That the rule had three implementations**, in Go, TypeScript and `tools/audit`. The lab's checker is a fourth, and called all 90 receipts of a run forged, as it should have.
